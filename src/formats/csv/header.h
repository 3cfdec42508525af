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
  std::vector<Heading> headings;  // One for each column.
  Cells cells;                    // Of the row that gave the names.
  std::size_t title_rows = 0;     // Above that row, and not blank.
  std::string_view body;
  std::vector<Cells> sample;  // The body's first rows that are not blank.
};

Result<CsvHeader> find_header(std::string_view text, const FileOptions& options);

// Lower-case letters and digits, less any unit in brackets: "Time Stamp (UTC)" is "timestamp".
std::string plain_name(std::string_view heading);

// 2 for a name such as "timestamp", 1 for one such as "Local time", or else 0.
int time_name_rank(std::string_view heading);

// A date, a time of day, or a number that is a recent time in some unit.
bool looks_like_time(std::string_view cell);

}  // namespace freezeframe::formats
