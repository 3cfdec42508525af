// Which sensor a PMU's records belong to.
//
// Stations and ids repeat, since devices leave the factory with the same ones. So a sensor is also
// known by its device's address and by its gateway, and goes on with another gateway only on
// the operator's word, or if their values are seen to be the same.
#pragma once

#include <map>
#include <set>

#include "devices/route.h"
#include "devices/settings.h"

namespace freezeframe::devices {

// Gives `tags` what the sensor has of those that say how far its values can be trusted.
void keep_judgements(std::vector<Tag>& tags, const Sensor& sensor);

// The IP address of the sensor's device. Empty if there is none, or it goes by a name.
std::string numeric_host_of(const std::vector<Tag>& tags);

class SensorChooser {
 public:
  struct Choice {
    SensorSpec spec;  // To register it with.
    const Sensor* known = nullptr;
    bool retired = false;
    std::string refusal;      // If it must not be recorded.
    bool taken_over = false;  // Another gateway had it last.
    bool foreign = false;     // It may be another source's, which only its values can show.
    // The sensor's gateway, if that is a former name of this one or has heard the same device. It
    // may hear another by now.
    std::string former_name;
    // If it has none yet: those with its name and id whose device is no longer at their address.
    std::vector<const Sensor*> moved;
  };

  // `gateways` are the names that this one has had. The arguments must outlive it.
  SensorChooser(const Dataset& dataset, const GatewaySettings& settings,
                const std::set<std::string>& gateways);

  // Whether it has been given to another gateway, or its device is no longer one of this gateway's.
  bool has_left(const Sensor& sensor) const { return !is_own(sensor) || device_of(sensor).empty(); }

  // Whether that sensor, or any, was last heard by this gateway.
  bool is_own(const Sensor& sensor) const;
  bool has_own_sensors() const;

  // Those of them that are not retired, and whose origins begin so.
  std::vector<const Sensor*> own_sensors_from(std::string_view scheme) const;

  std::vector<const Sensor*> own_retired_sensors() const;

  // The labels of this gateway's devices that have a sensor whose scales only a CFG-3 gives.
  std::set<std::string> scaled_by_config3() const;

  // Notes that a route of this device writes the sensor. A `current` one shares it with no other.
  void reserve(const std::string& name, const std::string& device, bool current);

  // Notes that the gateway was recording the sensor until now.
  void note_recorded(SensorId sensor) { recorded_.insert(sensor); }

  // Notes that a device is sending this PMU now. It must outlive the chooser.
  void note_heard(const PmuFacts& pmu) { heard_.push_back(&pmu); }

  // The one that it is known to have, or null.
  const Sensor* sensor_of(const PmuFacts& pmu) const;

  // That one, and any other that it has had as it is so described: under another name, or retired.
  std::set<SensorId> all_sensors_of(const PmuFacts& pmu) const;

  // Reserves the sensor that it chooses. `others` have been seen to be another source's.
  Choice choose(const PmuFacts& pmu, bool regular, bool current,
                const std::set<SensorId>& others = {});

 private:
  // What a sensor has in common with a PMU, besides its station, id and channels. The more the
  // better.
  enum class Match {
    nothing,
    unknown_gateway,
    gateway,
    address,
    shared,  // The address, at a gateway that has been seen to hear the same device.
    operators_word,
    former_name,
    both
  };

  struct Holder {
    std::string device;
    bool current = false;
  };

  Match match(const PmuFacts& pmu, const Sensor& sensor) const;
  std::vector<std::string> names_for(const PmuFacts& pmu) const;
  bool was_named_after(const Sensor& sensor, const std::string& name) const;
  Choice find(const PmuFacts& pmu, const std::set<SensorId>& others) const;
  Choice find_by_either_frame(const PmuFacts& pmu, const std::set<SensorId>& others) const;
  bool has_word_on_another(const PmuFacts& pmu, const Sensor& sensor) const;
  std::string rival_of(const PmuFacts& pmu, const Choice& choice, bool current) const;
  bool was_left_by_its_device(const Sensor& sensor) const;
  bool was_dropped_by_its_device(const Sensor& sensor) const;
  bool has_just_ended(const Sensor& sensor) const;
  bool is_heard_at(const std::string& device, const Sensor& sensor) const;
  bool is_shared(const Sensor& sensor) const;
  void note_sharers(Choice& choice) const;
  void note_turn(const PmuFacts& pmu, bool current, Choice& choice) const;
  void note_kin(const PmuFacts& pmu, Choice& choice) const;
  std::vector<const PmuFacts*> namesakes_beside(const PmuFacts& pmu) const;
  std::vector<const Sensor*> former_sensors_of(const PmuFacts& pmu) const;
  const Sensor* replaced_by(const PmuFacts& pmu, const Choice& choice) const;
  bool has_former_name(const Sensor& sensor) const;
  std::string device_of(const Sensor& sensor) const;

  const Dataset& dataset_;
  const std::string& gateway_;
  const std::set<std::string>& gateways_;
  std::map<std::string, const DeviceSettings*, std::less<>> devices_;  // By label.
  const std::vector<TapSettings>& taps_;
  // Those that a device was heard for, by station and id.
  std::multimap<std::pair<std::string_view, std::string_view>, const Sensor*> by_station_;
  decltype(by_station_) retired_by_station_;
  std::map<std::string, SensorSpec> planned_;  // Those that are not in the catalogue.
  std::multimap<SensorId, std::string_view> former_names_;
  std::map<std::string, Holder> holders_;
  std::set<SensorId> recorded_;
  std::vector<const PmuFacts*> heard_;
};

}  // namespace freezeframe::devices
