// A JSON value as one line of output.
#pragma once

#include <nlohmann/json.hpp>

namespace freezeframe {

// Names and paths may hold any bytes. Those that are not UTF-8 become U+FFFD, where a plain `dump`
// would throw. `Json` is the library's sorted or its ordered kind.
template <class Json>
std::string json_line(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace freezeframe
