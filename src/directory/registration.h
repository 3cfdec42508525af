// Registering sensors: the one change that comes in bulk.
#pragma once

#include "directory/edit.h"

namespace freezeframe::directory {

// What a sensor that exists becomes when it is registered again; or why it cannot be.
Result<SensorFacts> facts_after_registering(const Sensor& sensor, const SensorSpec& spec);

// `dataset` is the one that `change` names, and is open.
Result<Edits> decide_registration(const Catalog& catalog, const Dataset& dataset,
                                  const RegisterSensors& change);

}  // namespace freezeframe::directory
