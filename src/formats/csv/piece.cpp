#include "formats/csv/piece.h"

#include <algorithm>
#include <cmath>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/stat_word.h"

namespace freezeframe::formats {
namespace {

// Every row has room for the longest word of its column.
constexpr std::size_t word_size_max = 1024;

bool is_whole(double number) { return std::abs(number) < 0x1p53 && number == std::trunc(number); }

class PieceParser {
 public:
  PieceParser(const CsvHeader& header, const CsvColumns& columns, TimeReader& times,
              CsvPiece& piece)
      : header_(header), columns_(columns), times_(times), piece_(piece) {}

  Result<> add(const Cells& row) {
    const Result<> fits = check_width(row);
    const Result<TimeReader::Reading> reading = fits ? times_.read(row) : fail(fits.error());
    if (!reading) return carries_no_data(row) ? Result<>() : fail(reading.error());
    if (reading->leap_second) piece_.leap_rows.push_back(piece_.times.size());
    if (reading->repeat != Duration())
      piece_.repeated_times.push_back({piece_.times.size(), reading->repeat, piece_.end});
    piece_.times.push_back(reading->time);
    if (times_.reads_fractions()) piece_.fractions.push_back(reading->fraction);
    for (const std::size_t column : columns_.sensor) {
      if (row[column].empty()) {
        return fail(ErrorCode::invalid, "{} names no sensor", describe_column(header_, column));
      }
      piece_.names.push_back(piece_.words.number_of(row[column]));
    }
    for (std::size_t i = 0; i < columns_.values.size(); ++i) {
      const auto [column, text] = columns_.values[i];
      if (!(text ? add_word(row[column], piece_.columns[i])
                 : add_number(value_in(row, column), piece_.columns[i]))) {
        return refuse(row[column], column, text);
      }
    }
    return {};
  }

 private:
  Result<> check_width(const Cells& row) const {
    const std::size_t headed = header_.headings.size();
    const auto extra = row.begin() + std::min(row.size(), headed);
    if (row.size() < columns_.width || (row.size() > headed && columns_.may_end_empty) ||
        !std::all_of(extra, row.end(), std::mem_fn(&std::string_view::empty))) {
      return fail(ErrorCode::invalid, "the row has {} cells, but the header has {}", row.size(),
                  headed);
    }
    for (const std::size_t column : columns_.unused) {
      if (column >= row.size() || row[column].empty()) continue;
      return fail(ErrorCode::invalid,
                  "column {0} has the value {1} but no heading: give it one, or --skip {0}{2}",
                  column + 1, quote(row[column]),
                  header_.separator == ',' ? "; a number with a decimal comma needs quotes" : "");
    }
    return {};
  }

  // A blank row, a comment, or the header again where files were joined.
  bool carries_no_data(const Cells& row) const {
    if (is_blank(row) || row == header_.cells) return true;
    const std::size_t filled = row.size() - std::ranges::count(row, "");
    if (!row[0].starts_with('#') || filled >= columns_.width) return false;
    if (filled == 1 || row[0].starts_with("# ")) return true;
    // A spreadsheet writes #VALUE!, #N/A or ##### where it has no time.
    return !row[0].ends_with('!') && !row[0].ends_with('?') &&
           std::ranges::any_of(row[0], [](char c) { return c >= 'a' && c <= 'z'; }) &&
           std::ranges::none_of(row, std::bind_front(&PieceParser::is_value, this));
  }

  bool is_value(std::string_view cell) const {
    return (parse_value(cell, columns_.style).kind & (CellValue::other | CellValue::missing)) == 0;
  }

  bool add_word(std::string_view cell, CsvPiece::Column& column) {
    const std::uint32_t word = piece_.words.number_of(cell);
    column.word_size = std::max(column.word_size, piece_.words.all()[word].size());
    piece_.values.push_back(word);
    return column.word_size <= word_size_max;
  }

  CellValue value_in(const Cells& row, std::size_t column) const {
    const CsvColumns::Stat stat = columns_.stats[column];
    return stat == CsvColumns::Stat::none
               ? parse_value(row[column], columns_.style)
               : parse_stat(row[column], columns_.style, stat == CsvColumns::Stat::bare_hex);
  }

  bool add_number(const CellValue& value, CsvPiece::Column& column) {
    if (value.kind == CellValue::wide_integer) {
      piece_.wide_integers.emplace_back(piece_.values.size(), value.integer);
    } else if (column.not_whole == nullptr && !is_whole(value.value)) {
      column.not_whole = piece_.end;
    }
    column.kinds |= value.kind;
    piece_.values.push_back(value.value);
    return value.kind != CellValue::other;
  }

  Result<> refuse(std::string_view cell, std::size_t column, bool text) const {
    if (text) {
      return fail(ErrorCode::invalid, "{} has text of more than {} bytes: --skip {} leaves it out",
                  describe_column(header_, column), word_size_max, column + 1);
    }
    if (columns_.stats[column] != CsvColumns::Stat::none) {
      return fail(
          ErrorCode::invalid,
          "{0} has {1}, but its first rows {2}: begin each word in hexadecimal with 0x, or give "
          "--text {3} or --skip {3}",
          describe_column(header_, column), quote(cell),
          columns_.stats[column] == CsvColumns::Stat::bare_hex ? "have four hexadecimal digits"
                                                               : "do not show bare hexadecimal",
          column + 1);
    }
    if (const char mark = columns_.style.decimal_mark;
        columns_.style.grouped && parse_value(cell, {mark, true}).kind != CellValue::other) {
      return fail(ErrorCode::invalid,
                  "{} has {}, but other numbers have a decimal {}: give --decimal {} if that one "
                  "groups thousands, or else correct it",
                  describe_column(header_, column), quote(cell), mark == '.' ? "point" : "comma",
                  mark);
    }
    // Among words, the odd one out is the number.
    const auto has_value = std::bind_front(&PieceParser::is_value, this);
    const Cells sample = header_.sample_of(column);
    const auto number = std::ranges::find_if(sample, has_value);
    if (number != sample.end() && !header_.mostly(column, has_value)) {
      return fail(ErrorCode::invalid,
                  "{0} has {1}, but elsewhere the value {2}: give --text {3} to keep them all as "
                  "words, or --skip {3}",
                  describe_column(header_, column), quote(cell), quote(*number), column + 1);
    }
    return fail(ErrorCode::invalid,
                "{0} has {1}, which is not a number with a decimal {2} that fits 64 bits: correct "
                "it, or give "
                "--decimal, --text {3} or --skip {3}",
                describe_column(header_, column), quote(cell),
                columns_.style.decimal_mark == '.' ? "point" : "comma", column + 1);
  }

  const CsvHeader& header_;
  const CsvColumns& columns_;
  TimeReader& times_;
  CsvPiece& piece_;
};

}  // namespace

std::uint32_t Words::number_of(std::string_view cell) {
  const auto [found, added] = numbers_.try_emplace(cell, words_.size());
  if (added) words_.push_back(text_of_cell(cell));
  return found->second;
}

CsvPiece parse_piece(const CsvHeader& header, const CsvColumns& columns, TimeReader times,
                     const char* start, const char* stop) {
  CsvPiece piece{.start = start, .end = start};
  piece.columns.resize(columns.values.size());
  // A value takes two bytes or more, as a rule. Memory that is reserved but not used costs nothing.
  piece.values.reserve(std::max<std::ptrdiff_t>(stop - start, 0) / 2);
  PieceParser parser(header, columns, times, piece);
  RowReader rows({start, header.body.end()}, header.separator);
  for (Cells row; piece.end < stop; piece.end = rows.position()) {
    const Result<> added =
        rows.next(row) ? parser.add(row)
                       : fail(ErrorCode::invalid, "a quote is not closed at the end of its cell");
    if (!added) {
      piece.error = added.error();
      break;
    }
  }
  piece.needs = times.needs();
  return piece;
}

}  // namespace freezeframe::formats
