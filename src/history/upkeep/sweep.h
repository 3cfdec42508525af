// Removing the files that a base does not list. The work is in proportion to the files that have
// lately come and gone, and not to the history. All of it blocks, but never for the tier.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

// After a change of the base that has dropped these files, if there was no garbage before it.
Result<> sweep_after_change(const Tree& tree, const std::vector<FileRef>& dropped);

// After a start, a copy or a failure. It goes by the base's `loose` files and by the notes of
// others. Only if those do not tell does it list the folder and open every index.
Result<> sweep(const Tree& tree);

Result<> remove_all(const Folder& folder, const std::vector<FileRef>& files);

}  // namespace freezeframe::storage
