// D1. A replica stores from a writer only what it could serve, and only of that writer's sensors.
#pragma once

#include "wire/epoch.h"

namespace freezeframe::protocol {

// `invalid` if the batch has a saved record or a note of a sensor that is not among `claims`, which
// are sorted; an id that no sensor can have; or a layout that no record uses.
Result<> check_claims(const Batch& batch, std::span<const SensorId> claims);

}  // namespace freezeframe::protocol
