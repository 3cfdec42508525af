// Parses one run of a table's rows. Pieces are independent, so they are parsed side by side.
#pragma once

#include <unordered_map>

#include "formats/csv/columns.h"
#include "formats/csv/row_order.h"
#include "formats/csv/time_reader.h"

namespace freezeframe::formats {

// Gives each distinct word a number, so that a row holds only that.
class Words {
 public:
  std::uint32_t number_of(std::string_view cell);
  const std::vector<std::string>& all() const { return words_; }

 private:
  std::unordered_map<std::string_view, std::uint32_t> numbers_;
  std::vector<std::string> words_;
};

// A column's type is not known until the whole file is read, so here each value is a float64: a
// number, a truth, NaN, or the number of a word.
struct CsvPiece {
  struct Column {
    std::uint8_t kinds = 0;  // The CellValue kinds that it holds.
    std::size_t word_size = 0;
    const char* not_whole = nullptr;  // A row whose value no int64 can hold.
  };

  const char* start = nullptr;
  const char* end = nullptr;   // After the last row parsed, or at the start of a bad one.
  std::optional<Error> error;  // Of the row at `end`.

  std::vector<SensorTime> times;
  std::vector<Fraction> fractions;  // For each row, if the times may have any.
  std::vector<std::size_t> leap_rows;
  std::vector<RepeatedTime> repeated_times;
  std::vector<std::uint32_t> names;  // For each row, the words of the sensor's columns.
  std::vector<double> values;        // For each row, one for each column of values.
  std::vector<std::pair<std::size_t, std::int64_t>> wide_integers;  // By index in `values`.
  std::vector<Column> columns;
  Words words;
  TimeReader::Needs needs;
};

// Parses the rows that start in [start, stop), up to the first bad one.
CsvPiece parse_piece(const CsvHeader& header, const CsvColumns& columns, TimeReader times,
                     const char* start, const char* stop);

}  // namespace freezeframe::formats
