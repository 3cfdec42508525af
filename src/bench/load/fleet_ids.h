// Ties a fleet to a cluster: the ids that its sensors got there, and the instant it starts.
#pragma once

#include "bench/load/fleet.h"

namespace freezeframe::bench {

// From a sensor's place in the fleet to its id, and back.
class IdTable {
 public:
  explicit IdTable(std::vector<SensorId> ids) : ids_(std::move(ids)) {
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

 private:
  std::vector<SensorId> ids_;
  std::vector<SensorIndex> indexes_;
};

// When the sensors start, and what follows from that.
class RunStart {
 public:
  explicit RunStart(Instant origin) : origin_(origin) {}

  Instant origin() const { return origin_; }
  SensorTime sensor_time(Elapsed clock) const {
    return SensorTime{origin_.time_since_epoch() + clock};
  }

  // Each run counts its records from zero, so it needs a session that earlier runs did not have.
  std::uint32_t session() const {
    return static_cast<std::uint32_t>(origin_.time_since_epoch() / 1s);
  }

 private:
  Instant origin_;
};

struct FleetIds : IdTable, RunStart {
  FleetIds(std::vector<SensorId> ids, Instant origin) : IdTable(std::move(ids)), RunStart(origin) {}

  Key key(SensorIndex sensor, Number number) const { return {all()[sensor], session(), number}; }
};

}  // namespace freezeframe::bench
