// Making errors and passing them up.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "freezeframe/error.h"

namespace freezeframe {

// return fail(ErrorCode::invalid, "line {}: no time", line);
template <class... Args>
tl::unexpected<Error> fail(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

inline tl::unexpected<Error> fail(Error error) { return tl::unexpected(std::move(error)); }

template <class T>
T take_value(Result<T>&& result) {
  return std::move(*result);
}
inline void take_value(Result<>&& /*result*/) {}

}  // namespace freezeframe

// The value of a Result; or, if it is an error, returns that from the enclosing function.
// Not inside a braced initialiser: the members already built would never be destroyed.
#define TRY(...)                                                      \
  __extension__({                                                     \
    auto tried = (__VA_ARGS__);                                       \
    if (!tried) return ::freezeframe::fail(std::move(tried.error())); \
    ::freezeframe::take_value(std::move(tried));                      \
  })
