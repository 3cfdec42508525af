// Decides when the trusted sensors have shown that they did not step forward with the wall clock.
//
// Time alone shows nothing, since a device may be stalled. Nor does one frame: after a stall a
// device sends its oldest frames first, and some of those look just as if it had not stepped. But
// such frames come ever earlier. So the trial ends only once frames from after the step have kept
// coming at one delay.
#pragma once

#include "base/host.h"

namespace freezeframe::gateway {

class StepTrial {
 public:
  // The gateway's clock shows `clock`.
  StepTrial(Instant clock, Uptime now) : stepped_at_(clock), began_(now) {}

  // A sensor's clock showed that, at some time before `now`.
  void hear(Instant its_clock, Uptime now);

  bool are_sensors_steady() const;
  Uptime began() const { return began_; }

 private:
  Instant stepped_at_;
  Uptime began_;
  Duration level_{};            // The offset from the monotonic clock of the quickest frames.
  Uptime level_at_ = long_ago;  // When a frame last had it.
  Duration steady_for_{};
};

}  // namespace freezeframe::gateway
