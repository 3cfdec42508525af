// The operators and functions that need only their arguments' present values.
#pragma once

#include <string_view>

#include "client/derive/cycle.h"

namespace freezeframe::derive {

// Each may stand for a later one.
enum class Type : std::uint8_t { truth, number, phasor };

struct Function {
  enum class Unit : std::uint8_t { none, same, radians, degrees, active, reactive };

  std::string_view name;
  std::size_t arguments = 1;
  Type takes = Type::number;
  Type gives = Type::number;  // A phasor only if an argument is one, or none may be.
  Unit unit = Unit::none;
  Value (*apply)(Value, Value) = nullptr;
};

// Null if there is none.
const Function* find_function(std::string_view name);

// Its result is missing if an argument is, unless the other settles an `and` or an `or`.
Value call(const Function& function, Value first, Value second);

}  // namespace freezeframe::derive
