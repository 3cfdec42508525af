#include "history/blocks/column.h"

#include <algorithm>
#include <array>

#include "base/lanes.h"
#include "base/vectorised.h"
#include "history/blocks/column_format.h"

namespace freezeframe::storage {
namespace {

using namespace packing;

using Eight = LanesOf<std::uint32_t, 8>;

// The unpacking of a frame may read so many bytes past it.
constexpr std::size_t frame_slack = sizeof(Eight) + sizeof(std::uint32_t);
using Frame = std::array<std::uint8_t, frame_size * sizeof(std::uint64_t) + frame_slack>;

template <class Words>
Words unzigzag(const Words& words) {
  return words >> 1 ^ -(words & 1);
}

Eight running_sums(const Eight& each) {
  Eight words = each;
  words += __builtin_shufflevector(words, Eight{}, 8, 0, 1, 2, 8, 4, 5, 6);
  words += __builtin_shufflevector(words, Eight{}, 8, 8, 0, 1, 8, 8, 4, 5);
  return words + __builtin_shufflevector(words, Eight{}, 8, 8, 8, 8, 3, 3, 3, 3);
}

// Turns a column's residuals into its values, in order: one at a time, or eight narrow ones.
// The arithmetic wraps round, so a narrow word gets just the low bits of each value.
template <class Word, Predictor predictor>
struct Restorer {
  Word origin = 0;
  unsigned shift = 0;
  Word level = 0;  // The last.
  Word slope = 0;

  Word operator()(std::uint64_t residual) {
    if (predictor == Predictor::least) level = residual;
    if (predictor == Predictor::previous) level += unzigzag(residual);
    if (predictor == Predictor::slope) level += slope += unzigzag(residual);
    return origin + (level << shift);
  }

  Eight operator()(const Eight& residuals) {
    Eight words = residuals;
    const auto add_up = [&](Word& last) {
      const Eight sums = running_sums(words);
      words = sums + std::exchange(last, last + sums[7]);
    };
    if (predictor != Predictor::least) words = unzigzag(words);
    if (predictor == Predictor::slope) add_up(slope);
    if (predictor != Predictor::least) add_up(level);
    return origin + (words << shift);
  }
};

// Gives a frame's values [first, last).
template <class Word, class Restore>
void unpack_some(const std::uint8_t* __restrict bytes, unsigned width, std::size_t first,
                 std::size_t last, Word* __restrict into, Restore& restore) {
  const std::uint64_t mask = width == 64 ? UINT64_MAX : (std::uint64_t{1} << width) - 1;
  const auto value_at = [&](const std::uint8_t* from, std::size_t bit) {
    return restore(load<std::uint64_t>(from + bit / 8) >> bit % 8 & mask);
  };
  if (last - first < frame_size) {
    for (std::size_t i = first; i < last; ++i) into[i] = value_at(bytes, i * width);
    return;
  }
  // Eight values take `width` whole bytes, so the two halves share their arithmetic.
#pragma GCC unroll 16
  for (std::size_t i = 0; i < frame_size; ++i)
    into[i] = value_at(bytes + i / 8 * width, i % 8 * width);
}

Eight words_at(const std::uint8_t* bytes, const Eight& places) {
  Eight words;
  std::memcpy(&words, bytes, sizeof words);
#ifdef __clang__
  Eight chosen{};
  for (int lane = 0; lane < 8; ++lane) chosen[lane] = words[places[lane]];
  return chosen;
#else
  return __builtin_shuffle(words, places);
#endif
}

// A whole frame of up to 32 bits. Each value lies within two words, which its lane picks.
template <class Restore>
void unpack_narrow(const std::uint8_t* bytes, unsigned width, std::uint32_t* into,
                   Restore& restore) {
  const Eight bits = Eight{0, 1, 2, 3, 4, 5, 6, 7} * width;
  const Eight places = bits / 32;
  const Eight skipped = bits % 32;
  const auto mask = static_cast<std::uint32_t>((std::uint64_t{1} << width) - 1);
#pragma GCC unroll 2
  for (std::size_t first = 0; first < frame_size; first += 8, bytes += width) {
    const Eight low = words_at(bytes, places) >> skipped;
    const Eight high = words_at(bytes + sizeof *into, places) << 1 << (31 - skipped);
    const Eight values = restore((low | high) & mask);
    std::memcpy(into + first, &values, sizeof values);
  }
}

// With no wider residuals, even their sums of sums within one frame fit 32 bits.
constexpr unsigned summed_width_max = 23;

// The same for wide values, such as uneven stamps: only their bases need 64 bits.
template <Predictor predictor>
void unpack_narrow(const std::uint8_t* bytes, unsigned width, std::uint64_t* __restrict into,
                   Restorer<std::uint64_t, predictor>& restore) {
  Restorer<std::uint32_t, predictor> within;
  std::array<std::uint32_t, frame_size> parts;  // NOLINT(*-member-init)
  unpack_narrow(bytes, width, parts.data(), within);
  const auto widened = [](std::uint32_t part) -> std::uint64_t {
    return static_cast<std::int32_t>(part);
  };
  const auto [origin, shift, last, slope] = restore;
  std::uint64_t level = predictor == Predictor::least ? 0 : last;
  for (std::size_t i = 0; i < frame_size; ++i) {
    level += slope;
    into[i] = origin + ((level + widened(parts[i])) << shift);
  }
  restore.level = level + widened(within.level);
  restore.slope += widened(within.slope);
}

// The frames hold values [start, count). Only those from `first` on that fit `into` are decoded.
template <class Word, class Restore>
void get_frames(codec::Reader& in, std::size_t start, std::size_t count, std::size_t first,
                std::span<Word> into, Restore restore) {
  const ByteSpan all = codec::Reader(in).take(in.left());
  const auto refuse = [&] { in.take(all.size() + 1); };
  std::size_t at = 0;
  for (Frame padded; start < count; start += frame_size) {
    if (at >= all.size()) return refuse();
    const unsigned width = all[at++];
    const std::uint8_t* bytes = all.data() + at;
    const std::size_t size = start + frame_size <= count ? frame_bytes(frame_size, width)
                                                         : frame_bytes(count - start, width);
    at += size;
    if (start >= into.size() || start + frame_size <= first) continue;
    if (at > all.size() || width > 64) return refuse();
    if (at + frame_slack > all.size()) {
      std::fill_n(std::copy_n(bytes, size, padded.begin()), frame_slack, 0);
      bytes = padded.data();
    }
    const std::size_t from = std::max(first, start) - start;
    const std::size_t to = std::min(frame_size, into.size() - start);
    if (to == frame_size &&
        width <= (sizeof(Word) == sizeof(std::uint32_t) ? 32 : summed_width_max)) {
      unpack_narrow(bytes, width, &into[start], restore);
      continue;
    }
    unpack_some(bytes, width, from, to, &into[start], restore);
  }
  in.take(at);
}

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
  if (predictor == Predictor::least)
    return get_frames(in, 0, count, first, into, Restorer<Word, Predictor::least>{origin, shift});
  Word level = 0;
  Word slope = 0;
  for (std::size_t i = 0; i < leaders(predictor); ++i) {
    slope = static_cast<Word>(next_varint(in)) - level;
    level += slope;
    if (i < into.size()) into[i] = origin + (level << shift);
  }
  if (predictor == Predictor::previous) {
    get_frames(in, 1, count, 0, into, Restorer<Word, Predictor::previous>{origin, shift, level});
  } else {
    get_frames(in, 2, count, 0, into,
               Restorer<Word, Predictor::slope>{origin, shift, level, slope});
  }
}

// A reader of its own can stay in registers. A copy of the whole of `in` would have to wait for
// the last stores to its fields.
template <class Get>
void with_own_reader(codec::Reader& in, Get get) {
  codec::Reader own(codec::Reader(in).take(in.left()));
  get(own);
  in.take(own.ok() ? in.left() - own.left() : in.left() + 1);
}

VECTORISED void get_wide(codec::Reader& in, std::size_t count, std::size_t first,
                         std::span<std::uint64_t> into) {
  with_own_reader(in, [&](codec::Reader& own) { get_words(own, count, first, into); });
}

VECTORISED void get_narrow(codec::Reader& in, std::size_t count, std::size_t first,
                           std::span<std::uint32_t> into) {
  with_own_reader(in, [&](codec::Reader& own) { get_words(own, count, first, into); });
}

}  // namespace

std::uint64_t next_varint(codec::Reader& in) {
  std::uint64_t value = 0;
#pragma GCC unroll 10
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
  if (codec::Reader(in).next<std::uint8_t>() != raw(Predictor::line)) {
    into.entries.resize(count);
    return get_wide(in, count, 0, into.entries);
  }
  into.entries.clear();
  with_own_reader(in, [&](codec::Reader& line) {
    line.take(1);
    into.first = unzigzag(next_varint(line));
    into.step = unzigzag(next_varint(line));
  });
}

}  // namespace freezeframe::storage
