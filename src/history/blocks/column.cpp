#include "history/blocks/column.h"

#include <algorithm>
#include <array>

#include "base/vectorised.h"
#include "history/blocks/column_format.h"

namespace freezeframe::storage {
namespace {

using namespace packing;

using Pairs [[gnu::vector_size(32)]] = std::uint64_t;
using Frame = std::array<std::uint8_t, (frame_size + 1) * sizeof(std::uint64_t)>;

std::uint64_t unzigzag(std::uint64_t value) { return value >> 1 ^ -(value & 1); }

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

std::uint64_t next_varint(codec::Reader& in) {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = in.next<std::uint8_t>();
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) break;
  }
  return value;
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
