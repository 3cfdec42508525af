// What the packing and the unpacking of a column agree on. docs/stored-formats.md has the
// bytes.
#pragma once

#include "base/codec.h"
#include "freezeframe/ids.h"

namespace freezeframe::storage::packing {

// Shorter frames follow a burst more closely, but each costs a byte for its width.
constexpr std::size_t frame_size = 16;

// A wider value could straddle nine bytes, so it is stored whole.
constexpr unsigned packed_width_max = 56;

enum class Predictor : std::uint8_t {
  line,      // Exact, with no frames: constants, counters and regular stamps.
  least,     // Noise around a level.
  previous,  // A value that wanders.
  slope,     // A smooth curve, such as a turning angle.
};
constexpr unsigned predictor_bits = 2;

// How many values come whole, ahead of the frames.
constexpr std::size_t leaders(Predictor predictor) {
  return raw(predictor) - raw(Predictor::least);
}

constexpr std::size_t frame_bytes(std::size_t count, std::size_t width) {
  return (count * width + 7) / 8;
}

// `next_varint`, for where a call would take the reader out of its registers.
inline std::uint64_t varint_in(codec::Reader& in) {
  std::uint64_t value = 0;
#pragma GCC unroll 10
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = in.next<std::uint8_t>();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

}  // namespace freezeframe::storage::packing
