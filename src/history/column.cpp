#include "history/column.h"

#include <algorithm>
#include <array>

#include "base/vectorised.h"

namespace freezeframe::storage {
namespace {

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

using Frame = std::array<std::uint8_t, (frame_size + 1) * sizeof(std::uint64_t)>;

std::uint64_t zigzag(std::uint64_t value) { return value << 1 ^ -(value >> 63); }
std::uint64_t unzigzag(std::uint64_t value) { return value >> 1 ^ -(value & 1); }

unsigned width_of(std::uint64_t bits) {
  const unsigned width = std::bit_width(bits);
  return width > packed_width_max ? 64 : width;
}

std::size_t frame_bytes(std::size_t count, unsigned width) { return (count * width + 7) / 8; }

// How many values come whole, ahead of the frames.
std::size_t leaders(Predictor predictor) { return raw(predictor) - raw(Predictor::least); }

using Residuals = std::array<std::uint64_t, frame_size>;

// Fills the frame that starts at `first`, with zeros past `count`, and returns its width. A whole
// frame has a loop of its own, which compiles to a few instructions.
template <class Residual>
unsigned fill(Residuals& frame, std::size_t first, std::size_t count, Residual residual) {
  std::uint64_t all = 0;
  if (first + frame_size <= count) {
    for (std::size_t i = 0; i < frame_size; ++i) all |= frame[i] = residual(first + i);
  } else {
    frame = {};
    for (std::size_t i = 0; first + i < count; ++i) all |= frame[i] = residual(first + i);
  }
  return width_of(all);
}

template <class Residual>
std::size_t bits_needed(std::size_t first, std::size_t count, Residual residual) {
  std::size_t bits = 0;
  for (Residuals frame; first < count; first += frame_size) {
    bits += std::min(frame_size, count - first) * fill(frame, first, count, residual);
  }
  return bits;
}

// Eight values take `width` whole bytes. It may write up to a word past them.
void pack_eight(const std::uint64_t* values, unsigned width, std::uint8_t* to) {
  std::uint64_t pending = 0;
#pragma GCC unroll 8
  for (unsigned i = 0; i < 8; ++i) {
    const unsigned filled = i * width % 8;
    pending |= values[i] << filled;
    store(to + i * width / 8, pending);
    pending >>= (filled + width) & ~7U;
  }
}

template <class Residual>
void put_frames(Bytes& out, std::size_t first, std::size_t count, Residual residual) {
  const std::size_t start = out.size();
  out.resize(start + (count / frame_size + 1) * (1 + sizeof(Frame)));
  std::uint8_t* to = &out[start];
  for (Residuals frame; first < count; first += frame_size) {
    const unsigned width = fill(frame, first, count, residual);
    *to++ = width;
    if (width == 64) {
      store(to, frame);
    } else {
      pack_eight(frame.data(), width, to);
      pack_eight(&frame[8], width, to + width);
    }
    to += frame_bytes(std::min(frame_size, count - first), width);
  }
  out.resize(to - out.data());
}

// It may read up to a word past the frame.
void unpack(const std::uint8_t* __restrict bytes, unsigned width, std::size_t count,
            std::uint64_t* __restrict into) {
  const std::uint64_t mask = width == 64 ? UINT64_MAX : (std::uint64_t{1} << width) - 1;
  const auto value_at = [&](const std::uint8_t* from, std::size_t bit) {
    return load<std::uint64_t>(from + bit / 8) >> bit % 8 & mask;
  };
  if (count < frame_size) {
    for (std::size_t i = 0; i < count; ++i) into[i] = value_at(bytes, i * width);
    return;
  }
  // Eight values take `width` whole bytes, so the two halves share their arithmetic.
#pragma GCC unroll 8
  for (std::size_t i = 0; i < 8; ++i) {
    into[i] = value_at(bytes, i * width);
    into[i + 8] = value_at(bytes + width, i * width);
  }
}

void get_frames(codec::Reader& in, std::size_t first, std::size_t count,
                std::span<std::uint64_t> into) {
  for (; first < count && in.ok(); first += frame_size) {
    const unsigned width = std::min<unsigned>(in.next<std::uint8_t>(), 64);
    const ByteSpan bytes = in.take(frame_bytes(std::min(frame_size, count - first), width));
    if (first >= into.size()) continue;
    const std::size_t wanted = std::min(frame_size, into.size() - first);
    if (in.left() >= sizeof(std::uint64_t)) {
      unpack(bytes.data(), width, wanted, &into[first]);
    } else {
      Frame padded{};
      std::ranges::copy(bytes, padded.begin());
      unpack(padded.data(), width, wanted, &into[first]);
    }
  }
}

void put_head(Bytes& out, Predictor predictor, unsigned shift, std::uint64_t origin) {
  out.push_back(shift << predictor_bits | raw(predictor));
  put_varint(out, zigzag(origin));
}

VECTORISED void put_column(Bytes& out, std::uint64_t* __restrict values, std::size_t count) {
  const std::uint64_t first = values[0];
  const std::uint64_t step = count > 1 ? values[1] - first : 0;
  std::uint64_t bends = 0;
  for (std::size_t i = 2; i < count; ++i) bends |= (values[i] - values[i - 1]) ^ step;
  if (bends == 0) {
    put_head(out, Predictor::line, 0, first);
    put_varint(out, zigzag(step));
    return;
  }

  // Doubles that were once floats, and stamps on a grid, all end in the same bits.
  std::uint64_t least = first;
  std::uint64_t varying = 0;
  for (std::size_t i = 0; i < count; ++i) {
    least = std::min(least, values[i]);
    varying |= values[i] ^ first;
  }
  const unsigned shift = std::countr_zero(varying);
  for (std::size_t i = 0; i < count; ++i) values[i] = (values[i] - least) >> shift;

  const auto level = [&](std::size_t i) { return values[i]; };
  const auto change = [&](std::size_t i) { return zigzag(values[i] - values[i - 1]); };
  const auto bend = [&](std::size_t i) {
    return zigzag(values[i] - 2 * values[i - 1] + values[i - 2]);
  };
  const std::size_t leader_bits = std::bit_width(varying >> shift) + 4;
  const std::array costs{bits_needed(0, count, level), leader_bits + bits_needed(1, count, change),
                         2 * leader_bits + bits_needed(2, count, bend)};
  const auto predictor = static_cast<Predictor>(raw(Predictor::least) +
                                                (std::ranges::min_element(costs) - costs.begin()));
  put_head(out, predictor, shift, least);
  for (std::size_t i = 0; i < leaders(predictor); ++i) put_varint(out, values[i]);
  if (predictor == Predictor::least) put_frames(out, 0, count, level);
  if (predictor == Predictor::previous) put_frames(out, 1, count, change);
  if (predictor == Predictor::slope) put_frames(out, 2, count, bend);
}

VECTORISED void get_column(codec::Reader& in, std::size_t count, std::span<std::uint64_t> into) {
  const auto head = in.next<std::uint8_t>();
  const auto predictor = static_cast<Predictor>(head % (1U << predictor_bits));
  const unsigned shift = head >> predictor_bits;
  std::uint64_t origin = unzigzag(next_varint(in));
  if (predictor == Predictor::line) {
    const std::uint64_t step = unzigzag(next_varint(in));
    for (std::uint64_t& value : into) value = std::exchange(origin, origin + step);
    return;
  }
  for (std::size_t i = 0; i < leaders(predictor); ++i) {
    const std::uint64_t leader = next_varint(in);
    if (i < into.size()) into[i] = leader;
  }
  get_frames(in, leaders(predictor), count, into);
  if (predictor == Predictor::previous && into.size() > 1) {
    std::uint64_t value = into[0];
    for (std::uint64_t& next : into.subspan(1)) next = value += unzigzag(next);
  } else if (predictor == Predictor::slope && into.size() > 2) {
    std::uint64_t value = into[1];
    std::uint64_t slope = into[1] - into[0];
    for (std::uint64_t& next : into.subspan(2)) next = value += slope += unzigzag(next);
  }
  for (std::uint64_t& value : into) value = origin + (value << shift);
}

}  // namespace

void put_varint(Bytes& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(value | 0x80);
  out.push_back(value);
}

std::uint64_t next_varint(codec::Reader& in) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = in.next<std::uint8_t>();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

void put_packed(Bytes& out, std::span<std::uint64_t> values) {
  put_column(out, values.data(), values.size());
}

void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint64_t> into) {
  get_column(in, count, into);
}

}  // namespace freezeframe::storage
