#include "directory/dataset_index.h"

#include "directory/origins.h"

namespace freezeframe::directory {
namespace {

void index_labels(Dataset& dataset, SensorId id, const auto& labels) {
  dataset.names.add(labels.name, id);
  if (devices::tells_of_a_device(labels.tags) && dataset.device_sensors.find(raw(id)) == nullptr)
    dataset.device_sensors.put(raw(id), id);
}

}  // namespace

void index_sensor(Dataset& dataset, const Sensor& sensor) {
  index_labels(dataset, sensor.id, sensor);
}

void add_change(Dataset& dataset, LabelChange change) {
  const auto place = static_cast<std::uint32_t>(dataset.label_changes.size());
  index_labels(dataset, change.sensor, change.before);
  if (const std::uint32_t* last = dataset.last_changes.find(raw(change.sensor)))
    dataset.earlier_changes.put(place, *last);
  dataset.last_changes.put(raw(change.sensor), place);
  if (change.after) {
    dataset.labels_changed = std::max(dataset.labels_changed, *change.after);
  } else {
    dataset.unfixed_changes.push_back(place);
  }
  dataset.label_changes.push_back(std::move(change));
}

std::vector<std::size_t> changes_of(const Dataset& dataset, std::span<const SensorId> sensors) {
  std::vector<std::size_t> places;
  for (const SensorId sensor : sensors) {
    for (const std::uint32_t* place = dataset.last_changes.find(raw(sensor)); place != nullptr;
         place = dataset.earlier_changes.find(*place))
      places.push_back(*place);
  }
  std::ranges::sort(places);
  places.erase(std::unique(places.begin(), places.end()), places.end());
  return places;
}

}  // namespace freezeframe::directory
