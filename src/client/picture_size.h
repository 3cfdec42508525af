// The memory that pictures take in a reader.
#pragma once

#include "freezeframe/catalog.h"

namespace freezeframe {

std::size_t picture_bytes(std::size_t rows, std::size_t value_bytes);

// At most, for a picture of these sensors, or of all.
std::size_t picture_bytes(const Dataset& dataset, std::span<const SensorId> sensors);
std::size_t picture_bytes(const Dataset& dataset);

// How many pictures of that size a subscription may hold at once.
std::size_t pictures_held_max(std::size_t bytes, double rate);

}  // namespace freezeframe
