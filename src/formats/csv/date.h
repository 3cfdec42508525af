// Dates and times of day, as programs and spreadsheets spell them.
#pragma once

#include <absl/time/civil_time.h>

#include <array>
#include <optional>
#include <string_view>

#include "formats/file_options.h"

namespace freezeframe::formats {

// A date's three numbers as they were written, before anyone has said which is which.
struct WrittenDate {
  std::array<int, 3> parts{};
  std::optional<DateOrder> order;  // If the spelling leaves no doubt.
  bool short_year = false;
  bool month_in_middle = false;  // Its name stands there, as in 03-Apr-21.

  // Empty if there is no such date. A year of two digits is from 1969 to 2068.
  std::optional<absl::CivilDay> read_as(DateOrder assumed) const;
  bool operator==(const WrittenDate&) const = default;
};

struct WrittenTime {
  std::optional<WrittenDate> date;
  bool has_clock = false;
  bool lacks_hour = false;  // As "12:07.8", to which a spreadsheet cuts a time with a fraction.
  int minute_of_day = 0;
  Duration within_minute{};  // 60 s or more in a leap second.
  std::optional<Duration> offset;

  // A spreadsheet may spell a date as its midnight.
  bool is_date() const {
    return date && minute_of_day == 0 && within_minute == Duration() && !offset;
  }
};

// A date, a time of day or both: "2017-11-05T22:33:20.8-08:00", "5 Nov 2017 10:33:20 PM",
// "05.11.2017 22:33:20,8". Empty if it is none of these.
std::optional<WrittenTime> scan_time(std::string_view text);

// Whether a time that far into this minute is in a leap second. Exactly 60 s may instead have been
// rounded up from 59.9996. Fails for more, where no leap second can be.
Result<bool> is_in_leap_second(Instant minute, Duration within_minute);

}  // namespace freezeframe::formats
