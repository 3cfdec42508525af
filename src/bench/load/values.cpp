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

// A vector register holds a draw for each of this many records.
constexpr std::size_t lanes = 8;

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

VECTORISED void fill_circuits(const std::uint64_t* __restrict draws, std::size_t rounds,
                              std::uint8_t* __restrict into) {
  for (std::size_t row = 0; row < rounds * lanes; ++row) {
    fill_circuit(draws[row], into + row * circuit_size);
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
  const bool one_circuit = kind.channels == phases.size() && kind.blob == 0;
  const std::size_t rounds = one_circuit ? draws.size() / lanes : 0;
  fill_circuits(draws.data(), rounds, into);
  for (std::size_t row = rounds * lanes; row < draws.size(); ++row) {
    fill_values(kind, draws[row], into + row * kind.values_size());
  }
}

}  // namespace freezeframe::bench
