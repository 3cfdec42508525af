#include "gateway/clock/sensors_time.h"

#include <algorithm>

#include "base/host.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration usual_within = 50ms;
constexpr int steady_votes = 8;
constexpr int proving_votes = 256;

// Few gateways have no device that is nearer than this.
constexpr Duration nearest_path_max = 150ms;

}  // namespace

void SensorsTime::hear(std::uint32_t sensor, Duration offset) {
  Usual& usual = sensors_[sensor];
  usual.greatest_of_all = std::max(usual.greatest_of_all, offset);
  if (usual.votes > 0 && (offset < usual.last - usual_within || offset > usual.last + usual_within))
    return void(--usual.votes);
  usual.greatest = usual.votes > 0 ? std::max(usual.greatest, offset) : offset;
  usual.last = offset;
  usual.votes = std::min(usual.votes + 1, proving_votes);
  if (usual.votes == proving_votes) proven_ = std::max(proven_, usual.greatest);
}

Duration SensorsTime::correct(Duration own) const {
  Duration kept = proven_;
  for (const auto& [sensor, usual] : sensors_) {
    kept = std::max(kept, usual.votes >= steady_votes ? usual.greatest : usual.greatest_of_all);
    if (kept >= own - nearest_path_max) return own;
  }
  return sensors_.empty() ? own : kept;
}

}  // namespace freezeframe::gateway
