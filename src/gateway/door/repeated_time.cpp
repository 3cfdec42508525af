#include "gateway/door/repeated_time.h"

#include "wire/frame_keys.h"

namespace freezeframe::gateway {
namespace {

// Whether it came when its time was due, and so is not the `future` one whatever its values. The
// other of a pair may not find that one `future`, but then it is still early, or corrected further.
// Frames that have waited together share the arrival of the last, so the flags say more than that.
bool came_when_due(const Context& context, const Offer& frame, Instant base, const Arrival& arrival,
                   const Judged& first) {
  return first.verdict == Verdict::future && (frame.flags & (came_early | came_before_due)) == 0 &&
         base <= context.clock_at(arrival.came_by()) + device_step_min &&
         base > first.record.stamp.instant - context.dataset->max_skew / 2;
}

}  // namespace

bool is_another_frame(const Context& context, const Offer& frame, Instant base,
                      const Arrival& arrival, const Judged& first) {
  if (!context.setup.options.session_of || is_content_key(frame.key)) return false;
  return !is_retry_of(frame, first.record) ||
         status_of(frame.flags) != status_of(first.record.flags) ||
         came_when_due(context, frame, base, arrival, first);
}

// A `future` frame has no instant. A step of the clock that was taken out gives a later one.
void give_way(Offer& frame, Instant base, const Judged& first) {
  frame.key = content_key(frame.key.sensor, frame.time, frame.flags, frame.values);
  const bool either_is_future = first.verdict == Verdict::future || (frame.flags & came_early) != 0;
  if (!either_is_future && frame.time == first.record.time &&
      base <= first.record.stamp.instant + device_step_min / 2)
    frame.flags |= repeats_an_instant;
}

}  // namespace freezeframe::gateway
