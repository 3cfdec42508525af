// Reads a table of times and values, as programs, people and spreadsheets save it.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats {

// One recording, called `name`; or one for each sensor, if a column names them. An error starts
// with its line, where it has one. Large files are parsed on several threads.
Result<Contents> read_csv(std::string_view bytes, const std::string& name,
                          const FileOptions& options);

}  // namespace freezeframe::formats
