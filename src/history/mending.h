// Writing damaged blocks again, from the records of a peer that has cut its own blocks elsewhere.
// Unlike a copy of that peer's base, it keeps whatever only this replica has.
#pragma once

#include "history/shape.h"
#include "history/tree.h"

namespace freezeframe::storage {

// The peer's base, cut down to what it takes to mend these files of `own`; or none, if that cannot
// be done.
std::optional<Base> part_that_mends(Base peers, const Base& own, std::span<const FileRef> damaged);

// Blocks. An index is written from all its children, so this checks those, and adds any damaged
// one.
void add_damaged_siblings(const Tree& own, std::vector<FileRef>& damaged);

// Blocks. Gives the base of `own` with new files for the damaged ones and the indexes above them.
// The files of `peers` must be here.
Result<Base> mend(Tree own, Tree peers, std::span<const FileRef> damaged,
                  const HistoryShape& shape);

}  // namespace freezeframe::storage
