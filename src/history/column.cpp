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

// Values that lie within so many bits of each other are worked on in 32. Their second differences
// take two bits more, and two of those must still be packed as one.
constexpr unsigned narrow_width_max = packed_width_max / 2 - 2;

enum class Predictor : std::uint8_t {
  line,      // Exact, with no frames: constants, counters and regular stamps.
  least,     // Noise around a level.
  previous,  // A value that wanders.
  slope,     // A smooth curve, such as a turning angle.
};
constexpr unsigned predictor_bits = 2;

using Pairs [[gnu::vector_size(32)]] = std::uint64_t;
using Frame = std::array<std::uint8_t, (frame_size + 1) * sizeof(std::uint64_t)>;

template <class Word>
Word zigzag(Word value) {
  return value << 1 ^ -(value >> (8 * sizeof value - 1));
}
std::uint64_t unzigzag(std::uint64_t value) { return value >> 1 ^ -(value & 1); }

unsigned width_of(std::uint64_t bits) {
  const unsigned width = std::bit_width(bits);
  return width > packed_width_max ? 64 : width;
}

std::size_t frame_bytes(std::size_t count, unsigned width) { return (count * width + 7) / 8; }

// How many values come whole, ahead of the frames.
std::size_t leaders(Predictor predictor) { return raw(predictor) - raw(Predictor::least); }

template <class Word>
using Residuals = std::array<Word, frame_size>;

// The frame that starts at `first`, with zeros past `count`. It has no branch, and so compiles to a
// few vector instructions.
template <class Word, class Residual>
Residuals<Word> frame_at(std::size_t first, std::size_t count, Residual residual) {
  const auto left = static_cast<std::make_signed_t<Word>>(count - first);
  Residuals<Word> frame;
#pragma GCC unroll 1
  for (std::make_signed_t<Word> i = 0; i < int{frame_size}; ++i) {
    frame[i] = residual(first + i) & (i < left ? ~Word{0} : 0);
  }
  return frame;
}

// It also notes the width of each frame.
template <class Word, class Residual>
std::size_t bits_needed(std::size_t first, std::size_t count, Residual residual,
                        std::uint8_t* widths) {
  std::size_t bits = 0;
  unsigned width = 0;
  for (; first < count; first += frame_size) {
    Word all = 0;
#pragma GCC unroll 1
    for (const Word each : frame_at<Word>(first, count, residual)) all |= each;
    *widths++ = width = width_of(all);
    bits += width;
  }
  return bits * frame_size - (first - count) * width;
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

void pack(const Residuals<std::uint64_t>& frame, unsigned width, std::uint8_t* to) {
  if (width == 64) return store(to, frame);
  pack_eight(frame.data(), width, to);
  pack_eight(&frame[8], width, to + width);
}

// Neighbours are joined in pairs. Each pair is then moved to its place in its first byte, above the
// last bits of the pair before it. All that is done for four pairs at once.
void pack(const Residuals<std::uint32_t>& frame, unsigned width, std::uint8_t* to) {
  const Pairs starts = Pairs{0, 2, 4, 6} * width;
  const Pairs filled = starts % 8;
#pragma GCC unroll 2
  for (std::size_t first = 0; first < frame_size; first += 8, to += width) {
    Pairs pairs;
    std::memcpy(&pairs, &frame[first], sizeof pairs);
    pairs = (pairs & UINT32_MAX) | pairs >> 32 << width;
    if (width <= 8) {
      pairs <<= starts;
      store(to, pairs[0] | pairs[1] | pairs[2] | pairs[3]);
      continue;
    }
    const Pairs words =
        pairs << filled | __builtin_shufflevector(pairs, pairs, 0, 0, 1, 2) >> (2 * width - filled);
#pragma GCC unroll 4
    for (unsigned i = 0; i < 4; ++i) store<std::uint64_t>(to + i * width / 4, words[i]);
  }
}

template <class Word, class Residual>
std::uint8_t* put_frames(std::uint8_t* to, std::size_t first, std::size_t count, Residual residual,
                         const std::uint8_t* widths) {
  for (; first < count; first += frame_size) {
    const unsigned width = *to++ = *widths++;
    pack(frame_at<Word>(first, count, residual), width, to);
    to += frame_bytes(std::min(frame_size, count - first), width);
  }
  return to;
}

// These two may read up to a word past the frame. This gives its values [first, last).
template <class Word, class Undo>
void unpack_some(const std::uint8_t* __restrict bytes, unsigned width, std::size_t first,
                 std::size_t last, Word* __restrict into, Undo undo) {
  const std::uint64_t mask = width == 64 ? UINT64_MAX : (std::uint64_t{1} << width) - 1;
  const auto value_at = [&](const std::uint8_t* from, std::size_t bit) {
    return static_cast<Word>(undo(load<std::uint64_t>(from + bit / 8) >> bit % 8 & mask));
  };
  if (last - first < frame_size) {
    for (std::size_t i = first; i < last; ++i) into[i] = value_at(bytes, i * width);
    return;
  }
  // Eight values take `width` whole bytes, so the two halves share their arithmetic.
#pragma GCC unroll 8
  for (std::size_t i = 0; i < 8; ++i) {
    into[i] = value_at(bytes, i * width);
    into[i + 8] = value_at(bytes + width, i * width);
  }
}

// A whole frame of narrow values, four pairs at once.
void unpack_pairs(const std::uint8_t* bytes, unsigned width, bool zigzagged, std::uint32_t* into) {
  using Eight [[gnu::vector_size(32)]] = std::uint32_t;
  const Pairs skipped = Pairs{0, 2, 4, 6} * width % 8;
#pragma GCC unroll 2
  for (std::size_t first = 0; first < frame_size; first += 8, bytes += width) {
    const auto word = [=](unsigned i) { return load<std::uint64_t>(bytes + i * width / 4); };
    Pairs pairs = Pairs{word(0), word(1), word(2), word(3)} >> skipped;
    pairs = (pairs & UINT32_MAX) | pairs >> width << 32;
    Eight values;
    std::memcpy(&values, &pairs, sizeof values);
    values &= (1U << width) - 1;
    if (zigzagged) values = values >> 1 ^ -(values & 1);
    std::memcpy(into + first, &values, sizeof values);
  }
}

// The frames hold values [start, count). Only those from `first` on that fit `into` are decoded.
template <bool zigzagged, class Word>
void get_frames(codec::Reader& in, std::size_t start, std::size_t count, std::size_t first,
                std::span<Word> into) {
  const auto undo = [](std::uint64_t value) { return zigzagged ? unzigzag(value) : value; };
  for (Frame padded; start < count && in.ok(); start += frame_size) {
    const unsigned width = std::min<unsigned>(in.next<std::uint8_t>(), 64);
    ByteSpan bytes = in.take(frame_bytes(std::min(frame_size, count - start), width));
    if (start >= into.size() || start + frame_size <= first) continue;
    if (in.left() < sizeof(std::uint64_t)) {
      padded = {};
      std::ranges::copy(bytes, padded.begin());
      bytes = padded;
    }
    const std::size_t from = std::max(first, start) - start;
    const std::size_t to = std::min(frame_size, into.size() - start);
    if constexpr (std::is_same_v<Word, std::uint32_t>) {
      if (to == frame_size && 2 * width <= packed_width_max) {
        unpack_pairs(bytes.data(), width, zigzagged, &into[start]);
        continue;
      }
    }
    unpack_some(bytes.data(), width, from, to, &into[start], undo);
  }
}

std::uint8_t* put_head(std::uint8_t* to, Predictor predictor, unsigned shift,
                       std::uint64_t origin) {
  *to = shift << predictor_bits | raw(predictor);
  return put_varint(to + 1, zigzag(origin));
}

std::uint8_t* put_line(std::uint8_t* to, std::uint64_t first, std::uint64_t step) {
  return put_varint(put_head(to, Predictor::line, 0, first), zigzag(step));
}

// Each value is `least` plus its level, shifted.
struct Scale {
  std::uint64_t least = 0;
  unsigned shift = 0;
  std::size_t leader_bits = 0;
};

// `levels` can be read for a frame past its end. `widths` is room for three bytes a frame.
template <class Word>
std::uint8_t* put_levels(std::uint8_t* to, const std::uint8_t* __restrict levels, std::size_t count,
                         const Scale& scale, std::uint8_t* __restrict widths) {
  const auto level = [=](std::size_t i) { return load<Word>(levels + i * sizeof(Word)); };
  const auto change = [=](std::size_t i) { return zigzag<Word>(level(i) - level(i - 1)); };
  const auto bend = [=](std::size_t i) {
    return zigzag<Word>(level(i) - 2 * level(i - 1) + level(i - 2));
  };
  const std::size_t frames = count / frame_size + 1;
  const std::size_t of_levels = bits_needed<Word>(0, count, level, widths);
  const std::size_t of_changes = bits_needed<Word>(1, count, change, widths + frames);
  // Differences make noise wider, and second differences wider still.
  const std::size_t of_bends =
      of_changes > of_levels ? of_changes : bits_needed<Word>(2, count, bend, widths + 2 * frames);
  const std::array costs{of_levels, scale.leader_bits + of_changes,
                         2 * scale.leader_bits + of_bends};
  const auto predictor = static_cast<Predictor>(raw(Predictor::least) +
                                                (std::ranges::min_element(costs) - costs.begin()));
  to = put_head(to, predictor, scale.shift, scale.least);
  for (std::size_t i = 0; i < leaders(predictor); ++i) to = put_varint(to, level(i));
  if (predictor == Predictor::least) return put_frames<Word>(to, 0, count, level, widths);
  if (predictor == Predictor::previous)
    return put_frames<Word>(to, 1, count, change, widths + frames);
  return put_frames<Word>(to, 2, count, bend, widths + 2 * frames);
}

template <class Bits>
std::uint8_t* put_values(std::uint8_t* to, const std::uint8_t* __restrict values, std::size_t count,
                         std::uint8_t* __restrict levels) {
  const auto value = [=](std::size_t i) { return load<Bits>(values + i * sizeof(Bits)); };
  const Bits first = value(0);
  Bits least = first;
  Bits greatest = first;
  Bits varying = 0;
  for (std::size_t i = 1; i < count; ++i) {
    least = std::min(least, value(i));
    greatest = std::max(greatest, value(i));
    varying |= value(i) ^ first;
  }
  if (varying == 0) return put_line(to, first, 0);
  const auto step_to = [=](std::size_t i) { return std::uint64_t{value(i)} - value(i - 1); };
  std::size_t straight = 2;
  while (straight < count && step_to(straight) == step_to(1)) ++straight;
  if (straight == count) return put_line(to, first, step_to(1));

  // Doubles that were once floats, and stamps on a grid, all end in the same bits.
  const unsigned shift = std::countr_zero(varying);
  const Scale scale{least, shift, std::size_t{4} + std::bit_width(std::uint64_t{varying} >> shift)};
  const auto put_as = [&]<class Word>(Word) {
    for (std::size_t i = 0; i < count; ++i) {
      store(levels + i * sizeof(Word), static_cast<Word>((value(i) - least) >> shift));
    }
    return put_levels<Word>(to, levels, count, scale, levels + (count + frame_size) * sizeof(Word));
  };
  const bool is_narrow = (std::uint64_t{greatest} - least) >> shift >> narrow_width_max == 0;
  return is_narrow ? put_as(std::uint32_t{}) : put_as(std::uint64_t{});
}

VECTORISED std::uint8_t* put_column(std::uint8_t* to, const Field& field,
                                    const std::uint8_t* values, std::size_t count,
                                    std::uint8_t* levels) {
  with_bits_of(field, [&]<class Bits>(Bits) { to = put_values<Bits>(to, values, count, levels); });
  return to;
}

// The arithmetic wraps round, so a narrow word gets just the low bits of each value.
template <class Word>
void get_words(codec::Reader& in, std::size_t count, std::size_t first, std::span<Word> into) {
  const auto head = in.next<std::uint8_t>();
  const auto predictor = static_cast<Predictor>(head % (1U << predictor_bits));
  const unsigned shift = (head >> predictor_bits) % (8 * sizeof(Word));
  auto origin = static_cast<Word>(unzigzag(next_varint(in)));
  if (predictor == Predictor::line) {
    const auto step = static_cast<Word>(unzigzag(next_varint(in)));
    origin += first * step;
    for (Word& value : into.subspan(first)) value = std::exchange(origin, origin + step);
    return;
  }
  for (std::size_t i = 0; i < leaders(predictor); ++i) {
    const std::uint64_t leader = next_varint(in);
    if (i < into.size()) into[i] = leader;
  }
  if (predictor == Predictor::least) {
    get_frames<false>(in, 0, count, first, into);
  } else {
    get_frames<true>(in, leaders(predictor), count, 0, into);
  }
  if (predictor == Predictor::previous && into.size() > 1) {
    Word value = into[0];
    for (Word& next : into.subspan(1)) next = value += next;
  } else if (predictor == Predictor::slope && into.size() > 2) {
    Word value = into[1];
    Word slope = into[1] - into[0];
    for (Word& next : into.subspan(2)) next = value += slope += next;
  }
  for (Word& value : into.subspan(first)) value = origin + (value << shift);
}

// A copy of the reader can stay in registers.
VECTORISED void get_wide(codec::Reader& in, std::size_t count, std::size_t first,
                         std::span<std::uint64_t> into) {
  codec::Reader own = in;
  get_words(own, count, first, into);
  in = own;
}

VECTORISED void get_narrow(codec::Reader& in, std::size_t count, std::size_t first,
                           std::span<std::uint32_t> into) {
  codec::Reader own = in;
  get_words(own, count, first, into);
  in = own;
}

}  // namespace

std::uint8_t* put_varint(std::uint8_t* to, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) *to++ = value | 0x80;
  *to = value;
  return to + 1;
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

std::uint8_t* ColumnPacker::put(std::uint8_t* to, const Column& column, std::size_t count) {
  if (column.is_line()) return put_line(to, column.first, count > 1 ? column.step : 0);
  return put(to, {ChannelType::int64, sizeof(std::uint64_t)},
             reinterpret_cast<const std::uint8_t*>(column.entries.data()), count);
}

std::uint8_t* ColumnPacker::put(std::uint8_t* to, const Field& field, const std::uint8_t* values,
                                std::size_t count) {
  const std::size_t room = (count + frame_size) * (sizeof(std::uint64_t) + 1);
  if (levels_.size() < room) levels_.resize(room);
  return put_column(to, field, values, count, levels_.data());
}

void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint64_t> into,
                std::size_t first) {
  get_wide(in, count, first, into);
}

void get_packed(codec::Reader& in, std::size_t count, std::span<std::uint32_t> into,
                std::size_t first) {
  get_narrow(in, count, first, into);
}

[[gnu::flatten]] void get_packed(codec::Reader& in, std::size_t count, Column& into) {
  codec::Reader line = in;
  if (line.next<std::uint8_t>() != raw(Predictor::line)) {
    into.entries.resize(count);
    return get_wide(in, count, 0, into.entries);
  }
  into.entries.clear();
  into.first = unzigzag(next_varint(line));
  into.step = unzigzag(next_varint(line));
  in = line;
}

}  // namespace freezeframe::storage
