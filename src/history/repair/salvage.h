// What can still be read of damaged files. Every call blocks.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

// Whether the bytes are wrong or missing. Any other error may pass, so nothing is written off.
inline bool is_for_good(const Error& error) {
  return error.code == ErrorCode::damaged || error.code == ErrorCode::not_found;
}

// The spans of a block whose slices are sound. An index is sound if it can list its children.
Result<Spans> sound_spans(const Folder& folder, const FileRef& block);

// What a parent would say of the block or index that has this name.
Result<FileRef> describe_file(const Folder& folder, const std::string& name);

// The blocks and indexes in the folder that no readable index lists.
struct Unlisted {
  std::vector<FileRef> files;
  bool all_read = true;  // Otherwise the disk would not give one.

  static Result<Unlisted> in(const Tree& tree);

  // Those that can stand for the children of this index: oldest first, and none over another.
  std::vector<FileRef> beneath(const FileRef& index) const;
};

}  // namespace freezeframe::storage
