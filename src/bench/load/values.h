// The channels of simulated sensors, and their values: noisy like real measurements, and a pure
// function of one draw for each record.
#pragma once

#include <array>
#include <bit>
#include <cstring>

#include "bench/load/scenario.h"
#include "freezeframe/catalog.h"

namespace freezeframe::bench {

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

std::vector<Channel> channels_of(const SensorClass& kind);

// Fills `kind.values_size()` bytes.
void fill_values(const SensorClass& kind, std::uint64_t draw, std::uint8_t* into);

constexpr std::size_t channels_at_once = 8;

// Fills up to that many channels, from the one numbered `first`.
//
// A channel is its nominal value with 18 low bits of the mantissa random: about 3% of noise. So
// values compress 32 / 18 = 1.8 times at best, a little less than real phasors do. Each channel's
// noise is the top of its own products of both halves of the draw.
[[gnu::always_inline]] inline void fill_channels(std::uint64_t draw, std::size_t first,
                                                 std::uint8_t* into,
                                                 std::size_t size = channels_at_once *
                                                                    sizeof(float)) {
  using Lanes = std::uint32_t __attribute__((vector_size(channels_at_once * sizeof(float))));
  constexpr unsigned noise_bits = 18;
  constexpr Lanes of_low{0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D, 0x27D4EB2F,
                         0x165667B1, 0xCC9E2D51, 0x1B873593, 0xE6546B65};
  constexpr Lanes of_high{0x7FEB352D, 0x846CA68B, 0xED5AD4BB, 0xAC4C1B51,
                          0x31848BAB, 0x2C1B3C6D, 0x297A2D39, 0xD35A2D97};
  static constexpr auto nominals = [] {
    std::array<std::uint32_t, phases.size() + channels_at_once> all{};
    for (std::size_t channel = 0; channel < all.size(); ++channel)
      all[channel] = std::bit_cast<std::uint32_t>(phases[channel % phases.size()].nominal);
    return all;
  }();
  Lanes values;
  std::memcpy(&values, &nominals[first % phases.size()], sizeof values);
  values ^= (of_low * static_cast<std::uint32_t>(draw) ^
             of_high * static_cast<std::uint32_t>(draw >> 32)) >>
            (32 - noise_bits);
  std::memcpy(into, &values, size);
}

}  // namespace freezeframe::bench
