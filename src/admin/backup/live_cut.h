// Copies all of a live dataset's groups as they were at one instant.
#pragma once

#include "admin/backup/group_copier.h"

namespace freezeframe::backup {

struct LiveCut {
  Instant at;
  bool stalled = false;  // The frontier or the late log stood still, short of the backup's start.
  Instant revised_to;    // Revisions up to here are whole. It is `at`, unless that was stalled.
};

// The instant is past the start of this call, unless the dataset is stalled. It is never before
// `last`, the instant of the backup that this one is to replace.
Result<LiveCut> copy_live(const Dataset& dataset, const std::vector<GroupCopier*>& copiers,
                          Instant last);

}  // namespace freezeframe::backup
