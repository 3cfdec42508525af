// Who runs this process.
#pragma once

#include <string>

namespace freezeframe {

// "name@host", in printable ASCII. It is whatever the environment says, so it proves nothing.
std::string user_at_host();

}  // namespace freezeframe
