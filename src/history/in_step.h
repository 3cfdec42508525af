// The quick way to the latest records of sensors that report in step.
//
// Their batches are whole **rounds**, each with one record of every sensor, in order. The picture
// is then simply the last round before the instant, and nothing else need be decoded.
#pragma once

#include "history/sources.h"

namespace freezeframe::storage {

// The encoded picture of all sensors, if it is one round of a batch that is in memory.
std::optional<Bytes> picture_in_step(const Sources& sources, Instant at);

// The batch's last round, if it has nothing but earlier records of the same sensors besides. Then
// no checkpoint past the batch, and no sensor's last key, needs the rest. Valid until the next
// call.
const Records* last_round_of(const BatchRef& batch);

}  // namespace freezeframe::storage
