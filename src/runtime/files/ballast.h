// A file that only takes up room, and is deleted when something else has filled the disk. The
// directory and the votes then still have space, so an operator can set a retention or drop data.
#pragma once

#include <filesystem>

namespace freezeframe {

// Blocks. It makes the file while more than twice `reserve_bytes` is free.
void tend_ballast(const std::filesystem::path& folder, std::uint64_t reserve_bytes);

}  // namespace freezeframe
