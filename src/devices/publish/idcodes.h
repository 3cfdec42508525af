// Which IDCODE each sensor of a dataset is published under.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe::devices {

constexpr std::uint16_t idcode_max = 65'534;  // The standard reserves 0 and 65,535.

struct PmuIdentity {
  std::optional<std::uint16_t> idcode;  // Empty once all are taken.
  // A PMU that changes its channels or its rate goes on as a new sensor. This is the first that it
  // had, so sensors with the same `first` are one PMU.
  SensorId first{};
  bool operator==(const PmuIdentity&) const = default;
};

// The value of its tag `idcode`, if that is one.
std::optional<std::uint16_t> tagged_idcode(const Sensor& sensor);

// By sensor. Each follows from what that sensor and the earlier ones were registered with, which
// never changes, and from their moves. So no selection, retirement or newcomer gives one PMU's
// IDCODE to another.
std::vector<PmuIdentity> lasting_identities(const Dataset& dataset);

}  // namespace freezeframe::devices
