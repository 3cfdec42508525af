#include "formats/csv/date.h"

#include <algorithm>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/recording.h"

namespace freezeframe::formats {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 12> months{"january",   "february", "march",    "april",
                                                  "may",       "june",     "july",     "august",
                                                  "september", "october",  "november", "december"};

constexpr bool is_letter(char c) { return (c | 0x20) >= 'a' && (c | 0x20) <= 'z'; }

bool same_letters(std::string_view word, std::string_view lower_case) {
  return std::ranges::equal(word, lower_case,
                            [](char c, char lower) { return (c | 0x20) == lower; });
}

// Each of these takes something off the front of `text`, if it is there.

std::string_view take_while(std::string_view& text, auto wanted) {
  const std::string_view taken(text.begin(), std::ranges::find_if_not(text, wanted));
  text.remove_prefix(taken.size());
  return taken;
}

bool skip(std::string_view& text, std::string_view any_of) {
  return !take_while(text, [&](char c) { return std::ranges::count(any_of, c) > 0; }).empty();
}

bool skip_word(std::string_view& text, std::string_view lower_case) {
  if (!same_letters(text.substr(0, lower_case.size()), lower_case)) return false;
  text.remove_prefix(lower_case.size());
  return true;
}

int number_of(std::string_view digits) {
  int number = 0;
  for (const char c : digits) number = number * 10 + (c - '0');
  return number;
}

std::optional<int> take_field(std::string_view& text, int greatest) {
  const std::string_view digits = take_while(text, is_digit);
  if (digits.empty() || digits.size() > 2 || number_of(digits) > greatest) return std::nullopt;
  return number_of(digits);
}

std::optional<int> take_month(std::string_view& text) {
  const std::string_view word = take_while(text, is_letter);
  for (std::size_t i = 0; i < months.size() && word.size() >= 3; ++i) {
    if (same_letters(word, months[i].substr(0, word.size()))) return i + 1;
  }
  return std::nullopt;
}

std::optional<WrittenDate> take_date(std::string_view& text) {
  WrittenDate date;
  std::array<std::size_t, 3> widths{};  // Zero for the name of a month.
  for (std::size_t i = 0; i < 3; ++i) {
    if (i > 0 && !skip(text, "-/., ")) return std::nullopt;
    const std::string_view digits = take_while(text, is_digit);
    widths[i] = digits.size();
    if (widths[i] == 3 || widths[i] > 4) return std::nullopt;
    const auto part = digits.empty() ? take_month(text) : number_of(digits);
    if (!part) return std::nullopt;
    date.parts[i] = *part;
  }
  if (widths[2] == 0 || widths[1] == 4 || widths[0] + widths[1] == 0) return std::nullopt;
  date.short_year = widths[0] != 4 && widths[2] != 4;
  date.month_in_middle = widths[1] == 0;
  if (widths[0] == 4) date.order = DateOrder::ymd;
  if (widths[0] == 0) date.order = DateOrder::mdy;
  if (widths[1] == 0 && widths[2] == 4) date.order = DateOrder::dmy;
  return date;
}

// To the nearest nanosecond.
Duration fraction_of(std::string_view decimals) {
  std::int64_t tenths = 0;
  for (std::size_t i = 0; i < 10; ++i) {
    tenths = tenths * 10 + (i < decimals.size() ? decimals[i] - '0' : 0);
  }
  return Duration((tenths + 5) / 10);
}

bool take_clock(std::string_view& text, WrittenTime& time) {
  auto hour = take_field(text, 59);
  const auto minute = skip(text, ":") ? take_field(text, 59) : std::nullopt;
  const bool has_second = skip(text, ":");
  const auto second = has_second ? take_field(text, 60) : 0;
  if (!hour || !minute || !second) return false;
  time.within_minute = std::chrono::seconds(*second);
  if (skip(text, ".,")) {
    time.within_minute += fraction_of(take_while(text, is_digit));
    time.lacks_hour = !has_second;
  }
  if (*hour > 23 && !time.lacks_hour) return false;
  skip(text, " ");
  if (text.starts_with("\u202F")) text.remove_prefix(3);
  const bool afternoon = skip_word(text, "pm");
  if (afternoon || skip_word(text, "am")) {
    if (*hour < 1 || *hour > 12) return false;
    hour = *hour % 12 + (afternoon ? 12 : 0);
  }
  time.has_clock = true;
  time.minute_of_day = *hour * 60 + *minute;
  return true;
}

bool take_offset(std::string_view& text, WrittenTime& time) {
  skip(text, " ");
  if (skip_word(text, "z") || skip_word(text, "utc") || skip_word(text, "gmt")) time.offset = 0s;
  const bool west = text.starts_with('-');
  if (!west && !text.starts_with('+')) return true;
  text.remove_prefix(1);
  const std::string_view digits = take_while(text, is_digit);
  if (digits.empty() || digits.size() > 4) return false;
  const int number = number_of(digits);
  const int hours = digits.size() > 2 ? number / 100 : number;
  const auto minutes = digits.size() > 2 ? number % 100
                       : skip(text, ":") ? take_field(text, 59)
                                         : 0;
  if (hours > 23 || !minutes || *minutes > 59) return false;
  time.offset = std::chrono::minutes(hours * 60 + *minutes) * (west ? -1 : 1);
  return true;
}

}  // namespace

std::optional<absl::CivilDay> WrittenDate::read_as(DateOrder assumed) const {
  const DateOrder used =
      order.value_or(month_in_middle && assumed == DateOrder::mdy ? DateOrder::dmy : assumed);
  if (used == DateOrder::ymd && !order && !short_year) return std::nullopt;
  int year = parts[used == DateOrder::ymd ? 0 : 2];
  const int month = parts[used == DateOrder::mdy ? 0 : 1];
  const int day = parts[used == DateOrder::dmy ? 0 : used == DateOrder::mdy ? 1 : 2];
  if (short_year) year += year < 69 ? 2000 : 1900;
  const absl::CivilDay civil(year, month, day);
  if (civil.month() != month || civil.day() != day) return std::nullopt;
  return civil;
}

std::optional<WrittenTime> scan_time(std::string_view text) {
  WrittenTime time;
  if (text.substr(0, 3).find(':') == std::string_view::npos) {
    time.date = take_date(text);
    if (!time.date) return std::nullopt;
    if (text.empty()) return time;
    if (!skip(text, "Tt _,")) return std::nullopt;
  }
  if (!take_clock(text, time) || !take_offset(text, time) || !text.empty()) return std::nullopt;
  return time;
}

Result<bool> is_in_leap_second(Instant minute, Duration within_minute) {
  if (within_minute < 60s) return false;
  const Instant next = minute + 60s;
  const auto month =
      std::chrono::year_month_day(std::chrono::floor<std::chrono::days>(next)).month();
  // There has never been one at the end of another month than June or December.
  const bool likely =
      within_minute > 60s || month == std::chrono::January || month == std::chrono::July;
  if (likely && may_follow_leap_second(next.time_since_epoch())) return true;
  if (within_minute == 60s) return false;
  return fail(ErrorCode::invalid,
              "the minute of {} has no second 60, since a leap second ends a month in UTC",
              format_instant(minute).substr(0, 16) + "Z");
}

}  // namespace freezeframe::formats
