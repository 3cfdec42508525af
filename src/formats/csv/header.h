// Finds a table in a file: its separator, its header beneath any title, and its first row.
#pragma once

#include "formats/csv/rows.h"
#include "formats/file_options.h"

namespace freezeframe::formats {

struct Heading {
  std::string name;  // May be empty.
  std::string unit;
};

struct CsvHeader {
  char separator = ',';
  std::vector<Heading> headings;         // One for each column.
  Cells cells;                           // Of the row that gave the names.
  std::size_t title_rows = 0;            // Above that row, and not blank.
  std::string_view title;                // Their text.
  std::vector<const char*> unused_rows;  // Beneath it: words that are not units or names.
  std::string_view body;
  std::vector<Cells> sample;  // The body's first rows that are not blank.

  // A column's cells in the sample, less the empty ones.
  Cells sample_of(std::size_t column) const;

  // Whether half of those pass the test, and there are any.
  bool mostly(std::size_t column, const std::function<bool(std::string_view)>& test) const;

  // By heading or number, as a flag gives them.
  Result<std::vector<std::size_t>> find_given(const std::vector<std::string>& wanted) const;

  // Those with these plain names, in the order of the names.
  std::vector<std::size_t> find_named(std::initializer_list<std::string_view> plain_names) const;
};

Result<CsvHeader> find_header(std::string_view text, const FileOptions& options);

// Lower-case letters and digits, less any unit in brackets: "Time Stamp (UTC)" is "timestamp".
std::string plain_name(std::string_view heading);

// Such as "kV" or "Hz".
bool is_a_common_unit(std::string_view text);

// 2 for a name such as "timestamp", 1 for one such as "Local time", or else 0.
int time_name_rank(std::string_view heading);

// A date, a time of day, or a number that is a recent time in some unit.
bool looks_like_time(std::string_view cell);

// Each with the unit that it has in brackets.
std::vector<Heading> headings_of(Cells cells);

}  // namespace freezeframe::formats
