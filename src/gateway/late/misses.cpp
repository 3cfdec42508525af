#include "gateway/late/misses.h"

#include <algorithm>

namespace freezeframe::gateway {
namespace {

// Longer than a lossy link drops every frame by chance.
constexpr Duration lasting_span = 1s;

// Records are logged in bursts, each after a look-up.
constexpr Duration logged_within = 1s;

constexpr double rate_min = 1e-3;

}  // namespace

void Misses::add(SensorId sensor, Instant base, double rate, Uptime now) {
  if (rate < rate_min) return;
  const Duration step_max(static_cast<std::int64_t>(1.5e9 / rate));
  Run joined{base, base, now + step_max + logged_within};
  std::vector<Run>& runs = runs_[sensor];
  std::erase_if(runs, [&](const Run& run) {
    if (base > run.last + step_max) return base > run.last + step_max + logged_within;
    if (base < run.first - step_max) return false;
    joined.first = std::min(joined.first, run.first);
    joined.last = std::max(joined.last, run.last);
    return true;
  });
  runs.push_back(joined);
}

std::vector<SensorId> Misses::lasting(Uptime now) const {
  std::vector<SensorId> sensors;
  const auto lasts = [&](const Run& run) {
    return now < run.ends_at && run.last - run.first >= lasting_span;
  };
  for (const auto& [sensor, runs] : runs_) {
    if (std::ranges::any_of(runs, lasts)) sensors.push_back(sensor);
  }
  return sensors;
}

}  // namespace freezeframe::gateway
