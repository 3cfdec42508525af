#pragma once

#include <string_view>
#include <utility>

#include "freezeframe/error.h"

namespace freezeframe {

// Of this program or library, such as "0.9.0".
const char* release_version();

// The first two numbers of such a version. Zeros if it has none.
std::pair<int, int> release_in(std::string_view version);

// For a client of a release before 0.8.0, which `who` names.
Error too_old_error(std::string_view who);

}  // namespace freezeframe
