#include "formats/comtrade/comtrade.h"

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/scaling.h"
#include "formats/characters.h"
#include "formats/comtrade/timeline.h"
#include "formats/csv/date.h"
#include "formats/csv/number.h"
#include "formats/last_line.h"

namespace freezeframe::formats::comtrade {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t no_timestamp = 0xFFFF'FFFF;
constexpr std::string_view padding = "\x1A\r\n";  // With which old recorders end a file.

// Fills a recording, a sample at a time. Its times count every second that passed, even a leap one.
class Samples {
 public:
  Samples(const RecordConfig& config, Instant start, Recording& recording)
      : timeline(config), start_(start), recording_(recording), row_size_(recording.row_size()) {}

  std::uint64_t size() const { return recording_.size(); }

  Result<> begin(std::optional<std::int64_t> number, std::optional<Decimal> timestamp) {
    const Int128 elapsed = TRY(timeline.next(number, timestamp));
    recording_.times.push_back(TRY(time_of_nanos(start_.time_since_epoch().count() + elapsed)));
    recording_.values.resize(size() * row_size_);
    next_ = recording_.values.data() + (size() - 1) * row_size_;
    return {};
  }

  void add_analog(const Analog& analog, double raw) {
    missing += std::isnan(raw) ? 1 : 0;
    store(next_, analog.scale * raw + analog.offset);
    next_ += sizeof(double);
  }

  void add_status(bool on) { *next_++ = on ? 1 : 0; }

  Timeline timeline;
  std::uint64_t missing = 0;

 private:
  Instant start_;
  Recording& recording_;
  std::size_t row_size_;
  std::uint8_t* next_ = nullptr;
};

// The mark is a number, however it is padded. In 2013 an empty field took its place, yet files
// still use it: there it is a value only if the channel's range holds it, or it has an exponent.
// What version 0.1.0 exported uses the mark whatever the range.
bool marks_missing(const RecordConfig& config, const Analog& analog, std::string_view field,
                   double raw) {
  // Converters keep the mark of 1991, which no value of 1999 can be.
  if (raw == 999'999 && config.revision < 2013 && 0 < analog.raw_max && analog.raw_max < 99'999)
    return true;
  if (raw != (config.revision == 1991 ? 999'999 : 99'999)) return false;
  if (config.revision < 2013) return true;
  return field.find_first_of("eE") == std::string_view::npos &&
         (analog.raw_max <= raw || config.installation.device == "freezeframe");
}

Result<> add_ascii_row(const RecordConfig& config, const std::vector<std::string_view>& fields,
                       Samples& samples) {
  const std::size_t wanted = 2 + config.analogs.size() + config.statuses.size();
  if (fields.size() != wanted && (fields.size() != wanted + 1 || !fields.back().empty())) {
    return fail(ErrorCode::invalid, "the sample has {} fields, not {}", fields.size(), wanted);
  }
  std::optional<std::int64_t> number;
  if (!fields[0].empty()) {
    const CellValue cell = parse_value(fields[0], {});
    if (cell.kind != CellValue::number || cell.value != std::trunc(cell.value) ||
        std::abs(cell.value) > 1e10)
      return fail(ErrorCode::invalid, "{} is not a sample's number", quote(fields[0]));
    number = static_cast<std::int64_t>(cell.value);
  }
  const std::optional<Decimal> timestamp = parse_decimal(fields[1]);
  if (!timestamp && !fields[1].empty())
    return fail(ErrorCode::invalid, "{} is not a sample's time", quote(fields[1]));
  TRY(samples.begin(number, timestamp));
  auto field = fields.begin() + 2;
  for (const Analog& analog : config.analogs) {
    const CellValue raw = parse_value(*field, {});
    if (raw.kind != CellValue::number && raw.kind != CellValue::missing) {
      return fail(ErrorCode::invalid, "channel {} has {}, which is not a number",
                  quote(analog.channel.name), quote(*field));
    }
    samples.add_analog(analog,
                       marks_missing(config, analog, *field++, raw.value) ? NAN : raw.value);
  }
  for (const Channel& status : config.statuses) {
    const CellValue state = parse_value(*field, {});
    if (state.kind != CellValue::number || (state.value != 0 && state.value != 1)) {
      return fail(ErrorCode::invalid, "channel {} has {}, not 0 or 1", quote(status.name),
                  quote(*field));
    }
    samples.add_status(state.value == 1);
    ++field;
  }
  return {};
}

Result<> read_ascii(const RecordConfig& config, std::string_view bytes, std::size_t line,
                    Samples& samples, std::vector<Guess>& guesses) {
  std::string decoded;
  const std::string_view whole = TRY(text_of_file(bytes, "", decoded));
  std::string_view text = whole;
  std::size_t width = 0;
  for (std::vector<std::string_view> fields; !text.empty(); ++line) {
    const std::string_view row = take_line(text);
    if (row.find_first_not_of(" \t,\x1A") == std::string_view::npos) continue;
    split_fields(row, fields);
    Result<> added = add_ascii_row(config, fields, samples);
    // A decimal comma before a missing last value looks just like a comma that ends the line.
    if (added && std::exchange(width, fields.size()) != fields.size() && samples.size() > 1)
      added = fail(ErrorCode::invalid, "the sample has {} fields, unlike the one before", width);
    if (!added) return fail(ErrorCode::invalid, "line {}: {}", line, added.error().message);
  }
  return bytes.ends_with('\x1A') ? Result<>() : check_last_line(whole, ',', guesses);
}

double load_raw(const RecordConfig& config, const std::uint8_t* from) {
  if (config.encoding == Encoding::float32) {
    const auto raw = load<float>(from);
    return raw == std::numeric_limits<float>::lowest() ? NAN : raw;
  }
  const bool wide = config.encoding == Encoding::binary32;
  const std::int32_t raw = wide ? load<std::int32_t>(from) : load<std::int16_t>(from);
  const std::int32_t missing = wide ? INT32_MIN : config.revision == 1991 ? -1 : INT16_MIN;
  return raw == missing ? NAN : static_cast<double>(raw);
}

Result<> read_binary(const RecordConfig& config, std::string_view bytes, Samples& samples) {
  const std::size_t width = config.encoding == Encoding::binary ? 2 : 4;
  const std::size_t row_size =
      8 + width * config.analogs.size() + (config.statuses.size() + 15) / 16 * 2;
  const std::size_t filled = bytes.find_last_not_of(padding) + 1;
  const std::size_t size = (filled + row_size - 1) / row_size * row_size;
  if (size > bytes.size()) {
    return fail(ErrorCode::invalid, "it has {} bytes, but the configuration's {} samples take {}",
                bytes.size(), config.samples(), row_size * config.samples());
  }
  for (std::size_t offset = 0; offset < size; offset += row_size) {
    const std::uint8_t* at = as_bytes(bytes).data() + offset;
    const auto timestamp = load<std::uint32_t>(at + 4);
    const Result<> begun =
        samples.begin(load<std::uint32_t>(at),
                      timestamp == no_timestamp ? std::nullopt : std::optional(Decimal{timestamp}));
    if (!begun)
      return fail(ErrorCode::invalid, "sample {}: {}", samples.size() + 1, begun.error().message);
    at += 8;
    for (const Analog& analog : config.analogs) {
      samples.add_analog(analog, load_raw(config, at));
      at += width;
    }
    for (std::size_t i = 0; i < config.statuses.size(); ++i)
      samples.add_status((at[i / 8] >> (i % 8) & 1) != 0);
  }
  return {};
}

SensorSpec sensor_of(const RecordConfig& config, const std::string& name) {
  SensorSpec sensor{.name = name, .installation = config.installation};
  for (const Analog& analog : config.analogs) sensor.channels.push_back(analog.channel);
  std::ranges::copy(config.statuses, std::back_inserter(sensor.channels));
  make_names_distinct(sensor.channels);
  const auto& [station, device, hertz] = config.installation;
  if (!device.empty()) sensor.tags.push_back({"device", device});
  if (!station.empty()) sensor.tags.push_back({"station", station});
  // The slowest, or its samples would seem to have gaps between them.
  sensor.timing.rate = std::min(std::ranges::min(config.segments, {}, &Segment::rate).rate, 1e9);
  return sensor;
}

Zone zone_of(const RecordConfig& config, const FileOptions& options, Contents& contents) {
  if (config.utc_offset) return absl::FixedTimeZone(static_cast<int>(*config.utc_offset / 1s));
  contents.note_zone(options.zone);
  return options.zone.value_or(absl::UTCTimeZone());
}

// A time in a leap second counts on past the midnight that ends it.
Result<Instant> instant_in(const Zone& zone, WallTime time) {
  const Instant minute = TRY(instant_of(time.minute, 0s, zone));
  TRY(is_in_leap_second(minute, time.within_minute));
  return minute + time.within_minute;
}

// Recorders of the revisions before 2013 often write dates in their own country's order.
void note_date_order(const RecordConfig& config, Instant start, Contents& contents) {
  const absl::CivilDay read(config.start.minute);
  if (!config.order_is_the_revisions || read.day() > 12 || read.day() == read.month()) return;
  const absl::CivilDay swapped(read.year(), read.day(), read.month());
  const std::string one = absl::FormatCivilTime(read);
  contents.guesses.push_back(
      {fmt::format("its date was read as {}, in its revision's order (--date-order gives another)",
                   one),
       fmt::format("its date is {} by its revision, but some recorders mean {}: give --date-order "
                   "dmy or --date-order mdy",
                   one, absl::FormatCivilTime(swapped)),
       start + (swapped - read) * 24h});
}

// Turns times that counted every second into instants, which do not count a leap second.
void apply_leap_second(const RecordConfig& config, Instant start, Contents& contents) {
  Recording& recording = contents.recordings.front();
  const bool starts_in_it =
      is_in_leap_second(start - config.start.within_minute, config.start.within_minute)
          .value_or(false);
  const bool added = starts_in_it || config.leap_second == leap_added;
  if (!added && config.leap_second != leap_subtracted) return;
  const Duration from = start.time_since_epoch() - (starts_in_it ? 1s : 0s);
  Duration midnight = std::chrono::floor<std::chrono::days>(from) + 24h;
  const Duration end = recording.times.back().time_since_epoch() + (added ? 0s : 1s);
  while (midnight <= end && !may_follow_leap_second(midnight)) midnight += 24h;
  if (midnight > end) {
    contents.notes.emplace_back("it tells of a leap second, but spans no moment that can be one");
    return;
  }
  recording.flags.resize(recording.size());
  for (std::size_t row = 0; row < recording.size(); ++row) {
    const Duration past = recording.times[row].time_since_epoch() - midnight;
    if (past >= (added ? 0s : -1s)) recording.times[row] += added ? -1s : 1s;
    if (added && past >= 0s && past < 1s) recording.flags[row] |= flag::leap_second;
  }
}

void add_facts(const RecordConfig& config, const Zone& zone, Contents& contents) {
  Recording& recording = contents.recordings.front();
  const auto [first, last] = std::ranges::minmax(recording.times);
  RecordingFacts facts{
      first, last, {}, config.clock_quality, config.leap_second, config.site_utc_offset};
  if (config.trigger) {
    // No instant names a moment in a leap second.
    const WallTime wall{config.trigger->minute,
                        std::min<Duration>(config.trigger->within_minute, 60s)};
    if (const Result<Instant> trigger = instant_in(zone, wall)) {
      facts.trigger = SensorTime(trigger->time_since_epoch());
    } else {
      contents.notes.push_back("its trigger is left out: " + trigger.error().message);
    }
  }
  recording.sensor.recordings.push_back(facts);
  const std::uint32_t clock = flags_of_clock(config.clock_quality.value_or(0));
  if (clock == 0) return;
  recording.flags.resize(recording.size());
  for (std::uint32_t& flags : recording.flags) flags |= clock;
}

// A summary would average an angle's counts as plain numbers, so an angle stays as it is.
void find_counts(const RecordConfig& config, Recording& recording) {
  const ChannelType type =
      config.encoding == Encoding::binary ? ChannelType::int16 : ChannelType::int32;
  for (std::size_t place = 0; place < config.analogs.size(); ++place) {
    Channel channel = recording.sensor.channels[place];
    const Analog& analog = config.analogs[place];
    bool fits = channel.angle_unit() == AngleUnit::none && std::isnormal(analog.scale) &&
                std::isfinite(std::abs(analog.scale) * 0x1p31 + std::abs(analog.offset));
    channel.field = field_of(type);
    channel.scaling = {analog.scale, analog.offset, true};
    const Scaler scaler(channel.scaling);
    std::array<std::uint8_t, sizeof(double)> count{};
    for (std::size_t row = 0; fits && row < recording.size(); ++row) {
      const auto bits = load<std::uint64_t>(&recording.values_of(row)[place * sizeof(double)]);
      fits = scaler.store_count(std::bit_cast<double>(bits), type, count.data()) &&
             std::bit_cast<std::uint64_t>(scaler.value_of(number_at(count.data(), type))) == bits;
    }
    if (fits) recording.as_counts.push_back(std::move(channel));
  }
}

struct Part {
  std::string_view bytes;
  std::size_t first_line = 1;
};

Result<Contents> read_record(Part cfg, Part dat, std::string_view dat_name, const std::string& name,
                             const FileOptions& options) {
  std::string decoded;
  const std::string_view text = TRY(text_of_file(cfg.bytes, options.encoding, decoded));
  const RecordConfig config = TRY(parse_config(text, options.date_order, cfg.first_line));
  Contents contents{{Recording{sensor_of(config, name)}}, config.notes, {"--date-order"}};
  const Zone zone = zone_of(config, options, contents);
  const Result<Instant> start = instant_in(zone, config.start);
  if (!start) {
    return fail(ErrorCode::invalid, "line {}: {} (see --tz)", config.start_line,
                start.error().message);
  }
  note_date_order(config, *start, contents);
  Samples samples(config, *start, contents.recordings.front());
  Result<> read = config.encoding == Encoding::ascii
                      ? read_ascii(config, dat.bytes, dat.first_line, samples, contents.guesses)
                      : read_binary(config, dat.bytes, samples);
  if (read) read = samples.timeline.finish(contents.notes);
  if (read && samples.size() == 0) read = fail(ErrorCode::invalid, "it has no samples");
  if (!read) return fail(ErrorCode::invalid, "{}: {}", dat_name, read.error().message);
  apply_leap_second(config, *start, contents);
  add_facts(config, zone, contents);
  find_counts(config, contents.recordings.front());
  if (samples.missing > 0)
    contents.notes.push_back(
        fmt::format("values marked as missing, stored as NaN: {}", samples.missing));
  const auto secondary = std::ranges::count_if(config.analogs, [](const Analog& analog) {
    return analog.channel.transformer.value_or(Transformer()).side == Transformer::Side::secondary;
  });
  if (secondary > 0) {
    contents.notes.push_back(fmt::format(
        "{} of its {} analog channels hold secondary values, which are kept so, with their ratios",
        secondary, config.analogs.size()));
  }
  return contents;
}

// "dat binary: 4214" of "--- file type: DAT BINARY: 4214 ---". Empty for any other line.
std::string section_named_by(std::string_view line) {
  if (!boost::contains(line.substr(0, 8), "---")) return "";
  const auto label = boost::ifind_first(line, "file type:");
  if (label.empty()) return "";
  return boost::to_lower_copy(
      boost::trim_copy_if(std::string(label.end(), line.end()), boost::is_any_of(" \t-")));
}

}  // namespace

Result<Contents> read_pair(std::string_view cfg, std::string_view dat, std::string_view dat_name,
                           const std::string& name, const FileOptions& options) {
  return read_record({cfg}, {dat}, dat_name, name, options);
}

Result<Contents> read_combined(std::string_view cff, const std::string& name,
                               const FileOptions& options) {
  std::optional<Part> cfg;
  bool in_cfg = false;
  for (std::size_t line = 1; !cff.empty(); ++line) {
    const std::string section = section_named_by(take_line(cff));
    if (section.empty()) {
      if (in_cfg && cfg) cfg->bytes = {cfg->bytes.begin(), cff.begin()};
      continue;
    }
    in_cfg = section == "cfg";
    if (in_cfg) cfg = Part{cff.substr(0, 0), line + 1};
    if (!section.starts_with("dat") || !cfg) continue;
    // The data comes last, and may be binary, so the search for lines stops here.
    std::size_t size = cff.size();
    if (const std::size_t colon = section.find(':');
        colon != section.npos && !boost::contains(section, "ascii")) {
      const std::string_view digits = trim(std::string_view(section).substr(colon + 1));
      std::from_chars(digits.begin(), digits.end(), size);
    }
    if (cff.find_first_not_of(padding, size) != std::string_view::npos) {
      return fail(ErrorCode::invalid, "line {}: it gives {} bytes of data, but {} follow", line,
                  size, cff.size());
    }
    return read_record(*cfg, {cff.substr(0, size), line + 1}, "its data", name, options);
  }
  return fail(ErrorCode::invalid, "it has no line '--- file type: {} ---'", cfg ? "DAT" : "CFG");
}

}  // namespace freezeframe::formats::comtrade
