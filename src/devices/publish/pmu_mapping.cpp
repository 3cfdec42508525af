#include "devices/publish/pmu_mapping.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <complex>
#include <numbers>

#include "base/glob.h"
#include "base/numbers.h"
#include "devices/publish/idcodes.h"
#include "devices/publish/timing.h"
#include "formats/c37/data.h"
#include "formats/csv/stat_word.h"
#include "formats/recording.h"

namespace freezeframe::devices {
namespace {

// A table's heading, such as "VA.mag [kV]", names its channel whole.
std::string name_without_unit(const Channel& channel) {
  for (const std::string& end :
       {"[" + channel.unit + "]", "(" + channel.unit + ")", "\uFF08" + channel.unit + "\uFF09"}) {
    if (channel.name.ends_with(end))
      return boost::trim_copy(boost::erase_last_copy(channel.name, end));
  }
  return channel.name;
}

enum class Part { magnitude, angle, real, imaginary };

// "VA" and the magnitude, of "VA.mag" or "VA Magnitude".
std::optional<std::pair<std::string, Part>> part_named(const std::string& name) {
  using enum Part;
  static const std::map<std::string, Part> parts{{"mag", magnitude},
                                                 {"magnitude", magnitude},
                                                 {"ang", angle},
                                                 {"angle", angle},
                                                 {"re", real},
                                                 {"real", real},
                                                 {"im", imaginary},
                                                 {"imag", imaginary},
                                                 {"imaginary", imaginary}};
  const std::size_t cut = name.find_last_of("._: ");
  if (cut == name.npos) return std::nullopt;
  const auto part = parts.find(boost::to_lower_copy(name.substr(cut + 1)));
  if (part == parts.end()) return std::nullopt;
  return std::pair(name.substr(0, cut), part->second);
}

struct PhasorUnit {
  double scale = 1;  // To volts or amperes, on the primary side.
  bool current = false;
};

std::optional<PhasorUnit> phasor_unit_of(const Channel& channel) {
  static const std::map<std::string, PhasorUnit> units{
      {"v", {1}},          {"vrms", {1}},       {"volts", {1}},      {"kv", {1e3}},
      {"mv", {1e-3}},      {"a", {1, true}},    {"arms", {1, true}}, {"amps", {1, true}},
      {"ka", {1e3, true}}, {"ma", {1e-3, true}}};
  const auto found = units.find(boost::to_lower_copy(channel.unit));
  // Files in capitals write "MV" for millivolts too.
  if (found == units.end() || channel.unit.starts_with('M')) return std::nullopt;
  const Transformer ratio = channel.transformer.value_or(Transformer());
  PhasorUnit unit = found->second;
  if (ratio.side == Transformer::Side::secondary) unit.scale *= ratio.primary / ratio.secondary;
  return unit;
}

// A table's angles may run from 0 to 360 degrees, or on for ever. A float's pi is a little large.
double within_a_turn(double radians) {
  const bool within = std::abs(radians) <= std::numbers::pi_v<float>;
  return within ? radians : std::remainder(radians, 2 * std::numbers::pi);
}

// The same flags mean other things in IEC 61850.
bool has_stat_in_flags(const Sensor& sensor) {
  const std::string_view protocol = formats::tag_in(sensor.tags, "protocol");
  return tagged_idcode(sensor) && protocol != "goose" && protocol != "sv";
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

// Gives each of the sensor's channels its place.
class PmuMapping::Placer {
 public:
  Placer(const Sensor& sensor, const Publication& publication, PmuMapping& mapping)
      : channels_(sensor.schema->channels), mapping_(mapping), pmu_(mapping.pmu_) {
    std::size_t offset = 0;
    for (Channel& channel : channels_) {
      const std::size_t index = sources_.size();
      sources_.push_back(
          {index, channel.field.type, std::exchange(offset, offset + channel.field.size)});
      headings_.push_back({channel.name});
      placed_.push_back(is_bytes(channel.field.type));
      for (const auto& [glob, unit] : publication.units) {
        if (channel.unit.empty() && (glob == channel.name || glob_matches(glob, channel.name)))
          channel.unit = unit;
      }
      if (placed_.back() || channel.field.type == ChannelType::boolean) continue;
      if (const auto part = part_named(name_without_unit(channel))) parts_.emplace(*part, index);
    }
  }

  void place_all() {
    for (std::size_t index = 0; index < channels_.size(); ++index) place_phasor(index);
    for (std::size_t index = 0; index < channels_.size(); ++index) {
      if (!placed_[index]) place(channels_[index], sources_[index]);
    }
    for (std::size_t nth = 0; nth < loose_bits_.size(); ++nth) {
      if (nth % 16 == 0) add_word({});
      add_bit(nth % 16, channels_[loose_bits_[nth]], sources_[loose_bits_[nth]]);
    }
    pmu_.polar = pmu_.phasors.empty() || std::ranges::any_of(mapping_.phasors_, &Phasor::polar);
    if (!mapping_.frequency_) mapping_.shortfalls_.emplace_back("no channel is sent as FREQ");
    if (mapping_.awaits_a_frequency())
      mapping_.shortfalls_.emplace_back(
          "it has no channel for DFREQ, which follows from its frequencies");
  }

 private:
  // If it is the first part of one.
  void place_phasor(std::size_t index) {
    const Channel& channel = channels_[index];
    const auto own = part_named(name_without_unit(channel));
    if (!own || (own->second != Part::magnitude && own->second != Part::real)) return;
    const bool polar = own->second == Part::magnitude;
    const auto first = parts_.find(*own);
    const auto second = parts_.find({own->first, polar ? Part::angle : Part::imaginary});
    if (first == parts_.end() || first->second != index || second == parts_.end()) return;
    mapping_.has_angles_ = true;
    const Channel& partner = channels_[second->second];
    const std::optional<PhasorUnit> unit = phasor_unit_of(channel);
    const std::optional<double> partner_scale = scale_of_second(partner, polar, unit);
    // It might be in any unit, and as analogs its parts mislead nobody.
    if (!unit || !partner_scale) {
      mapping_.shortfalls_.push_back(
          fmt::format("'{}' and '{}' are sent as analogs, since a phasor needs volts or amperes, "
                      "and degrees or radians: --unit gives a channel the unit that it lacks",
                      channel.name, partner.name));
      return;
    }
    Phasor& phasor =
        mapping_.phasors_.emplace_back(Phasor{sources_[index], sources_[second->second], polar});
    phasor.first.scale = unit->scale;
    phasor.second.scale = *partner_scale;
    pmu_.phasors.push_back({.name = own->first,
                            .current = unit->current,
                            .phase = boost::to_upper_copy(channel.phase)});
    placed_[index] = placed_[second->second] = true;
  }

  static std::optional<double> scale_of_second(const Channel& channel, bool polar,
                                               const std::optional<PhasorUnit>& first) {
    if (polar) {
      if (channel.angle_unit() == AngleUnit::none) return std::nullopt;
      return channel.angle_unit() == AngleUnit::degrees ? std::numbers::pi / 180 : 1;
    }
    const std::optional<PhasorUnit> unit = phasor_unit_of(channel);
    if (!first || !unit || unit->current != first->current) return std::nullopt;
    return unit->scale;
  }

  void place(const Channel& channel, const Source& source) {
    const std::string name = boost::to_lower_copy(name_without_unit(channel));
    // With no unit, the standard's own short name may be of a deviation or of hundredths.
    const auto is = [&](std::string_view plain, std::string_view brief, std::string_view unit) {
      return boost::iequals(channel.unit, unit) ? name == plain || name == brief
                                                : name == plain && channel.unit.empty();
    };
    if (source.type == ChannelType::boolean) {
      const bool has_place = channel.bit && *channel.bit < 16 && !mapping_.words_.empty() &&
                             pmu_.bits[pmu_.bits.size() - 16 + *channel.bit].empty();
      if (has_place) return add_bit(*channel.bit, channel, source);
      loose_bits_.push_back(source.channel);
    } else if (source.type == ChannelType::uint16 && channel.name.starts_with("digital")) {
      add_word(source);
    } else if (!mapping_.frequency_ && is("frequency", "freq", "Hz")) {
      mapping_.frequency_ = source;
    } else if (!mapping_.rocof_ && is("rocof", "dfreq", "Hz/s")) {
      mapping_.rocof_ = source;
    } else {
      mapping_.has_angles_ = mapping_.has_angles_ || channel.angle_unit() != AngleUnit::none;
      if (formats::holds_stat_words(headings_, source.channel, [] { return formats::Cells(); }))
        mapping_.stats_.push_back(source);
      mapping_.analogs_.push_back(source);
      pmu_.analogs.push_back({channel.name});
    }
  }

  void add_word(std::optional<Source> whole) {
    mapping_.words_.push_back({whole});
    pmu_.bits.resize(pmu_.bits.size() + 16);
    pmu_.normal_words.push_back(0);
  }

  // To the last word.
  void add_bit(unsigned bit, const Channel& channel, const Source& source) {
    mapping_.words_.back().bits.emplace_back(bit, source);
    pmu_.bits[pmu_.bits.size() - 16 + bit] = channel.name;
    if (channel.normal_state.value_or(false)) pmu_.normal_words.back() |= 1U << bit;
  }

  std::vector<Channel> channels_;
  PmuMapping& mapping_;
  c37::Pmu& pmu_;
  std::vector<Source> sources_;  // By channel, as is `placed_`.
  std::vector<bool> placed_;
  std::vector<formats::Heading> headings_;
  std::map<std::pair<std::string, Part>, std::size_t> parts_;
  std::vector<std::size_t> loose_bits_;  // Of no word.
};

PmuMapping::PmuMapping(const Sensor& sensor, const Publication& publication)
    : sensor_(sensor.id), has_stat_(has_stat_in_flags(sensor)) {
  const std::chrono::duration<double> periods(
      sensor.timing.rate > 0 ? std::min(3 / sensor.timing.rate, 1e6) : 1e6);
  slope_span_max_ = std::max(timing::rocof_span_max, std::chrono::round<Duration>(periods));
  Placer(sensor, publication, *this).place_all();
}

std::optional<std::size_t> PmuMapping::frequency_channel() const {
  return frequency_ ? std::optional(frequency_->channel) : std::nullopt;
}

PmuMapping PmuMapping::in_layout_of(const PmuMapping& other) const {
  const Source none{.scale = NAN};
  PmuMapping fitted = *this;
  fitted.pmu_ = other.pmu_;
  fitted.phasors_.clear();
  for (const c37::Pmu::Phasor& wanted : other.pmu_.phasors) {
    const auto place =
        static_cast<std::size_t>(std::ranges::find(pmu_.phasors, wanted) - pmu_.phasors.begin());
    const bool has_it = place < phasors_.size() && pmu_.polar == other.pmu_.polar;
    fitted.phasors_.push_back(has_it ? phasors_[place] : Phasor{none, none, other.pmu_.polar});
  }
  fitted.analogs_.clear();
  for (const c37::Pmu::Analog& wanted : other.pmu_.analogs) {
    const auto place =
        static_cast<std::size_t>(std::ranges::find(pmu_.analogs, wanted) - pmu_.analogs.begin());
    fitted.analogs_.push_back(place < analogs_.size() ? analogs_[place] : none);
  }
  fitted.lacks_bits_ = !boost::starts_with(pmu_.bits, other.pmu_.bits);
  if (fitted.lacks_bits_) fitted.words_.clear();
  fitted.words_.resize(other.words_.size());
  return fitted;
}

void PmuMapping::note_frequency(const Record& record) {
  if (!frequency_ || rocof_ || (record.flags & flag::bad_data) != 0) return;
  const std::pair now(record.stamp.instant, frequency_->read(record.values));
  if (!std::isfinite(now.second)) return;
  const auto last = std::exchange(last_frequency_, now);
  if (!last || last->first == now.first) return;
  const std::chrono::duration<double> span = now.first - last->first;
  slope_ =
      std::chrono::abs(span) <= slope_span_max_ ? (now.second - last->second) / span.count() : NAN;
}

std::uint16_t PmuMapping::put_record(std::uint8_t* to, const Record& record, Instant frame_time) {
  note_frequency(record);
  std::uint32_t flags = record.flags;
  std::optional<std::uint16_t> words;
  for (const Source& source : stats_) {
    const double word = source.read(record.values);
    if (!has_stat_ && word >= INT16_MIN && word <= UINT16_MAX)
      words = words.value_or(0) | static_cast<std::uint16_t>(static_cast<int>(word));
  }
  if (words) flags = c37::flags_of(*words, flags);
  std::uint16_t stat = stat_of(flags, has_stat_ || words.has_value());
  // The standard's one way to say that a value is missing is to say so of the whole PMU.
  if (!put_values(to, record.values) && (stat & c37::stat::data_error) == 0)
    stat |= c37::stat::absent;
  // An angle is true only of its own time, which is not the frame's if the rates do not fit.
  const Instant taken(record.time.time_since_epoch());
  const bool is_of_the_frame = (record.flags & flag::untimed) == 0 &&
                               taken >= frame_time - timing::same_report &&
                               taken <= frame_time + timing::same_report;
  if (has_angles_ && !is_of_the_frame) stat |= c37::stat::sorted_by_arrival;
  return stat;
}

std::uint16_t PmuMapping::put_filler(std::uint8_t* to) const {
  put_values(to, {});
  return c37::stat::absent;
}

double PmuMapping::Source::read(ByteSpan values) const {
  return values.empty() || std::isnan(scale) ? NAN : scale * number_at(&values[offset], type);
}

// With no values, every number is NaN and every bit clear.
bool PmuMapping::put_values(std::uint8_t* to, ByteSpan values) const {
  bool whole = !lacks_bits_;
  const auto put = [&](double number) {
    const bool fits = std::abs(number) <= std::numeric_limits<float>::max();
    whole = whole && fits;
    to = c37::store_big(to, fits ? static_cast<float>(number) : NAN);
  };
  for (const Phasor& phasor : phasors_) {
    const std::complex parts(phasor.first.read(values), phasor.second.read(values));
    put(phasor.polar == pmu_.polar ? parts.real() : std::abs(parts));
    put(phasor.polar ? within_a_turn(parts.imag()) : pmu_.polar ? std::arg(parts) : parts.imag());
  }
  // Every PMU has these fields. Where the sensor has no such channel, nothing is missing from it.
  for (const std::optional<Source>& source : {frequency_, rocof_}) {
    if (source || frequency_) {
      put(source ? source->read(values) : values.empty() ? NAN : slope_);
    } else {
      to = c37::store_big<float>(to, NAN);
    }
  }
  for (const Source& analog : analogs_) put(analog.read(values));
  for (const Word& word : words_) {
    std::uint16_t bits = 0;
    if (!values.empty()) {
      if (word.whole) bits = static_cast<std::uint16_t>(word.whole->read(values));
      for (const auto& [bit, source] : word.bits)
        bits |= (source.read(values) != 0 ? 1U : 0U) << bit;
    }
    to = c37::store_big(to, bits);
  }
  return whole;
}

}  // namespace freezeframe::devices
