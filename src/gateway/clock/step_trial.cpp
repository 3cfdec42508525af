#include "gateway/clock/step_trial.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// Sensors that step forward within this of the wall clock have the same time service.
constexpr Duration stepped_together = 500ms;

constexpr Duration jitter_max = 25ms;

// A longer gap between two frames may be a stall, so it counts for no more than this.
constexpr Duration gap_counted_max = 100ms;

// Slower sensors, and backlogs, are passed over unless the quickest have been silent for so long.
constexpr Duration level_kept_for = 2s;

}  // namespace

void StepTrial::hear(Instant its_clock, Uptime now) {
  if (its_clock < stepped_at_) return;
  const Duration offset = its_clock.time_since_epoch() - now.time_since_epoch();
  if (now > level_at_ + level_kept_for || offset > level_ + jitter_max) {
    level_ = offset;
    steady_for_ = {};
  } else if (offset >= level_ - jitter_max) {
    steady_for_ += std::min(now - level_at_, gap_counted_max);
  } else {
    return;
  }
  level_at_ = now;
}

bool StepTrial::are_sensors_steady() const { return steady_for_ >= stepped_together; }

}  // namespace freezeframe::gateway
