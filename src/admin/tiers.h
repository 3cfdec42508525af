// Giving a dataset a tier, and taking one away.
#pragma once

#include "admin/admin.h"

namespace freezeframe {

// O6. Fails as `unsafe` while the tier may have the only copy of something. Otherwise it leaves the
// dataset with no local retention, so that this stays true.
Result<> prepare_to_leave_tier(Admin& admin, const DatasetHead& dataset);
// Takes that back, if the change itself is then refused.
Result<> stay_with_tier(Admin& admin, const DatasetHead& before);

// Waits until the replicas that answer have tried their tier, and fails if one could not use it.
// Gives any other trouble that they report.
Result<std::string> await_tier(Admin& admin, const std::string& dataset);

}  // namespace freezeframe
