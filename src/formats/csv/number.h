// A cell's value, as programs and spreadsheets spell it.
#pragma once

#include <cstdint>
#include <string_view>

namespace freezeframe::formats {

struct NumberStyle {
  char decimal_mark = '.';
  bool grouped = false;  // The decimal mark is certain, so the other one may group thousands.
  // Nothing shows that it does. So in "1.234", with no more marks, it may be a second decimal mark.
  bool needs_two_marks = false;
};

struct CellValue {
  enum Kind : std::uint8_t {
    number = 1,
    wide_integer = 2,  // A whole number that a float64 would round.
    boolean = 4,
    missing = 8,
    other = 16,
  };

  Kind kind = other;
  double value = 0;  // NaN if missing.
  std::int64_t integer = 0;
};

CellValue parse_value(std::string_view cell, NumberStyle style);

}  // namespace freezeframe::formats
