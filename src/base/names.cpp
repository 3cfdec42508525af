// The words that users see for the public enums.
#include <array>

#include "freezeframe/error.h"
#include "freezeframe/records.h"

namespace freezeframe {
namespace {

template <class Enum, std::size_t Count>
std::string_view pick(Enum value, const std::array<const char*, Count>& names) {
  return raw(value) < Count ? names[raw(value)] : "unknown";
}

}  // namespace

std::string_view name_of(ErrorCode code) {
  return pick(code, std::array{"failed", "invalid", "usage", "unstable", "expired", "lost",
                               "unavailable", "denied", "mismatch", "unsafe", "rejected",
                               "overloaded", "no_space", "damaged", "not_found"});
}

std::string_view name_of(ChannelType type) {
  return pick(type, std::array{"float32", "float64", "int64", "uint16", "bool", "blob", "text",
                               "int16", "int32"});
}

std::string_view name_of(Verdict verdict) {
  return pick(verdict, std::array{"saved", "late", "future", "out_of_order", "cause_rejected",
                                  "conflict", "overloaded", "invalid", "unknown"});
}

}  // namespace freezeframe
