// For changes that a node of an earlier release would misread.
#pragma once

#include "directory/health.h"

namespace freezeframe {

// `unsafe` if any node that has answered runs an earlier release than this major and minor one.
Result<> check_upgraded_to(std::pair<int, int> release, const ClusterStatus& status);

}  // namespace freezeframe
