// Credentials are issued and revoked in files. This tells the directory of them, for `audit`.
#pragma once

#include "admin/admin.h"

namespace freezeframe {

// Of all that were issued from this folder, so that one call makes up for any that failed.
Result<> note_credentials(const ClusterFile& cluster);

}  // namespace freezeframe
