#include "text/time_text.h"

#include <absl/numeric/int128.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>
#include <optional>

#include "base/fail.h"

namespace freezeframe {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t decimals_max = 9;
constexpr std::int64_t nanos_per_second = 1'000'000'000;

struct Unit {
  std::string_view name;
  Duration size;
};
constexpr std::array<Unit, 7> units{
    {{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};

bool is_digit(char c) { return c >= '0' && c <= '9'; }

// Takes pieces off the front of a text.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) {}

  bool done() const { return rest_.empty(); }

  bool skip(std::string_view any_of) {
    if (done() || any_of.find(rest_.front()) == std::string_view::npos) return false;
    rest_.remove_prefix(1);
    return true;
  }

  std::string_view digits() { return take(std::ranges::find_if_not(rest_, is_digit)); }
  std::string_view word() { return take(std::ranges::find_if(rest_, is_digit)); }

  // Exactly `width` digits, for a value of at most `greatest`.
  bool field(std::size_t width, int greatest, int& value) {
    if (rest_.size() < width) return false;
    value = 0;
    for (const char c : take(rest_.begin() + width)) {
      if (!is_digit(c)) return false;
      value = value * 10 + (c - '0');
    }
    return value <= greatest;
  }

 private:
  std::string_view take(std::string_view::iterator end) {
    const std::string_view taken(rest_.begin(), end);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view rest_;
};

// `decimals` times `unit`, if that is a whole number of nanoseconds.
std::optional<Duration> scale_fraction(std::string_view decimals, Duration unit) {
  decimals = decimals.substr(0, decimals.find_last_not_of('0') + 1);
  if (decimals.size() > 2 * decimals_max) return std::nullopt;
  absl::int128 numerator = 0;
  absl::int128 denominator = 1;
  for (const char c : decimals) {
    numerator = numerator * 10 + (c - '0');
    denominator *= 10;
  }
  numerator *= unit.count();
  if (numerator % denominator != 0) return std::nullopt;
  return Duration(static_cast<std::int64_t>(numerator / denominator));
}

// "Z", "+05:30", "+0530" or "+05".
std::optional<Duration> scan_offset(Scanner& in) {
  if (in.skip("Zz")) return 0s;
  const bool west = in.skip("-");
  int hours = 0;
  int minutes = 0;
  if (!(west || in.skip("+")) || !in.field(2, 23, hours)) return std::nullopt;
  if ((in.skip(":") || !in.done()) && !in.field(2, 59, minutes)) return std::nullopt;
  return std::chrono::minutes(hours * 60 + minutes) * (west ? -1 : 1);
}

// A time as it was written.
struct Written {
  std::optional<absl::CivilDay> day;
  int second_of_day = 0;
  Duration fraction{};
  std::optional<Duration> offset;
};

Result<Written> scan_written(std::string_view text, std::string_view expected) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::invalid, "'{}' is not an instant: {}", text, why);
  };
  Scanner in(text);
  Written written;
  if (text.size() > 4 && text[4] == '-') {
    int year = 0;
    int month = 0;
    int day = 0;
    if (!in.field(4, 9999, year) || !in.skip("-") || !in.field(2, 99, month) || !in.skip("-") ||
        !in.field(2, 99, day) || !in.skip("Tt ")) {
      return refuse(expected);
    }
    written.day = absl::CivilDay(year, month, day);
    if (written.day->month() != month || written.day->day() != day) {
      return refuse("there is no such date");
    }
  }
  int hour = 0;
  int minute = 0;
  int second = 0;
  const std::size_t hour_width = text.size() > 1 && text[1] == ':' ? 1 : 2;
  if (!in.field(hour_width, 23, hour) || !in.skip(":") || !in.field(2, 59, minute)) {
    return refuse(expected);
  }
  if (in.skip(":")) {
    if (!in.field(2, 60, second)) return refuse(expected);
    if (second == 60) return refuse("a leap second has no instant of its own; use second 59");
    if (in.skip(".")) {
      const std::string_view decimals = in.digits();
      if (decimals.empty()) return refuse(expected);
      const auto fraction = scale_fraction(decimals, 1s);
      if (!fraction) return refuse("it is finer than a nanosecond");
      written.fraction = *fraction;
    }
  }
  written.second_of_day = (hour * 60 + minute) * 60 + second;
  if (in.done()) return written;
  written.offset = scan_offset(in);
  if (!written.offset || !in.done()) return refuse(expected);
  return written;
}

Result<Instant> within_time(absl::int128 nanos) {
  if (nanos <= beginning_of_time.time_since_epoch().count() ||
      nanos >= end_of_time.time_since_epoch().count()) {
    return fail(ErrorCode::invalid, "instants must lie between the years 1823 and 2116");
  }
  return Instant(Duration(static_cast<std::int64_t>(nanos)));
}

Result<Instant> instant_at_offset(absl::CivilSecond civil, Duration fraction, Duration offset) {
  const absl::int128 seconds = civil - absl::CivilSecond(1970);
  return within_time(seconds * nanos_per_second + (fraction - offset).count());
}

Result<Instant> parse_nanos(std::string_view text) {
  std::int64_t nanos = 0;
  const auto [end, error] = std::from_chars(text.begin() + 1, text.end(), nanos);
  if (error != std::errc() || end != text.end()) {
    return fail(ErrorCode::invalid, "'{}' is not '@' and whole nanoseconds since 1970", text);
  }
  return within_time(nanos);
}

Zone zone_at(Duration offset) { return absl::FixedTimeZone(static_cast<int>(offset / 1s)); }

// Abseil reads only zones that have a file, and takes any other TZ for UTC without a word. The C
// library also knows rules such as "CET-1CEST", which small systems use.
Result<Zone> local_zone() {
  const Zone zone = absl::LocalTimeZone();
  if (zone != absl::UTCTimeZone()) return zone;
  ::tzset();
  if (::daylight == 0) return zone_at(std::chrono::seconds(-::timezone));
  return fail(ErrorCode::invalid,
              "TZ is a rule for summer time, not a zone's name: give a zone such as Europe/Paris");
}

// Abseil would open any path, and remembers every name that it has been asked for.
bool may_name_a_zone(std::string_view name) {
  constexpr std::size_t name_size_max = 64;
  return name.size() <= name_size_max && !name.starts_with('/') &&
         name.find_first_of(".:") == std::string_view::npos;
}

void put_digits(char* end, std::uint32_t value, int width) {
  for (int i = 0; i < width; ++i, value /= 10) *--end = static_cast<char>('0' + value % 10);
}

}  // namespace

Result<Zone> parse_zone(std::string_view name) {
  if (name.empty()) return local_zone();
  if (name == "UTC" || name == "utc") return absl::UTCTimeZone();
  Scanner in(name);
  if (const auto offset = scan_offset(in); offset && in.done()) return zone_at(*offset);
  Zone zone;
  if (!may_name_a_zone(name) || !absl::LoadTimeZone({name.data(), name.size()}, &zone)) {
    return fail(ErrorCode::invalid,
                "unknown time zone '{}': use UTC, an offset such as -05:00, or a name such as "
                "America/New_York (which needs the tzdata package)",
                name);
  }
  return zone;
}

Result<Instant> instant_of(absl::CivilSecond civil, Duration fraction, const Zone& zone) {
  const auto found = zone.At(civil);
  if (found.kind != Zone::TimeInfo::UNIQUE) {
    const bool twice = found.kind == Zone::TimeInfo::REPEATED;
    return fail(ErrorCode::invalid, "{} {} in zone {}: give its offset, {} or {}",
                absl::FormatCivilTime(civil), twice ? "occurs twice" : "never occurs", zone.name(),
                absl::FormatTime("%Ez", found.trans - absl::Seconds(1), zone),
                absl::FormatTime("%Ez", found.trans, zone));
  }
  const absl::int128 seconds = absl::ToUnixSeconds(found.pre);
  return within_time(seconds * nanos_per_second + fraction.count());
}

Result<Instant> parse_instant(std::string_view text) {
  if (text.starts_with('@')) return parse_nanos(text);
  constexpr std::string_view expected =
      "expected 2027-01-04T14:02:07.000350Z, or '@' and nanoseconds since 1970";
  const Written written = TRY(scan_written(text, expected));
  if (!written.day || !written.offset) {
    return fail(ErrorCode::invalid, "'{}' has no {}: {}", text, written.day ? "zone" : "date",
                expected);
  }
  return instant_at_offset(absl::CivilSecond(*written.day) + written.second_of_day,
                           written.fraction, *written.offset);
}

Result<Instant> parse_instant(std::string_view text, const Zone& zone, Instant now) {
  if (text.starts_with('@')) return parse_nanos(text);
  if (text == "now") return now;
  if (text.starts_with("now-") || text.starts_with("now+")) {
    const Duration shift = TRY(parse_duration(text.substr(3)));
    return within_time(absl::int128(now.time_since_epoch().count()) + shift.count());
  }
  const Written written = TRY(scan_written(
      text, "expected 2027-01-04T14:02:07.000350Z, 14:02:07.000350, @NANOSECONDS, now or now-5s"));
  const Zone where = written.offset ? zone_at(*written.offset) : zone;
  const absl::CivilDay day = written.day.value_or(
      absl::ToCivilDay(absl::FromUnixNanos(now.time_since_epoch().count()), where));
  return instant_of(absl::CivilSecond(day) + written.second_of_day, written.fraction, where);
}

Result<Duration> parse_duration(std::string_view text) {
  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::invalid, "'{}' is not a duration: {}", text, why);
  };
  if (text == "0") return Duration{};
  Scanner in(text);
  const bool negative = in.skip("-");
  if (!negative) in.skip("+");
  absl::int128 total = 0;
  do {
    const std::string_view whole = in.digits();
    const std::string_view decimals = in.skip(".") ? in.digits() : "";
    std::string_view name = in.word();
    if (name.starts_with(' ')) name.remove_prefix(1);
    if (name == "µs" || name == "μs") name = "us";
    const auto* unit = std::ranges::find(units, name == "min" ? "m" : name, &Unit::name);
    if ((whole.empty() && decimals.empty()) || unit == units.end()) {
      return refuse("expected a number and a unit (ns, us, ms, s, m, h or d), such as 10ms");
    }
    const auto fraction = scale_fraction(decimals, unit->size);
    if (!fraction) return refuse("it is finer than a nanosecond");
    std::int64_t count = 0;
    const auto parsed = std::from_chars(whole.begin(), whole.end(), count);
    total += absl::int128(count) * unit->size.count() + fraction->count();
    if (parsed.ec == std::errc::result_out_of_range ||
        total > end_of_time.time_since_epoch().count()) {
      return refuse("it is longer than 146 years");
    }
  } while (!in.done());
  return Duration(static_cast<std::int64_t>(negative ? -total : total));
}

void append_instant(std::string& out, Instant instant) {
  // Floor division by hand: the least instants would overflow on the way back from days.
  constexpr std::int64_t nanos_per_day = Duration(24h).count();
  const std::int64_t nanos = instant.time_since_epoch().count();
  const std::int64_t borrow = nanos % nanos_per_day < 0 ? 1 : 0;
  const std::int64_t of_day = nanos % nanos_per_day + borrow * nanos_per_day;
  const std::chrono::year_month_day date(
      std::chrono::sys_days(std::chrono::days(nanos / nanos_per_day - borrow)));
  const std::int64_t seconds = of_day / nanos_per_second;

  out += "0000-00-00T00:00:00.000000000Z";
  char* const end = out.data() + out.size();
  put_digits(end - 26, static_cast<int>(date.year()), 4);
  put_digits(end - 23, static_cast<unsigned>(date.month()), 2);
  put_digits(end - 20, static_cast<unsigned>(date.day()), 2);
  put_digits(end - 17, seconds / 3600, 2);
  put_digits(end - 14, seconds / 60 % 60, 2);
  put_digits(end - 11, seconds % 60, 2);
  put_digits(end - 1, of_day % nanos_per_second, decimals_max);
}

std::string format_instant(Instant instant) {
  std::string text;
  append_instant(text, instant);
  return text;
}

std::string format_duration(Duration duration) {
  if (duration == 0s) return "0s";
  const Duration length = std::chrono::abs(duration);
  const auto* unit = std::ranges::find_if(units, [&](const Unit& candidate) {
    return candidate.size > 1s ? length % candidate.size == 0s : length >= candidate.size;
  });
  std::string text = fmt::format("{}{}", duration < 0s ? "-" : "", length / unit->size);
  if (Duration rest = length % unit->size; rest != 0s) {
    text += '.';
    for (; rest != 0s; rest %= unit->size) {
      rest *= 10;
      text += static_cast<char>('0' + rest / unit->size);
    }
  }
  return text.append(unit->name);
}

std::string describe_duration(Duration duration) {
  if (duration == 0s) return "0 s";
  const auto* unit = std::ranges::find_if(
      units, [&](const Unit& candidate) { return duration / candidate.size != 0; });
  const double count = std::chrono::duration<double>(duration) / unit->size;
  const std::string_view name = unit->name == "m" ? "min" : unit->name;
  return std::abs(count) >= 100 ? fmt::format("{:.0f} {}", count, name)
                                : fmt::format("{:.3g} {}", count, name);
}

}  // namespace freezeframe
