#pragma once

#include <variant>

namespace freezeframe {

struct NoDirectoryMessage {};
using DirectoryMessage = std::variant<NoDirectoryMessage>;

}  // namespace freezeframe
