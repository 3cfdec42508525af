// Settles, by the order of a sensor's rows, the times that their own cells leave in doubt.
#pragma once

#include <span>
#include <vector>

#include "freezeframe/time.h"

namespace freezeframe::formats {

// A local time in the hour that repeats when clocks go back. So far it is read as the first.
struct RepeatedTime {
  std::size_t row = 0;
  Duration repeat{};  // How much later the second is.
  const char* place = nullptr;
};

// Each sensor's indexes into `times`, in file order, which may be oldest or newest first.
using RowsOfSensors = std::span<const std::span<const std::uint32_t>>;

// Then the order of all rows says something too. It does not if each sensor has one block.
bool are_interleaved(RowsOfSensors sensors);

// `repeated` is by row. Gives one that the order does not settle, or null.
const RepeatedTime* settle_repeated_times(std::span<SensorTime> times, RowsOfSensors sensors,
                                          std::span<const RepeatedTime> repeated);

}  // namespace freezeframe::formats
