// Counts the reports that a device's rate calls for and that never came, whoever lost them.
#pragma once

#include "devices/measurement.h"

namespace freezeframe::devices {

class MissingFrames {
 public:
  // `delay` is the frame's arrival minus its time.
  void add(std::uint64_t report, Duration delay, Duration period) {
    if (report == highest_ + 1 && heard_ == all_heard) [[likely]] {
      highest_ = report;
      least_delay_ = std::min(least_delay_, delay);
    } else {
      add_irregular(report, delay, period);
    }
  }

  // Those that may yet come, out of order, are given up.
  void settle();

  // The next report starts a new count, as after a change of rate.
  void restart();

  std::uint64_t count() const { return missing_; }

 private:
  static constexpr std::uint64_t all_heard = ~std::uint64_t{0};
  static constexpr std::uint64_t window = 64;

  void add_irregular(std::uint64_t report, Duration delay, Duration period);

  std::uint64_t highest_ = 0;        // Zero before the first.
  std::uint64_t heard_ = all_heard;  // Bit n is for report `highest_` - n.
  Duration least_delay_{};
  std::uint64_t missing_ = 0;
};

}  // namespace freezeframe::devices
