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

using ValueColumns = std::array<Column, value_words>;

// The usual table has one layout of whole words, end to end, which can be read a column at a time.
template <std::size_t words = value_words>
[[gnu::always_inline]] inline bool start_even_rows(const std::uint8_t* __restrict from,
                                                   const LayoutFacts& facts, Hashes& hashes,
                                                   ValueColumns& values) {
  constexpr std::size_t size = words * sizeof(std::uint64_t);
  if (facts.size != size) {
    if constexpr (words > 1) return start_even_rows<words - 1>(from, facts, hashes, values);
    return false;
  }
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

void start_row(std::size_t i, ByteSpan from, const LayoutFacts& facts, Hashes& hashes,
               ValueColumns& values) {
  hashes.low[i] = facts.seed;
  hashes.high[i] = ~facts.seed;
  ValueWords words;
  get_words(from, facts, words);
  for (std::size_t word = 0; word < value_words; ++word) values[word][i] = words[word];
}

auto plain(const std::uint64_t* words) {
  return [words](std::size_t i) { return words[i]; };
}

auto pair(const auto* low, const auto* high) {
  return [low, high](std::size_t i) {
    return std::uint64_t{static_cast<std::uint32_t>(low[i])} | std::uint64_t{high[i]} << 32;
  };
}

void absorb_rows(Hashes& hashes, auto sensor_and_session, auto seq, auto stamp,
                 auto logical_and_flags, auto time, const ValueColumns& values) {
  hashes.absorb(sensor_and_session, seq);
  hashes.absorb(stamp, logical_and_flags, time);
  hashes.absorb(plain(values[0].data()), plain(values[1].data()));
  hashes.absorb(plain(values[2].data()), plain(values[3].data()));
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
  ValueColumns values;
  const std::size_t* offsets = &records.offset[first];
  const bool even = records.layouts.size() == 1 &&
                    offsets[hashes.count - 1] - offsets[0] == (hashes.count - 1) * layouts[0].size;
  if (!even || !start_even_rows(records.values.data() + offsets[0], layouts[0], hashes, values)) {
    for (std::size_t i = 0; i < hashes.count; ++i) {
      start_row(i, ByteSpan(records.values).subspan(offsets[i]), layouts[records.layout[first + i]],
                hashes, values);
    }
  }
  const auto ticks = [first](const auto& times) {
    return [times = &times[first]](std::size_t i) { return times[i].time_since_epoch().count(); };
  };
  absorb_rows(hashes, pair(&records.sensor[first], &records.session[first]),
              plain(&records.seq[first]), ticks(records.stamp),
              pair(&records.logical[first], &records.flags[first]), ticks(records.time), values);
  return sum_of(hashes, [stamp = ticks(records.stamp), after = after.time_since_epoch().count(),
                         through = through.time_since_epoch().count()](std::size_t i) {
    return (stamp(i) > after) & (stamp(i) <= through);
  });
}

VECTORISED DigestSum digest_table(const TableView& table, TimeSpan& stamps) {
  const LayoutFacts facts = facts_of(table.layout());
  std::array<Column, 7> columns;  // NOLINT(*-member-init): these are filled below.
  Hashes hashes;                  // NOLINT(*-member-init)
  ValueColumns values;
  const auto& [sensor, session, seq, stamp, logical, lead, flags] = columns;
  auto least = Duration::max().count();
  auto greatest = Duration::min().count();
  DigestSum sum;
  for (std::size_t first = 0; first < table.size(); first += chunk_rows) {
    hashes.count = std::min(chunk_rows, table.size() - first);
    for (std::size_t each = 0; each < columns.size(); ++each) {
      const TableView::Column& packed = table.columns()[each];
      if (packed.width == 0 && first > 0) continue;  // It is the same throughout.
      packed.unpack(first, std::span(columns[each].data(), hashes.count),
                    [](std::size_t, std::uint64_t entry) { return entry; });
    }
    for (std::size_t i = 0; i < hashes.count; ++i) {
      least = std::min(least, static_cast<Duration::rep>(stamp[i]));
      greatest = std::max(greatest, static_cast<Duration::rep>(stamp[i]));
    }
    const ByteSpan from = table.values().subspan(first * facts.size);
    if (!start_even_rows(from.data(), facts, hashes, values)) {
      for (std::size_t i = 0; i < hashes.count; ++i) {
        start_row(i, from.subspan(i * facts.size), facts, hashes, values);
      }
    }
    const auto time = [one = stamp.data(), other = lead.data()](std::size_t i) {
      return one[i] + other[i];
    };
    absorb_rows(hashes, pair(sensor.data(), session.data()), plain(seq.data()), plain(stamp.data()),
                pair(logical.data(), flags.data()), time, values);
    sum += sum_of(hashes, [](std::size_t) { return true; });
  }
  stamps.cover({Instant{Duration{least}}, Instant{Duration{greatest}}});
  return sum;
}

}  // namespace

DigestSum digest_of(const TableView& table, TimeSpan& stamps) {
  return digest_table(table, stamps);
}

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
