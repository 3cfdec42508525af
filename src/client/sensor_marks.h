// Tells the directory what a gateway has learnt of values that are already stored.
#pragma once

#include "admin/admin.h"

namespace freezeframe::gateway {

// Each spec is a sensor of `dataset` as it is, but for its doubts or its configuration's digest.
// Retired ones go last and apart, since a directory of release 0.10.0 refuses them.
Result<> register_marks(Admin& admin, const Dataset& dataset, std::vector<SensorSpec> specs);

}  // namespace freezeframe::gateway
