// Columns that say what a row's other values mean. They stay channels too.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats {

// In a long table, a column "unit" gives that of the one value. Fails if a sensor's changes.
Result<> apply_unit_column(Recording& recording);

// Flags the rows in which a PMU's STAT word says that the values are not to be used. Gives how
// many.
std::size_t apply_stat_column(Recording& recording);

}  // namespace freezeframe::formats
