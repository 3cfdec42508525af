// What a sensor's tags say of the device that it was heard from, and which sensors are of one
// device. A sensor's channels never change, so a device that changes its own goes on in another.
#pragma once

#include <string_view>
#include <vector>

#include "freezeframe/catalog.h"

namespace freezeframe::devices {

// The tags that say which device a sensor was last heard from. The second serves where the settings
// give the first a value of their own.
constexpr std::string_view origin_tag = "device";
constexpr std::string_view spare_origin_tag = "heard_from";

constexpr std::string_view gateway_tag = "gateway";

// The id of the sensor that its PMU or stream had before. A gateway records that as it replaces
// one, since names and IDCODEs repeat, and nothing shows it later.
constexpr std::string_view follows_tag = "follows_sensor";

// The ids, with commas between, of sensors that were taken for the same PMU until a device sent
// both at once. The later of two such sensors follows none after all.
constexpr std::string_view beside_tag = "beside_sensors";

// The other gateways whose frames were seen to be a sensor's, latest first.
constexpr std::string_view sharers_tag = "also_heard_by";
constexpr std::string_view sharers_separator = ", ";
std::vector<std::string> sharers_in(const std::vector<Tag>& tags);

// Whether it has an origin or a gateway, or mentions another sensor.
bool tells_of_a_device(const std::vector<Tag>& tags);

// Without the "~2" of a later sensor of its PMU.
inline std::string_view unnumbered(std::string_view name) {
  return name.substr(0, name.rfind('~'));
}

// The sensors that it follows, or is beside.
std::vector<SensorId> mentioned_in(const std::vector<Tag>& tags);

// By which a gateway seeks the sensors that may concern it: the station, the unnumbered name, the
// origin, each gateway, and a word for each sensor that is mentioned. None, if it is no device's.
std::vector<std::string> words_of(const std::string& name, const std::vector<Tag>& tags,
                                  const Installation& installation);
std::string word_for(SensorId mentioned);

// Whether that label is of a tap, or of a stream that one hears.
bool is_of_bus(std::string_view label);

// The value of the sensor's tag that names its device. Empty if it has none.
std::string_view origin_of(const std::vector<Tag>& tags);

// Whether both sets of tags name the same device and the same gateway.
bool same_source(const std::vector<Tag>& one, const std::vector<Tag>& other);

// Whether its gateway took it for the same PMU.
bool follows(const Sensor& sensor, const Sensor& earlier);

// Whether a sensor that is not registered yet could be kin to one of these.
bool may_get_kin(const Dataset& dataset, const std::vector<SensorId>& sensors);

// These sensors, and their kin that are not retired: those that follow them, or that they follow,
// at any remove. Both are sorted.
std::vector<SensorId> with_kin(const Dataset& dataset, std::vector<SensorId> sensors);

}  // namespace freezeframe::devices
