// Reads an IEEE C37.111 (COMTRADE) record as one recording: a float64 for each analog channel, NaN
// where it is missing, and a boolean for each status channel.
#pragma once

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats::comtrade {

// A .cfg and its .dat. An error in the second starts with `dat_name`.
Result<Contents> read_pair(std::string_view cfg, std::string_view dat, std::string_view dat_name,
                           const std::string& name, const FileOptions& options);

// A .cff, which holds both.
Result<Contents> read_combined(std::string_view cff, const std::string& name,
                               const FileOptions& options);

}  // namespace freezeframe::formats::comtrade
