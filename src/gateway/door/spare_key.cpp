#include "gateway/door/spare_key.h"

namespace freezeframe::gateway {

std::optional<Key> spare_key(const Context& context, const Offer& frame, Instant base,
                             const Judged& first) {
  // A step forward that was taken out has been taken back.
  const bool has_returned = (frame.flags & first.record.flags & flag::corrected) != 0 &&
                            base > first.record.stamp.instant + device_step_min / 2;
  const bool one_is_false =
      first.verdict == Verdict::future || (frame.flags & came_early) != 0 || has_returned;
  if (!context.setup.options.session_of || !one_is_false || is_retry_of(frame, first.record) ||
      has_last_spare_key(frame)) {
    return std::nullopt;
  }
  Key by_time{frame.key.sensor, 0,
              static_cast<std::uint64_t>(frame.time.time_since_epoch().count())};
  if (by_time == frame.key) ++by_time.seq;
  return by_time;
}

}  // namespace freezeframe::gateway
