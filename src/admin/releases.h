// For changes that a node of an earlier release would misread.
#pragma once

#include "base/fail.h"
#include "base/version.h"
#include "directory/health.h"

namespace freezeframe {

inline bool is_at_least(std::pair<int, int> release, const std::string& version) {
  return release_in(version) >= release;
}

inline Result<> check_upgraded_to(std::pair<int, int> /*release*/, const ClusterStatus& status) {
  for (const auto& [group, replicas] : status)
    TRY(check_have_level(FeatureLevel::release_0_8, replicas));
  return {};
}

}  // namespace freezeframe
