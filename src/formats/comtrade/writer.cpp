#include "formats/comtrade/writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <set>

#include "base/fail.h"
#include "formats/comtrade/config.h"
#include "text/time_text.h"

namespace freezeframe::formats::comtrade {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t timestamp_max = 0xFFFF'FFFE;
constexpr unsigned clock_failed = 15;

// When each row was taken, counting every second that passed. Stamps skip a leap second.
struct Times {
  std::vector<Instant> counted;
  std::optional<Instant> leap;  // The midnight that a leap second among them comes before.

  explicit Times(const Recording& recording) {
    for (std::size_t row = 0; row < recording.size(); ++row) {
      Instant time = recording.stamp_of(row);
      if ((recording.flags_of(row) & flag::leap_second) != 0 && time == leap.value_or(time) &&
          may_follow_leap_second(time.time_since_epoch())) {
        leap = time;
        time = std::clamp<Instant>(as_instant(recording.times[row]) + 1s, time, time + 1s - 1ns);
      } else if (leap) {
        time += 1s;
      }
      counted.push_back(counted.empty() ? time : std::max(time, counted.back()));
    }
  }

  Duration elapsed(std::size_t row) const { return counted[row] - counted[0]; }
};

// "-5h30"
std::string time_code(Duration offset) {
  const auto minutes = std::abs(offset / 1min);
  return fmt::format("{}{}{}",
                     offset < 0s   ? "-"
                     : offset > 0s ? "+"
                                   : "",
                     minutes / 60, minutes % 60 == 0 ? "" : fmt::format("h{:02}", minutes % 60));
}

// What the catalogue knows, or else what the sensor's tags say.
Installation installation_of(const SensorSpec& sensor) {
  Installation known = sensor.installation;
  for (const auto& [key, value] : sensor.tags) {
    if (key == "station" && known.station.empty()) known.station = value;
    if (key == "device" && known.device.empty()) known.device = value;
    if (key == "nominal_hz" && known.nominal_hertz == 0)
      std::from_chars(value.data(), value.data() + value.size(), known.nominal_hertz);
  }
  if (known.station.empty()) known.station = sensor.name;
  if (sensor.installation == Installation() && known.device.empty()) known.device = "freezeframe";
  return known;
}

class Writer {
 public:
  Writer(const Recording& recording, const GoodValues& good)
      : recording_(recording), good_(good), row_size_(recording.row_size()), times_(recording) {
    std::size_t offset = 0;
    for (const Channel& channel : recording.sensor.channels) {
      if (is_bytes(channel.field.type)) {
        note("channel '{}' is not a number, and is left out", channel.name);
      } else {
        (channel.field.type == ChannelType::boolean ? statuses_ : analogs_)
            .push_back({&channel, offset});
      }
      offset += channel.field.size;
    }
    for (std::size_t row = 0; row < recording.size(); ++row) {
      if (!good.in_bad_rows.empty()) bad_rows_before_.push_back(out_.bad_rows);
      out_.bad_rows += is_bad(row) ? 1 : 0;
    }
    const auto [first, last] = std::ranges::minmax(recording.times);
    for (const RecordingFacts& facts : recording.sensor.recordings) {
      if (facts.first <= last && first <= facts.last) facts_.push_back(facts);
    }
    std::ranges::stable_sort(facts_, {}, &RecordingFacts::first);
  }

  Result<WrittenRecord> write(double line_frequency) {
    if (analogs_.empty() && statuses_.empty())
      return fail(ErrorCode::invalid, "it has no channel of numbers");
    for (Column& column : analogs_) survey(column);
    Installation installation = installation_of(recording_.sensor);
    if (installation.nominal_hertz == 0) installation.nominal_hertz = line_frequency;
    line("{},{},2013", as_field(installation.station, 64), as_field(installation.device, 64));
    write_channels();
    if (installation.nominal_hertz == 0)
      note("its line frequency is not known, and is written as 0 (--line-frequency gives it)");
    line("{}", installation.nominal_hertz);
    write_timing();
    write_clock();
    write_samples();
    if (std::ranges::count(good_.in_bad_rows, true) > 0) {
      note("samples with bad data, whose bad values are written as missing: {}", out_.bad_rows);
    } else if (out_.bad_rows > 0) {
      note("samples of bad data, written as missing: {}", out_.bad_rows);
    }
    return std::move(out_);
  }

 private:
  struct Column {
    const Channel* channel = nullptr;
    std::size_t offset = 0;
    double least = 0;
    double greatest = 0;
  };

  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    out_.cfg += fmt::format(format, std::forward<Args>(args)...) + "\r\n";
  }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    out_.notes.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  // The format has no quoting, and limits the length of each name.
  std::string as_field(std::string_view text, std::size_t size_max) {
    std::size_t size = std::min(text.size(), size_max);
    while (size > 0 && size < text.size() && (text[size] & 0xC0) == 0x80) --size;
    std::string field(text.substr(0, size));
    std::ranges::replace_if(
        field, [](unsigned char c) { return c == ',' || c < ' '; }, '_');
    if (field != text && changed_.insert(field).second)
      note("'{}' is written as '{}'", text, field);
    return field;
  }

  bool is_bad(std::size_t row) const { return (recording_.flags_of(row) & flag::bad_data) != 0; }

  bool is_bad(std::size_t row, const Column& column) const {
    if (!is_bad(row) || good_.in_bad_rows.empty()) return is_bad(row);
    const std::vector<Channel>& channels = recording_.sensor.channels;
    return !good_.in_bad_rows.at(bad_rows_before_[row] * channels.size() +
                                 (column.channel - channels.data()));
  }

  double value(std::size_t row, const Column& column) const {
    return number_at(&recording_.values[row * row_size_ + column.offset],
                     column.channel->field.type);
  }

  void survey(Column& column) {
    std::size_t infinite = 0;
    for (std::size_t row = 0; row < recording_.size(); ++row) {
      const double number = is_bad(row, column) ? NAN : value(row, column);
      binary_ = binary_ && std::abs(number) < std::numeric_limits<float>::max() &&
                static_cast<float>(number) == number;
      infinite += std::isinf(number) ? 1 : 0;
      if (!std::isfinite(number)) continue;
      column.least = std::min(column.least, number);
      column.greatest = std::max(column.greatest, number);
    }
    const Channel& channel = *column.channel;
    if (infinite > 0)
      note("infinite values of '{}', written as missing: {}", channel.name, infinite);
    if (channel.field.type == ChannelType::int64 &&
        std::max(-column.least, column.greatest) >= 0x1p53)
      note("channel '{}' is rounded to 16 digits", channel.name);
  }

  std::string names_of(const Channel& channel) {
    const std::string name = as_field(channel.name, 128);
    const std::string phase = as_field(channel.phase, 64);
    return fmt::format("{},{},{}", name, phase, as_field(channel.circuit, 64));
  }

  void write_channels() {
    const std::size_t statuses = statuses_.size() + (out_.bad_rows > 0 ? 1 : 0);
    line("{},{}A,{}D", analogs_.size() + statuses, analogs_.size(), statuses);
    std::size_t unknown_sides = 0;
    std::size_t number = 0;
    for (const auto& [channel, offset, least, greatest] : analogs_) {
      const Transformer ratio = channel->transformer.value_or(Transformer());
      const std::string names = names_of(*channel);
      line("{},{},{},1,0,{},{},{},{},{},{}", ++number, names,
           channel->unit.empty() ? "NONE" : as_field(channel->unit, 32),
           std::chrono::duration<double, std::micro>(channel->skew).count(), std::floor(least),
           std::ceil(greatest), ratio.primary, ratio.secondary,
           ratio.side == Transformer::Side::primary ? 'P' : 'S');
      static const std::set<std::string> transformed{"A", "kA", "V", "kV"};
      unknown_sides += !channel->transformer && transformed.contains(channel->unit) ? 1 : 0;
    }
    // A PMU reports primary values.
    if (unknown_sides > 0 && std::ranges::count(recording_.sensor.tags, "idcode", &Tag::key) == 0)
      note("channels whose ratio and side are not known, written as 1,1,P: {}", unknown_sides);
    number = 0;
    for (const Column& status : statuses_) {
      line("{},{},{:d}", ++number, names_of(*status.channel),
           status.channel->normal_state.value_or(false));
    }
    if (out_.bad_rows > 0) line("{},bad_data,,,0", ++number);
  }

  // Whether a reader that follows the sensor's rate gets every time to the nanosecond.
  bool keeps_its_rate() const {
    const Int128 period =
        period_attos_of(fmt::to_string(recording_.sensor.timing.rate)).value_or(0);
    for (std::size_t row = 0; row < recording_.size(); ++row) {
      if (divide_rounding(period * row, attos_per_nano) != times_.elapsed(row).count())
        return false;
    }
    return period != 0;
  }

  // A timestamp has 32 bits, which hold 4.29 s of nanoseconds. Records are never moved onto a
  // nominal rate, so over a longer span the tick grows. Gives whether it rounds no time.
  bool choose_tick() {
    std::int64_t common = 0;
    for (std::size_t row = 0; row < recording_.size(); ++row)
      common = std::gcd(common, times_.elapsed(row).count());
    const std::int64_t span = times_.elapsed(recording_.size() - 1).count();
    while (span / tick_.count() >= timestamp_max) tick_ *= 10;
    if (common % tick_.count() == 0) return true;
    if (span / common >= timestamp_max) return false;
    tick_ = Duration(common);
    return true;
  }

  std::uint32_t timestamp(std::size_t row) const {
    return divide_rounding(times_.elapsed(row).count(), tick_.count());
  }

  // That of its file; or else the first row that says so; or else the start.
  std::optional<Instant> trigger() {
    std::optional<Instant> chosen;
    for (const RecordingFacts& facts : facts_) {
      if (!facts.trigger) continue;
      const Instant time = as_instant(*facts.trigger);
      if (chosen && chosen != time) note("it has a further trigger, at {}", format_instant(time));
      if (!chosen) chosen = time;
    }
    for (std::size_t row = 0; row < recording_.size() && !chosen; ++row) {
      if ((recording_.flags_of(row) & flag::trigger) != 0) chosen = recording_.stamp_of(row);
    }
    return chosen;
  }

  static std::string date_line(Instant time, bool in_leap_second, bool micros) {
    std::string text = format_instant(in_leap_second ? time - 1s : time);
    if (in_leap_second) text.replace(17, 2, "60");
    return fmt::format("{}/{}/{},{}", text.substr(8, 2), text.substr(5, 2), text.substr(0, 4),
                       text.substr(11, micros ? 15 : 18));
  }

  void write_timing() {
    const bool has_rate = keeps_its_rate();
    if (!choose_tick() && !has_rate)
      note("times are rounded to {}, since COMTRADE has 32 bits for them", format_duration(tick_));
    // Nine decimals make the timestamps nanoseconds. Older readers know only six, so those are used
    // where they are enough.
    const Instant start = times_.counted[0];
    const std::optional<Instant> triggered = trigger();
    bool micros = start.time_since_epoch() % 1us == 0s &&
                  triggered.value_or(start).time_since_epoch() % 1us == 0s;
    for (std::size_t row = 0; row < recording_.size() && micros && !has_rate; ++row)
      micros = timestamp(row) * tick_ % 1us == 0s;
    if (micros) tick_ = std::chrono::ceil<std::chrono::microseconds>(tick_);
    line("{:d}\r\n{},{}", has_rate, has_rate ? recording_.sensor.timing.rate : 0,
         recording_.size());
    const std::string first = date_line(start, times_.leap && start >= times_.leap, micros);
    line("{}\r\n{}", first, triggered ? date_line(*triggered, false, micros) : first);
    line("{}\r\n{}", binary_ ? "FLOAT32" : "ASCII", micros ? tick_ / 1us : tick_.count());
  }

  // A record has one quality, so it gets the worst. An unlocked clock that gives no bound has
  // failed.
  void write_clock() {
    unsigned quality = 0;
    for (std::size_t row = 0; row < recording_.size(); ++row) {
      const std::uint32_t flags = recording_.flags_of(row);
      const unsigned stated = (flags & flag::clock_quality_mask) >> flag::clock_quality_shift;
      const bool unlocked = (flags & (flag::unlocked | flag::corrected)) != 0;
      quality = std::max(quality, stated == 0 && unlocked ? clock_failed : stated);
    }
    const RecordingFacts facts = facts_.empty() ? RecordingFacts() : facts_.front();
    if (quality == 0 &&
        std::ranges::any_of(facts_, [](const auto& each) { return !each.clock_quality; }))
      note("its file did not say whether its clock was locked, and that is written as 0");
    constexpr unsigned cannot_tell = 3;
    const unsigned leap = facts.leap_second == cannot_tell ? cannot_tell : 0;
    line("0,{}\r\n{:X},{}", time_code(facts.site_utc_offset.value_or(0s)), quality,
         times_.leap ? leap_added : leap);
  }

  bool state_before_rows(const Column& status) const {
    for (std::size_t row = 0; good_.starts_from_later_state && row < recording_.size(); ++row) {
      if (!is_bad(row)) return value(row, status) != 0;
    }
    const auto known = good_.earlier_states.find(status.channel->name);
    return known != good_.earlier_states.end() ? known->second
                                               : status.channel->normal_state.value_or(false);
  }

  void write_samples() {
    std::vector<bool> states(statuses_.size() + (out_.bad_rows > 0 ? 1 : 0));
    for (std::size_t i = 0; i < statuses_.size(); ++i) states[i] = state_before_rows(statuses_[i]);
    for (std::size_t row = 0; row < recording_.size(); ++row) {
      for (std::size_t i = 0; i < statuses_.size(); ++i) {
        if (!is_bad(row, statuses_[i])) states[i] = value(row, statuses_[i]) != 0;
      }
      if (out_.bad_rows > 0) states.back() = is_bad(row);
      binary_ ? write_binary(row, states) : write_ascii(row, states);
    }
  }

  template <class T>
  void put(T number) {
    out_.dat.append(reinterpret_cast<const char*>(&number), sizeof number);
  }

  void write_binary(std::size_t row, const std::vector<bool>& states) {
    put(static_cast<std::uint32_t>(row + 1));
    put(timestamp(row));
    for (const Column& column : analogs_) put(static_cast<float>(value(row, column)));
    for (std::size_t first = 0; first < states.size(); first += 16) {
      std::uint16_t word = 0;
      for (std::size_t i = first; i < std::min(first + 16, states.size()); ++i)
        word |= (states[i] ? 1U : 0U) << (i - first);
      put(word);
    }
  }

  void write_ascii(std::size_t row, const std::vector<bool>& states) {
    fmt::format_to(std::back_inserter(out_.dat), "{},{}", row + 1, timestamp(row));
    std::array<char, 32> digits;
    for (const Column& column : analogs_) {
      const double number = value(row, column);
      out_.dat += ',';
      if (is_bad(row, column) || !std::isfinite(number)) continue;
      if (number == 99999) {  // Spelled so, older readers take it for missing.
        out_.dat += "9.9999E4";
      } else {
        out_.dat.append(digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr);
      }
    }
    for (const bool state : states) out_.dat += state ? ",1" : ",0";
    out_.dat += "\r\n";
  }

  const Recording& recording_;
  const GoodValues& good_;
  std::vector<std::uint32_t> bad_rows_before_;  // For each row, if some of their values are good.
  std::size_t row_size_;
  Times times_;
  std::vector<RecordingFacts> facts_;  // Of the files that these rows came from.
  std::vector<Column> analogs_;
  std::vector<Column> statuses_;
  std::set<std::string> changed_;
  bool binary_ = true;
  Duration tick_ = 1ns;
  WrittenRecord out_;
};

}  // namespace

Result<WrittenRecord> write_record(const Recording& recording, double line_frequency,
                                   const GoodValues& good) {
  return Writer(recording, good).write(line_frequency);
}

}  // namespace freezeframe::formats::comtrade
