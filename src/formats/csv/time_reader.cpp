#include "formats/csv/time_reader.h"

#include <algorithm>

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

}  // namespace

std::optional<TimeUnit> unit_by_size(const Decimal& number) {
  for (const auto unit : {TimeUnit::s, TimeUnit::ms, TimeUnit::us, TimeUnit::ns, TimeUnit::ticks}) {
    const auto nanos = number.times(scale_of(unit).nanos);
    if (nanos && is_recent(*nanos + scale_of(unit).origin)) return unit;
  }
  return std::nullopt;
}

Result<TimeReader> TimeReader::plan(std::vector<std::size_t> columns, RowReader body,
                                    const FileOptions& options) {
  TimeReader reader;
  reader.options_ = &options;
  reader.columns_ = std::move(columns);
  Cells row;
  for (RowReader rows = body; !rows.done();) {
    if (!rows.next(row) || row.size() <= std::ranges::max(reader.columns_)) continue;
    if (const auto number = parse_decimal(row[reader.columns_[0]])) {
      TRY(reader.plan_numbers(row, *number));
      break;
    }
    if (reader.scan(row)) {
      TRY(reader.plan_dates(body));
      break;
    }
  }
  return reader;
}

Result<> TimeReader::plan_numbers(const Cells& row, const Decimal& number) {
  unit_ = options_->time_unit;
  if (!unit_ && !options_->start) unit_ = unit_by_size(number);
  if (unit_) return {};
  return fail(ErrorCode::invalid,
              "the time {} does not show its unit: give --time-unit s, ms, us or ns, with --start "
              "if it does not count from 1970; or --time-unit serial for a spreadsheet's days",
              quote(row[columns_[0]]));
}

Result<> TimeReader::plan_dates(RowReader body) {
  order_ = options_->date_order.value_or(DateOrder::dmy);
  if (options_->date_order) return {};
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
  if (!written || columns_.size() == 1 || written->has_clock) return written;
  auto clock = scan_time(row[columns_[1]]);
  if (!clock || clock->date) return std::nullopt;
  clock->date = written->date;
  return clock;
}

Result<TimeReader::Reading> TimeReader::read(const Cells& row) {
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

Result<Int128> TimeReader::read_fraction(std::string_view cell) const {
  const auto number = parse_decimal(cell);
  const auto scaled = number ? number->times(second) : std::nullopt;
  const Int128 nanos = scaled ? divide_rounding(*scaled, options_->time_base.value_or(1)) : -1;
  if (nanos >= 0 && nanos < second) return nanos;
  return fail(ErrorCode::invalid,
              "{} is not a fraction of a second: --time-base gives the counts in a second, such as "
              "1000000",
              quote(cell));
}

Result<Int128> TimeReader::nanos_of_local(absl::CivilMinute minute) {
  if (minute != last_minute_) {
    const Zone zone = options_->zone.value_or(absl::UTCTimeZone());
    const Result<Instant> instant = instant_of(minute, 0s, zone);
    if (!instant) return fail(ErrorCode::invalid, "{}, with --tz", instant.error().message);
    last_minute_ = minute;
    last_minute_nanos_ = instant->time_since_epoch().count();
    assumed_zone_ = true;
  }
  return last_minute_nanos_;
}

Result<TimeReader::Reading> TimeReader::read_number(const Cells& row) {
  const std::string_view cell = row[columns_[0]];
  const auto number = parse_decimal(cell);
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
  if (nanos && columns_.size() > 1) *nanos += TRY(read_fraction(row[columns_[1]]));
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
  return Reading{TRY(time_of_nanos(minute + Duration(wall - minutes).count()))};
}

Result<TimeReader::Reading> TimeReader::read_written(const Cells& row) {
  const std::string_view cell = row[columns_[0]];
  const auto written = scan(row);
  if (!written) {
    return fail(ErrorCode::invalid, "{}{} is not a time, such as 2027-01-04T14:02:07.000350Z",
                quote(cell), columns_.size() > 1 ? " with " + quote(row[columns_[1]]) : "");
  }
  const bool leap_second = written->within_minute >= 60s;
  Int128 nanos = (written->within_minute - (leap_second ? 1s : 0s)).count();
  if (columns_.size() > 1 && row[columns_[1]].find(':') == std::string_view::npos) {
    nanos += TRY(read_fraction(row[columns_[1]]));
  }
  if (!written->date) {
    if (!options_->start || written->offset) {
      return fail(ErrorCode::invalid, "the time {} has no date: give its midnight with --start",
                  quote(cell));
    }
    nanos += options_->start->time_since_epoch().count() + written->minute_of_day * 60 * second;
    return Reading{TRY(time_of_nanos(nanos)), leap_second};
  }
  const auto date = written->date->read_as(order_);
  if (!date) return fail(ErrorCode::invalid, "there is no such date as {}", quote(cell));
  if (written->offset) {
    nanos += (*date - absl::CivilDay(1970)) * day + written->minute_of_day * 60 * second -
             written->offset->count();
  } else {
    nanos += TRY(nanos_of_local(absl::CivilMinute(*date) + written->minute_of_day));
  }
  const SensorTime time = TRY(time_of_nanos(nanos));
  if (!leap_second) remember_minute(row, time - written->within_minute);
  return Reading{time, leap_second};
}

}  // namespace freezeframe::formats
