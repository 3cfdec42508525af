// The files of a history's folder that cannot be reached from its base by the indexes on the disk.
#pragma once

#include "history/tree.h"

namespace freezeframe::storage {

struct Leftovers {
  std::vector<std::string> garbage;  // By name. The base has no use for these.
  // An index that is in the tier may list these, and its copies of them may be damaged.
  std::vector<FileRef> strays;
};

// These block, but never for the tier.
Result<Leftovers> find_leftovers(const Tree& tree);
Result<bool> is_beneath_absent_index(const Tree& tree, const FileRef& file);

}  // namespace freezeframe::storage
