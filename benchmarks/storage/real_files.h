// Stores real recordings as a batch log and as blocks, beside the best general recipe for them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace freezeframe::storage_bench {

void compare_sizes(const std::filesystem::path& folder, const std::vector<std::string>& paths);

}  // namespace freezeframe::storage_bench
