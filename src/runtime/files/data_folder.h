// A node's data directory on a real file system, and the lock on it.
#pragma once

#include <filesystem>
#include <optional>

#include "base/host.h"
#include "runtime/descriptor.h"

namespace freezeframe {

// Creates the folder if need be. Names that start with a dot are not listed.
Result<std::unique_ptr<Disk>> open_disk(const std::filesystem::path& folder);

// Its files are opened only for reading.
std::unique_ptr<Disk> read_only_disk(const std::filesystem::path& folder);

// Whether the folder is in memory (tmpfs), where a sync costs nothing and survives no power loss.
bool is_memory_backed(const std::filesystem::path& folder);

// Keeps other processes out until the descriptor is closed, and marks the folder as this node's.
// `unsafe` if another process holds it, or if it is marked as another node's or cluster's.
Result<Descriptor> lock_data_folder(const std::filesystem::path& folder, std::string_view cluster,
                                    NodeId node);

// The id of the other process that holds the lock, be it running or paused. The holder itself must
// not ask: closing any descriptor of the file would release its lock.
std::optional<int> process_using(const std::filesystem::path& folder);

}  // namespace freezeframe
