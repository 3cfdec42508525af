// How long after their stamps a device's frames arrive, and what `lateness` that calls for.
#pragma once

#include <vector>

#include "base/host.h"
#include "gateway/clock/clock_tracker.h"
#include "wire/frame_keys.h"

namespace freezeframe::devices {

class Measurement {
 public:
  static constexpr Duration delay_max = gateway::path_delay_max;

  void add(SensorTime time, Instant arrival, bool unlocked);

  std::size_t frames() const { return frames_; }
  Duration span() const { return last_arrival_ - first_arrival_; }
  bool unlocked() const { return unlocked_; }

  // Of arrival minus sensor time, which includes the error of the clock. `share` is from 0 to 1.
  Duration delay(double share) const;

  bool wild() const { return std::chrono::abs(delay(0.5)) > delay_max; }

  // The least `lateness` that would have taken every frame, and one with room to spare. A wild
  // clock is of use only if it is corrected, and then only its jitter counts.
  Duration lateness_needed() const;
  Duration lateness_advised() const;

 private:
  std::vector<Duration> delays_;
  std::size_t frames_ = 0;
  Instant first_arrival_;
  Instant last_arrival_;
  bool unlocked_ = false;
};

}  // namespace freezeframe::devices
