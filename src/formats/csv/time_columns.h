// Decides which columns of a table give the time, and what their headings say of it.
#pragma once

#include "formats/csv/columns.h"

namespace freezeframe::formats {

// Fills in `time`, `zone` and `time_base`.
Result<> find_time(const CsvHeader& header, const FileOptions& options, CsvColumns& columns);

}  // namespace freezeframe::formats
