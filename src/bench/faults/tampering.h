// What happens to a data folder behind its node's back.
#pragma once

#include <filesystem>

#include "bench/load/random.h"

namespace freezeframe::bench {

void wipe_folder(const std::filesystem::path& folder);

// What its node kept in memory for its next process, as a reboot would.
void forget_notes(const std::filesystem::path& folder);

// As a backup would: the node may be running, and files that vanish meanwhile are left out.
void back_up_folder(const std::filesystem::path& folder, const std::filesystem::path& backup);
void restore_folder(const std::filesystem::path& folder, const std::filesystem::path& backup);

// Flips bits here and there, in parts of the files that have been written.
void corrupt_folder(const std::filesystem::path& folder, Dice dice);

}  // namespace freezeframe::bench
