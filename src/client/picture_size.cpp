#include "client/picture_size.h"

namespace freezeframe {

std::size_t picture_bytes(std::size_t rows, std::size_t value_bytes) {
  constexpr std::size_t row_bytes = 48;
  return rows * row_bytes + value_bytes;
}

std::size_t picture_bytes(const Dataset& dataset, std::span<const SensorId> sensors) {
  std::size_t value_bytes = 0;
  for (const SensorId id : sensors) value_bytes += size_of(dataset.find(id)->schema->layout);
  return picture_bytes(sensors.size(), value_bytes);
}

std::size_t picture_bytes(const Dataset& dataset) {
  std::size_t value_bytes = 0;
  for (const Sensor& sensor : dataset.sensors) value_bytes += size_of(sensor.schema->layout);
  return picture_bytes(dataset.sensors.held(), value_bytes);
}

}  // namespace freezeframe
