// What a restore changes of a dataset's settings, so that nothing which it brings back is deleted.
#pragma once

#include "admin/backup/contents.h"

namespace freezeframe::backup {

// `head` is that of the dataset which the backup calls `restored.name`. `restored` is told of the
// holds, and of any span that a copy has lost with a file.
Result<DatasetHead> settings_that_keep(const Contents& backup, DatasetHead head,
                                       Outcome::Dataset& restored);

}  // namespace freezeframe::backup
