// What an error means to the tier's loops: the uploader, the evictor, the auditors and the cutter.
// Each shows it in `status`, and tries the task again in a later round.
#pragma once

#include <string>

#include "freezeframe/error.h"

namespace freezeframe::tier {

enum class Setback {
  no_room,       // The round's other tasks go on, since they may make some.
  out_of_reach,  // The round ends, unless the error is of one key. A dropped dataset shows nothing.
  unexpected,    // The tier is not as it was taken to be. The round ends, so nothing is deleted.
};

constexpr Setback setback_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::no_space:
      return Setback::no_room;
    case ErrorCode::unavailable:
    case ErrorCode::overloaded:
    case ErrorCode::unstable:
    case ErrorCode::denied:
    case ErrorCode::usage:
    case ErrorCode::not_found:
    case ErrorCode::failed:
      return Setback::out_of_reach;
    case ErrorCode::damaged:
    case ErrorCode::lost:
    case ErrorCode::expired:
    case ErrorCode::invalid:
    case ErrorCode::mismatch:
    case ErrorCode::rejected:
    case ErrorCode::unsafe:
      break;
  }
  return Setback::unexpected;
}

// For a sentence that has named the tier.
inline std::string describe_setback(const Error& error) {
  return (setback_of(error.code) == Setback::no_room ? "it is full: " : "") + error.message;
}

}  // namespace freezeframe::tier
