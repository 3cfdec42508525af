// Keeps other gateways out of a spool's folder, for as long as its own process has it.
#pragma once

#include <filesystem>

#include "runtime/descriptor.h"

namespace freezeframe::gateway {

// A forked child does not share it, since that would keep the folder from the writer's next run.
class FolderLock {
 public:
  // The result is false if another has the folder.
  static Result<FolderLock> take(const std::filesystem::path& folder);

  FolderLock() = default;
  FolderLock(FolderLock&& other) noexcept = default;
  FolderLock& operator=(FolderLock&& other) noexcept = default;
  ~FolderLock();

  explicit operator bool() const { return bool(folder_); }

 private:
  Descriptor folder_;
};

}  // namespace freezeframe::gateway
