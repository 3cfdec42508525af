// Earlier copies that have lost a file, as when an operator has deleted one that was damaged.
#pragma once

#include "admin/backup/group_copier.h"

namespace freezeframe::backup {

// Copies each such file again, if the cluster still has it. Otherwise what can be restored without
// it becomes a copy of its own, which takes the broken one's place only if other copies have all
// the rest. Gives a warning for each copy that still cannot be restored.
Result<std::vector<std::string>> mend_earlier_copies(BackupFolder& folder, Manifest& manifest,
                                                     std::map<GroupId, GroupCopier>& copiers);

// P5. Pictures after the lost span start from the base, and must have no record of that span: its
// cause may have been in what is missing.
Result<> rewind_picture(BackupFolder& folder, GroupCopy& copy, Instant at);

}  // namespace freezeframe::backup
