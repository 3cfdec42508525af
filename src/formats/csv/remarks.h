// Columns that say what a row's other values mean. They stay channels too.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats {

// Applies the columns "unit", "STAT" and "flags". A table of several PMUs becomes a recording for
// each. Recordings with stamps are our own answers, and are left. `known` says for each channel
// whether its spelling in a file has shown it to be a STAT.
Result<> apply_remarks(std::vector<Recording>& recordings, const FileOptions& options,
                       std::vector<std::string>& notes, const std::vector<bool>& known = {});

// Gives the columns of a table that was never text the meaning that they would have in a CSV file.
// A channel keeps any unit that it has.
Result<> apply_headings(std::vector<Recording>& recordings, const FileOptions& options,
                        std::vector<std::string>& notes);

}  // namespace freezeframe::formats
