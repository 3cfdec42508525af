#include "frontend/follow_events.h"

#include <thread>

#include "base/fail.h"
#include "base/host.h"
#include "frontend/report_stream.h"
#include "runtime/clock.h"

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
  Result<> read =
      stream.read_to(std::clamp(wall_now(), from + stretch_min, begun + stretch_max), each);
  if (read || !is_stall(read.error())) return read;
  std::this_thread::sleep_for(stretch_min);
  return {};
}

}  // namespace freezeframe
