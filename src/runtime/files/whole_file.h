// Small files that are read or replaced in one piece.
#pragma once

#include <filesystem>

#include "freezeframe/error.h"

namespace freezeframe {

// The limit stops a wrong path, such as that of a log segment or a device, from filling memory.
Result<std::string> read_whole_file(const std::filesystem::path& path,
                                    std::size_t size_max = 16 << 20);

// For quoting a log in an error: "nothing" if the file is empty or cannot be read.
std::string last_line_of(const std::filesystem::path& file);

enum class Secrecy { shared, owner_only };

// Durable, and in one step: a reader finds either the old content or the new.
Result<> replace_whole_file(const std::filesystem::path& path, std::string_view content,
                            Secrecy secrecy = Secrecy::shared);

Result<> make_folders(const std::filesystem::path& folder);

// Makes the names in a folder durable.
Result<> sync_names_in(const std::filesystem::path& folder);

}  // namespace freezeframe
