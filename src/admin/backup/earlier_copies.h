// A backup never removes the last copy of anything. Only `prune` does.
#pragma once

#include "admin/backup/backup_folder.h"
#include "freezeframe/catalog.h"

namespace freezeframe::backup {

Result<EarlierCopy::Part> store_part(BackupFolder& folder, const GroupCopy& group);
// The same, as a part of that copy, whose spans it narrows to the group's.
Result<> add_part(BackupFolder& folder, const GroupCopy& group, EarlierCopy& copy);

// Gives `next` the earlier copies of `last`, and then one for each dataset of which `last` may have
// something that `next` lacks.
Result<> keep_earlier_copies(BackupFolder& folder, const Manifest& last,
                             const Catalog& last_catalog, Manifest& next);

}  // namespace freezeframe::backup
