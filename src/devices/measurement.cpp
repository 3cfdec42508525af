#include "devices/measurement.h"

#include <algorithm>

namespace freezeframe::devices {
namespace {

constexpr std::size_t delays_max = 100'000;

}  // namespace

void Measurement::add(SensorTime time, Instant arrival, bool unlocked) {
  if (frames_++ == 0) first_arrival_ = arrival;
  last_arrival_ = arrival;
  unlocked_ = unlocked_ || unlocked;
  if (delays_.size() < delays_max)
    delays_.push_back(arrival.time_since_epoch() - time.time_since_epoch());
}

Duration Measurement::delay(double share) const {
  if (delays_.empty()) return {};
  std::vector<Duration> sorted = delays_;
  const auto place =
      sorted.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(sorted.size() - 1));
  std::ranges::nth_element(sorted, place);
  return *place;
}

Duration Measurement::lateness_needed() const {
  const Duration error = wild() ? delay(0.01) : 0s;
  Duration needed{};
  for (const Duration delay : delays_) {
    if (delay - error <= delay_max) needed = std::max(needed, delay - error);
  }
  return needed;
}

// A second of frames does not show a path's worst. Room costs little, since a gateway seals as soon
// as every device has reported, and waits out the lateness only while one is behind.
Duration Measurement::lateness_advised() const {
  using Step = std::chrono::duration<std::int64_t, std::centi>;

  const Duration needed = lateness_needed();
  return std::chrono::ceil<Step>(needed + std::max<Duration>(needed, 100ms));
}

}  // namespace freezeframe::devices
