#include "gateway/door/spare_key.h"

namespace freezeframe::gateway {
namespace {

// Whether it came when its time was due, and so is not the `future` one whatever its values. The
// other of a pair may not find that one `future`, but then it is still early, or corrected further.
bool came_when_due(const Context& context, const Offer& frame, Instant base, const Arrival& arrival,
                   const Judged& first) {
  return first.verdict == Verdict::future && (frame.flags & came_early) == 0 &&
         base <= context.clock_at(arrival.came_by()) + device_step_min &&
         base > first.record.stamp.instant - context.dataset->max_skew / 2;
}

}  // namespace

std::optional<Key> spare_key(const Context& context, const FalseTimes& false_times,
                             const Offer& frame, Instant base, const Arrival& arrival,
                             const Judged& first) {
  // A step forward that was taken out has been taken back.
  const bool has_returned = (frame.flags & first.record.flags & flag::corrected) != 0 &&
                            base > first.record.stamp.instant + device_step_min / 2;
  const bool one_is_false =
      first.verdict == Verdict::future || (frame.flags & came_early) != 0 || has_returned;
  // A false frame that was only held up comes when due too, so the clock must be seen to come back.
  const bool is_another =
      !is_retry_of(frame, first.record) ||
      (false_times.covers(frame.time) && came_when_due(context, frame, base, arrival, first));
  if (!context.setup.options.session_of || !one_is_false || has_last_spare_key(frame) ||
      !is_another) {
    return std::nullopt;
  }
  Key by_time{frame.key.sensor, 0,
              static_cast<std::uint64_t>(frame.time.time_since_epoch().count())};
  if (by_time == frame.key) ++by_time.seq;
  return by_time;
}

}  // namespace freezeframe::gateway
