// Notes of the files of a history that its base may not list, so that finding the garbage after a
// crash or a copy takes no listing of them all. A note is an empty file, whose name is a FileRef.
#pragma once

#include "history/blocks/tree_file.h"

namespace freezeframe::storage {

// Every call blocks.
class LooseNotes {
 public:
  // Each kind has a folder beside the history's, whose name ends in this.
  static constexpr std::string_view written = "-written";  // Here, for the next base.
  // From a peer. A copy that is tried again can use them, so they stay for longer.
  static constexpr std::string_view fetched = "-fetched";

  LooseNotes(const Folder& files, std::string_view kind)
      : folder_{files.disk, files.path + std::string(kind)} {}

  // It must be synced before the file is given its name.
  Result<> add(const FileRef& file) const;
  Result<> sync() const { return folder_.disk->sync_folder(folder_.path); }

  Result<std::vector<FileRef>> list() const;
  Result<> remove(const FileRef& file) const;

 private:
  Folder folder_;
};

}  // namespace freezeframe::storage
