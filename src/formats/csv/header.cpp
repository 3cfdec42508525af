#include "formats/csv/header.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <set>
#include <span>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/time_reader.h"

namespace freezeframe::formats {
namespace {

constexpr std::size_t sample_rows_max = 500;
constexpr std::size_t sample_bytes_max = 8 << 20;  // Many rows of the widest table allowed.

struct Row {
  const char* start = nullptr;
  Cells cells;
  bool after_blank = false;

  std::string_view at(std::size_t column) const {
    return column < cells.size() ? cells[column] : "";
  }
  std::size_t filled() const { return cells.size() - std::ranges::count(cells, ""); }
};

std::vector<Row> first_rows(std::string_view text, char separator) {
  std::vector<Row> rows;
  RowReader reader(text.substr(0, sample_bytes_max), separator);
  bool after_blank = false;
  while (!reader.done() && rows.size() < sample_rows_max) {
    Row row{reader.position(), {}, after_blank};
    const bool sound = reader.next(row.cells);
    after_blank = sound && is_blank(row.cells);
    if (!after_blank) rows.push_back(std::move(row));
  }
  if (reader.done() && text.size() > sample_bytes_max && !rows.empty()) rows.pop_back();
  return rows;
}

// The one that cuts the most rows into the same number of cells. The comma comes last, since it
// may also be the decimal mark.
std::optional<char> choose_separator(std::string_view text) {
  std::optional<char> best;
  std::size_t best_count = 0;
  for (const char separator : {'\t', ';', '|', ','}) {
    std::map<std::size_t, std::size_t> rows_by_width;
    for (const Row& row : first_rows(text, separator)) {
      if (row.cells.size() > 1 && ++rows_by_width[row.cells.size()] > best_count) {
        best_count = rows_by_width[row.cells.size()];
        best = separator;
      }
    }
  }
  return best;
}

bool is_datum(std::string_view cell) { return parse_decimal(cell) || scan_time(cell); }

// The column that tells rows of data from rows of words: the first to hold times, or else numbers.
std::optional<std::size_t> choose_anchor(std::span<const Row> rows) {
  rows = rows.subspan(rows.size() / 2);
  const std::size_t width = std::ranges::max(rows, {}, &Row::filled).cells.size();
  for (const auto test : {looks_like_time, is_datum}) {
    for (std::size_t column = 0; column < width; ++column) {
      const auto count =
          std::ranges::count_if(rows, [&](const Row& row) { return test(row.at(column)); });
      if (count > 0 && 3 * static_cast<std::size_t>(count) >= rows.size()) return column;
    }
  }
  return std::nullopt;
}

// Of the rows of words above the first full row of data: the one that names the time, or else the
// fullest. A title or a note such as "Exported,2024-01-05" is narrower, or set off by a blank row.
std::optional<std::size_t> choose_header(const std::vector<Row>& rows, std::size_t anchor) {
  const std::size_t usual = rows[rows.size() * 3 / 4].filled();
  std::optional<std::size_t> best;
  std::pair<bool, std::size_t> best_score;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const Row& row = rows[i];
    if (is_datum(row.at(anchor))) {
      if (row.filled() >= usual || best_score.first) break;
      continue;
    }
    const auto words = std::ranges::count_if(
        row.cells, [](auto cell) { return !cell.empty() && !is_datum(cell); });
    const std::pair<bool, std::size_t> score(
        time_name_rank(row.at(anchor)) > 0 && words > 1 && 2 * row.filled() >= usual,
        words + row.filled() + (row.at(0).empty() && row.cells.size() > 1 ? 2 : 0));
    if (!best || score > best_score || (score == best_score && row.after_blank)) {
      best = i;
      best_score = score;
    }
  }
  return best;
}

// "V" of "Voltage [V]" or of "(V)".
std::string_view bracketed_end(std::string_view text) {
  constexpr std::string_view wide_open = "\uFF08";
  constexpr std::string_view wide_close = "\uFF09";
  if (const std::size_t open = text.rfind(wide_open);
      open != text.npos && text.ends_with(wide_close))
    return trim({text.begin() + open + wide_open.size(), text.end() - wide_close.size()});
  if (!text.ends_with(']') && !text.ends_with(')')) return {};
  const std::size_t open = text.rfind(text.ends_with(']') ? '[' : '(');
  return open == std::string_view::npos ? "" : trim(text.substr(open + 1, text.size() - open - 2));
}

bool holds_units(const Row& row) {
  const auto count = std::ranges::count_if(row.cells, [](std::string_view cell) {
    return cell.starts_with('[') || cell.starts_with('(') ||
           Channel{.field = field_of(ChannelType::float64), .unit = std::string(cell)}
                   .angle_unit() != AngleUnit::none ||
           is_a_common_unit(cell);
  });
  return 2 * static_cast<std::size_t>(count) >= row.filled();
}

bool are_distinct(const std::vector<Heading>& headings) {
  std::set<std::string_view> seen;
  return std::ranges::all_of(headings, [&](const Heading& heading) {
    return heading.name.empty() || seen.insert(heading.name).second;
  });
}

// A further row gives units, or tells apart names that repeat, or fills in blank ones. Gives
// whether all of it was used.
bool add_header_row(std::vector<Heading>& headings, const Row& row) {
  const bool units = holds_units(row);
  const bool distinct = are_distinct(headings);
  bool used = true;
  for (std::size_t column = 0; column < headings.size(); ++column) {
    const std::string_view cell = row.at(column);
    Heading& heading = headings[column];
    if (cell.empty()) continue;
    if (units) {
      heading.unit = text_of_cell(bracketed_end(cell).empty() ? cell : bracketed_end(cell));
    } else if (!distinct || heading.name.empty()) {
      heading.name += (heading.name.empty() ? "" : " ") + text_of_cell(cell);
    } else {
      used = false;
    }
  }
  return used;
}

// "V (A)" beside "V (B)" is a phase, and not amperes.
void clear_phases(std::vector<Heading>& headings) {
  static const std::set<std::string_view> phases{"A", "B", "C", "N", "AB", "BC", "CA",
                                                 "a", "b", "c", "n", "L1", "L2", "L3"};
  std::map<std::string, std::vector<Heading*>> by_stem;
  for (Heading& heading : headings) {
    if (phases.contains(heading.unit))
      by_stem[heading.name.substr(0, heading.name.rfind(heading.unit))].push_back(&heading);
  }
  for (const auto& [stem, alike] : by_stem) {
    const std::string first = alike[0]->unit;
    const bool varies = std::ranges::any_of(alike, [&](auto* each) { return each->unit != first; });
    if (!varies && !boost::icontains(stem, "voltage")) continue;
    for (Heading* heading : alike) heading->unit.clear();
  }
}

// Takes off the line, such as "sep=;", with which a file tells a spreadsheet its separator.
std::optional<char> take_declared_separator(std::string_view& text) {
  const std::string_view line = text.substr(0, text.substr(0, 16).find_first_of("\r\n"));
  const std::size_t start = line.starts_with('"') ? 1 : 0;
  if (line.size() != 5 + 2 * start || line.substr(start, 4) != "sep=") return std::nullopt;
  text.remove_prefix(line.size());
  return line[start + 4];
}

}  // namespace

Result<CsvHeader> find_header(std::string_view text, const FileOptions& options) {
  if (trim(text).empty()) return fail(ErrorCode::invalid, "the file is empty");
  auto separator = take_declared_separator(text);
  if (options.separator) separator = options.separator;
  if (!separator) separator = choose_separator(text);
  const std::vector<Row> rows = first_rows(text, separator.value_or(','));
  if (!separator || rows.empty()) {
    return fail(ErrorCode::invalid,
                "no line has a comma, semicolon, tab or bar: a table needs a time and a value in "
                "each row (--separator gives another character)");
  }
  // With no anchor, either there are no rows or their times are bad. Reading them will say which.
  const auto anchor = choose_anchor(rows);
  const auto named = anchor ? choose_header(rows, *anchor) : 0;

  CsvHeader header{.separator = *separator};
  std::size_t next = 0;
  if (named) {
    header.cells = rows[*named].cells;
    header.headings = headings_of(header.cells);
    header.title_rows = *named;
    header.title = {rows[0].start, rows[*named].start};
    // A row that holds a digit in the time's column is data, however bad, and not more header.
    for (next = *named + 1; anchor && next < rows.size(); ++next) {
      if (std::ranges::any_of(rows[next].cells, is_datum)) break;
      if (std::ranges::any_of(rows[next].at(*anchor), is_digit)) break;
      if (!add_header_row(header.headings, rows[next]))
        header.unused_rows.push_back(rows[next].start);
    }
  } else {
    header.headings.resize(rows[0].cells.size());
  }
  if (next == rows.size()) return fail(ErrorCode::invalid, "the file has a header but no rows");
  header.body = {rows[next].start, text.end()};
  for (; next < rows.size(); ++next) header.sample.push_back(rows[next].cells);
  return header;
}

Cells CsvHeader::sample_of(std::size_t column) const {
  Cells found;
  for (const Cells& row : sample) {
    if (column < row.size() && !row[column].empty()) found.push_back(row[column]);
  }
  return found;
}

bool CsvHeader::mostly(std::size_t column,
                       const std::function<bool(std::string_view)>& test) const {
  const Cells found = sample_of(column);
  return !found.empty() &&
         2 * static_cast<std::size_t>(std::ranges::count_if(found, test)) >= found.size();
}

Result<std::vector<std::size_t>> CsvHeader::find_given(
    const std::vector<std::string>& wanted) const {
  std::vector<std::size_t> found;
  for (const std::string& name : wanted) {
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

std::vector<std::size_t> CsvHeader::find_named(
    std::initializer_list<std::string_view> plain_names) const {
  std::vector<std::size_t> found;
  for (const std::string_view name : plain_names) {
    for (std::size_t column = 0; column < headings.size(); ++column) {
      if (plain_name(headings[column].name) == name) found.push_back(column);
    }
  }
  return found;
}

std::string plain_name(std::string_view heading) {
  std::string name;
  for (const char c : heading.substr(0, heading.find_first_of("[("))) {
    if (std::isalnum(static_cast<unsigned char>(c)) != 0) name += static_cast<char>(c | 0x20);
  }
  return name;
}

bool is_a_common_unit(std::string_view text) {
  static const std::set<std::string> units{
      "v",   "mv",   "kv",   "vrms",    "volts", "a",   "ma",  "ka",  "arms", "amps", "hz",
      "mhz", "hz/s", "deg",  "degrees", "°",     "rad", "w",   "kw",  "mw",   "va",   "kva",
      "mva", "var",  "kvar", "mvar",    "wh",    "kwh", "mwh", "ohm", "pu",   "p.u.", "%",
      "s",   "ms",   "°c",   "degc",    "°f",    "bar", "pa",  "kpa", "rpm",  "m/s"};
  return units.contains(boost::to_lower_copy(std::string(text)));
}

int time_name_rank(std::string_view heading) {
  static const std::set<std::string> names{"time", "timestamp", "datetime", "date",  "t",    "ts",
                                           "utc",  "epoch",     "soc",      "stamp", "ticks"};
  const std::string name = plain_name(heading);
  if (names.contains(name)) return 2;
  return boost::contains(name, "time") || name.starts_with("date") || name.starts_with("epoch");
}

bool looks_like_time(std::string_view cell) {
  const auto number = parse_decimal(cell);
  return number ? unit_by_size(*number).has_value() : scan_time(cell).has_value();
}

std::vector<Heading> headings_of(Cells cells) {
  if (cells[0].starts_with("# ")) cells[0] = trim(cells[0].substr(1));
  std::vector<Heading> headings;
  for (const std::string_view cell : cells) {
    headings.push_back({text_of_cell(cell), text_of_cell(bracketed_end(cell))});
  }
  clear_phases(headings);
  return headings;
}

}  // namespace freezeframe::formats
