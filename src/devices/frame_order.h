// Finds from when on a PMU's frames have come in the order of their times. A frame that is missing
// from such a stream will not come, so nothing need wait for it.
#pragma once

#include "base/host.h"

namespace freezeframe::devices {

class FrameOrder {
 public:
  // `delay` is the frame's arrival minus its time.
  void add(std::uint64_t report, SensorTime time, Duration delay, Duration period) {
    // No loss makes a frame come sooner than the others did, so then the clock has leapt.
    const bool has_leapt = report > highest_ + 1 && delay + period / 2 < least_delay_;
    if (report < highest_) fills_gaps_ = true;
    if (highest_ == 0 || has_leapt) {
      from_ = time;
      least_delay_ = delay;
    }
    highest_ = std::max(highest_, report);
    least_delay_ = std::min(least_delay_, delay);
  }

  // The device may send later what it could not send meanwhile.
  void on_break() { highest_ = 0; }

  // The time of the first such frame, if there is one.
  std::optional<SensorTime> from() const {
    return highest_ != 0 && !fills_gaps_ ? std::optional(from_) : std::nullopt;
  }

 private:
  std::uint64_t highest_ = 0;  // Zero before the first.
  SensorTime from_;
  Duration least_delay_{};
  bool fills_gaps_ = false;  // It has been seen to, or its clock has gone back.
};

}  // namespace freezeframe::devices
