// An open archive has no instant at which its groups could be cut together.
#pragma once

#include "admin/backup/group_copier.h"

namespace freezeframe::backup {

// P5. Goes on copying until the copies have the cause of each effect that they have. Each has been
// copied once. Fails with `unavailable` if the archive's scripts never pause.
Result<> copy_causes(const Dataset& archive, const std::vector<GroupCopier*>& copiers);

}  // namespace freezeframe::backup
