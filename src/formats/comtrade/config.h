// The configuration (.cfg) of an IEEE C37.111 record, in its revisions of 1991, 1999 and 2013.
#pragma once

#include <absl/time/civil_time.h>

#include <optional>
#include <string>
#include <vector>

#include "formats/decimal.h"

namespace freezeframe::formats::comtrade {

enum class Encoding { ascii, binary, binary32, float32 };

struct Analog {
  std::string name;
  std::string unit;
  double scale = 1;  // A value is scale * raw + offset.
  double offset = 0;
  bool secondary = false;  // Of its transformer.
};

struct Segment {
  Int128 period_attos =
      0;  // In 10^-18 s, so that no error builds up. Zero if the time column rules.
  std::uint64_t last_sample = 0;
};

struct RecordConfig {
  std::string station;
  std::string device;
  bool of_1991 = false;
  std::vector<Analog> analogs;
  std::vector<std::string> statuses;
  std::vector<Segment> segments;  // At least one.
  absl::CivilSecond start;
  Duration start_fraction{};
  std::optional<Duration> utc_offset;  // Of `start`.
  Encoding encoding = Encoding::ascii;
  Int128 tick_attos = 0;  // Of the time column.

  std::uint64_t samples() const { return segments.back().last_sample; }
};

// An error starts with its line, counted from `first_line`.
Result<RecordConfig> parse_config(std::string_view text, std::size_t first_line = 1);

// The fields of one line, trimmed. Unlike in CSV, a quote means nothing.
void split_fields(std::string_view line, std::vector<std::string_view>& fields);

// Takes a line, and its end, off the front.
std::string_view take_line(std::string_view& text);

}  // namespace freezeframe::formats::comtrade
