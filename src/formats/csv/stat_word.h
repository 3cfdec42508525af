// A PMU's STAT word in a table. Tools print it in hexadecimal with no "0x", where it can pass for
// a decimal number: 8000, or 21E0.
#pragma once

#include <functional>
#include <span>

#include "formats/csv/header.h"
#include "formats/csv/number.h"

namespace freezeframe::formats {

bool names_stat(std::string_view heading);

// Whether the column's heading does, alone or with the name of its PMU, as in "PMU1:STAT". But
// "North_STAT" may be any state, unless North has a PMU's other columns or the cells are words.
bool holds_stat_words(std::span<const Heading> headings, std::size_t column,
                      const std::function<Cells()>& cells);

// Whether all the words have four digits, and some have a letter or a leading zero.
bool is_in_bare_hex(const Cells& words);

// Of kind `other` if the cell is not spelled as its column is.
CellValue parse_stat(std::string_view cell, NumberStyle style, bool in_bare_hex);

}  // namespace freezeframe::formats
