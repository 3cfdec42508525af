#include "bench/load/values.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/vectorised.h"
#include "bench/load/random.h"

namespace freezeframe::bench {
namespace {

// A channel is its nominal value with these low bits of the mantissa random: about 3% of noise.
// So values compress 32 / 18 = 1.8 times at best, a little less than real phasors do.
constexpr unsigned noise_bits = 18;
constexpr std::uint32_t noise_mask = (1U << noise_bits) - 1;

struct Quantity {
  const char* name;
  const char* unit;
  float nominal;
};
constexpr auto phases = std::to_array<Quantity>({{"va", "V", 7168},
                                                 {"vb", "V", 7168},
                                                 {"vc", "V", 7168},
                                                 {"ia", "A", 400},
                                                 {"ib", "A", 400},
                                                 {"ic", "A", 400}});

constexpr std::size_t circuit_size = phases.size() * sizeof(float);

// Values are made for this many records at a time.
constexpr std::size_t rows_at_once = 128;

template <std::size_t channel>
std::uint64_t channel_bits(std::uint64_t noise) {
  constexpr auto nominal = std::bit_cast<std::uint32_t>(phases[channel].nominal);
  return nominal ^ (noise >> channel % 3 * noise_bits & noise_mask);
}

// Returns the draw for whatever follows.
[[gnu::always_inline]] inline std::uint64_t fill_circuit(std::uint64_t voltages,
                                                         std::uint8_t* circuit) {
  const std::uint64_t currents = mix(voltages);
  store(circuit, channel_bits<0>(voltages) | channel_bits<1>(voltages) << 32);
  store(circuit + 8, channel_bits<2>(voltages) | channel_bits<3>(currents) << 32);
  store(circuit + 16, channel_bits<4>(currents) | channel_bits<5>(currents) << 32);
  return currents + voltages;
}

// Leaves the draws for the next circuit.
VECTORISED void fill_circuits(std::uint64_t* __restrict draws, std::size_t rows,
                              std::uint8_t* __restrict into) {
  for (std::size_t row = 0; row < rows; ++row) {
    draws[row] = fill_circuit(draws[row], into + row * circuit_size);
  }
}

}  // namespace

std::vector<Channel> channels_of(const SensorClass& kind) {
  std::vector<Channel> channels;
  for (std::size_t index = 0; index < kind.channels; ++index) {
    const Quantity& quantity = phases[index % phases.size()];
    const std::size_t circuit = index / phases.size();
    channels.push_back(
        {circuit == 0 ? quantity.name : fmt::format("{}{}", quantity.name, circuit + 1),
         field_of(ChannelType::float32), quantity.unit});
  }
  if (kind.blob > 0) channels.push_back({"blob", field_of(ChannelType::blob, kind.blob)});
  return channels;
}

void fill_values(const SensorClass& kind, std::uint64_t draw, std::uint8_t* into) {
  std::size_t left = kind.channels * sizeof(float);
  for (; left >= circuit_size; left -= circuit_size, into += circuit_size) {
    draw = fill_circuit(draw, into);
  }
  if (left > 0) {
    std::array<std::uint8_t, circuit_size> part{};
    draw = fill_circuit(draw, part.data());
    into = std::copy_n(part.data(), left, into);
  }
  for (std::size_t done = 0; done < kind.blob; done += sizeof draw) {
    const std::uint64_t word = nth(draw, done);
    std::memcpy(into + done, &word, std::min(sizeof word, kind.blob - done));
  }
}

void fill_values(const SensorClass& kind, std::span<const std::uint64_t> draws,
                 std::uint8_t* into) {
  const std::size_t size = kind.values_size();
  if (kind.blob > 0 || draws.size() > rows_at_once) {
    for (std::size_t row = 0; row < draws.size(); ++row)
      fill_values(kind, draws[row], into + row * size);
    return;
  }
  // NOLINTBEGIN(*-member-init)
  std::array<std::uint64_t, rows_at_once> next;
  std::array<std::uint8_t, rows_at_once * circuit_size> circuits;
  // NOLINTEND(*-member-init)
  std::ranges::copy(draws, next.begin());
  if (size == circuit_size) return fill_circuits(next.data(), draws.size(), into);
  for (std::size_t at = 0; at < size; at += sizeof(float)) {
    const std::size_t channel = at % circuit_size;
    if (channel == 0) fill_circuits(next.data(), draws.size(), circuits.data());
    for (std::size_t row = 0; row < draws.size(); ++row)
      std::memcpy(into + row * size + at, &circuits[row * circuit_size + channel], sizeof(float));
  }
}

}  // namespace freezeframe::bench
