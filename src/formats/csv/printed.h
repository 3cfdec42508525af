// Reads the CSV that `at`, `range` and `late` print, back into the same records.
#pragma once

#include "formats/csv/header.h"
#include "formats/recording.h"

namespace freezeframe::formats {

bool is_printed(const CsvHeader& header);

// CSV has no types, so a sensor takes those of a namesake in the cluster whose channels can hold
// its rows. With none, they are inferred, and a note says so.
Result<Contents> read_printed(std::string_view text, const CsvHeader& header,
                              const FileOptions& options);

}  // namespace freezeframe::formats
