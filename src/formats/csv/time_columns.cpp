#include "formats/csv/time_columns.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <regex>
#include <set>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/date.h"
#include "formats/csv/time_reader.h"

namespace freezeframe::formats {
namespace {

using Indexes = std::vector<std::size_t>;

bool is_clock(std::string_view cell) {
  const auto time = scan_time(cell);
  return time && !time->date;
}

bool holds_only_dates(const CsvHeader& header, std::size_t column) {
  const auto has_clock = [](std::string_view cell) {
    const auto time = scan_time(cell);
    return time && !time->is_date();
  };
  return header.mostly(column, [](auto cell) { return scan_time(cell).has_value(); }) &&
         std::ranges::none_of(header.sample_of(column), has_clock);
}

// The columns most likely to be the time. Holding times counts for more than a name does, but a
// large number may be any reading: it counts under a fitting name or none, and a little if first.
Indexes time_candidates(const CsvHeader& header) {
  Indexes best;
  int best_rank = 0;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    int rank = time_name_rank(header.headings[column].name);
    const bool written =
        header.mostly(column, [](auto cell) { return scan_time(cell).has_value(); });
    const bool unnamed = header.headings[column].name.empty();
    if (written || header.mostly(column, looks_like_time)) {
      rank += written || unnamed || rank > 0 ? 3 : column == 0 ? 1 : 0;
    }
    if (rank > best_rank) best.clear();
    best_rank = std::max(best_rank, rank);
    if (rank == best_rank && rank > 0) best.push_back(column);
  }
  return best;
}

bool is_moment(std::string_view cell) {
  const auto time = scan_time(cell);
  return time && time->date && time->has_clock;
}

// A date and a time of day may be a local, or a rounded, copy of a whole time.
Result<> check_is_the_only_time(const CsvHeader& header, const Indexes& pair) {
  const std::string name = plain_name(header.headings[pair[1]].name);
  const bool is_length =
      std::ranges::any_of(std::array{"duration", "elapsed", "length"},
                          [&](auto word) { return boost::contains(name, word); });
  if (is_length) {
    return fail(ErrorCode::invalid,
                "{0} may be no time of day: give --time {1} for the date alone, or --time {1} "
                "--time {2}",
                describe_column(header, pair[1]), pair[0] + 1, pair[1] + 1);
  }
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const bool counts = (time_name_rank(header.headings[column].name) > 0 ||
                         header.headings[column].unit.empty()) &&
                        header.mostly(column, [](auto cell) {
                          return parse_decimal(cell) && looks_like_time(cell);
                        });
    if (std::ranges::count(pair, column) > 0 || (!counts && !header.mostly(column, is_moment)))
      continue;
    return fail(
        ErrorCode::invalid,
        "{} could be the time, and so could {} with {}: give --time {}, or --time {} --time {}",
        describe_column(header, column), describe_column(header, pair[0]),
        describe_column(header, pair[1]), column + 1, pair[0] + 1, pair[1] + 1);
  }
  return {};
}

// Counts in a second, if the heading is that of a part of one. Otherwise zero.
std::uint32_t time_base_of(const Heading& heading) {
  const std::string name = plain_name(heading.name);
  for (const auto& [letter, prefix, base] : {std::tuple("m", "milli", 1'000U),
                                             {"u", "micro", 1'000'000U},
                                             {"n", "nano", 1'000'000'000U}}) {
    const std::string symbol = letter + std::string("s");
    if (name == symbol || name.starts_with(symbol + "ec") ||
        name.starts_with(prefix + std::string("s")) || name == prefix ||
        name == prefix + std::string("tm"))
      return base;
  }
  return 0;
}

bool never_falls(const CsvHeader& header, std::size_t column) {
  std::vector<double> numbers;
  for (const std::string_view cell : header.sample_of(column)) {
    for (const char mark : {'.', ','}) {
      const CellValue value = parse_value(cell, {mark, true});
      if (value.kind == CellValue::other) continue;
      numbers.push_back(value.value);
      break;
    }
  }
  return !numbers.empty() && std::ranges::is_sorted(numbers) && numbers.front() != numbers.back();
}

Result<> check_unit_agrees(const CsvHeader& header, std::size_t column, TimeUnit given) {
  static const std::map<std::string, TimeUnit> units{{"s", TimeUnit::s},
                                                     {"ms", TimeUnit::ms},
                                                     {"us", TimeUnit::us},
                                                     {"µs", TimeUnit::us},
                                                     {"ns", TimeUnit::ns}};
  const auto headed = units.find(header.headings[column].unit);
  if (headed == units.end() || headed->second == given) return {};
  return fail(ErrorCode::invalid,
              "{} is in {}, but --time-unit says otherwise: correct that, or give --time {} too",
              describe_column(header, column), headed->first, column + 1);
}

// --time-unit says that some column counts time, but not which. A number of samples rises too.
Result<> check_counts_time(const CsvHeader& header, std::size_t column) {
  const Heading& heading = header.headings[column];
  const auto is_unit = [](const std::string& word) {
    return word == "s" || word.starts_with("sec") || time_base_of({word}) != 0;
  };
  const auto is_timed = [&](const Heading& each) {
    return is_unit(plain_name(each.unit)) || is_unit(plain_name(each.name)) || each.unit == "µs";
  };
  if (time_name_rank(heading.name) == 2 || header.mostly(column, looks_like_time)) return {};
  const bool named = time_name_rank(heading.name) > 0 || is_timed(heading);
  bool sure = heading.name.empty() || named;
  for (std::size_t other = 0; other < header.headings.size(); ++other) {
    if (other == column) continue;
    const bool rivals = never_falls(header, other) && (!named || !never_falls(header, column));
    sure = sure && !rivals && (is_timed(heading) || !is_timed(header.headings[other]));
  }
  if (sure) return {};
  return fail(ErrorCode::invalid, "nothing shows that {} is the time: give --time COLUMN",
              describe_column(header, column));
}

// Empty if there is no such pair.
Result<Indexes> find_date_and_clock(const CsvHeader& header, const FileOptions& options) {
  Indexes dates;
  Indexes clocks;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    if (holds_only_dates(header, column)) dates.push_back(column);
    if (header.mostly(column, is_clock)) clocks.push_back(column);
  }
  if (clocks.size() != 1 || dates.size() > 1) return Indexes();
  if (dates.size() == 1) return Indexes{dates[0], clocks[0]};
  // Read without it, every day's rows would land on one day.
  const Indexes named = header.find_named({"date", "day", "datum", "fecha"});
  if (named.empty() || named[0] == clocks[0]) return Indexes();
  const Cells cells = header.sample_of(named[0]);
  if (cells.empty()) return Indexes();
  if (const auto whole = scan_time(cells[0]); whole && whole->date) return Indexes();
  const std::size_t digits = std::ranges::all_of(cells[0], is_digit) ? cells[0].size() : 0;
  const bool may_be_serial = digits == 5;
  if (digits == 8 || (may_be_serial && options.time_unit == TimeUnit::serial))
    return Indexes{named[0], clocks[0]};
  return fail(ErrorCode::invalid, "{} has {}, which is not a date: {}",
              describe_column(header, named[0]), quote(cells[0]),
              may_be_serial ? "if it counts a spreadsheet's days, give --time-unit serial"
                            : fmt::format("put whole dates in one column, or give --time {} and "
                                          "--start if all rows are of one day",
                                          clocks[0] + 1));
}

// A date alone would put a whole day's rows at its midnight.
Result<> check_no_clock_is_missed(const CsvHeader& header, std::size_t time) {
  if (!holds_only_dates(header, time)) return {};
  for (std::size_t other = 0; other < header.headings.size(); ++other) {
    const auto has_clock = [](auto cell) { return is_clock(cell) || is_moment(cell); };
    if (other == time || !header.mostly(other, has_clock)) continue;
    return fail(ErrorCode::invalid,
                "{0} has only dates, and {1} has times of day: give --time {2} and --time with the "
                "column that goes with it, or --time alone with a column of whole times or dates",
                describe_column(header, time), describe_column(header, other), time + 1);
  }
  for (const std::size_t other : header.find_named({"time", "timeofday", "hour", "hours", "hr"})) {
    if (other == time || header.sample_of(other).empty()) continue;
    return fail(ErrorCode::invalid,
                "{} has {}, which is not a time of day such as 14:02:07.35: correct it, or give "
                "--time {} for the date alone",
                describe_column(header, other), quote(header.sample_of(other)[0]), time + 1);
  }
  return {};
}

// Times of day alone would put every day's rows on one day.
Result<> check_no_date_is_missed(const CsvHeader& header, std::size_t time) {
  static const std::regex numbered(R"((199|20\d)\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01]))");
  const auto is_numbered = [](std::string_view cell) {
    return std::regex_match(cell.begin(), cell.end(), numbered);
  };
  if (!header.mostly(time, is_clock)) return {};
  for (std::size_t other = 0; other < header.headings.size(); ++other) {
    if (other == time || (!holds_only_dates(header, other) && !header.mostly(other, is_numbered)))
      continue;
    return fail(ErrorCode::invalid,
                "{0} may be the date: give --time {1} --time {2}; or if it is not, --time {2}",
                describe_column(header, other), other + 1, time + 1);
  }
  return {};
}

// "12:07" would be read as hours and minutes.
Result<> check_has_hours(const CsvHeader& header, std::size_t time) {
  static const std::regex minutes_first(R"((^|[^:a-z])(mm?|min):(ss?|sec))", std::regex::icase);
  const Heading& heading = header.headings[time];
  const auto has_one_colon = [](auto cell) { return std::ranges::count(cell, ':') == 1; };
  if (!std::regex_search(heading.name + " " + heading.unit, minutes_first) ||
      !header.mostly(time, has_one_colon))
    return {};
  return fail(ErrorCode::invalid, "{} has minutes and seconds: write its times as hh:mm:ss",
              describe_column(header, time));
}

// Adds the column that holds the fraction of a time in whole seconds, if there is one.
Result<> find_fraction(const CsvHeader& header, CsvColumns& columns) {
  const std::size_t time = columns.time.back();
  const Cells times = header.sample_of(time);
  const bool whole_seconds = std::ranges::none_of(times, [](auto cell) {
    const auto number = parse_decimal(cell);
    if (number && unit_by_size(*number).value_or(TimeUnit::s) != TimeUnit::s) return true;
    return cell.find_first_of(".,", cell.find(':') == cell.npos ? 0 : cell.find(':')) != cell.npos;
  });
  if (!whole_seconds) return {};
  const Indexes fractions =
      header.find_named({"fracsec", "fraction", "fractionofsecond", "fos", "fractionalseconds",
                         "subsec", "subsecond", "subseconds"});
  const bool has_room = columns.time.size() == 1;
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    const std::uint32_t base = time_base_of(header.headings[column]);
    const bool named = !fractions.empty() && column == fractions[0];
    if ((!named && (base == 0 || !fractions.empty())) || column == time ||
        !header.mostly(column, [](auto cell) { return parse_decimal(cell).has_value(); }))
      continue;
    // "ms" may also head readings, so it counts only next to a time that needs it.
    if (has_room &&
        (named || (column == time + 1 && std::ranges::adjacent_find(times) != times.end()))) {
      columns.time.push_back(column);
      columns.time_base = std::max(base, 1U);
      return {};
    }
    return fail(
        ErrorCode::invalid, "{} may be part of the time: {}; or if it is not, give --time {}",
        describe_column(header, column),
        has_room
            ? fmt::format("give --time {} --time {} --time-base {}", time + 1, column + 1, base)
            : "join it to the time of day",
        has_room ? std::to_string(time + 1)
                 : fmt::format("{} --time {}", columns.time[0] + 1, time + 1));
  }
  return {};
}

// Seconds, or the half of the day, that stand apart from a time which lacks them.
Result<> check_no_part_is_missed(const CsvHeader& header, const CsvColumns& columns) {
  const auto is_half = [](std::string_view cell) {
    return boost::iequals(cell, "am") || boost::iequals(cell, "pm");
  };
  const std::size_t time = columns.time.back();
  const bool lacks_half = std::ranges::all_of(header.sample_of(time), [](std::string_view cell) {
    const auto written = scan_time(cell);
    return written && written->minute_of_day < 13 * 60 && !boost::iends_with(cell, "m");
  });
  const Indexes seconds = header.find_named({"second", "seconds", "sec", "secs"});
  const bool lacks_seconds = header.mostly(
      time, [](auto cell) { return std::ranges::count(cell.substr(0, cell.find('+')), ':') == 1; });
  for (std::size_t column = 0; column < header.headings.size(); ++column) {
    if (!(lacks_seconds && std::ranges::count(seconds, column) > 0) &&
        !(lacks_half && header.mostly(column, is_half)))
      continue;
    return fail(ErrorCode::invalid,
                "{} seems to be part of the time: join them, as in 08:30:15 PM, or if it is not, "
                "name the time with --time",
                describe_column(header, column));
  }
  return {};
}

// Such as EST or CEST.
bool is_zone_abbreviation(std::string_view text) {
  return text.size() >= 3 && text.size() <= 4 && text.ends_with('T') &&
         boost::all(text, boost::is_upper());
}

// "Time (GMT/BST)", "Local time (not UTC)" or "time_utc_minus_5". Windows calls the time in London
// "GMT Standard Time" all year.
bool names_another_zone(const std::string& text) {
  static const std::set<std::string> others{
      "local", "not", "bst",  "ist",      "wet",    "cet", "cest",   "eet",
      "eest",  "mez", "mesz", "est",      "edt",    "cst", "cdt",    "mst",
      "mdt",   "pst", "pdt",  "daylight", "summer", "dst", "london", "dublin"};
  static const std::regex more(
      R"((utc|gmt)[_ (\[:]{0,4}(plus|minus|standard|(?!(12|24) ?h)[mp]?\d))"
      R"(|(^|[^a-z0-9])[+-]_?(\d\d?|[01]\d{3})(?!\d))");
  std::vector<std::string> words;
  boost::split(words, text, !boost::is_alpha());
  return std::ranges::any_of(words,
                             [](const std::string& word) { return others.contains(word); }) ||
         std::regex_search(text, more);
}

// The offset in "Eastern Time (UTC-5)" or "(UTC+01:00) Oslo" holds only in winter, and "Etc/GMT+5"
// is behind UTC.
bool names_a_region(const std::string& heading) {
  static const std::regex region(
      R"((eastern|central|mountain|pacific|atlantic|western)[ _]?(time|europe|\())"
      R"(|(europe|america|australia|etc)/|london|dublin|\bdst\b)",
      std::regex::icase);
  static const std::regex city(
      R"((UTC|GMT) ?[^ A-Za-z)][^A-Za-z)]{1,8}\)?[ ,]{1,2}(?!Time|Date)[A-Z][a-z])");
  return std::regex_search(heading, region) || std::regex_search(heading, city);
}

// What follows the first offset of "UTC+1/UTC+2" or "UTC+1/+2".
bool has_another_offset(std::string_view rest) {
  return std::ranges::any_of(std::array{"/+", "/-", "/ +", "/ -", "utc+", "utc-", "gmt+", "gmt-"},
                             [&](const char* sign) { return boost::contains(rest, sign); });
}

// "Time (UTC)", "timestamp_utc", "Date Time, GMT-07:00" or "Time [Europe/Oslo]".
Result<std::optional<Zone>> zone_in(const Heading& heading, const FileOptions& options) {
  std::string text = boost::to_lower_copy(heading.name + " " + heading.unit);
  for (const char* part : {"mgmt", "outc"}) boost::replace_all(text, part, "word");
  for (const char* dash : {"\u2212", "\u2013"}) boost::replace_all(text, dash, "-");
  const std::size_t at = std::min(text.find("utc"), text.find("gmt"));
  if (at != std::string::npos) {
    std::string offset =
        text.substr(at + 3, text.find_first_not_of("+-0123456789:.,h ", at + 3) - at - 3);
    offset.resize(offset.find_last_of("0123456789") + 1);
    std::erase(offset, ' ');
    if (!offset.starts_with('+') && !offset.starts_with('-')) offset.clear();
    const std::size_t end = at < heading.name.size() ? text.find_first_of(")]", at) : text.size();
    if (offset.empty() ? names_another_zone(text)
                       : has_another_offset(text.substr(at + 3, end - at - 3)) ||
                             names_a_region(heading.name + " " + heading.unit)) {
      if (options.zone) return std::nullopt;
      return fail(ErrorCode::invalid, "the heading {} may name more than one zone: give --tz",
                  quote(heading.name));
    }
    std::ranges::replace(offset, 'h', ':');
    if (const auto time = scan_time("00:00Z" + offset); time && time->offset)
      return absl::FixedTimeZone(static_cast<int>(*time->offset / std::chrono::seconds(1)));
    if (options.zone) return std::nullopt;
    return fail(ErrorCode::invalid, "the heading {} gives no offset such as UTC+05:30: give --tz",
                quote(heading.name));
  }
  if (heading.unit.find('/') != std::string::npos) {
    if (const Result<Zone> zone = parse_zone(heading.unit)) return *zone;
  }
  const std::size_t gap = heading.name.find_last_of(" _");
  const std::string word = heading.unit.empty() && gap != std::string::npos
                               ? heading.name.substr(gap + 1)
                               : heading.unit;
  if (!is_zone_abbreviation(word) || options.zone) return std::nullopt;
  return fail(ErrorCode::invalid,
              "its times are in {}, which more than one zone may be called: give --tz, with a name "
              "such as America/New_York or an offset",
              word);
}

// Rows that say their zone in a column of its own would otherwise be read as UTC.
Result<> check_no_zone_is_missed(const CsvHeader& header) {
  static const std::regex other_zone(
      R"(time ?zone\W+(?!(utc|gmt|z)\b)\w[^\r\n]*|(utc|gmt) ?[+-]0?[1-9][^\r\n]*)",
      std::regex::icase);
  const std::string title(header.title.substr(0, 4096));
  if (std::smatch found; std::regex_search(title, found, other_zone))
    return fail(ErrorCode::invalid, "its title says {}: give --tz", quote(found.str()));
  const auto is_utc = [](std::string_view cell) {
    const auto time = scan_time("00:00" + std::string(cell));
    return cell == "0" || (time && time->offset == Duration());
  };
  for (const std::size_t column :
       header.find_named({"zone", "timezone", "tz", "utcoffset", "gmtoffset"})) {
    const Cells cells = header.sample_of(column);
    const auto other = std::ranges::find_if_not(cells, is_utc);
    // "Zone" may also be that of a distance relay.
    const bool may_be_a_reading = plain_name(header.headings[column].name) == "zone";
    if (other == cells.end() ||
        (may_be_a_reading && !is_zone_abbreviation(*other) && !other->starts_with('+') &&
         other->find_first_of("/:") == other->npos))
      continue;
    return fail(ErrorCode::invalid,
                "{} has {}, but a zone is read only as part of the time: join them, as in "
                "08:30:15+02:00, or give --tz",
                describe_column(header, column), quote(*other));
  }
  return {};
}

Result<> choose_columns(const CsvHeader& header, const FileOptions& options, CsvColumns& columns) {
  columns.time = TRY(header.find_given(options.time_columns));
  if (!columns.time.empty()) return {};
  columns.time = TRY(find_date_and_clock(header, options));
  if (!columns.time.empty()) {
    TRY(check_is_the_only_time(header, columns.time));
    TRY(check_no_part_is_missed(header, columns));
    return find_fraction(header, columns);
  }
  columns.time = time_candidates(header);
  if (columns.time.empty() && options.time_unit) columns.time = {0};
  if (columns.time.empty()) {
    return fail(ErrorCode::invalid,
                "no column is named as a time or holds times: give --time COLUMN");
  }
  if (columns.time.size() > 1) {
    return fail(ErrorCode::invalid,
                "{} and {} could each be the time: give --time COLUMN, twice if they are its date "
                "and its time of day",
                describe_column(header, columns.time[0]), describe_column(header, columns.time[1]));
  }
  columns.dates_alone = holds_only_dates(header, columns.time[0]);
  if (options.time_unit) TRY(check_unit_agrees(header, columns.time[0], *options.time_unit));
  if (options.time_unit) TRY(check_counts_time(header, columns.time[0]));
  TRY(check_no_clock_is_missed(header, columns.time[0]));
  TRY(check_no_date_is_missed(header, columns.time[0]));
  TRY(check_no_part_is_missed(header, columns));
  return find_fraction(header, columns);
}

}  // namespace

Result<> find_time(const CsvHeader& header, const FileOptions& options, CsvColumns& columns) {
  TRY(choose_columns(header, options, columns));
  TRY(check_has_hours(header, columns.time.back()));
  if (boost::icontains(header.headings[columns.time[0]].name, "gps") && !options.time_unit &&
      header.mostly(columns.time[0], [](auto cell) { return parse_decimal(cell).has_value(); })) {
    return fail(ErrorCode::invalid,
                "{} may count from 1980, as GPS does, or from 1970: give --time-unit, and for the "
                "first also --start 1980-01-06T00:00Z less the leap seconds since",
                describe_column(header, columns.time[0]));
  }
  for (const std::size_t column : columns.time) {
    const auto needs_zone = [](std::string_view cell) {
      const auto time = scan_time(cell);
      return time && !time->offset;
    };
    if (columns.zone ||
        (options.time_unit != TimeUnit::serial && !header.mostly(column, needs_zone)))
      continue;
    columns.zone = TRY(zone_in(header.headings[column], options));
    if (column == columns.time.back() && !columns.zone && !options.zone)
      TRY(check_no_zone_is_missed(header));
  }
  return {};
}

}  // namespace freezeframe::formats
