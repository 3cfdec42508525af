#include "base/version.h"

namespace freezeframe {

const char* release_version() { return FREEZEFRAME_VERSION; }

}  // namespace freezeframe
