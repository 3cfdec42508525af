#include "formats/csv/columns.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/date.h"

namespace freezeframe::formats {
namespace {

using Indexes = std::vector<std::size_t>;

bool has(const Indexes& columns, std::size_t column) {
  return std::ranges::count(columns, column) > 0;
}

// A column's cells in the sample, less the empty ones.
Cells sample_of(const CsvHeader& header, std::size_t column) {
  Cells cells;
  for (const Cells& row : header.sample) {
    if (column < row.size() && !row[column].empty()) cells.push_back(row[column]);
  }
  return cells;
}

bool mostly(const CsvHeader& header, std::size_t column, auto test) {
  const Cells cells = sample_of(header, column);
  return !cells.empty() &&
         2 * static_cast<std::size_t>(std::ranges::count_if(cells, test)) >= cells.size();
}

Result<Indexes> find_given(const CsvHeader& header, const std::vector<std::string>& wanted) {
  Indexes found;
  for (const std::string& name : wanted) {
    const auto& headings = header.headings;
    auto match = std::ranges::find(headings, name, &Heading::name);
    if (match == headings.end()) {
      match = std::ranges::find_if(headings, [&](const Heading& heading) {
        return boost::iequals(heading.name, name) ||
               std::to_string(&heading - headings.data() + 1) == name;
      });
    }
    if (match == headings.end())
      return fail(ErrorCode::invalid, "it has no column {}", quote(name));
    found.push_back(match - headings.begin());
  }
  return found;
}

std::optional<std::size_t> find_named(const CsvHeader& header,
                                      std::initializer_list<std::string_view> plain_names) {
  for (const std::string_view name : plain_names) {
    for (std::size_t column = 0; column < header.headings.size(); ++column) {
      if (plain_name(header.headings[column].name) == name) return column;
    }
  }
  return std::nullopt;
}

// The columns most likely to be the time. Holding times counts for more than a name does, but a
// large number may be any reading: it counts under a fitting name or none, and a little if first.
Indexes time_candidates(const CsvHeader& header) {
  Indexes best;
  int best_rank = 0;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    int rank = time_name_rank(header.headings[column].name);
    const bool written =
        mostly(header, column, [](auto cell) { return scan_time(cell).has_value(); });
    const bool unnamed = header.headings[column].name.empty();
    if (written || mostly(header, column, looks_like_time)) {
      rank += written || unnamed || rank > 0 ? 3 : column == 0 ? 1 : 0;
    }
    if (rank > best_rank) best.clear();
    best_rank = std::max(best_rank, rank);
    if (rank == best_rank && rank > 0) best.push_back(column);
  }
  return best;
}

std::optional<Indexes> find_date_and_clock(const CsvHeader& header) {
  Indexes dates;
  Indexes clocks;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const auto only = [&](bool clock) {
      return mostly(header, column, [&](std::string_view cell) {
        const auto time = scan_time(cell);
        return time && time->has_clock == clock && time->date.has_value() != clock;
      });
    };
    if (only(false)) dates.push_back(column);
    if (only(true)) clocks.push_back(column);
  }
  if (dates.size() != 1 || clocks.size() != 1) return std::nullopt;
  return Indexes{dates[0], clocks[0]};
}

Result<Indexes> find_time(const CsvHeader& header, const FileOptions& options) {
  if (!options.time_columns.empty()) return find_given(header, options.time_columns);
  if (auto pair = find_date_and_clock(header)) return *pair;
  Indexes found = time_candidates(header);
  if (found.empty() && options.time_unit) return Indexes{0};
  if (found.empty()) {
    return fail(ErrorCode::invalid,
                "no column is named as a time or holds times: give --time COLUMN");
  }
  if (found.size() > 1) {
    return fail(ErrorCode::invalid, "{} and {} could each be the time: give --time COLUMN",
                describe_column(header, found[0]), describe_column(header, found[1]));
  }
  const auto fraction = find_named(header, {"fracsec", "fraction", "fractionofsecond", "fos"});
  const bool whole_seconds = std::ranges::none_of(sample_of(header, found[0]), [](auto cell) {
    return cell.find_first_of(".,", cell.find(':') == cell.npos ? 0 : cell.find(':')) != cell.npos;
  });
  if (fraction && whole_seconds) found.push_back(*fraction);
  return found;
}

// One number makes a column numeric, so that a word in it is a bad row and not a change of type.
// "5 V" and "$5" count as numbers too, and are then refused.
bool holds_words(const CsvHeader& header, std::size_t column) {
  bool any = false;
  for (const std::string_view cell : sample_of(header, column)) {
    const CellValue::Kind kind = parse_value(cell, {}).kind;
    if (kind == CellValue::missing) continue;
    const auto* first = std::ranges::find_if(cell, [](unsigned char c) { return std::isalnum(c); });
    const bool numeric = first != cell.end() && is_digit(*first) && !scan_time(cell);
    if (kind != CellValue::other || numeric) return false;
    any = true;
  }
  return any;
}

Result<Indexes> find_sensor(const CsvHeader& header, const FileOptions& options) {
  if (!options.sensor_columns.empty() || !options.sensor.empty()) {
    return find_given(header, options.sensor_columns);
  }
  Indexes found;
  const auto sensor =
      find_named(header, {"sensor", "sensorname", "sensorid", "station", "stationname", "pmu",
                          "pmuname", "pmuid", "device", "deviceid"});
  // "Sensor" may also head a column of readings.
  const auto fractional = [](auto cell) {
    return parse_value(cell, {}).kind == CellValue::number && cell.find('.') != cell.npos;
  };
  if (sensor && !mostly(header, *sensor, fractional)) found.push_back(*sensor);
  const auto signal = find_named(header, {"signal", "signalname", "point", "tag", "channel"});
  if (signal && holds_words(header, *signal)) found.push_back(*signal);
  return found;
}

// "1,5" can only have a decimal comma and "1,234.5" a point, but "1,234" proves nothing.
Result<NumberStyle> find_style(const CsvHeader& header, const CsvColumns& columns) {
  std::size_t points = 0;
  std::size_t commas = 0;
  std::string_view doubtful;
  for (const CsvColumns::Value& value : columns.values) {
    if (value.text) continue;
    for (const std::string_view cell : sample_of(header, value.column)) {
      const bool as_point = parse_value(cell, {'.', true}).kind != CellValue::other;
      const bool as_comma = parse_value(cell, {',', true}).kind != CellValue::other;
      points += as_point && !as_comma ? 1 : 0;
      commas += as_comma && !as_point ? 1 : 0;
      if (as_point && as_comma && cell.find(',') != std::string_view::npos) doubtful = cell;
    }
  }
  if (points + commas > 0)
    return NumberStyle{points >= commas ? '.' : ',', points == 0 || commas == 0};
  if (doubtful.empty()) return NumberStyle{};
  return fail(ErrorCode::invalid,
              "the comma in {} could mark decimals or thousands: give --decimal , or --decimal .",
              quote(doubtful));
}

}  // namespace

Result<CsvColumns> plan_columns(const CsvHeader& header, const FileOptions& options) {
  if (header.headings.size() > fields_max) {
    return fail(ErrorCode::invalid, "it has {} columns, and the limit is {}",
                header.headings.size(), fields_max);
  }
  CsvColumns columns;
  columns.time = TRY(find_time(header, options));
  columns.sensor = TRY(find_sensor(header, options));
  const Indexes skipped = TRY(find_given(header, options.skipped_columns));
  const Indexes text = TRY(find_given(header, options.text_columns));
  std::erase_if(columns.sensor, [&](std::size_t column) { return has(skipped, column); });
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    if (!has(columns.time, column) && !has(columns.sensor, column) && !has(skipped, column)) {
      if (header.headings[column].name.empty() && sample_of(header, column).empty()) {
        columns.unused.push_back(column);
        continue;
      }
      columns.values.push_back({column, has(text, column) || holds_words(header, column)});
    }
    columns.width = column + 1;
  }
  if (columns.values.empty()) return fail(ErrorCode::invalid, "it has no column of values");
  columns.style = options.decimal_mark ? NumberStyle{*options.decimal_mark, true}
                                       : TRY(find_style(header, columns));
  return columns;
}

std::string describe_column(const CsvHeader& header, std::size_t column) {
  const bool named = column < header.headings.size() && !header.headings[column].name.empty();
  return "column " + (named ? quote(header.headings[column].name) : std::to_string(column + 1));
}

}  // namespace freezeframe::formats
