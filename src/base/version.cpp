#include "base/version.h"

#include <sstream>

#include "base/fail.h"

namespace freezeframe {

const char* release_version() { return FREEZEFRAME_VERSION; }

std::pair<int, int> release_in(std::string_view version) {
  std::pair<int, int> release;
  char point = 0;
  std::istringstream(std::string(version)) >> release.first >> point >> release.second;
  return release;
}

Error too_old_error(std::string_view who) {
  return {ErrorCode::unsafe,
          fmt::format("this {} is of a release before 0.8.0, and the nodes run {}; upgrade it", who,
                      release_version())};
}

}  // namespace freezeframe
