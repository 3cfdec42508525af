#pragma once

#include <variant>

namespace freezeframe {

struct NoKeyMessage {};
using KeyMessage = std::variant<NoKeyMessage>;

}  // namespace freezeframe
