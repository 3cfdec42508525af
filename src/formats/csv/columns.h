// Decides what each column of a table is for, and how its numbers are spelled.
#pragma once

#include "formats/csv/header.h"
#include "formats/csv/number.h"

namespace freezeframe::formats {

struct CsvColumns {
  struct Value {
    std::size_t column = 0;
    bool text = false;  // It holds words, not numbers.
  };

  // Whether it has a PMU's status words, and whether as four hexadecimal digits with no "0x".
  enum class Stat : std::uint8_t { none, plain, bare_hex };

  std::vector<std::size_t> time;
  bool dates_alone = false;         // It was not given, and has no time of day.
  std::optional<Zone> zone;         // If the time's heading names one.
  std::uint32_t time_base = 1;      // If the heading of a fraction shows it.
  std::vector<std::size_t> sensor;  // Their cells, joined by '/', name each row's sensor.
  std::vector<Value> values;
  std::vector<std::size_t> unused;  // With no heading, and so far no value: they must stay empty.
  std::vector<Stat> stats;          // For each column.
  std::size_t width = 0;            // The cells that a row needs.
  // Rows may leave their last cell empty, so one with a cell too many has had its values shifted.
  bool may_end_empty = false;
  NumberStyle style;
  // For each column of the time, the decimal mark of its numbers; or zero if nothing shows it.
  std::vector<char> time_marks;
};

Result<CsvColumns> plan_columns(const CsvHeader& header, const FileOptions& options);

tl::unexpected<Error> fail_for_mixed_sources(const CsvHeader& header, std::size_t column);

// "column 'Voltage'", or "column 3" if it has no heading.
std::string describe_column(const CsvHeader& header, std::size_t column);

}  // namespace freezeframe::formats
