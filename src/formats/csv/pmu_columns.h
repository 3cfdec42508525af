// A concentrator's export has several PMUs side by side, each with its own STAT. The flag
// `bad_data` is a whole record's, so each PMU must become a sensor of its own.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats {

// A channel of status words.
struct StatColumn {
  std::size_t place = 0;
  std::vector<std::size_t> bad_rows;  // Rising.
};

// Flags the rows that each STAT says not to use, and gives the table whole or as a recording for
// each PMU. Fails if a STAT has bad rows, and neither the headings nor `covers` say which columns
// are its own.
Result<std::vector<Recording>> flag_by_pmu(Recording table, std::span<const StatColumn> stats,
                                           std::optional<StatCovers> covers);

}  // namespace freezeframe::formats
