// Whether a sensor's grid runs at 50 or at 60 Hz. A configuration frame must say one or the other.
#pragma once

#include <mutex>

#include "devices/publish/pmu_mapping.h"

namespace freezeframe::devices {

// As its tag `nominal_hz`, its device or its file says.
std::optional<unsigned> stated_nominal(const Sensor& sensor);

// As a sensor's own frequencies show. Thread-safe, and it remembers each answer.
class MeasuredNominals {
 public:
  // `latest` is a picture that was read with `options`. Empty if they do not show it.
  std::optional<unsigned> find(Reader& reader, const PmuMapping& mapping, const Records& latest,
                               ReadOptions options);

 private:
  std::mutex mutex_;
  std::map<SensorId, unsigned> known_;
};

}  // namespace freezeframe::devices
