// Columns that say what a row's other values mean. They stay channels too.
#pragma once

#include "formats/recording.h"

namespace freezeframe::formats {

// In a long table, a column "unit" gives that of the one value. Fails if a sensor's changes.
Result<> apply_unit_column(Recording& recording);

struct StatCounts {
  std::size_t bad = 0;
  std::size_t unread = 0;  // Sensors with a STAT that is no word of 16 bits, signed or not.
};

// Flags the rows in which a PMU's STAT word says that the values are not to be used.
void apply_stat_column(Recording& recording, StatCounts& counts);

void note_stat(const StatCounts& stat, std::vector<std::string>& notes);

// Gives the columns of a table that was never text the meaning that they would have in a CSV file.
// A channel keeps any unit that it has. Recordings with stamps are our own answers, and are left.
Result<> apply_headings(std::span<Recording> recordings, std::vector<std::string>& notes);

}  // namespace freezeframe::formats
