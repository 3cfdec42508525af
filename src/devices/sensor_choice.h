// Which sensor a PMU's records belong to.
#pragma once

#include <map>

#include "devices/route.h"
#include "devices/settings.h"

namespace freezeframe::devices {

// The value of the sensor's tag that names its device. Empty if it has none.
std::string_view origin_of(const std::vector<Tag>& tags);

class SensorChooser {
 public:
  struct Choice {
    SensorSpec spec;  // To register it with.
    const Sensor* known = nullptr;
    bool retired = false;
    std::string refusal;  // If it must not be recorded.
  };

  // `devices` are all those of this gateway. The arguments must outlive it.
  SensorChooser(const Dataset& dataset, const std::vector<DeviceSettings>& devices);

  // Notes that a route of this device writes the sensor. A `current` one shares it with no other.
  void reserve(const std::string& name, const std::string& device, bool current);

  // Reserves the sensor that it chooses.
  Choice choose(const PmuFacts& pmu, bool regular, bool current);

 private:
  struct Holder {
    std::string device;
    bool current = false;
  };

  Choice find(const PmuFacts& pmu) const;
  const Sensor* find_renamed(const PmuFacts& pmu) const;
  std::string rival_of(const PmuFacts& pmu, const Choice& choice, bool current) const;
  std::string device_of(const Sensor& sensor) const;

  const Dataset& dataset_;
  std::map<std::string, const DeviceSettings*, std::less<>> devices_;  // By label.
  std::multimap<std::string, const Sensor*> by_device_;
  std::map<std::string, SensorSpec> planned_;  // Those that are not in the catalogue.
  std::map<std::string, Holder> holders_;
};

}  // namespace freezeframe::devices
