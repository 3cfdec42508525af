// A program that prints a time as "%d.%d" writes 20 ms as ".20", which reads as 200 ms.
#pragma once

#include "formats/csv/row_order.h"
#include "formats/recording.h"

namespace freezeframe::formats {

// The digits after the mark in a time's seconds. Empty if it has none, or more than nine.
std::string_view fraction_in(std::string_view cell);

// How a row's fraction of a second is spelled.
struct Fraction {
  Fraction() = default;
  explicit Fraction(std::string_view spelled);

  // What those digits mean, if they are the last of so many decimals.
  Duration in_decimals(unsigned decimals) const;
  bool has_leading_zero() const;

  std::uint32_t count = 0;  // Its digits as a whole number.
  std::uint8_t digits = 0;
};

// Fails if the order of the rows shows that the fractions lack their leading zeros. If only their
// spelling suggests it, that is a guess. `fractions` and `times` have an entry for each row.
Result<> check_fractions(std::span<const Fraction> fractions, std::span<const SensorTime> times,
                         RowsOfSensors sensors, std::vector<Guess>& guesses);

}  // namespace freezeframe::formats
