// Reads a file of any format that an import takes.
#pragma once

#include <filesystem>

#include "formats/file_options.h"
#include "formats/recording.h"

namespace freezeframe::formats {

// One path for each recording. A COMTRADE record's files, however many are listed, become its .cfg.
std::vector<std::filesystem::path> distinct_inputs(const std::vector<std::string>& paths);

// COMTRADE is known by its extension and a capture by its first bytes; all else is read as CSV.
// Errors and notes start with the file's name.
Result<Contents> read_file(const std::filesystem::path& path, const FileOptions& options);

}  // namespace freezeframe::formats
