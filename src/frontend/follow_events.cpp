#include "frontend/follow_events.h"

#include <thread>

#include "base/fail.h"
#include "base/host.h"
#include "frontend/report_stream.h"

namespace freezeframe {
namespace {

constexpr Duration stretch_min = 100ms;
constexpr Duration stretch_max = 1min;

}  // namespace

Result<> follow_events(Reader& reader, EventStream& stream, const EventStream::Each& each) {
  if (reader.dataset()->archive)
    return fail(ErrorCode::usage, "an archive gets no new events to follow");
  const Instant from = stream.position();
  const Instant begun = std::max(from, reader.dataset()->created.value_or(from));
  const Instant least = from + stretch_min;
  // It goes by the frontier, which may trail the clock by longer than a read waits.
  const Instant stable = stream.stable().value_or(least);
  Result<> read = stream.read_to(std::clamp(stable, least, begun + stretch_max), each);
  // A frontier that has stopped short must not keep back the events before it.
  if (!read && is_stall(read.error()) && stream.position() < stable && stable < least)
    read = stream.read_to(stable, each);
  if (read || !is_stall(read.error())) return read;
  std::this_thread::sleep_for(stretch_min);
  return {};
}

}  // namespace freezeframe
