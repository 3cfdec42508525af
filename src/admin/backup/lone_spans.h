// A group is copied from one replica, but each replica may have a span that the others have
// deleted. Such a span is kept by a further copy of its dataset, which counts as an earlier one.
#pragma once

#include "admin/backup/group_copier.h"

namespace freezeframe::backup {

struct FurtherCopy {
  DatasetCut cut;
  std::vector<GroupCopy> groups;
};

// Blocks. `copiers` have just copied the dataset, and `last` is what the folder had before.
Result<std::vector<FurtherCopy>> copy_lone_spans(const Dataset& dataset,
                                                 const std::vector<GroupCopier*>& copiers,
                                                 const BackupFolder& folder, const Manifest& last);

}  // namespace freezeframe::backup
