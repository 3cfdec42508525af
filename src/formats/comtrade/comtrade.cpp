#include "formats/comtrade/comtrade.h"

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>

#include "base/bytes.h"
#include "base/fail.h"
#include "formats/characters.h"
#include "formats/comtrade/config.h"
#include "formats/csv/number.h"

namespace freezeframe::formats::comtrade {
namespace {

constexpr std::uint32_t no_timestamp = 0xFFFF'FFFF;

// Fills a recording, a sample at a time.
class Samples {
 public:
  Samples(const RecordConfig& config, Instant start, Recording& recording)
      : config_(config), start_(start), recording_(recording), row_size_(recording.row_size()) {}

  std::uint64_t size() const { return recording_.size(); }

  // With rates, trust the rates: real files leave the time column empty, zero or wrong.
  Result<> begin(std::optional<Decimal> timestamp) {
    std::optional<Int128> attos;
    if (config_.segments[0].period_attos != 0) {
      while (size() >= config_.segments[segment_].last_sample) ++segment_;
      attos = elapsed_attos_ += size() == 0 ? 0 : config_.segments[segment_].period_attos;
    } else if (timestamp) {
      attos = timestamp->times(config_.tick_attos);
    } else {
      return fail(ErrorCode::invalid, "the sample has no time, and the record no sampling rate");
    }
    if (attos) attos = divide_rounding(*attos, 1'000'000'000) + start_.time_since_epoch().count();
    recording_.times.push_back(TRY(time_of_nanos(attos)));
    recording_.values.resize(size() * row_size_);
    next_ = recording_.values.data() + (size() - 1) * row_size_;
    return {};
  }

  void add_analog(const Analog& analog, double raw) {
    store(next_, analog.scale * raw + analog.offset);
    next_ += sizeof(double);
  }

  void add_status(bool on) { *next_++ = on ? 1 : 0; }

 private:
  const RecordConfig& config_;
  Instant start_;
  Recording& recording_;
  std::size_t row_size_;
  std::size_t segment_ = 0;
  Int128 elapsed_attos_ = 0;
  std::uint8_t* next_ = nullptr;
};

Result<> add_ascii_row(const RecordConfig& config, const std::vector<std::string_view>& fields,
                       Samples& samples) {
  const std::size_t wanted = 2 + config.analogs.size() + config.statuses.size();
  if (fields.size() != wanted && (fields.size() != wanted + 1 || !fields.back().empty())) {
    return fail(ErrorCode::invalid, "the sample has {} fields, not {}", fields.size(), wanted);
  }
  if (samples.size() == config.samples()) {
    return fail(ErrorCode::invalid, "there are more samples than the configuration's {}",
                config.samples());
  }
  TRY(samples.begin(parse_decimal(fields[1])));
  auto field = fields.begin() + 2;
  for (const Analog& analog : config.analogs) {
    const CellValue raw = parse_value(*field, {});
    if (raw.kind != CellValue::number && raw.kind != CellValue::missing) {
      return fail(ErrorCode::invalid, "channel {} has {}, which is not a number",
                  quote(analog.name), quote(*field));
    }
    samples.add_analog(analog, *field++ == (config.of_1991 ? "999999" : "99999") ? NAN : raw.value);
  }
  for (const std::string& status : config.statuses) {
    if (*field != "0" && *field != "1") {
      return fail(ErrorCode::invalid, "channel {} has {}, not 0 or 1", quote(status),
                  quote(*field));
    }
    samples.add_status(*field++ == "1");
  }
  return {};
}

Result<> read_ascii(const RecordConfig& config, std::string_view bytes, std::size_t line,
                    Samples& samples) {
  std::string decoded;
  std::string_view text = TRY(text_of_file(bytes, "", decoded));
  for (std::vector<std::string_view> fields; !text.empty(); ++line) {
    split_fields(take_line(text), fields);
    if (fields.size() == 1 && fields[0].find_first_not_of('\x1A') == std::string_view::npos)
      continue;
    if (const Result<> added = add_ascii_row(config, fields, samples); !added) {
      return fail(ErrorCode::invalid, "line {}: {}", line, added.error().message);
    }
  }
  if (samples.size() == config.samples()) return {};
  return fail(ErrorCode::invalid, "it ends after {} samples, but the configuration has {}",
              samples.size(), config.samples());
}

double load_raw(const RecordConfig& config, const std::uint8_t* from) {
  if (config.encoding == Encoding::float32) return load<float>(from);
  const bool wide = config.encoding == Encoding::binary32;
  const std::int32_t raw = wide ? load<std::int32_t>(from) : load<std::int16_t>(from);
  const std::int32_t missing = wide ? INT32_MIN : config.of_1991 ? -1 : INT16_MIN;
  return raw == missing ? NAN : static_cast<double>(raw);
}

Result<> read_binary(const RecordConfig& config, std::string_view bytes, Samples& samples) {
  const std::size_t width = config.encoding == Encoding::binary ? 2 : 4;
  const std::size_t row_size =
      8 + width * config.analogs.size() + (config.statuses.size() + 15) / 16 * 2;
  const std::size_t size = row_size * config.samples();
  // Old recorders pad the file with 0x1A.
  if (bytes.size() < size || bytes.find_first_not_of("\x1A\r\n", size) != std::string_view::npos) {
    return fail(ErrorCode::invalid, "it has {} bytes, but the configuration's {} samples take {}",
                bytes.size(), config.samples(), size);
  }
  for (std::size_t offset = 0; offset < size; offset += row_size) {
    const std::uint8_t* at = as_bytes(bytes).data() + offset;
    const auto timestamp = load<std::uint32_t>(at + 4);
    const Result<> begun =
        samples.begin(timestamp == no_timestamp ? std::nullopt : std::optional(Decimal{timestamp}));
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
  SensorSpec sensor{name};
  for (const Analog& analog : config.analogs)
    sensor.channels.push_back({analog.name, field_of(ChannelType::float64), analog.unit});
  for (const std::string& status : config.statuses)
    sensor.channels.push_back({status, field_of(ChannelType::boolean)});
  make_names_distinct(sensor.channels);
  if (!config.device.empty()) sensor.tags.push_back({"device", config.device});
  if (!config.station.empty()) sensor.tags.push_back({"station", config.station});
  return sensor;
}

Result<Instant> start_of(const RecordConfig& config, const FileOptions& options,
                         std::vector<std::string>& notes) {
  Zone zone = options.zone.value_or(absl::UTCTimeZone());
  if (config.utc_offset) {
    zone = absl::FixedTimeZone(static_cast<int>(*config.utc_offset / std::chrono::seconds(1)));
    if (options.zone)
      notes.emplace_back("it gives its own offset from UTC, so --tz does not apply");
  } else {
    notes.push_back(options.zone_note());
  }
  Result<Instant> start = instant_of(config.start, config.start_fraction, zone);
  if (!start)
    return fail(ErrorCode::invalid, "the time of the first sample: {} (see --tz)",
                start.error().message);
  return start;
}

struct Part {
  std::string_view bytes;
  std::size_t first_line = 1;
};

Result<Contents> read_record(Part cfg, Part dat, std::string_view dat_name, const std::string& name,
                             const FileOptions& options) {
  std::string decoded;
  const RecordConfig config =
      TRY(parse_config(TRY(text_of_file(cfg.bytes, options.encoding, decoded)), cfg.first_line));
  Contents contents;
  Recording& recording = contents.recordings.emplace_back(Recording{sensor_of(config, name)});
  Samples samples(config, TRY(start_of(config, options, contents.notes)), recording);
  const Result<> read = config.encoding == Encoding::ascii
                            ? read_ascii(config, dat.bytes, dat.first_line, samples)
                            : read_binary(config, dat.bytes, samples);
  if (!read) return fail(ErrorCode::invalid, "{}: {}", dat_name, read.error().message);
  if (const auto count = std::ranges::count(config.analogs, true, &Analog::secondary); count > 0) {
    contents.notes.push_back(
        fmt::format("{} of its {} analog channels hold secondary values, which are not converted",
                    count, config.analogs.size()));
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
    return read_record(*cfg, {cff.substr(0, size), line + 1}, "its data", name, options);
  }
  return fail(ErrorCode::invalid, "it has no line '--- file type: {} ---'", cfg ? "DAT" : "CFG");
}

}  // namespace freezeframe::formats::comtrade
