// Times arrivals by the gateway's clock, which does not step with the wall clock.
#pragma once

#include <algorithm>
#include <optional>

#include "runtime/clock.h"

namespace freezeframe::devices {

class ArrivalClock {
 public:
  Instant at(Uptime then) const { return Instant{then.time_since_epoch() + offset_}; }
  Instant now() const { return at(steady_now()); }
  Now both() const {
    const Uptime steady = steady_now();
    return {at(steady), steady};
  }

  // Takes a reading of the gateway's clock. False if it is out of step with the last: that clock
  // has moved, or the process was paused after reading it.
  bool follow(Instant reading) {
    const Duration change = reading - now();
    offset_ += change;
    return std::chrono::abs(change) < step_min;
  }

  // The kernel stamps a packet by the wall clock, so only its age is used. If that clock has
  // stepped since, the age is still held to what is possible.
  Instant arrival_of(std::optional<Instant> stamp, Instant not_before) const {
    const Duration age = stamp ? wall_now() - *stamp : 0ns;
    const Instant latest = now();
    return std::min(std::max(latest - age, not_before), latest);
  }

 private:
  static constexpr Duration step_min = 5ms;

  Duration offset_ = wall_now().time_since_epoch() - steady_now().time_since_epoch();
};

}  // namespace freezeframe::devices
