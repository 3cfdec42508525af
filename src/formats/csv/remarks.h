// Columns that say what a row's other values mean. They stay channels too.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats {

// In a long table, a column "unit" gives that of the one value. Fails if a sensor's changes.
Result<> apply_unit_column(Recording& recording);

struct StatCounts {
  std::size_t bad = 0;
  std::size_t unread = 0;   // Sensors with a STAT that is no word of 16 bits, signed or not.
  std::size_t flagged = 0;  // Rows, by the store's own flags.
};

// Flags the rows in which a PMU's STAT word says that the values are not to be used.
// `known` says for each channel whether its spelling in a file has shown it to be one.
void apply_stat_column(Recording& recording, StatCounts& counts,
                       const std::vector<bool>& known = {});

// An answer that another program has saved may no longer have the form in which it was given. Its
// column "flags" still says which rows are bad.
void apply_flags_column(Recording& recording, const Namesakes& namesakes, StatCounts& counts);

void note_stat(const StatCounts& stat, std::vector<std::string>& notes);

// Gives the columns of a table that was never text the meaning that they would have in a CSV file.
// A channel keeps any unit that it has. Recordings with stamps are our own answers, and are left.
Result<> apply_headings(std::span<Recording> recordings, const Namesakes& namesakes,
                        std::vector<std::string>& notes);

}  // namespace freezeframe::formats
