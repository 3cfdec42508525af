// Keeps a dataset's indexes, by which the directory finds a few sensors among millions.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe::directory {

// Call it when a sensor is added or changed.
void index_sensor(Dataset& dataset, const Sensor& sensor);

// Its sensor must be there.
void add_change(Dataset& dataset, LabelChange change);

// The places in `label_changes` of all that concern these sensors, each once and oldest first.
std::vector<std::size_t> changes_of(const Dataset& dataset, std::span<const SensorId> sensors);

// The same for every sensor that has or ever had one of these names, and perhaps a few others.
template <class Names>
std::vector<std::size_t> changes_of_bearers(const Dataset& dataset, const Names& names) {
  if (dataset.label_changes.empty()) return {};
  std::vector<SensorId> bearers;
  for (const std::string_view name : names) dataset.names.add_bearers(name, bearers);
  return changes_of(dataset, bearers);
}

// Its sensors and changes of labels. Each takes about as much time and memory.
inline std::uint64_t items_in(const Dataset& dataset) {
  return dataset.sensors.held() + dataset.label_changes.size();
}

}  // namespace freezeframe::directory
