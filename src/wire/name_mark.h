// What stands for a sensor's name in `NameChanges`. It is stored, so it must never change.
#pragma once

#include <string_view>

#include "base/bytes.h"

namespace freezeframe {

inline std::uint64_t mark_of_name(std::string_view name) {
  return checksum({reinterpret_cast<const std::uint8_t*>(name.data()), name.size()});
}

}  // namespace freezeframe
