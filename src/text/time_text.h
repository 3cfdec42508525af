// Instants and durations, to and from text. Neither ever passes through a float.
#pragma once

#include <absl/time/time.h>

#include <string>
#include <string_view>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe {

using Zone = absl::TimeZone;

// "UTC", a name such as "America/New_York", or an offset such as "+05:30". Empty is the local zone.
Result<Zone> parse_zone(std::string_view name);

// A wall time in `zone`. Fails if it occurs twice or never there, or is not between 1823 and 2116.
Result<Instant> instant_of(absl::CivilSecond civil, Duration fraction, const Zone& zone);

// RFC 3339 to the nanosecond, or '@' and nanoseconds since 1970.
Result<Instant> parse_instant(std::string_view text);

// Those, and what a person may type: "now", "now-5s", a date and time with no offset, or a time of
// day, which is taken on the date that `zone` has at `now`.
Result<Instant> parse_instant(std::string_view text, const Zone& zone, Instant now);

// A number and a unit (ns, us, ms, s, m, h or d), such as "350us", "-1.5s" or "1h30m"; or "0".
Result<Duration> parse_duration(std::string_view text);

// What a sensor's clock showed, read as if that clock were right.
inline Instant as_instant(SensorTime time) { return Instant(time.time_since_epoch()); }

// "2027-01-04T14:02:07.000350000Z": always UTC, with nine decimals.
std::string format_instant(Instant instant);
void append_instant(std::string& out, Instant instant);

// Exact, so that `parse_duration` reads it back: "350us", "1.5s", "7d".
std::string format_duration(Duration duration);

// To three figures, for people: "3.21 ms".
std::string describe_duration(Duration duration);

}  // namespace freezeframe
