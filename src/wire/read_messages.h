#pragma once

#include <variant>

namespace freezeframe {

struct NoReadMessage {};
using ReadMessage = std::variant<NoReadMessage>;

}  // namespace freezeframe
