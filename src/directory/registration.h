// Registering sensors: the one change that comes in bulk.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// The tag in which a gateway says by which configuration it has read a sensor's latest values.
constexpr std::string_view config_tag = "cfg_digest";

// What a sensor that exists becomes when it is registered again; or why it cannot be.
Result<SensorFacts> facts_after_registering(const Sensor& sensor, const SensorSpec& spec);

// `dataset` is the one that `change` names, and is open.
Result<Edits> decide_registration(const Catalog& catalog, const Dataset& dataset,
                                  const RegisterSensors& change, Instant now = end_of_time);

// The name of a sensor that stands in for one which the directory has lost.
std::string stand_in_name(std::uint64_t id);

// Fails with `unsafe` if these edits give an id that is `claimed` already to any but its stand-in.
Result<> check_ids_are_new(const Dataset& dataset, const Edits& edits, std::uint64_t claimed);

// Retired sensors keep their ids, and count only towards `sensors_max`.
Result<> check_room_for_sensors(const Dataset& dataset, const Edits& edits, FeatureLevel level);

// Whether the spec gives the sensor another class than it has.
bool changes_class(const Dataset& dataset, const Sensor& sensor, const SensorSpec& spec);

// `invalid` if the spec names a class that the dataset lacks.
Result<> check_class(const Dataset& dataset, const SensorSpec& spec);

}  // namespace freezeframe::directory
