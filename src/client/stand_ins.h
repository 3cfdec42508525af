// Which of a device's other sensors stand in for those that a trigger has selected. One that
// reported beside them is no successor, but another PMU of the same name in one concentrator.
#pragma once

#include <map>

#include "freezeframe/reader.h"
#include "reader/choice.h"

namespace freezeframe::reads {

class StandIns {
 public:
  // The choice has the sensors that the options select, and their kin.
  StandIns(Reader& reader, const Choice& choice, const ReadOptions& options);

  // Leaves out the events of a sensor that reported at the last report of a selected one of its
  // kin.
  Result<> sift(std::span<const Event> events, const EventStream::Each& each);

 private:
  Result<bool> stands_in(SensorId sensor, Instant at);
  Result<Records> last_records(std::vector<SensorId> sensors, Instant at);

  Reader& reader_;
  const Choice& choice_;
  const ReadOptions& options_;
  std::optional<std::vector<SensorId>> selected_;
  std::map<SensorId, bool> judged_;
};

}  // namespace freezeframe::reads
