#include "formats/c37/data.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <complex>

#include "base/bytes.h"
#include "formats/recording.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::size_t factors_size_max = 1000;  // What a tag has room for.
constexpr std::int16_t filler = INT16_MIN;      // Stands for a reading that a concentrator lacks.

bool is_verbatim(const Pmu& pmu, const Pmu::Phasor& phasor) {
  return pmu.float_phasors && phasor.scale == 1 && phasor.angle_offset == 0;
}

bool is_verbatim(const Pmu& pmu, const Pmu::Analog& analog) {
  return pmu.float_analogs && analog.scale == 1 && analog.offset == 0;
}

class Transfer {
 public:
  Transfer(const std::uint8_t* from, std::uint8_t* to) : from_(from), to_(to) {}

  template <class T>
  T take() {
    return load_big<T>(std::exchange(from_, from_ + sizeof(T)));
  }

  template <class T>
  void put(T value) {
    store(std::exchange(to_, to_ + sizeof value), value);
  }

  void copy_float() { put(take<std::uint32_t>()); }

  double take_number(bool is_float) {
    if (is_float) return take<float>();
    const auto number = take<std::int16_t>();
    return number == filler ? NAN : static_cast<double>(number);
  }

  void convert_phasor(const Pmu& pmu, const Pmu::Phasor& phasor) {
    const bool unsigned_magnitude = pmu.polar && !pmu.float_phasors;
    std::complex<double> parts(unsigned_magnitude ? take<std::uint16_t>()
                                                  : take_number(pmu.float_phasors));
    parts.imag(take_number(pmu.float_phasors));
    if (unsigned_magnitude) {
      // 0x8000 is a fair magnitude, so only the angle can mark a filler.
      parts = {std::isnan(parts.imag()) ? NAN : parts.real(), parts.imag() / 1e4};
    }
    const double scale = phasor.scale != 0 ? phasor.scale : NAN;
    if (pmu.polar) {
      parts = {parts.real() * scale, parts.imag() - phasor.angle_offset};
    } else {
      parts *= scale;
      if (phasor.angle_offset != 0) parts *= std::polar(1.0, -phasor.angle_offset);
    }
    put(parts.real());
    put(parts.imag());
  }

 private:
  const std::uint8_t* from_;
  std::uint8_t* to_;
};

}  // namespace

bool has_scales_of_config3(const Pmu& pmu) {
  const auto phasor_has = [&](const Pmu::Phasor& phasor) {
    return phasor.angle_offset != 0 || (pmu.float_phasors && phasor.scale != 1);
  };
  const auto analog_has = [&](const Pmu::Analog& analog) { return !is_verbatim(pmu, analog); };
  return std::ranges::any_of(pmu.phasors, phasor_has) ||
         std::ranges::any_of(pmu.analogs, analog_has);
}

bool give_same_values(const Pmu& third, const Pmu& second) {
  const auto same_phasor = [&](const Pmu::Phasor& one, const Pmu::Phasor& other) {
    const double slack = third.float_phasors ? 0 : 1e-5 + 1e-6 * other.scale;
    return std::abs(one.scale - other.scale) <= slack && one.angle_offset == other.angle_offset;
  };
  const auto same_analog = [](const Pmu::Analog& one, const Pmu::Analog& other) {
    return one.scale == other.scale && one.offset == other.offset;
  };
  return std::ranges::equal(third.phasors, second.phasors, same_phasor) &&
         std::ranges::equal(third.analogs, second.analogs, same_analog);
}

std::string factors_of(const Pmu& pmu) {
  std::string factors;
  for (const Pmu::Phasor& phasor : pmu.phasors) {
    if (pmu.float_phasors || factors.size() > factors_size_max) break;
    factors += fmt::format("{}{:.6g}", factors.empty() ? "" : " ", phasor.scale);
  }
  return factors;
}

void tag_config3(SensorSpec& sensor, const Pmu& third, const Pmu* second) {
  if (has_scales_of_config3(third)) return;
  if (second != nullptr && !give_same_values(third, *second))
    sensor.tags.push_back({std::string(scales_tag), std::string(scales_of_config3)});
  if (std::string factors = factors_of(third); second == nullptr && !factors.empty())
    sensor.tags.push_back({std::string(factors_tag), std::move(factors)});
}

SensorSpec sensor_of(const Pmu& pmu, const StreamConfig& config) {
  SensorSpec sensor{pmu.station.empty() ? fmt::format("pmu-{}", pmu.id) : pmu.station};
  sensor.tags = {{"idcode", std::to_string(pmu.id)},
                 {"nominal_hz", std::to_string(pmu.nominal_hertz)}};
  if (config.kind == FrameKind::config3 ? has_scales_of_config3(pmu)
                                        : !pmu.float_analogs && !pmu.analogs.empty()) {
    sensor.tags.push_back(
        {std::string(scales_tag),
         std::string(config.kind == FrameKind::config3 ? scales_of_config3 : "CFG-2")});
  }
  sensor.timing.rate = config.rate();
  sensor.installation = {pmu.station, std::to_string(pmu.id),
                         static_cast<double>(pmu.nominal_hertz)};
  const auto add = [&](std::string name, bool verbatim, const char* unit) {
    sensor.channels.push_back(
        {std::move(name), field_of(verbatim ? ChannelType::float32 : ChannelType::float64), unit});
  };
  std::vector<Channel> stems;
  stems.reserve(pmu.phasors.size());
  for (const Pmu::Phasor& phasor : pmu.phasors) stems.push_back({phasor.name});
  make_names_distinct(stems);
  for (std::size_t i = 0; i < stems.size(); ++i) {
    const char* unit = pmu.phasors[i].current ? "A" : "V";
    const bool verbatim = is_verbatim(pmu, pmu.phasors[i]);
    add(stems[i].name + (pmu.polar ? ".mag" : ".re"), verbatim, unit);
    add(stems[i].name + (pmu.polar ? ".angle" : ".im"), verbatim, pmu.polar ? "rad" : unit);
    for (Channel& part : std::span(sensor.channels).last(2)) part.phase = pmu.phasors[i].phase;
  }
  add("frequency", pmu.float_frequency, "Hz");
  add("rocof", pmu.float_frequency, "Hz/s");
  for (const Pmu::Analog& analog : pmu.analogs) add(analog.name, is_verbatim(pmu, analog), "");
  for (std::size_t i = 0; i < pmu.bits.size(); ++i) {
    if (i % 16 == 0)
      sensor.channels.push_back(
          {fmt::format("digital{}", i / 16 + 1), field_of(ChannelType::uint16)});
    if (pmu.bits[i].empty()) continue;
    sensor.channels.push_back({pmu.bits[i], field_of(ChannelType::boolean)});
    sensor.channels.back().bit = i % 16;
    if (i / 16 < pmu.normal_words.size())
      sensor.channels.back().normal_state = (pmu.normal_words[i / 16] >> i % 16 & 1) != 0;
  }
  make_names_distinct(sensor.channels);
  return sensor;
}

std::uint16_t decode(const Pmu& pmu, const std::uint8_t* from, std::uint8_t* to) {
  Transfer transfer(from, to);
  const auto word = transfer.take<std::uint16_t>();
  for (const Pmu::Phasor& phasor : pmu.phasors) {
    if (is_verbatim(pmu, phasor)) {
      transfer.copy_float();
      transfer.copy_float();
    } else {
      transfer.convert_phasor(pmu, phasor);
    }
  }
  if (pmu.float_frequency) {
    transfer.copy_float();
    transfer.copy_float();
  } else {
    transfer.put((pmu.nominal_hertz * 1000 + transfer.take_number(false)) / 1000);
    transfer.put(transfer.take_number(false) / 100);
  }
  for (const Pmu::Analog& analog : pmu.analogs) {
    if (is_verbatim(pmu, analog)) {
      transfer.copy_float();
    } else {
      transfer.put(transfer.take_number(pmu.float_analogs) * analog.scale + analog.offset);
    }
  }
  for (std::size_t first = 0; first < pmu.bits.size(); first += 16) {
    const auto bits = transfer.take<std::uint16_t>();
    transfer.put(bits);
    for (unsigned bit = 0; bit < 16; ++bit) {
      if (!pmu.bits[first + bit].empty()) transfer.put<std::uint8_t>(bits >> bit & 1);
    }
  }
  return word;
}

FrameTime time_of(const Frame& frame, std::uint32_t time_base) {
  std::int64_t second = frame.second;
  std::uint32_t flags = flags_of_clock(frame.quality & quality::clock_unlocked);
  // Some devices give the leap second the next second's number, and say that it is still pending.
  // Others give it the last second's, and say that it has occurred.
  const unsigned leap =
      frame.quality & (quality::leap_deletes | quality::leap_occurred | quality::leap_pending);
  if (leap == quality::leap_pending && may_follow_leap_second(std::chrono::seconds(second))) {
    --second;
    flags |= flag::leap_second;
  } else if ((leap & ~quality::leap_pending) == quality::leap_occurred &&
             may_follow_leap_second(std::chrono::seconds(second + 1))) {
    flags |= flag::leap_second;
  }
  const std::int64_t nanos =
      (frame.fraction * std::int64_t{1'000'000'000} + time_base / 2) / time_base;
  return {SensorTime(std::chrono::seconds(second) + Duration(nanos)), flags};
}

std::uint32_t flags_of(std::uint16_t word, std::uint32_t time_flags) {
  // A frame's time quality may be a concentrator's, so the PMU's own bound prevails. Its codes run
  // from 1, for 100 ns, to 6, for 10 ms.
  const unsigned error = (word & stat::time_error) >> stat::time_error_shift;
  const bool unlocked = (word & stat::sync_lost) != 0 || (time_flags & flag::unlocked) != 0;
  if (unlocked && error >= 1 && error <= 6)
    time_flags = (time_flags & ~flag::clock_quality_mask) | flags_of_clock(error + 2);
  return time_flags | std::uint32_t{word} << flag::device_shift |
         ((word & stat::data_error) != 0 ? flag::bad_data : 0) |
         ((word & stat::sync_lost) != 0 ? flag::unlocked : 0) |
         ((word & stat::trigger) != 0 ? flag::trigger : 0);
}

}  // namespace freezeframe::formats::c37
