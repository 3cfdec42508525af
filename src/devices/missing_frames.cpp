#include "devices/missing_frames.h"

#include <bit>

namespace freezeframe::devices {

void MissingFrames::add_irregular(std::uint64_t report, Duration delay, Duration period) {
  // No delay makes a frame come sooner than the others did, so then the clock has jumped.
  const bool jumped_ahead = delay < least_delay_ - Measurement::delay_max;
  const bool jumped_back =
      report <= highest_ && highest_ - report >= window &&
      highest_ - report > static_cast<std::uint64_t>(Measurement::delay_max / period);
  if (highest_ == 0 || jumped_ahead || jumped_back) {
    settle();
    highest_ = report;
    least_delay_ = delay;
    return;
  }
  least_delay_ = std::min(least_delay_, delay);
  if (report <= highest_) {
    if (highest_ - report < window) heard_ |= std::uint64_t{1} << (highest_ - report);
    return;
  }
  const std::uint64_t steps = report - std::exchange(highest_, report);
  if (steps >= window) {
    missing_ += std::popcount(~heard_) + steps - window;
    heard_ = 1;
  } else {
    missing_ += std::popcount(~heard_ >> (window - steps));
    heard_ = heard_ << steps | 1;
  }
}

void MissingFrames::settle() { missing_ += std::popcount(~std::exchange(heard_, all_heard)); }

void MissingFrames::restart() {
  settle();
  highest_ = 0;
}

}  // namespace freezeframe::devices
