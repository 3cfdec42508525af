// Objects as the files of a folder that every node has mounted.
#pragma once

#include <filesystem>

#include "base/object_store.h"

namespace freezeframe::runtime {

// A process that is killed in mid-write leaves a draft, whose key is the object's and a suffix.
// Once the folder has had a tier's marker, nothing is written while that is missing.
std::shared_ptr<ObjectStore> open_folder_store(const std::filesystem::path& top);

}  // namespace freezeframe::runtime
