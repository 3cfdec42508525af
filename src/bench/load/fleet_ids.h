// Ties a fleet to a cluster: the ids that its sensors got there, and the instant it starts.
#pragma once

#include "bench/load/fleet.h"

namespace freezeframe::bench {

class FleetIds {
 public:
  FleetIds(std::vector<SensorId> ids, Instant origin) : ids_(std::move(ids)), origin_(origin) {
    for (SensorIndex index = 0; index < ids_.size(); ++index) {
      indexes_.resize(std::max<std::size_t>(indexes_.size(), raw(ids_[index]) + 1), stranger);
      indexes_[raw(ids_[index])] = index;
    }
  }

  static constexpr SensorIndex stranger = 0xFFFF'FFFF;

  const std::vector<SensorId>& all() const { return ids_; }
  SensorIndex index_of(SensorId id) const {
    return raw(id) < indexes_.size() ? indexes_[raw(id)] : stranger;
  }

  Instant origin() const { return origin_; }
  SensorTime sensor_time(Elapsed clock) const {
    return SensorTime{origin_.time_since_epoch() + clock};
  }

  // Each run counts its records from zero, so it needs a session that earlier runs did not have.
  std::uint32_t session() const {
    return static_cast<std::uint32_t>(origin_.time_since_epoch() / 1s);
  }
  Key key(SensorIndex sensor, Number number) const { return {ids_[sensor], session(), number}; }

 private:
  std::vector<SensorId> ids_;
  std::vector<SensorIndex> indexes_;
  Instant origin_;
};

}  // namespace freezeframe::bench
