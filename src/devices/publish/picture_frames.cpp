#include "devices/publish/picture_frames.h"

#include <charconv>
#include <complex>
#include <numbers>
#include <set>

#include "base/fail.h"
#include "base/host.h"
#include "base/numbers.h"
#include "formats/c37/data.h"

namespace freezeframe::devices {
namespace {

constexpr Duration same_report = 1ms;  // Devices round their times by no more.
constexpr std::uint16_t id_max = 65'534;
constexpr std::size_t config2_name_size = 16;
constexpr std::size_t config3_name_size = 255;

// Never in the middle of a character.
void shorten(std::string& name, std::size_t size) {
  if (name.size() <= size) return;
  while ((name[size] & 0xC0) == 0x80) --size;
  name.resize(size);
}

void shorten_names(c37::StreamConfig& config, std::size_t size) {
  for (c37::Pmu& pmu : config.pmus) {
    shorten(pmu.station, size);
    for (c37::Pmu::Phasor& phasor : pmu.phasors) shorten(phasor.name, size);
    for (c37::Pmu::Analog& analog : pmu.analogs) shorten(analog.name, size);
    for (std::string& bit : pmu.bits) shorten(bit, size);
  }
}

std::optional<std::uint16_t> idcode_of(const Sensor& sensor) {
  const auto tag = std::ranges::find(sensor.tags, "idcode", &Tag::key);
  std::uint16_t id = 0;
  if (tag == sensor.tags.end()) return std::nullopt;
  const char* end = tag->value.data() + tag->value.size();
  const auto [stop, error] = std::from_chars(tag->value.data(), end, id);
  return error == std::errc() && stop == end ? std::optional(id) : std::nullopt;
}

// A PMU keeps its own IDCODE unless an earlier one has it. The rest count on from their sensors'.
void give_ids(std::span<const Sensor> sensors, std::vector<c37::Pmu>& pmus) {
  std::set<std::uint16_t> taken;
  std::vector<std::size_t> rest;
  for (std::size_t index = 0; index < sensors.size(); ++index) {
    const std::optional<std::uint16_t> own = idcode_of(sensors[index]);
    pmus[index].id = own.value_or(0);
    if (!own || !taken.insert(*own).second) rest.push_back(index);
  }
  for (const std::size_t index : rest) {
    std::uint16_t id = raw(sensors[index].id) % id_max + 1;
    while (!taken.insert(id).second) id = id % id_max + 1;
    pmus[index].id = id;
  }
}

// What gives a phasor's channel in volts or amperes, on the primary side. Empty for another unit.
std::optional<double> phasor_scale(const Channel& channel) {
  static const std::map<std::string_view, double> scales{
      {"", 1}, {"V", 1}, {"A", 1}, {"kV", 1e3}, {"kA", 1e3}, {"mV", 1e-3}, {"mA", 1e-3}};
  const auto scale = scales.find(channel.unit);
  if (scale == scales.end()) return std::nullopt;
  const Transformer ratio = channel.transformer.value_or(Transformer());
  return scale->second *
         (ratio.side == Transformer::Side::secondary ? ratio.primary / ratio.secondary : 1);
}

// With no unit it might be in either, and as an analog it misleads nobody.
std::optional<double> angle_scale(const Channel& channel) {
  if (channel.angle_unit() == AngleUnit::none) return std::nullopt;
  return channel.angle_unit() == AngleUnit::degrees ? std::numbers::pi / 180 : 1;
}

std::uint16_t stat_of(std::uint32_t flags, bool has_stat) {
  namespace stat = c37::stat;
  std::uint16_t word = has_stat ? flags >> flag::device_shift & ~stat::config_changing : 0;
  if ((flags & flag::bad_data) != 0 && (word & stat::data_error) == 0) word |= stat::data_error;
  if ((flags & flag::trigger) != 0) word |= stat::trigger;
  if ((flags & flag::corrected) != 0) word |= stat::sorted_by_arrival;
  if ((flags & flag::unlocked) == 0) return word;
  // The frame's time quality is the concentrator's, so the PMU's bound has to go here.
  const int quality =
      static_cast<int>((flags & flag::clock_quality_mask) >> flag::clock_quality_shift);
  if (quality != 0 && (word & stat::time_error) == 0)
    word |= std::clamp(quality - 2, 1, 7) << stat::time_error_shift;
  return word | stat::sync_lost;
}

}  // namespace

// Gives each of one sensor's channels its place.
class PictureFrames::Mapper {
 public:
  Mapper(const Sensor& sensor, c37::Pmu& pmu, Mapping& mapping)
      : channels_(sensor.schema->channels), pmu_(pmu), mapping_(mapping) {
    std::size_t offset = 0;
    for (const Channel& channel : channels_) {
      sources_.push_back({channel.field.type, std::exchange(offset, offset + channel.field.size)});
      if (!is_bytes(channel.field.type)) unplaced_[channel.name] = sources_.size() - 1;
    }
  }

  void place_all() {
    for (std::size_t index = 0; index < channels_.size(); ++index) {
      if (!place_phasor(index, ".mag", ".angle")) place_phasor(index, ".re", ".im");
    }
    for (std::size_t index = 0; index < channels_.size(); ++index) {
      if (unplaced_.contains(channels_[index].name)) place(channels_[index], sources_[index]);
    }
    for (std::size_t nth = 0; nth < loose_bits_.size(); ++nth) {
      if (nth % 16 == 0) add_word({});
      add_bit(nth % 16, *loose_bits_[nth].first, loose_bits_[nth].second);
    }
    pmu_.polar = mapping_.phasors.empty() || std::ranges::any_of(mapping_.phasors, &Phasor::polar);
  }

 private:
  bool place_phasor(std::size_t index, std::string_view own_end, std::string_view other_end) {
    const Channel& channel = channels_[index];
    if (!channel.name.ends_with(own_end) || !unplaced_.contains(channel.name)) return false;
    const std::string stem = channel.name.substr(0, channel.name.size() - own_end.size());
    const auto other = unplaced_.find(stem + std::string(other_end));
    if (other == unplaced_.end()) return false;
    const Channel& partner = channels_[other->second];
    Phasor phasor{sources_[index], sources_[other->second], own_end == ".mag"};
    const std::optional<double> second =
        phasor.polar ? angle_scale(partner) : phasor_scale(partner);
    const std::optional<double> first = phasor_scale(channel);
    if (!first || !second) return false;
    phasor.first.scale = *first;
    phasor.second.scale = *second;
    mapping_.phasors.push_back(phasor);
    pmu_.phasors.push_back(
        {.name = stem, .current = channel.unit.ends_with('A'), .phase = channel.phase});
    unplaced_.erase(other);
    unplaced_.erase(channel.name);
    return true;
  }

  void place(const Channel& channel, const Source& source) {
    const auto is = [&](std::string_view name, std::string_view unit) {
      return channel.name == name && (channel.unit.empty() || channel.unit == unit);
    };
    if (source.type == ChannelType::boolean) {
      const bool has_place = channel.bit && *channel.bit < 16 && !mapping_.words.empty() &&
                             pmu_.bits[pmu_.bits.size() - 16 + *channel.bit].empty();
      if (has_place) return add_bit(*channel.bit, channel, source);
      loose_bits_.emplace_back(&channel, source);
    } else if (source.type == ChannelType::uint16 && channel.name.starts_with("digital")) {
      add_word(source);
    } else if (is("frequency", "Hz")) {
      mapping_.frequency = source;
    } else if (is("rocof", "Hz/s")) {
      mapping_.rocof = source;
    } else {
      mapping_.analogs.push_back(source);
      pmu_.analogs.push_back({channel.name});
    }
  }

  void add_word(std::optional<Source> whole) {
    mapping_.words.push_back({whole});
    pmu_.bits.resize(pmu_.bits.size() + 16);
    pmu_.normal_words.push_back(0);
  }

  // To the last word.
  void add_bit(unsigned bit, const Channel& channel, const Source& source) {
    mapping_.words.back().bits.emplace_back(bit, source);
    pmu_.bits[pmu_.bits.size() - 16 + bit] = channel.name;
    if (channel.normal_state.value_or(false)) pmu_.normal_words.back() |= 1U << bit;
  }

  const std::vector<Channel>& channels_;
  c37::Pmu& pmu_;
  Mapping& mapping_;
  std::vector<Source> sources_;  // By channel.
  std::map<std::string, std::size_t> unplaced_;
  std::vector<std::pair<const Channel*, Source>> loose_bits_;  // Of no word.
};

Result<std::int16_t> data_rate_of(double rate) {
  const double whole = std::round(rate < 1 ? 1 / rate : rate);
  const bool exact = rate < 1 ? std::abs(whole * rate - 1) < 2e-3 : whole == rate;
  if (exact && whole >= 1 && whole <= INT16_MAX)
    return static_cast<std::int16_t>(rate < 1 && whole > 1 ? -whole : whole);
  return fail(ErrorCode::usage,
              "a C37.118 rate is a whole number of frames a second, or of seconds a frame, and {} "
              "is neither",
              rate);
}

Result<PictureFrames> PictureFrames::of(std::span<const Sensor> sensors, std::int16_t data_rate,
                                        std::uint16_t stream) {
  PictureFrames frames;
  frames.stream_ = stream;
  frames.config_ = {.kind = c37::FrameKind::config3, .data_rate = data_rate};
  std::size_t size = 0;
  for (const Sensor& sensor : sensors) {
    c37::Pmu& pmu = frames.config_.pmus.emplace_back(c37::Pmu{.station = sensor.name});
    const bool fifty = sensor.installation.nominal_hertz == 50 ||
                       std::ranges::count(sensor.tags, Tag{"nominal_hz", "50"}) > 0;
    pmu.nominal_hertz = fifty ? 50 : 60;
    Mapping& mapping =
        frames.mappings_.emplace_back(Mapping{.sensor = sensor.id,
                                              .age_max = Duration::max(),
                                              .has_stat = idcode_of(sensor).has_value()});
    // A frame gives all its values one time, so an older one is no reading. A sensor that reports
    // only changes is never out of date.
    if (sensor.timing.rate > 0) {
      const std::chrono::duration<double> own(std::min(1.5 / sensor.timing.rate, 1e6));
      mapping.age_max =
          std::min(frames.config_.period() - 1ns, std::chrono::round<Duration>(own) + 1ms);
    }
    Mapper(sensor, pmu, mapping).place_all();
    if (size += pmu.data_size(); size <= c37::body_size_max) continue;
    return fail(ErrorCode::usage,
                "a C37.118 frame holds {} bytes, which is only {} of these {} sensors: select "
                "fewer with --sensors, --tag or --channels",
                c37::body_size_max, frames.mappings_.size() - 1, sensors.size());
  }
  give_ids(sensors, frames.config_.pmus);
  shorten_names(frames.config_, config3_name_size);
  return frames;
}

c37::Frame PictureFrames::header(c37::FrameKind kind, Instant time) const {
  const Duration since = std::chrono::round<std::chrono::microseconds>(time.time_since_epoch());
  return {.kind = kind,
          .stream = stream_,
          .second = static_cast<std::uint32_t>(since / 1s),
          .fraction = static_cast<std::uint32_t>(since % 1s / 1us)};
}

c37::StreamConfig PictureFrames::config2() const {
  c37::StreamConfig config = config_;
  config.kind = c37::FrameKind::config2;
  shorten_names(config, config2_name_size);
  return config;
}

bool PictureFrames::fits_config2() const { return body_of(config2()).size() <= c37::body_size_max; }

void PictureFrames::append_config(Bytes& to, c37::FrameKind kind, Instant now) const {
  c37::StreamConfig config = kind == c37::FrameKind::config3 ? config_ : config2();
  config.kind = kind;
  c37::append_config(to, config, header(kind, now));
}

void PictureFrames::append_header(Bytes& to, std::string_view text, Instant now) const {
  const Bytes body(text.begin(), text.end());
  c37::Frame frame = header(c37::FrameKind::header, now);
  frame.body = body;
  append_frame(to, frame);
}

void PictureFrames::append_data(Bytes& to, const TimedPicture& report) const {
  const Records& records = *report.picture.records;
  Bytes body(config_.data_size());
  std::uint8_t* part = body.data();
  std::size_t row = 0;
  for (std::size_t index = 0; index < mappings_.size(); ++index) {
    const Mapping& mapping = mappings_[index];
    while (row < records.size() && records.sensor[row] < mapping.sensor) ++row;
    const bool present = row < records.size() && records.sensor[row] == mapping.sensor &&
                         report.picture.at - records.stamp[row] <= mapping.age_max;
    std::uint16_t stat =
        present ? stat_of(records.flags[row], mapping.has_stat) : c37::stat::absent;
    // An angle is true only of its own time, which is not the frame's if the rates do not fit.
    if (present && !mapping.phasors.empty() && report.time - records.stamp[row] > same_report)
      stat |= c37::stat::sorted_by_arrival;
    put_values(c37::store_big(part, stat), mapping, config_.pmus[index].polar,
               present ? records.values_of(row) : ByteSpan());
    part += config_.pmus[index].data_size();
  }
  c37::Frame frame = header(c37::FrameKind::data, report.time);
  frame.body = body;
  append_frame(to, frame);
}

double PictureFrames::Source::read(ByteSpan values) const {
  return values.empty() ? NAN : scale * number_at(&values[offset], type);
}

// With no values, every number is NaN and every bit clear.
void PictureFrames::put_values(std::uint8_t* to, const Mapping& mapping, bool polar,
                               ByteSpan values) {
  const auto put = [&](double number) { to = c37::store_big(to, static_cast<float>(number)); };
  for (const Phasor& phasor : mapping.phasors) {
    const std::complex parts(phasor.first.read(values), phasor.second.read(values));
    put(phasor.polar == polar ? parts.real() : std::abs(parts));
    put(phasor.polar == polar ? parts.imag() : std::arg(parts));
  }
  put(mapping.frequency ? mapping.frequency->read(values) : NAN);
  put(mapping.rocof ? mapping.rocof->read(values) : NAN);
  for (const Source& analog : mapping.analogs) put(analog.read(values));
  if (values.empty()) return;
  for (const Word& word : mapping.words) {
    auto bits = static_cast<std::uint16_t>(word.whole ? word.whole->read(values) : 0);
    for (const auto& [bit, source] : word.bits) bits |= (source.read(values) != 0 ? 1U : 0U) << bit;
    to = c37::store_big(to, bits);
  }
}

}  // namespace freezeframe::devices
