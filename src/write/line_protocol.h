// InfluxDB's line protocol, and the sensors that its fields become. docs/scada.md has the
// rules.
#pragma once

#include <optional>

#include "freezeframe/catalog.h"

namespace freezeframe {

// The unit of timestamps, by its name in either version of InfluxDB's API.
Result<Duration> parse_precision(std::string_view name);

// One line. Its texts are views of the input, and still have their escapes.
struct Point {
  struct Value {
    std::string_view key;
    Field field;                    // A float64, int64 or boolean, or text of the size that it has.
    std::uint32_t offset = 0;       // Of its bytes, which are as a record has them.
    const char* refusal = nullptr;  // Why it cannot be stored. The line's other values can.
  };

  std::string_view series;  // The measurement and the tags, which `parse_series` checks.
  std::vector<Value> values;
  std::optional<Instant> time;
};

// Where the line that begins at `at` ends, which is at the first line break in no string. A quote
// that was left open makes no string. Empty if only text that `may_go_on` can tell.
std::optional<std::size_t> end_of_point(std::string_view text, std::size_t at, bool may_go_on);

class PointParser {
 public:
  // The bytes of each value are appended to `bytes`.
  PointParser(std::string_view text, Duration precision, Bytes& bytes)
      : text_(text), precision_(precision), bytes_(bytes) {}

  // Goes past blank lines and comments. False at the end of the text.
  bool find_point();

  // Then this reads the point, and gives its mistake or else null. Either way it moves on.
  const char* read(Point& point);

  // On which that point began, counting from 1.
  std::size_t line() const { return line_; }

 private:
  char next() const { return at_ < text_.size() ? text_[at_] : '\n'; }
  void skip_spaces();
  std::string_view take_token();
  const char* read_point(Point& point);
  std::optional<double> take_short_decimal();
  const char* read_integer(std::string_view token, Point::Value& value);
  const char* read_value(Point::Value& value);
  const char* read_string(Point::Value& value);
  const char* read_time(Point& point);

  std::string_view text_;
  Duration precision_;
  Bytes& bytes_;
  std::size_t at_ = 0;
  std::size_t line_ = 0;
  std::size_t next_line_ = 1;
};

struct Series {
  std::string name;       // MEASUREMENT,TAG=VALUE,...
  std::vector<Tag> tags;  // Sorted.

  // No other field of any series has the same.
  std::string sensor_name(std::string_view key) const;
};

Result<Series> parse_series(std::string_view text);

// The name that release 0.10.0 gave to the same field, by its other reading of backslashes.
std::string former_name_of(std::string_view sensor);

// The sensor that a field registers with its first value.
Result<SensorSpec> spec_of(std::string sensor, const Series& series, Field first);

// Whether a channel takes such a value. Text is padded to the channel's size.
inline bool fits(Field value, Field channel) {
  return channel.type == value.type && channel.size >= value.size;
}
inline bool fits(Field value, const std::vector<Channel>& channels) {
  return channels.size() == 1 && fits(value, channels[0].field);
}
Error misfit(Field value, const std::string& sensor, const std::vector<Channel>& channels);

// Agents round their times, by up to a second. Such a value is held until it is due, or it would be
// `future`.
class EarlyTimes {
 public:
  EarlyTimes(Instant now, Duration max_skew)
      : from_(now + max_skew / 2), to_(now + std::chrono::seconds(1)) {}

  bool has(Instant time) const { return time > from_ && time <= to_; }
  Duration wait_for(Instant time) const { return time - from_; }

 private:
  Instant from_;
  Instant to_;
};

// A timed value's key has this `seq`, in session 0. From 2007 on that makes it an automatic key, so
// it promises no order, and no gap is waited for. Anything earlier is late in a live dataset.
inline std::uint64_t seq_at(Instant time) {
  return static_cast<std::uint64_t>(time.time_since_epoch().count());
}

}  // namespace freezeframe
