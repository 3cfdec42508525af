#include "formats/comtrade/config.h"

#include <fmt/format.h>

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

constexpr Int128 attos_per_second = attos_per_nano * 1'000'000'000;
constexpr Int128 step_attos_max = attos_per_second * 1'000'000'000;  // Keeps products in range.

constexpr std::size_t analog_fields_of_1991 = 10;
constexpr std::size_t analog_fields = 13;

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

std::optional<unsigned> parse_whole(std::string_view text, unsigned greatest, int base = 10) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc() || end != text.end() || number > greatest) return std::nullopt;
  return number;
}

class ConfigParser {
 public:
  ConfigParser(std::string_view text, std::optional<DateOrder> order, std::size_t first_line)
      : rest_(text), order_(order), line_(first_line - 1) {}

  Result<RecordConfig> parse() {
    TRY(parse_station());
    TRY(parse_channels());
    TRY(next("the line frequency", 1, 1));
    config_.installation.nominal_hertz = TRY(real_or(0, 0));
    if (config_.installation.nominal_hertz < 0) return refuse("the line frequency is negative");
    TRY(parse_rates());
    TRY(parse_dates());
    TRY(parse_encoding());
    // These came with later revisions, and real files leave them out whatever they claim to be.
    if (!done()) TRY(parse_multiplier());
    if (!done()) TRY(parse_time_codes());
    if (!done()) TRY(parse_clock());
    if (!done())
      note(fmt::format("all after line {} is no part of the format, and is left out", line_));
    return std::move(config_);
  }

 private:
  // The format has no quoting, so a comma in a name shows only by where the year is.
  Result<> parse_station() {
    TRY(next("the station and the device", 2, SIZE_MAX));
    std::size_t device = 1;
    if (filled_ > 2) {
      const auto year = parse_whole(field(filled_ - 1), 2099);
      if (!year || *year < 1991) {
        return refuse(fmt::format("{} is not the year of a revision: does a name hold a comma?",
                                  quote(field(filled_ - 1))));
      }
      config_.revision = *year;
      device = filled_ - 2;
    }
    const std::string_view station(field(0).begin(), field(device - 1).end());
    config_.installation.station = to_utf8(station).value_or("");
    config_.installation.device = name(device);
    if (device > 1)
      note(fmt::format("line {} has too many commas, so the station is taken to be {}", line_,
                       quote(station)));
    return {};
  }

  Result<> parse_channels() {
    TRY(next("the counts of channels, such as 8,4A,4D", 3, 3));
    const std::uint64_t total = TRY(count(0));
    const std::uint64_t analogs = TRY(count(1, "Aa"));
    const std::uint64_t statuses = TRY(count(2, "Dd"));
    if (total != analogs + statuses) return refuse("the counts of channels do not add up");
    if (total == 0 || total > fields_max)
      return refuse(fmt::format("there must be 1 to {} channels", fields_max));
    while (config_.analogs.size() < analogs) config_.analogs.push_back(TRY(parse_analog()));
    while (config_.statuses.size() < statuses) config_.statuses.push_back(TRY(parse_status()));
    return {};
  }

  Result<Analog> parse_analog() {
    TRY(next("an analog channel", analog_fields_of_1991, analog_fields));
    const bool has_side = boost::iequals(field(12), "p") || boost::iequals(field(12), "s");
    const bool side_is_blank =
        config_.revision > 1991 && fields_.size() == analog_fields && field(12).empty();
    if (filled_ > analog_fields_of_1991 && !has_side && !side_is_blank) {
      return refuse(
          fmt::format("an analog channel has 10 fields, or 13 that end in P or S, but "
                      "this has {}{}",
                      filled_, comma_hint));
    }
    has_later_layout_ |= has_side;
    Analog analog{{name(1), field_of(ChannelType::float64), name(4)}};
    Channel& channel = analog.channel;
    if (boost::iequals(channel.unit, "none")) channel.unit.clear();
    channel.phase = name(2);
    channel.circuit = name(3);
    analog.scale = TRY(real(5));
    analog.offset = TRY(real(6));
    if (analog.scale == 0)
      note(fmt::format("line {}: the factor is 0, so the channel never changes", line_));
    channel.skew = Duration(std::llround(std::clamp(TRY(real_or(7, 0)), -1e12, 1e12) * 1000));
    TRY(real_or(8, 0));
    analog.raw_max = TRY(real_or(9, 0));
    const double primary = TRY(real_or(10, 1));
    const double secondary = TRY(real_or(11, 1));
    if (has_side) {
      const bool of_primary = boost::iequals(field(12), "p");
      channel.transformer = {
          primary, secondary,
          of_primary ? Transformer::Side::primary : Transformer::Side::secondary};
    } else if (primary != secondary) {
      return refuse("the channel has a ratio, but no P or S to say on which side its values are");
    }
    return analog;
  }

  // In 1991 it has no phase or circuit.
  Result<Channel> parse_status() {
    TRY(next("a status channel", 3, 5));
    Channel channel{name(1), field_of(ChannelType::boolean)};
    const std::size_t last =
        fields_.size() >= 5 && filled_ > 3 ? 4 : std::max<std::size_t>(filled_, 3) - 1;
    if (const auto state = parse_whole(field(last), 1)) {
      channel.normal_state = *state == 1;
    } else if (!field(last).empty() && fields_.size() < 5) {
      return refuse(quote(field(last)) + " is not a normal state, 0 or 1");
    } else if (last == 4 && !field(last).empty()) {
      note(fmt::format("line {}: the normal state is not 0 or 1, and is left out", line_));
    }
    if (last > 2 || !channel.normal_state) channel.phase = name(2);
    if (last > 3) channel.circuit = name(3);
    return channel;
  }

  Result<> parse_rates() {
    TRY(next("the number of sampling rates", 1, 1));
    const std::uint64_t rates = TRY(count(0));
    do {
      TRY(next("a sampling rate and its last sample", 2, 2));
      const auto period = period_attos_of(field(0));
      if (!period || (*period == 0 && rates > 1))
        return refuse(quote(field(0)) + " is not a sampling rate");
      Segment segment{.last_sample = TRY(count(1))};
      if (rates > 0) segment.period_attos = *period;
      if (rates > 0) segment.rate = TRY(real(0));
      if (!config_.segments.empty() && segment.last_sample < config_.samples()) {
        return refuse("the last sample of this rate is before that of the one above");
      }
      config_.segments.push_back(segment);
    } while (config_.segments.size() < rates);
    config_.count_line = line_;
    return {};
  }

  Result<> parse_dates() {
    TRY(next("the date and time of the first sample", 2, 2));
    config_.start = TRY(wall_time());
    config_.start_line = line_;
    const auto written = scan_time(field(0));
    config_.order_is_the_revisions = !order_ && config_.revision < 2013 && written &&
                                     written->date && !written->date->order &&
                                     !written->date->month_in_middle;
    const std::size_t decimals =
        field(1).size() - std::min(field(1).find('.'), field(1).size() - 1) - 1;
    // Some programs print seven decimals of a second, and still count microseconds.
    config_.tick_attos = attos_per_nano * (decimals > (config_.revision < 2013 ? 8 : 6) ? 1 : 1000);
    TRY(next("the time of the trigger", 1, 2));
    if (const Result<WallTime> trigger = wall_time()) {
      config_.trigger = *trigger;
    } else if (filled_ > 0) {
      note(fmt::format("line {}: the trigger is not a time, and is left out", line_));
    }
    return {};
  }

  Result<WallTime> wall_time() const {
    const auto date = scan_time(field(0));
    const auto clock = scan_time(field(1));
    const bool of_1991 = config_.revision == 1991;
    const auto read_as = [&](DateOrder order) {
      return date && date->date && !date->has_clock ? date->date->read_as(order) : std::nullopt;
    };
    auto day = read_as(order_.value_or(of_1991 ? DateOrder::mdy : DateOrder::dmy));
    if (!order_ && of_1991 && has_later_layout_) {
      const auto day_first = read_as(DateOrder::dmy);
      if (day && day_first && day != day_first) {
        return refuse(
            fmt::format("{} could have the day or the month first, since the channels "
                        "are those of 1999 but the first line does not say so: give "
                        "--date-order dmy or --date-order mdy",
                        quote(field(0))));
      }
      if (!day) day = day_first;
    }
    if (!day && order_)
      return refuse(fmt::format("there is no such date as {} in the order that --date-order gives",
                                quote(field(0))));
    if (!day) {
      return refuse(fmt::format(
          "there is no such date as {}, which this revision spells {} (--date-order gives another)",
          quote(field(0)), of_1991 ? "mm/dd/yy" : "dd/mm/yyyy"));
    }
    if (!clock || clock->date || clock->offset || clock->lacks_hour)
      return refuse(quote(field(1)) + " is not a time of day, as hh:mm:ss.ssssss");
    return WallTime{absl::CivilMinute(*day) + clock->minute_of_day, clock->within_minute};
  }

  Result<> parse_encoding() {
    TRY(next("the type of the data file", 1, 1));
    constexpr std::array names{"ascii", "binary", "binary32", "float32"};
    const auto* found =
        std::ranges::find_if(names, [&](auto name) { return boost::iequals(field(0), name); });
    if (found == names.end())
      return refuse(quote(field(0)) + " is not ASCII, BINARY, BINARY32 or FLOAT32");
    config_.encoding = static_cast<Encoding>(found - names.begin());
    return {};
  }

  Result<> parse_multiplier() {
    TRY(next("the time multiplier", 1, 1));
    if (field(0).empty()) return {};
    const auto multiplier = parse_decimal(field(0));
    const auto tick = multiplier ? multiplier->times(config_.tick_attos) : std::nullopt;
    const bool usable = tick && *tick > 0 && *tick <= step_attos_max;
    if (!tick || (!usable && !config_.has_rates()))
      return refuse(quote(field(0)) + " is not a time multiplier");
    config_.tick_attos = usable ? *tick : 0;
    return {};
  }

  Result<> parse_time_codes() {
    TRY(next("the time codes", 1, 2));
    for (auto [index, code] : {std::pair(0, &config_.utc_offset), {1, &config_.site_utc_offset}}) {
      if (field(index).empty() || boost::iequals(field(index), "x")) continue;
      *code = parse_time_code(field(index));
      if (!*code) return refuse(quote(field(index)) + " is not a time code, such as -5h30");
    }
    return {};
  }

  Result<> parse_clock() {
    TRY(next("the clock's quality and the leap second", 1, 2));
    config_.clock_quality = parse_whole(field(0), 15, 16);
    config_.leap_second = parse_whole(field(1), 3);
    if (!config_.clock_quality && !field(0).empty())
      return refuse(quote(field(0)) + " is not a clock's quality, from 0 to F");
    if (!config_.leap_second && !field(1).empty())
      return refuse(quote(field(1)) + " is not a code for a leap second, from 0 to 3");
    return {};
  }

  bool done() const { return rest_.find_first_not_of(" \t\r\n,\x1A") == std::string_view::npos; }

  // Empty fields at the end of a line do not count as surplus.
  Result<> next(std::string_view wanted, std::size_t fields_min, std::size_t filled_max) {
    ++line_;
    if (rest_.empty()) return refuse(fmt::format("the file ends before {}", wanted));
    const std::string_view line = take_line(rest_);
    split_fields(line, fields_);
    for (filled_ = fields_.size(); filled_ > 0 && fields_[filled_ - 1].empty();) --filled_;
    if (fields_.size() < fields_min)
      return refuse(fmt::format("expected {}, but found {}", wanted, quote(line)));
    if (filled_ > filled_max) {
      return refuse(fmt::format("expected {}, in at most {} field{}, but {} has {}{}", wanted,
                                filled_max, filled_max == 1 ? "" : "s", quote(line), filled_,
                                comma_hint));
    }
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

  Result<double> real_or(std::size_t index, double blank) const {
    return field(index).empty() ? blank : real(index);
  }

  void note(std::string text) { config_.notes.push_back(std::move(text)); }

  tl::unexpected<Error> refuse(std::string_view why) const {
    return fail(ErrorCode::invalid, "line {}: {}", line_, why);
  }

  static constexpr std::string_view comma_hint = ": is there a comma in a name or a number?";

  std::string_view rest_;
  std::optional<DateOrder> order_;
  std::size_t line_;
  std::vector<std::string_view> fields_;
  std::size_t filled_ = 0;  // Fields up to the last that is not empty.
  bool has_later_layout_ = false;
  RecordConfig config_;
};

}  // namespace

Result<RecordConfig> parse_config(std::string_view text, std::optional<DateOrder> order,
                                  std::size_t first_line) {
  return ConfigParser(text, order, first_line).parse();
}

std::optional<Int128> period_attos_of(std::string_view rate) {
  constexpr Int128 pico = 1'000'000'000'000;
  const auto number = parse_decimal(rate);
  const auto picohertz = number ? number->times(pico) : std::nullopt;
  if (picohertz == 0) return 0;
  if (!picohertz || *picohertz < 1'000) return std::nullopt;
  return divide_rounding(attos_per_second * pico, *picohertz);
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
