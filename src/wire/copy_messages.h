#pragma once

#include <variant>

namespace freezeframe {

struct NoCopyMessage {};
using CopyMessage = std::variant<NoCopyMessage>;

}  // namespace freezeframe
