#include "gateway/standby/hearing.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration count_for = 1s;
constexpr Duration count_every = 10s;  // Or a lossy path would soon pass by chance.

// Paths lose a few for both gateways, and the count's two ends are not exact.
constexpr double share_needed = 0.98;

}  // namespace

bool Hearing::is_whole(const Sensors& sensors, Uptime now) {
  if (counts_.empty() && now >= since_ + count_every) {
    counts_.resize(sensors.size());
    since_ = now;
  }
  if (counts_.empty() || now < since_ + count_for) return false;
  const bool has_all = counts_.size() == sensors.size() && !lacks_records(sensors, now - since_);
  stop();
  return has_all;
}

bool Hearing::lacks_records(const Sensors& sensors, Duration span) const {
  const double seconds = std::chrono::duration<double>(span).count();
  for (std::uint32_t index = 0; index < sensors.size(); ++index) {
    const SensorState& sensor = sensors[index];
    if (!sensor.is_here() || sensor.released || sensor.is_away_for_both) continue;
    const double due = sensors.clock(index).timing().rate * seconds;
    if (sensor.is_away() || counts_[index] + 1 < share_needed * due) return true;
  }
  return false;
}

}  // namespace freezeframe::gateway
