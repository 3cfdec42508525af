#include "formats/csv/time_reader.h"

#include <algorithm>
#include <charconv>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats {
namespace {

using namespace std::chrono_literals;

constexpr Int128 second = 1'000'000'000;
constexpr Int128 day = 86'400 * second;

struct Scale {
  Int128 nanos;
  Int128 origin;  // Nanoseconds from 1970 to its zero.
};

// In the order of TimeUnit.
constexpr std::array<Scale, 6> scales{
    {{second, 0}, {1'000'000, 0}, {1'000, 0}, {1, 0}, {100, -719'162 * day}, {day, -25'569 * day}}};

const Scale& scale_of(TimeUnit unit) { return scales.at(static_cast<std::size_t>(unit)); }

bool is_recent(Int128 nanos) { return nanos >= 9'131 * day && nanos < 47'482 * day; }

// The date beside a time of day may be a whole number: 20210403, or a spreadsheet's count of days.
std::optional<WrittenTime> scan_numbered_date(std::string_view cell, bool serial) {
  int number = 0;
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), number);
  if (error != std::errc() || end != cell.end() || (!serial && cell.size() != 8))
    return std::nullopt;
  std::array parts{number / 10'000, number / 100 % 100, number % 100};
  if (serial) {
    const absl::CivilDay date = absl::CivilDay(1899, 12, 30) + number;
    parts = {static_cast<int>(date.year()), date.month(), date.day()};
  }
  return WrittenTime{WrittenDate{parts, DateOrder::ymd}};
}

// Empty unless it is a midnight there.
std::optional<absl::CivilDay> day_from(Instant instant, const Zone& zone) {
  const absl::Time start = absl::FromUnixNanos(instant.time_since_epoch().count());
  const absl::CivilDay date = absl::ToCivilDay(start, zone);
  return absl::FromCivil(date, zone) == start ? std::optional(date) : std::nullopt;
}

}  // namespace

std::optional<TimeUnit> unit_by_size(const Decimal& number) {
  for (const auto unit : {TimeUnit::s, TimeUnit::ms, TimeUnit::us, TimeUnit::ns, TimeUnit::ticks}) {
    const auto nanos = number.times(scale_of(unit).nanos);
    if (nanos && is_recent(*nanos + scale_of(unit).origin)) return unit;
  }
  return std::nullopt;
}

Result<TimeReader> TimeReader::plan(const CsvHeader& header, const CsvColumns& columns,
                                    const FileOptions& options) {
  TimeReader reader;
  reader.options_ = &options;
  reader.columns_ = columns.time;
  reader.marks_ = columns.time_marks;
  reader.parted_by_commas_ = header.separator == ',';
  reader.headed_zone_ = columns.zone;
  for (const Zone& zone : {reader.local_zone(), options.zone.value_or(absl::UTCTimeZone())}) {
    if (options.start && !reader.day_of_start_)
      reader.day_of_start_ = day_from(*options.start, zone);
  }
  reader.time_base_ = options.time_base.value_or(columns.time_base);
  const RowReader body(header.body, header.separator);
  Cells row;
  for (RowReader rows = body; !rows.done();) {
    if (!rows.next(row) || row.size() <= std::ranges::max(reader.columns_)) continue;
    if (reader.scan(row)) {
      TRY(reader.plan_dates(body));
      break;
    }
    if (const auto number = TRY(reader.number_in(row, 0))) {
      TRY(reader.plan_numbers(row, *number));
      break;
    }
  }
  return reader;
}

Result<> TimeReader::plan_numbers(const Cells& row, const Decimal& number) {
  unit_ = options_->time_unit;
  // Counted from 1970, 2021040308 would be in 2034.
  const std::string_view cell = row[columns_[0]];
  const auto date = scan_numbered_date(cell.substr(0, 8), false);
  if (!unit_ && cell.size() % 2 == 0 && std::ranges::all_of(cell, is_digit) && date && date->date &&
      date->date->parts[0] >= 1995 && date->date->parts[0] < 2100 &&
      date->date->read_as(DateOrder::ymd)) {
    return fail(ErrorCode::invalid,
                "the time {} may be a date with its marks left out: write it as "
                "2021-04-03T08:30:15, or give --time-unit if it counts from 1970",
                quote(cell));
  }
  if (!unit_ && !options_->start) unit_ = unit_by_size(number);
  // As seconds since 1970, those that LabVIEW counts from 1904 and NTP from 1900 are after 2060.
  if (!options_->time_unit && unit_ == TimeUnit::s && number.times(second) > 33'237 * day) {
    return fail(
        ErrorCode::invalid,
        "the time {} is after 2060 if it counts from 1970: give --time-unit s, with --start "
        "1904-01-01T00:00Z if LabVIEW wrote it, or 1900-01-01T00:00Z for NTP's seconds",
        quote(cell));
  }
  if (unit_) return {};
  return fail(ErrorCode::invalid,
              "the time {} does not show its unit: give --time-unit s, ms, us or ns, with --start "
              "if it does not count from 1970; or --time-unit serial for a spreadsheet's days",
              quote(row[columns_[0]]));
}

Result<> TimeReader::plan_dates(RowReader body) {
  order_ = options_->date_order;
  if (order_) return {};
  std::string_view doubtful;
  for (Cells row; !body.done();) {
    if (!body.next(row) || row.size() <= std::ranges::max(columns_)) continue;
    const auto written = scan(row);
    if (!written) continue;
    if (!written->date || written->date->order) {
      if (doubtful.empty()) return {};
      continue;
    }
    const auto day_first = written->date->read_as(DateOrder::dmy);
    const auto month_first = written->date->read_as(DateOrder::mdy);
    if (written->date->short_year) {
      return fail(ErrorCode::invalid,
                  "the date {} has a year of two digits: give --date-order dmy, mdy or ymd",
                  quote(row[columns_[0]]));
    }
    if (day_first.has_value() != month_first.has_value()) {
      order_ = day_first ? DateOrder::dmy : DateOrder::mdy;
      return {};
    }
    if (day_first != month_first && doubtful.empty()) doubtful = row[columns_[0]];
  }
  if (doubtful.empty()) return {};
  return fail(ErrorCode::invalid,
              "the date {} could have the day or the month first, and no other row settles it: "
              "give --date-order dmy or --date-order mdy",
              quote(doubtful));
}

std::optional<WrittenTime> TimeReader::scan(const Cells& row) const {
  auto written = scan_time(row[columns_[0]]);
  if (columns_.size() == 1) return written;
  auto clock = scan_time(row[columns_[1]]);
  if (!clock)
    return written && written->has_clock && parse_decimal(row[columns_[1]]) ? written
                                                                            : std::nullopt;
  if (!written)
    written = scan_numbered_date(row[columns_[0]], options_->time_unit == TimeUnit::serial);
  if (!written || !written->is_date() || clock->date) return std::nullopt;
  clock->date = written->date;
  return clock;
}

Result<TimeReader::Reading> TimeReader::read(const Cells& row) {
  Reading reading = TRY(read_as_spelled(row));
  if (!reads_fractions()) return reading;
  const std::string_view cell = row[columns_.back()];
  const bool is_count = columns_.size() > 1 && cell.find(':') == cell.npos;
  const Fraction fraction = reading.fraction = Fraction(is_count ? "" : fraction_in(cell));
  const unsigned decimals = options_->fraction_digits.value_or(0);
  if (decimals == 0 || fraction.count == 0) return reading;
  if (fraction.digits > decimals || (fraction.digits < decimals && fraction.has_leading_zero())) {
    return fail(ErrorCode::invalid,
                "the time {} does not have {} decimals less their leading zeros, as "
                "--fraction-digits says",
                quote(cell), decimals);
  }
  reading.time += fraction.in_decimals(decimals) - fraction.in_decimals(fraction.digits);
  return reading;
}

Result<TimeReader::Reading> TimeReader::read_as_spelled(const Cells& row) {
  if (row[columns_[0]].empty()) return fail(ErrorCode::invalid, "the row has values but no time");
  if (const auto time = read_in_known_minute(row)) return Reading{*time};
  return unit_ ? read_number(row) : read_written(row);
}

void TimeReader::remember_minute(const Cells& row, SensorTime start) {
  const std::string_view cell = row[columns_.back()];
  const std::size_t colon = cell.find(':');
  if (colon == cell.npos || cell.size() < colon + 6 || cell[colon + 3] != ':') return;
  const std::string_view before = cell.substr(0, colon + 4);
  const std::size_t end =
      std::min(cell.find_first_not_of("0123456789.,", before.size()), cell.size());
  known_minute_ = {columns_.size() > 1 ? row[columns_[0]] : "", before, cell.substr(end), start};
}

// Takes "SS" or "SS.fffffffff", and leaves all else to the general way.
std::optional<SensorTime> TimeReader::read_in_known_minute(const Cells& row) const {
  if (!known_minute_) return std::nullopt;
  const auto& [date, before, after, start] = *known_minute_;
  std::string_view seconds = row[columns_.back()];
  if (seconds.size() < before.size() + 2 + after.size() || !seconds.starts_with(before) ||
      !seconds.ends_with(after) || (columns_.size() > 1 && row[columns_[0]] != date)) {
    return std::nullopt;
  }
  seconds = seconds.substr(before.size(), seconds.size() - before.size() - after.size());
  std::int64_t nanos = 0;
  std::int64_t weight = 10 * second;
  for (std::size_t i = 0; i < seconds.size(); ++i) {
    if (i == 2 && (seconds[i] == '.' || seconds[i] == ',')) continue;
    if (i == 2 || !is_digit(seconds[i]) || weight == 0) return std::nullopt;
    nanos += (seconds[i] - '0') * weight;
    weight /= 10;
  }
  const Result<SensorTime> time = time_of_nanos(start.time_since_epoch().count() + nanos);
  return nanos < 60 * second && time ? std::optional(*time) : std::nullopt;
}

// Empty if the cell has no number.
Result<std::optional<Decimal>> TimeReader::number_in(const Cells& row, std::size_t part) const {
  const std::string_view cell = row[columns_[part]];
  const char mark = part < marks_.size() ? marks_[part] : '.';
  const auto groups_by = [&](char other) {
    return other != mark && cell.find(other) != cell.npos &&
           parse_value(cell, {other == '.' ? ',' : '.', true}).kind != CellValue::other;
  };
  for (const char other : {',', '.'}) {
    if (!groups_by(other)) continue;
    std::string digits(cell);
    const bool could_be_decimal =
        std::erase(digits, other) == 1 && digits.find_first_of(".,") == digits.npos;
    if (mark != '\0' || !could_be_decimal) return parse_decimal(digits);
    if (other == '.' && parted_by_commas_) break;
    return fail(ErrorCode::invalid,
                "the mark in the time {} could be for decimals or thousands: give --decimal , or "
                "--decimal . for the file's decimal mark",
                quote(cell));
  }
  return parse_decimal(cell);
}

Result<Int128> TimeReader::read_fraction(const Cells& row, Int128 whole) const {
  const std::string_view cell = row[columns_[1]];
  const auto number = TRY(number_in(row, 1));
  const auto scaled = number ? number->times(whole) : std::nullopt;
  const Int128 nanos = scaled ? divide_rounding(*scaled, time_base_) : -1;
  if (nanos >= 0 && nanos < whole) return nanos;
  if (whole == day) return fail(ErrorCode::invalid, "{} is not a fraction of a day", quote(cell));
  return fail(ErrorCode::invalid,
              "{} is not a fraction of a second: --time-base gives the counts in a second, such as "
              "1000000",
              quote(cell));
}

// Of a minute that occurs twice, the first.
Result<Int128> TimeReader::nanos_of_local(absl::CivilMinute minute) {
  if (minute == last_minute_) return last_minute_nanos_;
  const Zone zone = local_zone();
  const Zone::TimeInfo found = zone.At(minute);
  if (found.kind == Zone::TimeInfo::SKIPPED) {
    return fail(ErrorCode::invalid,
                "{} never occurs in zone {}: if the file's clock has no summer time, give --tz={}",
                absl::FormatCivilTime(minute), zone.name(),
                absl::FormatTime("%Ez", found.trans - absl::Seconds(1), zone));
  }
  last_minute_ = minute;
  last_minute_nanos_ = absl::ToUnixSeconds(found.pre) * second;
  last_minute_repeat_ = absl::ToChronoNanoseconds(found.post - found.pre);
  needs_.zone = !headed_zone_;
  return last_minute_nanos_;
}

Result<TimeReader::Reading> TimeReader::read_number(const Cells& row) {
  const std::string_view cell = row[columns_[0]];
  const auto number = TRY(number_in(row, 0));
  if (!number) return fail(ErrorCode::invalid, "the time {} is not a number", quote(cell));
  const Scale& scale = scale_of(unit_.value_or(TimeUnit::s));
  if (!options_->start && Decimal{1, number->exponent}.times(scale.nanos) > 100 * second &&
      unit_ != TimeUnit::serial) {
    return fail(ErrorCode::invalid,
                "the time {} has lost its last digits, as happens in a spreadsheet: import the "
                "original file",
                quote(cell));
  }
  auto nanos = number->times(scale.nanos);
  if (nanos) *nanos += options_->start ? options_->start->time_since_epoch().count() : scale.origin;
  if (nanos && columns_.size() > 1) {
    const Int128 fraction = TRY(read_fraction(row, unit_ == TimeUnit::serial ? day : second));
    *nanos += fraction;
  }
  if (!options_->time_unit && !(nanos && is_recent(*nanos))) {
    return fail(ErrorCode::invalid,
                "the time {} is not between 1995 and 2100, as the first row's is: if it is right, "
                "give --time-unit",
                quote(cell));
  }
  const SensorTime time = TRY(time_of_nanos(nanos));
  if (unit_ != TimeUnit::serial || options_->start) return Reading{time};
  // A spreadsheet's days are wall time, and a float64 of them is good to a microsecond.
  const auto wall = std::chrono::round<std::chrono::microseconds>(time.time_since_epoch());
  const auto minutes = std::chrono::floor<std::chrono::minutes>(wall);
  const Int128 minute = TRY(nanos_of_local(absl::CivilMinute(1970) + minutes.count()));
  return Reading{TRY(time_of_nanos(minute + Duration(wall - minutes).count())), false,
                 last_minute_repeat_};
}

Result<TimeReader::Reading> TimeReader::read_written(const Cells& row) {
  const std::string_view cell = row[columns_[0]];
  const auto written = scan(row);
  if (!written) {
    return fail(ErrorCode::invalid, "{}{} is not a time, such as 2027-01-04T14:02:07.000350Z",
                quote(cell), columns_.size() > 1 ? " with " + quote(row[columns_[1]]) : "");
  }
  if (written->lacks_hour) {
    return fail(
        ErrorCode::invalid,
        "the time {} has lost its hour, as happens in a spreadsheet: import the original "
        "file, or save it with the format hh:mm:ss.000",
        quote(row[row[columns_[0]].find(':') == cell.npos ? columns_.back() : columns_[0]]));
  }
  const SensorTime minute = TRY(time_of_nanos(TRY(start_of_minute(row, *written))));
  const Duration repeat = written->offset ? 0s : last_minute_repeat_;
  const bool leap_second = TRY(is_in_leap_second(as_instant(minute), written->within_minute));
  Int128 nanos =
      (minute + written->within_minute - (leap_second ? 1s : 0s)).time_since_epoch().count();
  if (columns_.size() > 1 && row[columns_[1]].find(':') == std::string_view::npos) {
    nanos += TRY(read_fraction(row, second));
  } else if (repeat == 0s) {
    remember_minute(row, minute);
  }
  return Reading{TRY(time_of_nanos(nanos)), leap_second, repeat};
}

Result<Int128> TimeReader::start_of_minute(const Cells& row, const WrittenTime& written) {
  const std::string_view cell = row[columns_[0]];
  std::optional<absl::CivilDay> date;
  if (written.date) {
    date = written.date->read_as(order_.value_or(DateOrder::dmy));
    const auto month_first = written.date->read_as(DateOrder::mdy);
    if (!order_ && !written.date->order &&
        (written.date->short_year || (month_first && month_first != date))) {
      return fail(
          ErrorCode::invalid,
          "the date {} is not written like those before it: give --date-order dmy, mdy or ymd",
          quote(cell));
    }
    needs_.date_order |= !written.date->order;
    if (!date) return fail(ErrorCode::invalid, "there is no such date as {}", quote(cell));
  } else if (options_->start && !written.offset) {
    needs_.start = true;
    date = day_of_start_;
    // Beside --tz, a midnight in UTC may be meant for the day, or for the instant.
    if (!date && (headed_zone_ || day_from(*options_->start, absl::UTCTimeZone()))) {
      return fail(ErrorCode::invalid,
                  "{} seems to be a time of day in {}, but --start is no midnight there",
                  quote(cell), local_zone().name());
    }
    if (!date)
      return options_->start->time_since_epoch().count() + written.minute_of_day * 60 * second;
  } else {
    return fail(ErrorCode::invalid, "the time {} has no date: give its midnight with --start",
                quote(cell));
  }
  if (!written.offset) return nanos_of_local(absl::CivilMinute(*date) + written.minute_of_day);
  return (*date - absl::CivilDay(1970)) * day + written.minute_of_day * 60 * second -
         written.offset->count();
}

}  // namespace freezeframe::formats
