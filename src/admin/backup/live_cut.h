// Copies all of a live dataset's groups as they were at one instant.
#pragma once

#include "admin/backup/group_copier.h"

namespace freezeframe::backup {

// The instant is past the start of this call, unless the dataset is stalled. The cut is never short
// of `last`, that of the backup which this one is to replace.
Result<DatasetCut> copy_live(const Dataset& dataset, const std::vector<GroupCopier*>& copiers,
                             const DatasetCut& last);

}  // namespace freezeframe::backup
