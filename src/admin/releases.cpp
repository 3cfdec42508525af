#include "admin/releases.h"

#include <sstream>

#include "admin/survey.h"
#include "base/fail.h"

namespace freezeframe {

Result<> check_upgraded_to(std::pair<int, int> release, const ClusterStatus& status) {
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas) {
      std::pair<int, int> runs;
      char point = 0;
      std::istringstream(version_of(replica)) >> runs.first >> point >> runs.second;
      if (runs >= release) continue;
      return fail(ErrorCode::unsafe, "node {} runs {}; upgrade the nodes first", raw(node),
                  version_of(replica));
    }
  }
  return {};
}

}  // namespace freezeframe
