#include "formats/comtrade/config.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>

#include "base/fail.h"
#include "formats/characters.h"
#include "formats/csv/date.h"
#include "formats/csv/number.h"

namespace freezeframe::formats::comtrade {
namespace {

using namespace std::chrono_literals;

constexpr Int128 attos_per_nano = 1'000'000'000;
constexpr Int128 attos_per_second = attos_per_nano * 1'000'000'000;
constexpr Int128 step_attos_max =
    attos_per_second * 1'000'000'000;  // Keeps every product in range.

// "0", "-5", "+10" or "-5h30".
std::optional<Duration> parse_time_code(std::string_view text) {
  const bool west = text.starts_with('-');
  if (west || text.starts_with('+')) text.remove_prefix(1);
  unsigned hours = 0;
  unsigned minutes = 0;
  auto parsed = std::from_chars(text.begin(), text.end(), hours);
  if (parsed.ec == std::errc() && parsed.ptr != text.end() && (*parsed.ptr | 0x20) == 'h' &&
      ++parsed.ptr != text.end()) {
    parsed = std::from_chars(parsed.ptr, text.end(), minutes);
  }
  if (parsed.ec != std::errc() || parsed.ptr != text.end() || hours > 23 || minutes > 59)
    return std::nullopt;
  return std::chrono::minutes(hours * 60 + minutes) * (west ? -1 : 1);
}

class ConfigParser {
 public:
  ConfigParser(std::string_view text, std::size_t first_line)
      : rest_(text), line_(first_line - 1) {}

  Result<RecordConfig> parse() {
    TRY(next("the station and the device", 2));
    config_.station = name(0);
    config_.device = name(1);
    config_.of_1991 = field(2).empty() || field(2) == "1991";
    TRY(parse_channels());
    TRY(next("the line frequency", 1));
    TRY(parse_rates());
    TRY(parse_start());
    TRY(next("the time of the trigger", 1));
    TRY(parse_encoding());
    TRY(parse_time_lines());
    return std::move(config_);
  }

 private:
  Result<> parse_channels() {
    TRY(next("the counts of channels, such as 8,4A,4D", 3));
    const std::uint64_t total = TRY(count(0));
    const std::uint64_t analogs = TRY(count(1, "Aa"));
    const std::uint64_t statuses = TRY(count(2, "Dd"));
    if (total != analogs + statuses) return refuse("the counts of channels do not add up");
    if (total == 0 || total > fields_max)
      return refuse(fmt::format("there must be 1 to {} channels", fields_max));
    while (config_.analogs.size() < analogs) {
      TRY(next("an analog channel", 10));
      if (fields_.size() > 13 && !field(13).empty())
        return refuse("an analog channel has at most 13 fields");
      const double scale = TRY(real(5));
      const double offset = TRY(real(6));
      config_.analogs.push_back({name(1), name(4), scale, offset, boost::iequals(field(12), "s")});
    }
    while (config_.statuses.size() < statuses) {
      TRY(next("a status channel", 3));
      config_.statuses.push_back(name(1));
    }
    return {};
  }

  Result<> parse_rates() {
    TRY(next("the number of sampling rates", 1));
    const std::uint64_t rates = TRY(count(0));
    do {
      TRY(next("a sampling rate and its last sample", 2));
      const auto rate = parse_decimal(field(0));
      const Int128 picohertz = (rate ? rate->times(1'000'000'000'000) : std::nullopt).value_or(-1);
      if (picohertz < 0 || (picohertz < 1'000 && (rates > 1 || picohertz > 0))) {
        return refuse(quote(field(0)) + " is not a sampling rate");
      }
      const Segment segment{picohertz == 0 || rates == 0
                                ? 0
                                : divide_rounding(attos_per_second * 1'000'000'000'000, picohertz),
                            TRY(count(1))};
      if (!config_.segments.empty() && segment.last_sample < config_.samples()) {
        return refuse("the last sample of this rate is before that of the one above");
      }
      config_.segments.push_back(segment);
    } while (config_.segments.size() < rates);
    return {};
  }

  Result<> parse_start() {
    TRY(next("the date and time of the first sample", 2));
    const auto date = scan_time(field(0));
    const auto clock = scan_time(field(1));
    const auto day = date && date->date
                         ? date->date->read_as(config_.of_1991 ? DateOrder::mdy : DateOrder::dmy)
                         : std::nullopt;
    if (!day) {
      return refuse(fmt::format("there is no such date as {}, which this revision spells {}",
                                quote(field(0)), config_.of_1991 ? "mm/dd/yy" : "dd/mm/yyyy"));
    }
    if (!clock || clock->date) return refuse(quote(field(1)) + " is not a time of day");
    config_.start = absl::CivilMinute(*day) + clock->minute_of_day;
    config_.start_fraction = clock->within_minute;
    const std::size_t decimals =
        field(1).size() - std::min(field(1).find('.'), field(1).size() - 1) - 1;
    config_.tick_attos = attos_per_nano * (decimals > 6 ? 1 : 1000);
    return {};
  }

  Result<> parse_encoding() {
    TRY(next("the type of the data file", 1));
    constexpr std::array names{"ascii", "binary", "binary32", "float32"};
    const auto* found =
        std::ranges::find_if(names, [&](auto name) { return boost::iequals(field(0), name); });
    if (found == names.end())
      return refuse(quote(field(0)) + " is not ASCII, BINARY, BINARY32 or FLOAT32");
    config_.encoding = static_cast<Encoding>(found - names.begin());
    return {};
  }

  // These lines came with later revisions, and real files leave them out whatever they claim to be.
  Result<> parse_time_lines() {
    if (trim(rest_).empty()) return {};
    TRY(next("the time multiplier", 1));
    if (!field(0).empty()) {
      const auto multiplier = parse_decimal(field(0));
      const auto tick = multiplier ? multiplier->times(config_.tick_attos) : std::nullopt;
      const bool needed = config_.segments[0].period_attos == 0;
      if (!tick || (needed && (*tick <= 0 || *tick > step_attos_max)))
        return refuse(quote(field(0)) + " is not a time multiplier");
      config_.tick_attos = *tick;
    }
    if (trim(rest_).empty()) return {};
    TRY(next("the time code", 1));
    if (field(0).empty() || boost::iequals(field(0), "x")) return {};
    config_.utc_offset = parse_time_code(field(0));
    return config_.utc_offset ? Result<>()
                              : refuse(quote(field(0)) + " is not a time code, such as -5h30");
  }

  Result<> next(std::string_view wanted, std::size_t fields_min) {
    ++line_;
    if (rest_.empty()) return refuse(fmt::format("the file ends before {}", wanted));
    const std::string_view line = take_line(rest_);
    split_fields(line, fields_);
    if (fields_.size() < fields_min)
      return refuse(fmt::format("expected {}, but found {}", wanted, quote(line)));
    return {};
  }

  std::string_view field(std::size_t index) const {
    return index < fields_.size() ? fields_[index] : "";
  }
  std::string name(std::size_t index) const { return to_utf8(field(index)).value_or(""); }

  Result<std::uint64_t> count(std::size_t index, std::string_view suffixes = "") const {
    std::string_view text = field(index);
    if (!text.empty() && suffixes.find(text.back()) != text.npos)
      text = trim(text.substr(0, text.size() - 1));
    std::uint32_t number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc() || end != text.end())
      return refuse(quote(field(index)) + " is not a count");
    return number;
  }

  Result<double> real(std::size_t index) const {
    const CellValue value = parse_value(field(index), {});
    if (value.kind != CellValue::number || !std::isfinite(value.value))
      return refuse(quote(field(index)) + " is not a number");
    return value.value;
  }

  tl::unexpected<Error> refuse(std::string_view why) const {
    return fail(ErrorCode::invalid, "line {}: {}", line_, why);
  }

  std::string_view rest_;
  std::size_t line_;
  std::vector<std::string_view> fields_;
  RecordConfig config_;
};

}  // namespace

Result<RecordConfig> parse_config(std::string_view text, std::size_t first_line) {
  return ConfigParser(text, first_line).parse();
}

void split_fields(std::string_view line, std::vector<std::string_view>& fields) {
  fields.clear();
  for (std::size_t comma = 0; comma != line.npos; line.remove_prefix(comma + 1)) {
    comma = line.find(',');
    fields.push_back(trim(line.substr(0, comma)));
  }
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line(
      text.begin(), std::ranges::find_if(text, [](char c) { return c == '\r' || c == '\n'; }));
  text.remove_prefix(line.size());
  if (text.starts_with('\r')) text.remove_prefix(1);
  if (text.starts_with('\n')) text.remove_prefix(1);
  return line;
}

}  // namespace freezeframe::formats::comtrade
