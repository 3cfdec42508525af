// Refuses the reads whose answers could differ because the directory has lost changes of labels.
#pragma once

#include "freezeframe/catalog.h"
#include "wire/query.h"

namespace freezeframe::reads {

// The version of the labels that each group has answered with.
using LabelsShown = std::vector<std::pair<GroupId, std::uint64_t>>;

// Whether those versions prove that the directory has lost changes, and the catalogue does not yet
// say for which instants. A catalogue that is merely old proves nothing.
bool lacks_a_loss(const Dataset& dataset, const LabelsShown& shown);

// What a read takes from the catalogue, and for when.
struct LabelsUse {
  Instant at;
  Revision revision;

  // Each fails as `lost`. The first is for the sensors of that group that the catalogue has.
  Result<> check_group(const Dataset& dataset, GroupId group) const;
  // For all the groups of these classes.
  Result<> check_classes(const Dataset& dataset, std::span<const std::string> classes) const;
  // For a pattern, which a lost sensor may have matched. `newest` is the last sensor that has a
  // record in that group by then.
  Result<> check_newest(const Dataset& dataset, GroupId group, SensorId newest) const;
  // For naming these sensors.
  Result<> check_sensors(const Dataset& dataset, std::span<const SensorId> sensors) const;
};

}  // namespace freezeframe::reads
