// Decimal numbers kept exact, for times and rates, which must never pass through a float.
#pragma once

#include <optional>
#include <string_view>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe::formats {

__extension__ using Int128 = __int128;

// `digits` times ten to the `exponent`.
struct Decimal {
  Int128 digits = 0;
  int exponent = 0;

  // Rounded to the nearest whole number. Empty if that would pass 10^37.
  std::optional<Int128> times(Int128 factor) const;
};

// Such as "-12", "0.5", "0,5" or "1.5e9". Decimals past 24 digits in all are dropped.
std::optional<Decimal> parse_decimal(std::string_view text);

// To the nearest, and away from zero at a half. `divisor` is positive.
constexpr Int128 divide_rounding(Int128 number, Int128 divisor) {
  return (number + (number < 0 ? -divisor : divisor) / 2) / divisor;
}

// Fails outside the years that an instant can have.
Result<SensorTime> time_of_nanos(std::optional<Int128> nanos);

}  // namespace freezeframe::formats
