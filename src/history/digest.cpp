#include "history/digest.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>

#include "base/vectorised.h"

// Every replica hashes every record, so the hash is one that runs down columns, eight records to
// an instruction. Calling XXH3 for each record took a third of all the time that storage used.

namespace freezeframe::storage {
namespace {

constexpr std::size_t chunk_rows = 64;

// Longer values are replaced by their XXH3.
constexpr std::size_t value_words = 4;
using ValueWords = std::array<std::uint64_t, value_words>;

using Column = std::array<std::uint64_t, chunk_rows>;

// The finaliser of SplitMix64: one-to-one, and each bit in changes half the bits out.
constexpr std::uint64_t mix(std::uint64_t word) {
  word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9;
  word = (word ^ word >> 27) * 0x94D049BB133111EB;
  return word ^ word >> 31;
}

struct LayoutFacts {
  std::uint64_t seed = 1;
  std::size_t size = 0;
  ValueWords mask{};
};

LayoutFacts facts_of(const Layout& layout) {
  LayoutFacts facts;
  for (const Field& field : layout) {
    facts.seed = mix(facts.seed + (std::uint64_t{field.size} << 8 | raw(field.type)));
    facts.size += field.size;
  }
  std::memset(facts.mask.data(), 0xFF, std::min(facts.size, sizeof facts.mask));
  return facts;
}

// `values` starts with the record's own, and may go on past them.
void get_words(ByteSpan values, const LayoutFacts& facts, ValueWords& words) {
  if (facts.size > sizeof words) {
    const XXH128_hash_t hash = XXH3_128bits(values.data(), facts.size);
    words = {hash.low64, hash.high64};
  } else if (values.size() >= sizeof words) {
    for (std::size_t i = 0; i < value_words; ++i) {
      words[i] = load<std::uint64_t>(&values[i * sizeof words[i]]) & facts.mask[i];
    }
  } else {
    words = {};
    std::ranges::copy(values.first(facts.size), reinterpret_cast<std::uint8_t*>(words.data()));
  }
}

// Two chains of 64 bits for each row, which differ in how they start.
struct Hashes {
  std::size_t count;
  Column low;
  Column high;

  // A few words in each pass stay in registers. All nine would leave the multipliers waiting.
  template <class... Word>
  void absorb(Word... word) {
    for (std::size_t i = 0; i < count; ++i) {
      std::uint64_t one = low[i];
      std::uint64_t other = high[i];
      ((one = mix(one + word(i)), other = mix(other + word(i))), ...);
      low[i] = one;
      high[i] = other;
    }
  }
};

// The usual table has one layout of whole words, end to end, which can be read a column at a time.
template <std::size_t words = value_words>
[[gnu::always_inline]] inline bool get_even_words(const Records& records, std::size_t first,
                                                  const LayoutFacts& facts, Hashes& hashes,
                                                  std::array<Column, value_words>& values) {
  constexpr std::size_t size = words * sizeof(std::uint64_t);
  if (facts.size != size) {
    if constexpr (words > 1)
      return get_even_words<words - 1>(records, first, facts, hashes, values);
    return false;
  }
  const std::size_t span = records.offset[first + hashes.count - 1] - records.offset[first];
  if (records.layouts.size() != 1 || span != (hashes.count - 1) * size) return false;
  const std::uint8_t* __restrict from = &records.values[records.offset[first]];
  for (std::size_t i = 0; i < hashes.count; ++i) {
    hashes.low[i] = facts.seed;
    hashes.high[i] = ~facts.seed;
#pragma GCC unroll 4
    for (std::size_t word = 0; word < value_words; ++word) {
      values[word][i] = word < words ? load<std::uint64_t>(from + i * size + word * 8) : 0;
    }
  }
  return true;
}

// The low halves are added in two parts, which need no carry and so can be added in vectors.
template <class Counts>
DigestSum sum_of(const Hashes& hashes, Counts counts) {
  DigestSum sum;
  std::uint64_t middle = 0;
  for (std::size_t i = 0; i < hashes.count; ++i) {
    const std::uint64_t mask = counts(i) ? UINT64_MAX : 0;
    sum.records += mask & 1;
    sum.low += hashes.low[i] & mask & UINT32_MAX;
    middle += (hashes.low[i] & mask) >> 32;
    sum.high += hashes.high[i] & mask;
  }
  return sum += {0, middle << 32, middle >> 32};
}

VECTORISED DigestSum digest_rows(const Records& records, std::size_t first,
                                 const LayoutFacts* layouts, Instant after, Instant through) {
  Hashes hashes;  // NOLINT(*-member-init): it is filled below.
  hashes.count = std::min(chunk_rows, records.size() - first);
  std::array<Column, value_words> values;
  if (!get_even_words(records, first, layouts[0], hashes, values)) {
    for (std::size_t i = 0; i < hashes.count; ++i) {
      const LayoutFacts& facts = layouts[records.layout[first + i]];
      hashes.low[i] = facts.seed;
      hashes.high[i] = ~facts.seed;
      ValueWords words;
      get_words(ByteSpan(records.values).subspan(records.offset[first + i]), facts, words);
      for (std::size_t word = 0; word < value_words; ++word) values[word][i] = words[word];
    }
  }
  const auto pair = [first](const auto& low, const auto& high) {
    return [low = &low[first], high = &high[first]](std::size_t i) {
      return static_cast<std::uint64_t>(low[i]) | std::uint64_t{high[i]} << 32;
    };
  };
  const auto ticks = [first](const auto& times) {
    return [times = &times[first]](std::size_t i) { return times[i].time_since_epoch().count(); };
  };
  const auto plain = [](const std::uint64_t* words) {
    return [words](std::size_t i) { return words[i]; };
  };
  hashes.absorb(pair(records.sensor, records.session), plain(&records.seq[first]));
  hashes.absorb(ticks(records.stamp), pair(records.logical, records.flags), ticks(records.time));
  hashes.absorb(plain(values[0].data()), plain(values[1].data()));
  hashes.absorb(plain(values[2].data()), plain(values[3].data()));
  return sum_of(hashes, [stamp = ticks(records.stamp), after = after.time_since_epoch().count(),
                         through = through.time_since_epoch().count()](std::size_t i) {
    return (stamp(i) > after) & (stamp(i) <= through);
  });
}

}  // namespace

DigestSum digest_of(const Records& records, Instant after, Instant through) {
  boost::container::small_vector<LayoutFacts, 4> layouts;
  for (const Layout& layout : records.layouts) layouts.push_back(facts_of(layout));
  const auto counts = [&](Instant stamp) { return stamp > after && stamp <= through; };
  DigestSum digest;
  for (std::size_t first = 0; first < records.size(); first += chunk_rows) {
    const std::span stamps(&records.stamp[first], std::min(chunk_rows, records.size() - first));
    if (std::ranges::none_of(stamps, counts)) continue;
    digest += digest_rows(records, first, layouts.data(), after, through);
  }
  return digest;
}

}  // namespace freezeframe::storage
