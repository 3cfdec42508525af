#include "formats/csv/columns.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/date.h"
#include "formats/csv/stat_word.h"
#include "formats/csv/time_columns.h"

namespace freezeframe::formats {
namespace {

using Indexes = std::vector<std::size_t>;

bool has(const Indexes& columns, std::size_t column) {
  return std::ranges::count(columns, column) > 0;
}

// A number with a sign before it, or with no more than a unit's symbol after it.
bool is_like_a_number(std::string_view cell) {
  constexpr std::ptrdiff_t symbol_letters_max = 4;  // As in "Mvar".
  const auto* first = std::ranges::find_if(cell, [](unsigned char c) { return std::isalnum(c); });
  return first != cell.end() && is_digit(*first) && !scan_time(cell) &&
         std::ranges::count_if(cell, [](unsigned char c) { return std::isalpha(c); }) <=
             symbol_letters_max;
}

// One number makes a column numeric, so that a word in it is a bad row and not a change of type.
// So does a column that is mostly such as "5 V" or "$5", which is then refused. Among words, such
// as "51N pickup" is one more word.
bool holds_words(const CsvHeader& header, std::size_t column) {
  std::size_t words = 0;
  std::size_t like_numbers = 0;
  for (const std::string_view cell : header.sample_of(column)) {
    const CellValue::Kind kind = parse_value(cell, {}).kind;
    if (kind == CellValue::missing) continue;
    if (kind != CellValue::other || parse_value(cell, {',', true}).kind != CellValue::other ||
        parse_value(cell, {'.', true}).kind != CellValue::other)
      return false;
    ++(is_like_a_number(cell) ? like_numbers : words);
  }
  return words > 0 && words >= like_numbers;
}

// How many of the sample's rows differ in these columns.
std::size_t count_distinct(const CsvHeader& header, const Indexes& columns) {
  std::set<Cells> seen;
  for (const Cells& row : header.sample) {
    Cells key;
    for (const std::size_t column : columns) key.push_back(column < row.size() ? row[column] : "");
    seen.insert(std::move(key));
  }
  return seen.size();
}

// Whether it tells apart rows that share a time and a sensor, as a few names that keep recurring
// do.
bool separates_rows(const CsvHeader& header, const CsvColumns& columns, std::size_t column) {
  Indexes key = columns.time;
  key.insert(key.end(), columns.sensor.begin(), columns.sensor.end());
  const std::size_t without = count_distinct(header, key);
  key.push_back(column);
  return 2 * count_distinct(header, key) >= 3 * without;
}

// Two sources must never merge into one sensor.
Result<> find_sensor(const CsvHeader& header, const FileOptions& options, const Indexes& settled,
                     CsvColumns& columns) {
  if (!options.sensor_columns.empty() || !options.sensor.empty()) {
    columns.sensor = TRY(header.find_given(options.sensor_columns));
    return {};
  }
  // "Sensor" may also head a column of readings.
  const auto may_name = [&](std::size_t column) {
    return !has(settled, column) && !has(columns.time, column) &&
           !header.mostly(column, [](std::string_view cell) {
             return parse_value(cell, {}).kind == CellValue::number && cell.find('.') != cell.npos;
           });
  };
  for (const std::size_t column :
       header.find_named({"sensor", "sensorname", "sensorid", "station", "stationname", "pmu",
                          "pmuname", "pmuid", "device", "deviceid"})) {
    if (!may_name(column)) continue;
    Indexes more = columns.sensor;
    more.push_back(column);
    if (columns.sensor.empty() ||
        count_distinct(header, more) > count_distinct(header, columns.sensor))
      columns.sensor = more;
  }
  bool has_signal = false;
  for (const std::size_t column :
       header.find_named({"signal", "signalname", "point", "tag", "channel", "signalid", "pointid",
                          "tagname", "idcode"})) {
    const bool first_words = !has_signal && holds_words(header, column);
    if (!may_name(column) || (!first_words && !separates_rows(header, columns, column))) continue;
    columns.sensor.push_back(column);
    has_signal = true;
  }
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const bool names =
        plain_name(header.headings[column].name) == "id" || holds_words(header, column);
    if (!names || !may_name(column) || has(columns.sensor, column) ||
        2 * count_distinct(header, {column}) > header.sample.size() ||
        !separates_rows(header, columns, column))
      continue;
    return fail_for_mixed_sources(header, column);
  }
  return {};
}

// What a table's numbers show of their decimal mark. "1,5" can only have a decimal comma and
// "1,234.5" a point, but "1,234" and "1.234" prove nothing.
struct Marks {
  std::size_t points = 0;
  std::size_t commas = 0;
  bool groups = false;  // Some number has two marks.
  std::string_view doubtful;
  // By column. Whatever prints "987" and "12.500" side by side is likely to be grouping thousands.
  std::map<std::size_t, std::size_t> whole_digits;
  std::map<std::size_t, bool> ends_in_zero;

  bool suggests_thousands() const {
    return std::ranges::any_of(ends_in_zero, [&](const auto& each) {
      const auto whole = whole_digits.find(each.first);
      return whole != whole_digits.end() && (each.second || whole->second == 3);
    });
  }

  void add(const Cells& row, const CsvColumns& columns) {
    for (const auto [column, text] : columns.values) {
      if (text || column >= row.size()) continue;
      const std::string_view cell = row[column];
      if (cell.find_first_of(".,") == cell.npos) {
        if (!cell.empty() && cell.size() <= 3 && cell != "0" && std::ranges::all_of(cell, is_digit))
          whole_digits[column] = std::max(whole_digits[column], cell.size());
        continue;
      }
      const bool as_point = parse_value(cell, {'.', true}).kind != CellValue::other;
      const bool as_comma = parse_value(cell, {',', true}).kind != CellValue::other;
      points += as_point && !as_comma ? 1 : 0;
      commas += as_comma && !as_point ? 1 : 0;
      groups =
          groups || (as_point != as_comma && cell.find_first_of(".,") != cell.find_last_of(".,"));
      if (!as_point || !as_comma) continue;
      if (doubtful.find(',') == cell.npos) doubtful = cell;
      ends_in_zero[column] |= cell.ends_with('0');
    }
  }
};

// A comma at the end of each row would hide the cell that a decimal comma adds, but not its zeros.
Result<> check_no_number_is_cut(const CsvHeader& header) {
  const auto is_whole = [](std::string_view cell) {
    return !cell.empty() && std::ranges::all_of(cell, is_digit);
  };
  for (const Cells& row : header.sample) {
    for (std::size_t i = 2; i < row.size() && row.size() > header.headings.size(); ++i) {
      if (!is_whole(row[i - 1]) || row[i - 1].starts_with("00") || !is_whole(row[i]) ||
          row[i].size() < 2 || row[i][0] != '0' || !row.back().empty() ||
          header.headings.back().name.empty())
        continue;
      return fail(ErrorCode::invalid,
                  "{} may be one number that a decimal comma has cut, since its row has a cell too "
                  "many: put it in quotes, or give --decimal . if they are two",
                  quote({row[i - 1].begin(), row[i].end()}));
    }
  }
  return {};
}

// Where commas part the cells, a lone point is a decimal point. Semicolons come from the lands of
// the decimal comma, so there it may not be, and the whole file is searched for a number that
// tells.
Result<NumberStyle> find_style(const CsvHeader& header, const CsvColumns& columns) {
  Marks marks;
  for (const Cells& row : header.sample) marks.add(row, columns);
  const auto has_comma = [&] { return marks.doubtful.find(',') != std::string_view::npos; };
  if (header.separator == ',' && marks.points == 0) TRY(check_no_number_is_cut(header));
  if (header.separator != ',' || has_comma()) {
    RowReader body(header.body, header.separator);
    for (Cells row; marks.points + marks.commas == 0 && !body.done();) {
      if (body.next(row)) marks.add(row, columns);
    }
  }
  if (marks.points + marks.commas > 0)
    return NumberStyle{marks.points >= marks.commas ? '.' : ',',
                       marks.points == 0 || marks.commas == 0,
                       (header.separator != ',' || marks.commas > 0) && !marks.groups &&
                           !marks.suggests_thousands()};
  const bool point_in_doubt =
      header.separator == ';' || (header.separator != ',' && marks.suggests_thousands());
  if (marks.doubtful.empty() || (!has_comma() && !point_in_doubt)) return NumberStyle{};
  return fail(ErrorCode::invalid,
              "the {} in {} could mark decimals or thousands: give --decimal , or --decimal . for "
              "the file's decimal mark",
              has_comma() ? "comma" : "point", quote(marks.doubtful));
}

// A program may write its times with a point, and its readings in the local way.
char find_time_mark(const CsvHeader& header, std::size_t column, NumberStyle style) {
  Marks marks;
  for (const Cells& row : header.sample) marks.add(row, {.values = {{column}}});
  if (marks.points + marks.commas > 0) return marks.points >= marks.commas ? '.' : ',';
  const bool has_another =
      !marks.doubtful.empty() && marks.doubtful.find(style.decimal_mark) == std::string_view::npos;
  if (style.grouped && !(style.needs_two_marks && has_another && !marks.suggests_thousands()))
    return style.decimal_mark;
  const bool in_doubt = header.separator == ';' ||
                        marks.doubtful.find(',') != std::string_view::npos ||
                        (header.separator != ',' && marks.suggests_thousands());
  return in_doubt || marks.doubtful.empty() ? '\0' : '.';
}

}  // namespace

Result<CsvColumns> plan_columns(const CsvHeader& header, const FileOptions& options) {
  if (header.headings.size() > fields_max) {
    return fail(ErrorCode::invalid, "it has {} columns, and the limit is {}",
                header.headings.size(), fields_max);
  }
  CsvColumns columns;
  columns.stats.resize(header.headings.size());
  TRY(find_time(header, options, columns));
  const Indexes skipped = TRY(header.find_given(options.skipped_columns));
  const Indexes text = TRY(header.find_given(options.text_columns));
  TRY(find_sensor(header, options, skipped, columns));
  std::erase_if(columns.sensor, [&](std::size_t column) { return has(skipped, column); });
  // A value past the last heading is more likely the end of a number that a comma has cut in two.
  std::size_t headed = header.headings.size();
  while (!header.cells.empty() && headed > 0 && header.headings[headed - 1].name.empty()) --headed;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    if (!has(columns.time, column) && !has(columns.sensor, column) && !has(skipped, column)) {
      if (header.headings[column].name.empty() && !has(text, column) &&
          (column >= headed || header.sample_of(column).empty())) {
        columns.unused.push_back(column);
        continue;
      }
      const bool is_stat = !has(text, column) && holds_stat_words(header.headings, column, [&] {
        return header.sample_of(column);
      });
      const bool in_hex = is_stat && is_in_bare_hex(header.sample_of(column));
      const bool words = !in_hex && (has(text, column) || holds_words(header, column));
      columns.values.push_back({column, words});
      if (is_stat && !words)
        columns.stats[column] = in_hex ? CsvColumns::Stat::bare_hex : CsvColumns::Stat::plain;
    }
    columns.width = column + 1;
  }
  columns.may_end_empty =
      header.separator == ',' && std::ranges::any_of(header.sample, [&](const Cells& row) {
        return row.size() == header.headings.size() && row.size() == columns.width &&
               row.back().empty();
      });
  if (columns.values.empty()) return fail(ErrorCode::invalid, "it has no column of values");
  columns.style = options.decimal_mark ? NumberStyle{*options.decimal_mark, true}
                                       : TRY(find_style(header, columns));
  for (const std::size_t column : columns.time)
    columns.time_marks.push_back(find_time_mark(header, column, columns.style));
  return columns;
}

tl::unexpected<Error> fail_for_mixed_sources(const CsvHeader& header, std::size_t column) {
  return fail(ErrorCode::invalid,
              "rows that share a time differ in {0}: give --sensor-column {1} if it names their "
              "source, or --sensor NAME if they have only one",
              describe_column(header, column), column + 1);
}

std::string describe_column(const CsvHeader& header, std::size_t column) {
  const bool named = column < header.headings.size() && !header.headings[column].name.empty();
  return "column " + (named ? quote(header.headings[column].name) : std::to_string(column + 1));
}

}  // namespace freezeframe::formats
