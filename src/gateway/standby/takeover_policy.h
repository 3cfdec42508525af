// Decides when a standby should replace a writer that no longer hears some of its sensors.
//
// It first listens for a while, to count the writer's sensors that it does not hear itself. If they
// are fewer, it takes over. Otherwise they may be silent for both gateways, so it tries only now
// and then: should the other hear them, that one takes the group back.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "gateway/late/misses.h"

namespace freezeframe::gateway {

class TakeoverPolicy {
 public:
  bool listens() const { return listening_since_.has_value(); }
  void hear(SensorId sensor) { heard_.insert(sensor); }

  // Both are sorted: the sensors that the writer misses, and all that it has.
  bool is_due(std::span<const SensorId> missed, std::span<const SensorId> claims, Uptime now);

  // This gateway has taken over.
  void end(Uptime now);

 private:
  std::optional<Uptime> listening_since_;
  std::set<SensorId> heard_;
  bool trying_ = false;
  Uptime tried_at_ = long_ago;
};

}  // namespace freezeframe::gateway
