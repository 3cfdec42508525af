// The configuration (.cfg) of an IEEE C37.111 record, in its revisions of 1991, 1999 and 2013.
#pragma once

#include <absl/time/civil_time.h>

#include <optional>
#include <string>
#include <vector>

#include "formats/decimal.h"
#include "formats/file_options.h"
#include "freezeframe/catalog.h"

namespace freezeframe::formats::comtrade {

enum class Encoding { ascii, binary, binary32, float32 };

// The codes of the last line, for a leap second within the record.
constexpr std::uint8_t leap_added = 1;
constexpr std::uint8_t leap_subtracted = 2;

// Spans are kept in 10^-18 s, so that no error builds up from sample to sample.
constexpr Int128 attos_per_nano = 1'000'000'000;

struct Analog {
  Channel channel;
  double scale = 1;  // A value is scale * raw + offset.
  double offset = 0;
  double raw_max = 0;
};

struct Segment {
  double rate = 0;
  Int128 period_attos = 0;  // Zero if the time column rules.
  std::uint64_t last_sample = 0;
};

// On the recorder's clock.
struct WallTime {
  absl::CivilMinute minute;
  Duration within_minute{};  // 60 s or more in a leap second.
};

struct RecordConfig {
  Installation installation;
  unsigned revision = 1991;
  std::vector<Analog> analogs;
  std::vector<Channel> statuses;
  std::vector<Segment> segments;  // At least one.
  std::size_t count_line = 0;     // The line that gives the last sample.
  WallTime start;
  std::size_t start_line = 0;
  bool order_is_the_revisions = false;  // Nothing else puts its day before or after its month.
  std::optional<WallTime> trigger;
  std::optional<Duration> utc_offset;  // Of those two.
  std::optional<Duration> site_utc_offset;
  std::optional<std::uint8_t> clock_quality;
  std::optional<std::uint8_t> leap_second;
  Encoding encoding = Encoding::ascii;
  Int128 tick_attos = 0;  // Of the time column.
  std::vector<std::string> notes;

  std::uint64_t samples() const { return segments.back().last_sample; }
  bool has_rates() const { return segments[0].period_attos != 0; }
};

// `order` overrules the revision's. An error starts with its line, counted from `first_line`.
Result<RecordConfig> parse_config(std::string_view text, std::optional<DateOrder> order,
                                  std::size_t first_line = 1);

// Of a rate as the file spells it. Zero for a rate of zero, and empty if it is no rate.
std::optional<Int128> period_attos_of(std::string_view rate);

// The fields of one line, trimmed. Unlike in CSV, a quote means nothing.
void split_fields(std::string_view line, std::vector<std::string_view>& fields);

// Takes a line, and its end, off the front.
std::string_view take_line(std::string_view& text);

}  // namespace freezeframe::formats::comtrade
