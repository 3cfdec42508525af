// Taking a part of the history from a peer that has cut its blocks elsewhere, so that nothing which
// is here is copied again: to write damaged blocks anew, or to go on from this replica's base.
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

// The peer's base, cut down to what lies above `own`; or none, unless `own` has all the rest.
std::optional<Base> part_above(Base peers, const Base& own);

// Blocks. Gives the peer's base with the files of `own`, and then the blocks of that `part`, which
// must be here.
Result<Base> join(const Base& own, Base peers, Tree part, const HistoryShape& shape);

}  // namespace freezeframe::storage
