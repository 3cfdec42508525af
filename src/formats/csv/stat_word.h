// A PMU's STAT word in a table. Tools print it in hexadecimal with no "0x", where it can pass for
// a decimal number: 8000, or 21E0.
#pragma once

#include "formats/csv/header.h"
#include "formats/csv/number.h"

namespace freezeframe::formats {

bool names_stat(std::string_view heading);

// The same, or with the name of its PMU, as in "PMU1:STAT". But "pump stat" may be any state.
bool names_any_stat(std::string_view heading);

// Whether all the words have four digits, and some have a letter or a leading zero.
bool is_in_bare_hex(const Cells& words);

// Of kind `other` if the cell is not spelled as its column is.
CellValue parse_stat(std::string_view cell, NumberStyle style, bool in_bare_hex);

}  // namespace freezeframe::formats
