#include "write/line_protocol.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <cmath>
#include <cstring>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/host.h"
#include "directory/names.h"

namespace freezeframe {
namespace {

constexpr std::size_t string_size_max = 64 << 10;

// A channel's size never changes, so a new one has room for twice its first string, and for this.
constexpr std::uint32_t text_channel_size_min = 256;

// Every byte of a name may have been escaped.
constexpr std::size_t escaped_size_max = 2 * directory::text_size_max;

// Well inside the span of instants, which ends in 2116.
constexpr Duration timestamp_max = std::chrono::years(140);

constexpr std::string_view byte_order_mark = "\uFEFF";

// What a backslash escapes. As in InfluxDB, only in a string is that ever another backslash.
constexpr std::string_view escapes_in_a_tag = ", =";
constexpr std::string_view escapes_in_a_name = ", =\"";
constexpr std::string_view escapes_in_a_string = "\\\"";

// The first of `Stops` at or after `at` that follows no backslash, or the end of the line.
template <char... Stops>
std::size_t find_unescaped(std::string_view text, std::size_t at) {
  for (; at < text.size() && text[at] != '\n'; ++at) {
    if (((text[at] == Stops) || ...) && (at == 0 || text[at - 1] != '\\')) break;
  }
  return at;
}

// The same for a space. A series is most of a line and seldom has an escape, so this is quicker.
std::size_t find_end_of_series(std::string_view text, std::size_t at) {
  const std::string_view line = text.substr(0, text.find('\n', at));
  const std::string_view to_space = line.substr(0, line.find(' ', at));
  return to_space.ends_with('\\') ? find_unescaped<' '>(text, at) : to_space.size();
}

bool ends_a_token(char each) { return each == ',' || each == ' ' || each == '\r' || each == '\n'; }

// Of the string whose text begins at `at`. It may be on a later line, or be the end of the text.
std::size_t find_closing_quote(std::string_view text, std::size_t at) {
  while (at < text.size() && text[at] != '"') at += text[at] == '\\' ? 2 : 1;
  return std::min(at, text.size());
}

std::size_t find_line_break(std::string_view text, std::size_t at) {
  return std::min(text.find('\n', at), text.size());
}

// On the rest of its line.
bool has_odd_quotes_after(std::string_view text, std::size_t at) {
  const std::string_view line = text.substr(0, find_line_break(text, at));
  bool is_odd = false;
  while ((at = find_closing_quote(line, at + 1)) < line.size()) is_odd = !is_odd;
  return is_odd;
}

bool is_space(char each) { return each == ' ' || each == '\t' || each == '\r'; }

// Files that were joined may each have a byte order mark.
std::size_t skip_indent(std::string_view text, std::size_t at) {
  if (text.substr(at).starts_with(byte_order_mark)) at += byte_order_mark.size();
  while (at < text.size() && is_space(text[at])) ++at;
  return at;
}

// A backslash before any other character stands for itself.
std::string unescaped(std::string_view text, std::string_view escapable) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '\\' && at + 1 < text.size() && escapable.find(text[at + 1]) != text.npos) ++at;
    plain += text[at];
  }
  return plain;
}

void append_to_name(std::string& name, std::string_view part) {
  for (const char each : part) {
    if (each == '\\' || each == ',' || each == '=' || each == '/') name += '\\';
    name += each;
  }
}

enum class Reading : std::uint8_t { sound, out_of_range, malformed };

template <class Number>
Reading read_number(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc::invalid_argument || end != text.data() + text.size())
    return Reading::malformed;
  return error == std::errc{} ? Reading::sound : Reading::out_of_range;
}

std::optional<bool> boolean_in(std::string_view text) {
  if (text == "t" || text == "T" || text == "true" || text == "True" || text == "TRUE") return true;
  if (text == "f" || text == "F" || text == "false" || text == "False" || text == "FALSE")
    return false;
  return std::nullopt;
}

template <class Number>
Field append_number(ChannelType type, Number number, Bytes& bytes) {
  const auto stored = std::bit_cast<std::array<std::uint8_t, sizeof number>>(number);
  bytes.insert(bytes.end(), stored.begin(), stored.end());
  return {type, sizeof number};
}

const char* flaw_of_string(const std::string& text) {
  if (text.size() > string_size_max) return "a string has over 64 KiB";
  if (text.find('\0') != std::string::npos) return "a string has a zero byte before its end";
  // The conversion leaves out whatever is not UTF-8.
  return boost::locale::conv::utf_to_utf<char>(text) == text ? nullptr : "a string is not UTF-8";
}

}  // namespace

Result<Duration> parse_precision(std::string_view name) {
  if (name == "ns" || name == "n") return 1ns;
  if (name == "us" || name == "u") return 1us;
  if (name == "ms") return 1ms;
  if (name == "s") return 1s;
  if (name == "m") return 1min;
  if (name == "h") return 1h;
  return fail(ErrorCode::usage, "the precision is ns, us, ms, s, m or h");
}

std::optional<std::size_t> end_of_point(std::string_view text, std::size_t at, bool may_go_on) {
  at = skip_indent(text, at);
  std::size_t end = find_line_break(text, at);
  if (text.substr(at).starts_with('#')) return end;
  // A quote in the series or in a key is only a letter.
  const std::string_view line = text.substr(0, end);
  at = find_end_of_series(line, at);
  do {
    at = line.find("=\"", at + 1);
    if (at == std::string_view::npos) return end;
  } while (line[at - 1] == '\\');
  for (bool is_malformed = false; at < end; ++at) {
    const bool opens_a_value = text[at - 1] == '=' && text[at - 2] != '\\';
    if (text[at] != '"' || (!opens_a_value && !is_malformed)) continue;
    at = find_closing_quote(text, at + 1);
    if (at == text.size()) return may_go_on ? std::nullopt : std::optional(end);
    const bool ends_a_value = at + 1 == text.size() || ends_a_token(text[at + 1]);
    // Such a quote opens a string of a later line.
    if (at > end && text[at - 1] == '=' && (!ends_a_value || has_odd_quotes_after(text, at))) break;
    // A sender that escapes no quotes has them in pairs, and its string goes on after each pair.
    is_malformed |= !ends_a_value;
    if (at > end) end = find_line_break(text, at);
  }
  return end;
}

void PointParser::skip_spaces() {
  while (is_space(next())) ++at_;
}

bool PointParser::find_point() {
  for (; at_ < text_.size(); ++at_, ++next_line_) {
    at_ = skip_indent(text_, at_);
    if (next() == '#') at_ = find_line_break(text_, at_);
    if (next() != '\n') return true;
  }
  return false;
}

const char* PointParser::read(Point& point) {
  const std::size_t start = at_;
  const std::size_t bytes_before = bytes_.size();
  line_ = next_line_;
  const char* mistake = read_point(point);
  if (mistake == nullptr) return nullptr;
  at_ = end_of_point(text_, start, false).value_or(text_.size());
  next_line_ = line_ + std::ranges::count(text_.substr(start, at_ - start), '\n');
  bytes_.resize(bytes_before);
  return mistake;
}

const char* PointParser::read_point(Point& point) {
  const auto take_to = [this](std::size_t end) {
    const std::size_t start = std::exchange(at_, end);
    return text_.substr(start, end - start);
  };
  point.series = take_to(find_end_of_series(text_, at_));
  point.values.clear();
  skip_spaces();
  if (next() == '\n') return "it has no field";
  for (;; ++at_) {
    if (point.values.size() == fields_max) return "it has over 16,384 fields";
    Point::Value& value = point.values.emplace_back();
    value.key = take_to(find_unescaped<'=', ',', ' '>(text_, at_));
    if (value.key.empty() || next() != '=') return "a field is not KEY=VALUE";
    if (value.key.size() > escaped_size_max) value.refusal = "a field's key is too long";
    ++at_;
    value.offset = static_cast<std::uint32_t>(bytes_.size());
    if (const char* mistake = next() == '"' ? read_string(value) : read_value(value))
      return mistake;
    if (next() != ',') return read_time(point);
  }
}

std::string_view PointParser::take_token() {
  const std::size_t start = at_;
  while (!ends_a_token(next())) ++at_;
  return text_.substr(start, at_ - start);
}

// The usual value, such as -12.5, in one pass. Up to 15 digits and their power of ten are both
// exact as doubles, so the one division rounds just as a full parser does.
std::optional<double> PointParser::take_short_decimal() {
  static constexpr std::array powers{1e0, 1e1, 1e2,  1e3,  1e4,  1e5,  1e6,  1e7,
                                     1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15};
  const bool is_negative = next() == '-';
  std::size_t at = at_ + (is_negative ? 1 : 0);
  std::uint64_t number = 0;
  const auto take_digits = [&] {
    const std::size_t start = at;
    for (; at < text_.size() && text_[at] >= '0' && text_[at] <= '9'; ++at)
      number = 10 * number + (text_[at] - '0');
    return at - start;
  };
  const std::size_t whole = take_digits();
  const bool has_point = at < text_.size() && text_[at] == '.';
  at += has_point ? 1 : 0;
  const std::size_t decimals = has_point ? take_digits() : 0;
  if (whole == 0 || whole + decimals >= powers.size() ||
      (at < text_.size() && !ends_a_token(text_[at])))
    return std::nullopt;
  at_ = at;
  const double size = static_cast<double>(number) / powers[decimals];
  return is_negative ? -size : size;
}

const char* PointParser::read_integer(std::string_view token, Point::Value& value) {
  std::int64_t number = 0;
  const Reading reading = read_number(token.substr(0, token.size() - 1), number);
  if (reading == Reading::malformed || (token.ends_with('u') && token.starts_with('-')))
    return "an integer is malformed";
  if (reading == Reading::out_of_range)
    value.refusal = "an integer does not fit a signed one of 64 bits";
  value.field = append_number(ChannelType::int64, number, bytes_);
  return nullptr;
}

const char* PointParser::read_value(Point::Value& value) {
  if (const std::optional number = take_short_decimal()) {
    value.field = append_number(ChannelType::float64, *number, bytes_);
    return nullptr;
  }
  const std::string_view token = take_token();
  if (token.empty()) return "a field has no value";
  if (token.ends_with('i') || token.ends_with('u')) return read_integer(token, value);
  double number = 0;
  // Go spells infinity "+Inf".
  if (const Reading reading = read_number(token == "+Inf" ? "Inf" : token, number);
      reading != Reading::malformed) {
    if (reading == Reading::out_of_range || !std::isfinite(number))
      value.refusal = "a float must be finite, and fit 64 bits";
    value.field = append_number(ChannelType::float64, number, bytes_);
  } else if (const std::optional truth = boolean_in(token)) {
    value.field = append_number<std::uint8_t>(ChannelType::boolean, *truth ? 1 : 0, bytes_);
  } else {
    return "a value is not a number, a boolean or a string in double quotes";
  }
  return nullptr;
}

// InfluxDB takes a string with a line break in it, and agents send them.
const char* PointParser::read_string(Point::Value& value) {
  const std::size_t start = at_ + 1;
  at_ = find_closing_quote(text_, start);
  if (at_ == text_.size()) return "a string has no closing quote";
  const std::string_view escaped = text_.substr(start, at_++ - start);
  const std::size_t line_breaks = std::ranges::count(escaped, '\n');
  if (!ends_a_token(next())) {
    return line_breaks > 0 ? "a string has no closing quote"
                           : "something follows a string's closing quote";
  }
  next_line_ += line_breaks;
  std::string text = unescaped(escaped, escapes_in_a_string);
  // Devices pad their text with zeros, as a channel does.
  text.resize(text.find_last_not_of('\0') + 1);
  if (const char* refusal = flaw_of_string(text)) {
    value.refusal = refusal;
    text.clear();
  }
  bytes_.insert(bytes_.end(), text.begin(), text.end());
  value.field = {ChannelType::text, static_cast<std::uint32_t>(text.size())};
  return nullptr;
}

const char* PointParser::read_time(Point& point) {
  point.time.reset();
  skip_spaces();
  if (next() == '\n') return nullptr;
  std::int64_t count = 0;
  if (read_number(take_token(), count) != Reading::sound)
    return "the timestamp is not a whole number of 64 bits";
  if (count < 0 || count > timestamp_max / precision_)
    return "the timestamp is not between 1970 and 2109: check the precision";
  point.time = Instant{count * precision_};
  skip_spaces();
  return next() == '\n' ? nullptr : "something follows the timestamp";
}

Result<Series> parse_series(std::string_view text) {
  if (text.size() > escaped_size_max)
    return fail(ErrorCode::invalid, "its measurement and tags are too long for a sensor's name");
  std::size_t at = find_unescaped<','>(text, 0);
  if (at == 0) return fail(ErrorCode::invalid, "it has no measurement");
  Series series;
  append_to_name(series.name, unescaped(text.substr(0, at), escapes_in_a_name));
  while (at < text.size()) {
    const std::size_t start = at + 1;
    at = find_unescaped<','>(text, start);
    const std::string_view tag = text.substr(start, at - start);
    const std::size_t equals = find_unescaped<'='>(tag, 0);
    if (equals == 0 || equals + 1 >= tag.size() ||
        find_unescaped<'='>(tag, equals + 1) < tag.size())
      return fail(ErrorCode::invalid, "a tag is not KEY=VALUE");
    series.tags.push_back({unescaped(tag.substr(0, equals), escapes_in_a_tag),
                           unescaped(tag.substr(equals + 1), escapes_in_a_tag)});
  }
  std::ranges::sort(series.tags);
  if (std::ranges::adjacent_find(series.tags, {}, &Tag::key) != series.tags.end())
    return fail(ErrorCode::invalid, "a tag is given twice");
  for (const Tag& tag : series.tags) {
    append_to_name(series.name += ',', tag.key);
    append_to_name(series.name += '=', tag.value);
  }
  return series;
}

std::string Series::sensor_name(std::string_view key) const {
  std::string sensor = name + '/';
  append_to_name(sensor, unescaped(key, escapes_in_a_name));
  return sensor;
}

// That release took two backslashes for one. It kept the one before a quote, and before an `=` of a
// measurement.
std::string former_name_of(std::string_view sensor) {
  enum class Part : std::uint8_t { measurement, tags, field } part = Part::measurement;
  std::string former;
  for (std::size_t at = 0; at < sensor.size(); ++at) {
    if (sensor.substr(at).starts_with(R"(\\\\)")) at += 2;
    const std::string_view letter = sensor.substr(at, sensor[at] == '\\' ? 2 : 1);
    at += letter.size() - 1;
    if (letter == ",") part = Part::tags;
    if (letter == "/") part = Part::field;
    if ((letter == "\"" && part != Part::tags) || (letter == "\\=" && part == Part::measurement))
      former += R"(\\)";
    former += letter;
  }
  return former;
}

Result<SensorSpec> spec_of(std::string sensor, const Series& series, Field first) {
  if (first.type == ChannelType::text)
    first.size = std::max(text_channel_size_min, std::bit_ceil(2 * first.size));
  SensorSpec spec{std::move(sensor), {{"value", first}}, series.tags};
  TRY(directory::check_sensor(spec));
  return spec;
}

Error misfit(Field value, const std::string& sensor, const std::vector<Channel>& channels) {
  if (fits(Field{value.type, 0}, channels)) {
    return {ErrorCode::invalid, fmt::format("a string has {} bytes, and {} takes at most {}",
                                            value.size, sensor, channels[0].field.size)};
  }
  return {ErrorCode::invalid,
          fmt::format("field type conflict: the value's type is {}, but {} has {}",
                      name_of(value.type), sensor, directory::describe_channels(channels))};
}

}  // namespace freezeframe
