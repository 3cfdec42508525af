#include "gateway/late/misses.h"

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
  Run& run = runs_.try_emplace(sensor, Run{base, base}).first->second;
  if (base > run.last + step_max) run.first = base;
  run.last = std::max(run.last, base);
  run.ends_at = now + step_max + logged_within;
}

std::vector<SensorId> Misses::lasting(Uptime now) const {
  std::vector<SensorId> sensors;
  for (const auto& [sensor, run] : runs_) {
    if (now < run.ends_at && run.last - run.first >= lasting_span) sensors.push_back(sensor);
  }
  return sensors;
}

}  // namespace freezeframe::gateway
