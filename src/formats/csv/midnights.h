// Finds the day of each row, in a file that has only times of day.
#pragma once

#include <span>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::formats {

// `times` are in file order, and have all been given one date. `sensors` has each one's rows.
// Gives how many midnights come before each row; or fails if the order leaves that in doubt.
Result<std::vector<int>> count_midnights(std::span<const SensorTime> times,
                                         std::span<const std::span<const std::uint32_t>> sensors);

}  // namespace freezeframe::formats
