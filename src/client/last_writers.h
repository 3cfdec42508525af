// Whether a slot was the last to write a sensor, by what the sensor's groups show. A writer takes a
// former sensor on unasked only then, since a script that has it now claims it only while it
// writes.
#pragma once

#include "directory/health.h"

namespace freezeframe::gateway {

class LastWriters {
 public:
  enum class Who {
    unknown,  // Too few of a group's replicas have answered.
    this_slot,
    another,  // Or nothing shows that it was this slot.
  };

  LastWriters(const ClusterStatus& status, const std::string& slot);

  Who of(const Sensor& sensor) const;

 private:
  // For each group that has answered, the sensors of which it shows a writer.
  std::map<GroupId, std::map<SensorId, Who>> shown_;
};

}  // namespace freezeframe::gateway
