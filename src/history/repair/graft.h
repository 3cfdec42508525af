// E8. The taker's side of a search for records: another replica's files take the places of those
// that no source has sent.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

struct Graft {
  Base base;
  std::vector<FileRef> replaced;
};

// The offered files need not be here. Whatever they leave of a missing file's span stays listed,
// under a name that no file has, so that it is still awaited and never taken for expired.
// It gives nothing if the base would stay as it is. Blocks.
std::optional<Graft> graft(const Tree& own, std::span<const FileRef> missing,
                           std::vector<FileRef> offered);

}  // namespace freezeframe::storage
