// D1. A replica stores from a writer only what it could serve, and only of that writer's sensors.
#pragma once

#include "wire/batch_view.h"
#include "wire/listed.h"

namespace freezeframe::protocol {

// What a stream's batches may name.
struct Scope {
  std::span<const SensorId> claims;  // Sorted.
  GroupId group{};                   // Its own.
  // Of the dataset, as far as the replica has heard. Any group will do if none is given.
  std::uint64_t sensors = sensors_max;
  std::span<const GroupId> groups;
  const Listed* layouts = nullptr;
};

// `invalid` if the batch has a saved record or a note of a sensor that is not claimed, an id that
// no sensor can have, a layout that no record uses or that is not its sensor's, a rejection with no
// reason, or a move that goes nowhere. `unavailable` if it names a sensor or a group that the
// replica has not heard of.
Result<> check_claims(const BatchView& view, const Scope& scope);

}  // namespace freezeframe::protocol
