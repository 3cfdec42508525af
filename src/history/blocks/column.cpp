#include "history/blocks/column.h"

#include <algorithm>
#include <array>

#include "base/lanes.h"
#include "base/prefetch_ahead.h"
#include "base/vectorised.h"
#include "history/blocks/column_format.h"

namespace freezeframe::storage {
namespace {

using namespace packing;

using Eight = LanesOf<std::uint32_t, 8>;
using Sixteen = LanesOf<std::uint32_t, 16>;

template <class Words>
constexpr std::size_t lanes_in = sizeof(Words) / sizeof(std::uint32_t);

constexpr std::array<std::uint32_t, frame_size> lane_numbers{0, 1, 2,  3,  4,  5,  6,  7,
                                                             8, 9, 10, 11, 12, 13, 14, 15};

// A frame with room for the bytes that are read past it.
using Frame = std::array<std::uint8_t, (frame_size + 1) * sizeof(std::uint64_t)>;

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

template <std::size_t by, std::size_t... lane>
Sixteen moved_up(const Sixteen& words, std::index_sequence<lane...> /*lanes*/) {
  return __builtin_shufflevector(Sixteen{}, words, (16 - by + lane)...);
}

Sixteen running_sums(const Sixteen& each) {
  constexpr auto lanes = std::make_index_sequence<16>();
  Sixteen words = each + moved_up<1>(each, lanes);
  words += moved_up<2>(words, lanes);
  words += moved_up<4>(words, lanes);
  return words + moved_up<8>(words, lanes);
}

// Turns a column's residuals into its values, in order: one at a time, or lanes of narrow ones.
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

  template <class Words>
  Words of_lanes(const Words& residuals) {
    Words words = residuals;
    const auto add_up = [&](Word& last) {
      const Words sums = running_sums(words);
      words = sums + std::exchange(last, last + sums[lanes_in<Words> - 1]);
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

// Each place counts round.
template <class Words>
Words words_at(const Words& words, const Words& places) {
#ifdef __clang__
  Words chosen{};
  for (std::size_t lane = 0; lane < lanes_in<Words>; ++lane)
    chosen[lane] = words[places[lane] % lanes_in<Words>];
  return chosen;
#else
  return __builtin_shuffle(words, places);
#endif
}

// A frame of up to 32 bits, which starts at `at`. Each value lies within two words, which its lane
// picks. Near the end of `all`, which must fill the lanes, they are loaded from further back.
template <class Words, class Restore>
void unpack_narrow(ByteSpan all, std::size_t at, unsigned width, std::uint32_t* into,
                   Restore& restore) {
  Words lanes;
  std::memcpy(&lanes, lane_numbers.data(), sizeof lanes);
  const auto mask = static_cast<std::uint32_t>((std::uint64_t{1} << width) - 1);
#pragma GCC unroll 2
  for (std::size_t first = 0; first < frame_size; first += lanes_in<Words>, at += width) {
    const std::size_t from = std::min(at, all.size() - sizeof(Words));
    Words words;
    std::memcpy(&words, all.data() + from, sizeof words);
    const Words bits = lanes * width + static_cast<std::uint32_t>(8 * (at - from));
    const Words low = words_at<Words>(words, bits / 32) >> bits % 32;
    const Words high = words_at<Words>(words, (bits + 31) / 32) << -bits % 32;
    const Words values = restore.template of_lanes<Words>((low | high) & mask);
    std::memcpy(into + first, &values, sizeof values);
  }
}

// With no wider residuals, even their sums of sums within one frame fit 32 bits.
constexpr unsigned summed_width_max = 23;

// The same for wide values, such as uneven stamps: only their bases need 64 bits.
template <class Words, Predictor predictor>
void unpack_narrow(ByteSpan all, std::size_t at, unsigned width, std::uint64_t* __restrict into,
                   Restorer<std::uint64_t, predictor>& restore) {
  Restorer<std::uint32_t, predictor> within;
  std::array<std::uint32_t, frame_size> parts;  // NOLINT(*-member-init)
  unpack_narrow<Words>(all, at, width, parts.data(), within);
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

// With AVX2 or later this is a masked store, and has no branch.
template <class Word>
void copy_first(const std::array<Word, frame_size>& values, std::uint32_t count,
                Word* __restrict to) {
#pragma GCC unroll 1
  for (std::size_t i = 0; i < frame_size; ++i) {
    if (lane_numbers[i] < count) to[i] = values[i];
  }
}

// A scan's pages have left the cache by the time that they are decoded, and each frame's place
// depends on the one before. What follows a column is mostly the next to be decoded.
constexpr std::size_t bytes_ahead = 2048;

// The frames hold values [start, count). Only those from `first` on that fit `into` are decoded.
template <class Words, class Word, class Restore>
void get_frames(codec::Reader& in, std::size_t start, std::size_t count, std::size_t first,
                std::span<Word> into, Restore restore) {
  constexpr unsigned narrow_max = sizeof(Word) == sizeof(std::uint32_t) ? 32 : summed_width_max;
  const ByteSpan all = codec::Reader(in).take(in.left());
  const auto refuse = [&] { in.take(all.size() + 1); };
  std::size_t at = 0;
  // Most frames are whole, narrow and wanted.
  if (first <= start && all.size() >= sizeof(Words)) {
    for (; start + frame_size <= std::min(count, into.size()) && at < all.size() &&
           all[at] <= narrow_max;
         start += frame_size) {
      prefetch_ahead(&all[at], bytes_ahead);
      const unsigned width = all[at++];
      unpack_narrow<Words>(all, at, width, &into[start], restore);
      at += frame_bytes(frame_size, width);
    }
  }
  for (Frame padded; start < count; start += frame_size) {
    if (at >= all.size()) return refuse();
    prefetch_ahead(&all[at], bytes_ahead);
    const unsigned width = all[at++];
    const std::size_t size = frame_bytes(std::min(frame_size, count - start), width);
    const std::size_t own = std::exchange(at, at + size);
    if (start >= into.size() || start + frame_size <= first) continue;
    if (at > all.size() || width > 64) return refuse();
    const std::size_t to = std::min(frame_size, into.size() - start);
    if (width <= narrow_max && all.size() >= sizeof(Words)) {
      std::array<Word, frame_size> values;  // NOLINT(*-member-init)
      unpack_narrow<Words>(all, own, width, values.data(), restore);
      copy_first(values, to, &into[start]);
      continue;
    }
    const std::uint8_t* bytes = all.data() + own;
    if (at + sizeof(std::uint64_t) > all.size()) {
      std::fill_n(std::copy_n(bytes, size, padded.begin()), sizeof(std::uint64_t), 0);
      bytes = padded.data();
    }
    unpack_some(bytes, width, std::max(first, start) - start, to, &into[start], restore);
  }
  in.take(at);
}

template <class Words, class Word>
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
    return get_frames<Words>(in, 0, count, first, into,
                             Restorer<Word, Predictor::least>{origin, shift});
  Word level = 0;
  Word slope = 0;
  for (std::size_t i = 0; i < leaders(predictor); ++i) {
    slope = static_cast<Word>(next_varint(in)) - level;
    level += slope;
    if (i < into.size()) into[i] = origin + (level << shift);
  }
  if (predictor == Predictor::previous) {
    get_frames<Words>(in, 1, count, 0, into,
                      Restorer<Word, Predictor::previous>{origin, shift, level});
  } else {
    get_frames<Words>(in, 2, count, 0, into,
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

template <class Word>
void get_in_lanes(codec::Reader& in, std::size_t count, std::size_t first, std::span<Word> into) {
  with_own_reader(in, [&](codec::Reader& own) {
    native_lanes() == 8 ? get_words<Sixteen>(own, count, first, into)
                        : get_words<Eight>(own, count, first, into);
  });
}

VECTORISED void get_wide(codec::Reader& in, std::size_t count, std::size_t first,
                         std::span<std::uint64_t> into) {
  get_in_lanes(in, count, first, into);
}

VECTORISED void get_narrow(codec::Reader& in, std::size_t count, std::size_t first,
                           std::span<std::uint32_t> into) {
  get_in_lanes(in, count, first, into);
}

}  // namespace

std::uint64_t next_varint(codec::Reader& in) { return varint_in(in); }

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
