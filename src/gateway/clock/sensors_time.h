// The time as a run's sensors kept it. After a reboot, nothing else can show that the run's own
// clock was fast, and so took early records for late ones.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "freezeframe/records.h"

namespace freezeframe::gateway {

class SensorsTime {
 public:
  // `offset` is a record's base time minus its arrival, by any clock that is never set.
  void hear(std::uint32_t sensor, Duration offset);

  // The offset to judge those records by. That is `own`, unless every sensor has steadily been far
  // behind it. Then it is the quickest sensor's, less its glitches.
  Duration correct(Duration own) const;

 private:
  // Boyer and Moore's majority vote, in which a record that is near the last one is of its kind.
  struct Usual {
    Duration last{};
    Duration greatest{};
    int votes = 0;
    Duration greatest_of_all = Duration::min();
  };

  boost::unordered_flat_map<std::uint32_t, Usual> sensors_;
  Duration proven_ = Duration::min();  // What some sensor kept up for too long to be a glitch.
};

}  // namespace freezeframe::gateway
