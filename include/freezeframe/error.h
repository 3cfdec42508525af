// Errors are values. Nothing in the library throws for an event that can be expected.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace freezeframe {

// The numbers travel on the wire, so new codes go at the end.
enum class ErrorCode : std::uint8_t {
  failed,       // Anything without a code of its own, such as a failed system call.
  invalid,      // Malformed input.
  usage,        // A wrong command line or argument.
  unstable,     // The instant was not stable within the caller's bound.
  expired,      // The instant is past the dataset's retention.
  lost,         // No replica has the data any more.
  unavailable,  // Nobody who could answer was reached. From one replica: ask another.
  denied,       // The caller's role does not allow it.
  mismatch,     // Digests differ.
  unsafe,       // It would endanger a promise.
  rejected,     // Some records were rejected.
  overloaded,   // A bounded queue is full; try again later.
  no_space,     // A disk is full.
  damaged,      // Stored bytes fail their checksum.
  not_found,
};

std::string_view name_of(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::failed;
  std::string message;  // Names the place, the cause and, where there is one, the remedy.
};

template <class T = void>
struct [[nodiscard]] Result : tl::expected<T, Error> {
  using tl::expected<T, Error>::expected;
};

template <>
struct [[nodiscard]] Result<void> : tl::expected<void, Error> {
  using tl::expected<void, Error>::expected;

  // Throws if this is an error, as the `value` of any other Result does.
  void value() const {
    if (!has_value()) throw tl::bad_expected_access<Error>(error());
  }
};

}  // namespace freezeframe
