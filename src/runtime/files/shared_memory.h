// A node's BootMemory: mapped files in /dev/shm, so that a note costs no system call.
#pragma once

#include <filesystem>
#include <memory>

#include "freezeframe/error.h"
#include "node/boot_memory.h"

namespace freezeframe {

// A private folder that lasts until a reboot, or until the file or folder `owned_by` is gone.
Result<std::filesystem::path> boot_folder_of(const std::filesystem::path& owned_by,
                                             const std::filesystem::path& root = "/dev/shm");

// For the node that has locked this data folder.
Result<std::unique_ptr<BootMemory>> open_boot_memory(
    const std::filesystem::path& data_folder, const std::filesystem::path& root = "/dev/shm");

}  // namespace freezeframe
