// Which IDCODE each sensor of a dataset is published under.
#pragma once

#include <span>

#include "freezeframe/catalog.h"

namespace freezeframe::devices {

constexpr std::uint16_t idcode_max = 65'534;  // The standard reserves 0 and 65,535.

struct PmuIdentity {
  std::optional<std::uint16_t> idcode;  // Empty once all are taken.
  // A PMU that changes its channels or its rate goes on as a new sensor. This is the first that it
  // had, so sensors with the same `first` are one PMU.
  SensorId first{};
  // Its own, if that had gone to a sensor which has none, and not to one that has the same.
  std::optional<std::uint16_t> displaced_from;
  bool operator==(const PmuIdentity&) const = default;
};

// The value of its tag `idcode`, if that is one.
std::optional<std::uint16_t> tagged_idcode(const Sensor& sensor);

// By sensor. Each follows from what that sensor and the earlier ones were registered with, which
// never changes, and from their moves. So no selection, retirement or newcomer gives one PMU's
// IDCODE to another.
std::vector<PmuIdentity> lasting_identities(const Dataset& dataset);

// The codes of these PMUs, which are the selected ones in the order of their sensors. Each keeps
// its lasting one, unless sensors that are not selected have taken its own, or all that there were.
std::vector<std::optional<std::uint16_t>> idcodes_among(std::span<const PmuIdentity> selected);

}  // namespace freezeframe::devices
