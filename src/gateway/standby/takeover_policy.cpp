#include "gateway/standby/takeover_policy.h"

#include <algorithm>
#include <utility>

namespace freezeframe::gateway {
namespace {

constexpr Duration listen_for = 1s;
constexpr Duration try_every = 10min;

}  // namespace

bool TakeoverPolicy::is_due(std::span<const SensorId> missed, std::span<const SensorId> claims,
                            Uptime now) {
  const auto is_claimed = [&](SensorId sensor) {
    return std::ranges::binary_search(claims, sensor);
  };
  const auto gained = std::ranges::count_if(missed, is_claimed);
  if (gained > 0 && listening_since_ && now < *listening_since_ + listen_for) return false;
  const auto silent =
      std::ranges::count_if(claims, [&](SensorId sensor) { return !heard_.contains(sensor); });
  const bool listened = gained > 0 && listening_since_;
  trying_ = listened && gained <= silent && now >= tried_at_ + try_every;
  listening_since_ = gained > 0 ? std::optional(now) : std::nullopt;
  heard_.clear();
  return trying_ || (listened && gained > silent);
}

void TakeoverPolicy::end(Uptime now) {
  if (std::exchange(trying_, false)) tried_at_ = now;
  listening_since_.reset();
  heard_.clear();
}

}  // namespace freezeframe::gateway
