#include "formats/c37/config.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/fail.h"
#include "formats/characters.h"

namespace freezeframe::formats::c37 {
namespace {

constexpr std::size_t padded_name_size = 16;
constexpr std::size_t global_id_size = 16;
constexpr std::size_t site_size = 21;  // Latitude, longitude, height, class, window and delay.
constexpr std::uint8_t current_bit = 1U << 3;

// By the low three bits of a CFG-3's phasor type.
constexpr std::array<std::string_view, 8> phases{"0", "+", "-", "", "A", "B", "C", ""};

// Past the end it gives zeros, and remembers.
class Cursor {
 public:
  Cursor(ByteSpan bytes, bool third, const std::string& encoding)
      : third(third), rest_(bytes), encoding_(encoding) {}

  ByteSpan take(std::size_t size) {
    overrun_ = overrun_ || size > rest_.size();
    if (overrun_) return {};
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }

  template <class T>
  T number() {
    const ByteSpan bytes = take(sizeof(T));
    return bytes.empty() ? T{} : load_big<T>(bytes.data());
  }

  std::string name() {
    const std::string_view text = as_text(take(third ? number<std::uint8_t>() : padded_name_size));
    return to_utf8(trim(text.substr(0, text.find('\0'))), third ? "" : encoding_).value_or("");
  }

  bool overrun() const { return overrun_; }
  std::size_t left() const { return rest_.size(); }

  const bool third;

 private:
  ByteSpan rest_;
  const std::string& encoding_;
  bool overrun_ = false;
};

// A device that has no use for a factor may leave it at zero, which would wipe out the values.
double factor_or(double unused, float stated) {
  return stated != 0 && std::isfinite(stated) ? stated : unused;
}

void parse_scales(Cursor& in, Pmu& pmu) {
  for (Pmu::Phasor& phasor : pmu.phasors) {
    const auto word = in.number<std::uint32_t>();
    if (in.third) {
      phasor.current = (word >> 8 & current_bit) != 0;
      phasor.phase = phases[word >> 8 & 7];
      phasor.scale = factor_or(pmu.float_phasors ? 1 : 0, in.number<float>());
      phasor.angle_offset = factor_or(0, in.number<float>());
    } else {
      phasor.current = word >> 24 == 1;
      if (!pmu.float_phasors) phasor.scale = (word & 0xFF'FFFF) / 1e5;
    }
  }
  for (Pmu::Analog& analog : pmu.analogs) {
    if (in.third) {
      analog.scale = factor_or(1, in.number<float>());
      analog.offset = factor_or(0, in.number<float>());
    } else {
      analog.user_factor = static_cast<std::int32_t>(in.number<std::uint32_t>() << 8) >> 8;
    }
  }
  while (pmu.normal_words.size() < pmu.words())
    pmu.normal_words.push_back(in.number<std::uint32_t>() >> 16);
}

Pmu parse_pmu(Cursor& in) {
  Pmu pmu{.station = in.name(), .id = in.number<std::uint16_t>()};
  if (in.third) in.take(global_id_size);
  const auto format = in.number<std::uint16_t>();
  pmu.polar = (format & 1) != 0;
  pmu.float_phasors = (format & 2) != 0;
  pmu.float_analogs = (format & 4) != 0;
  pmu.float_frequency = (format & 8) != 0;
  const std::size_t phasors = in.number<std::uint16_t>();
  const std::size_t analogs = in.number<std::uint16_t>();
  const std::size_t words = in.number<std::uint16_t>();
  while (pmu.phasors.size() < phasors && !in.overrun()) pmu.phasors.push_back({in.name()});
  while (pmu.analogs.size() < analogs && !in.overrun()) pmu.analogs.push_back({in.name()});
  while (pmu.bits.size() < 16 * words && !in.overrun()) pmu.bits.push_back(in.name());
  parse_scales(in, pmu);
  if (in.third) in.take(site_size);
  pmu.nominal_hertz = (in.number<std::uint16_t>() & 1) != 0 ? 50 : 60;
  pmu.change_count = in.number<std::uint16_t>();
  return pmu;
}

void append_name(Bytes& to, std::string name, bool third) {
  name.resize(third ? std::min<std::size_t>(name.size(), 255) : padded_name_size, ' ');
  if (third) to.push_back(name.size());
  to.insert(to.end(), name.begin(), name.end());
}

void append_scales(Bytes& to, const Pmu& pmu, bool third) {
  for (const Pmu::Phasor& phasor : pmu.phasors) {
    if (third) {
      const auto* known = std::ranges::find(phases, phasor.phase);
      const auto* phase = known != phases.end() ? known : std::ranges::find(phases, "");
      append_big<std::uint32_t>(to, ((phasor.current ? current_bit : 0) | (phase - phases.begin()))
                                        << 8);
      append_big<float>(to, phasor.scale);
      append_big<float>(to, phasor.angle_offset);
    } else {
      append_big<std::uint32_t>(to,
                                (phasor.current ? 1 << 24 : 0) | std::lround(phasor.scale * 1e5));
    }
  }
  for (const Pmu::Analog& analog : pmu.analogs) {
    if (third) {
      append_big<float>(to, analog.scale);
      append_big<float>(to, analog.offset);
    } else {
      append_big<std::uint32_t>(to, analog.user_factor & 0xFF'FFFF);
    }
  }
  for (std::size_t word = 0; word < pmu.words(); ++word) {
    append_big<std::uint16_t>(to, word < pmu.normal_words.size() ? pmu.normal_words[word] : 0);
    append_big<std::uint16_t>(to, 0xFFFF);  // Every bit is in use.
  }
}

void append_pmu(Bytes& to, const Pmu& pmu, bool third) {
  append_name(to, pmu.station, third);
  append_big(to, pmu.id);
  if (third) to.resize(to.size() + global_id_size);
  append_big<std::uint16_t>(to, (pmu.polar ? 1 : 0) | (pmu.float_phasors ? 2 : 0) |
                                    (pmu.float_analogs ? 4 : 0) | (pmu.float_frequency ? 8 : 0));
  for (const std::size_t count : {pmu.phasors.size(), pmu.analogs.size(), pmu.words()})
    append_big<std::uint16_t>(to, count);
  for (const Pmu::Phasor& phasor : pmu.phasors) append_name(to, phasor.name, third);
  for (const Pmu::Analog& analog : pmu.analogs) append_name(to, analog.name, third);
  for (const std::string& bit : pmu.bits) append_name(to, bit, third);
  append_scales(to, pmu, third);
  if (third) {
    // Zeros would be a place in the Atlantic. Infinity is the standard's word for an unknown one.
    const std::size_t end = to.size() + site_size;
    for (int coordinate = 0; coordinate < 3; ++coordinate) append_big<float>(to, INFINITY);
    to.resize(end);
  }
  append_big<std::uint16_t>(to, pmu.nominal_hertz == 50 ? 1 : 0);
  append_big(to, pmu.change_count);
}

}  // namespace

std::size_t Pmu::data_size() const {
  return 2 + phasors.size() * (float_phasors ? 8 : 4) + (float_frequency ? 8 : 4) +
         analogs.size() * (float_analogs ? 4 : 2) + 2 * words();
}

std::size_t StreamConfig::data_size() const {
  std::size_t size = 0;
  for (const Pmu& pmu : pmus) size += pmu.data_size();
  return size;
}

// The names are not compared, since a CFG-2 cuts them short.
bool retells(const StreamConfig& one, const StreamConfig& other) {
  const auto shape = [](const Pmu& pmu) {
    return std::tuple(pmu.id, pmu.change_count, pmu.polar, pmu.float_phasors, pmu.float_analogs,
                      pmu.float_frequency, pmu.phasors.size(), pmu.analogs.size(), pmu.words());
  };
  return one.kind != other.kind && one.data_rate == other.data_rate &&
         one.time_base == other.time_base &&
         std::ranges::equal(one.pmus, other.pmus, {}, shape, shape);
}

Result<StreamConfig> parse_config(FrameKind kind, ByteSpan body, const std::string& encoding) {
  Cursor in(body, kind == FrameKind::config3, encoding);
  StreamConfig config{kind, in.number<std::uint32_t>() & 0xFF'FFFF};
  const std::size_t count = in.number<std::uint16_t>();
  while (config.pmus.size() < count && !in.overrun()) config.pmus.push_back(parse_pmu(in));
  config.data_rate = in.number<std::int16_t>();

  const auto refuse = [&](std::string_view why) {
    return fail(ErrorCode::invalid, "its CFG-{} frame {}", in.third ? 3 : 2, why);
  };
  if (in.overrun())
    return refuse(fmt::format("ends inside PMU {} of {}", config.pmus.size(), count));
  if (in.left() > 0) return refuse(fmt::format("has {} bytes too many", in.left()));
  if (count == 0) return refuse("has no PMU");
  if (config.time_base == 0) return refuse("has a TIME_BASE of 0");
  if (config.data_size() > body_size_max)
    return refuse("describes more data than a frame can hold");
  return config;
}

Bytes body_of(const StreamConfig& config) {
  const bool third = config.kind == FrameKind::config3;
  Bytes body;
  append_big(body, config.time_base);
  append_big<std::uint16_t>(body, config.pmus.size());
  for (const Pmu& pmu : config.pmus) append_pmu(body, pmu, third);
  append_big(body, config.data_rate);
  return body;
}

void append_config(Bytes& to, const StreamConfig& config, Frame header, std::size_t fragment_size) {
  const bool third = config.kind == FrameKind::config3;
  const Bytes body = body_of(config);
  header.kind = config.kind;
  const std::size_t pieces = third ? (body.size() + fragment_size - 1) / fragment_size : 1;
  for (std::size_t i = 0; i < pieces; ++i) {
    Bytes piece;
    if (third) append_big<std::uint16_t>(piece, pieces == 1 ? 0 : i + 1 == pieces ? 0xFFFF : i + 1);
    const auto first = body.begin() + i * fragment_size;
    piece.insert(piece.end(), first, i + 1 == pieces ? body.end() : first + fragment_size);
    header.body = piece;
    append_frame(to, header);
  }
}

}  // namespace freezeframe::formats::c37
