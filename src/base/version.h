#pragma once

namespace freezeframe {

// Of this program or library, such as "0.2.0".
const char* release_version();

}  // namespace freezeframe
