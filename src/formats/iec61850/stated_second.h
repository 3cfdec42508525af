// Finds a sample's second from its refrTm, which a unit may renew with each sample, once a second,
// seldom or never. A refrTm is as old as its last renewal, so it gives the second only if the unit
// renews it at least once a second.
#pragma once

#include <optional>

#include "freezeframe/time.h"

namespace freezeframe::formats::iec61850 {

// For the samples of one network, in their order.
class StatedSecond {
 public:
  struct Heard {
    SensorTime refreshed;
    Duration renewed_every{};  // The least step that the unit's refrTm has made.
    SensorTime nearest;        // The sample's time, if it came without delay.
  };

  // Empty if its refrTm does not settle it.
  std::optional<SensorTime> time_of(const Heard& sample);

 private:
  SensorTime refreshed_;     // Of the last sample.
  SensorTime time_;          // Likewise.
  bool is_overdue_ = false;  // The unit has failed to renew that refrTm.
};

}  // namespace freezeframe::formats::iec61850
