// A node's BootMemory: mapped files in /dev/shm, so that a note costs no system call.
#pragma once

#include <filesystem>
#include <memory>

#include "freezeframe/error.h"
#include "node/boot_memory.h"

namespace freezeframe {

// For the node that has locked this data folder. It also removes what this user's nodes have left
// for folders that are gone.
Result<std::unique_ptr<BootMemory>> open_boot_memory(
    const std::filesystem::path& data_folder, const std::filesystem::path& root = "/dev/shm");

}  // namespace freezeframe
