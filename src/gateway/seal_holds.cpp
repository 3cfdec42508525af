#include "gateway/seal_holds.h"

namespace freezeframe::gateway {
namespace {

constexpr auto hold_texts = std::to_array<std::string_view>({
    "waits for the nodes to confirm its clock",
    "waits for an earlier run to let go of its spool",
    "is stopping, and leaves its stream to a successor",
    "waits for its caller to hand on what it kept during an outage",
    "is moving a sensor between groups",
    "is checking whether an earlier writer moved a sensor",
    "is starting, and has yet to hear the sensors that its spool names",
    "waits for the directory to register a sensor",
    "waits for another writer to let go of it",
    "waits to be taken on, or to move",
    "waits for the look-up of a key",
    "waits for a record of lower number",
    "waits for a cause",
    "has a full buffer, and cannot read its sources",
    "is behind in reading its sources",
    "has records that wait in a source, such as frames of a sensor that is not yet registered",
    "waits for a caller that it had pushed back",
    "has records that are ahead of its clock, and is checking that clock",
    "has a backlog",
    "has not reported, so the seal waits out the lateness",
    "may report out of order, so the seal waits out the lateness",
    "is the last to report",
});
static_assert(hold_texts.size() == raw(HoldReason::clock));

}  // namespace

std::string_view describe(HoldReason reason) {
  return raw(reason) < hold_texts.size() ? hold_texts.at(raw(reason)) : "keeps its seal back";
}

}  // namespace freezeframe::gateway
