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
  alignas(64) Column low;
  Column high;
  std::size_t count;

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

// Records of one layout of whole words, end to end, can be read a column at a time. They go to rows
// [first, end).
template <std::size_t words = value_words>
[[gnu::always_inline]] inline bool start_even_rows(const std::uint8_t* __restrict from,
                                                   const LayoutFacts& facts, std::size_t first,
                                                   std::size_t end, Hashes& hashes,
                                                   ValueColumns& values) {
  constexpr std::size_t size = words * sizeof(std::uint64_t);
  if (facts.size != size) {
    if constexpr (words > 1)
      return start_even_rows<words - 1>(from, facts, first, end, hashes, values);
    return false;
  }
  const std::uint64_t seed = facts.seed;
  for (std::size_t i = first; i < end; ++i, from += size) {
    hashes.low[i] = seed;
    hashes.high[i] = ~seed;
#pragma GCC unroll 4
    for (std::size_t word = 0; word < value_words; ++word) {
      values[word][i] = word < words ? load<std::uint64_t>(from + word * 8) : 0;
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
  if (!even || !start_even_rows(records.values.data() + offsets[0], layouts[0], 0, hashes.count,
                                hashes, values)) {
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

// Spreads streaks over columns, and hashes those whenever they are full.
class StreakDigester {  // NOLINT(*-member-init): a row is filled before it is read.
 public:
  void add(Streak streak) {
    if (streak.layout != layout_) {
      take_values();
      facts_ = facts_of(*(layout_ = streak.layout));
    }
    while (streak.count > 0) {
      const auto count = std::min<std::uint32_t>(streak.count, chunk_rows - rows_);
      spread(streak, count);
      if (rows_ == chunk_rows) hash();
      if (count == streak.count) return;
      streak = streak.part(count, streak.count);
    }
  }

  DigestSum finish() {
    hash();
    return sum_;
  }

 private:
  // Rows are set this many at a time, and the next streak writes over those that were too many.
  static constexpr std::size_t lanes = 8;
  using Lanes = std::uint64_t __attribute__((vector_size(lanes * sizeof(std::uint64_t))));
  using LooseColumn = std::array<std::uint64_t, chunk_rows + lanes>;

  void spread(const Streak& streak, std::size_t count) {
    if (streak.values != values_end_) take_values();
    values_end_ = streak.values + count * streak.values_size;
    const std::size_t first = std::exchange(rows_, rows_ + count);
    Lanes nth{0, 1, 2, 3, 4, 5, 6, 7};
    for (std::size_t row = first; row < first + count; row += lanes, nth += lanes) {
      const auto set = [row](LooseColumn& column, const Lanes& entries) {
        std::memcpy(&column[row], &entries, sizeof entries);
      };
      set(sensor_and_session_,
          Lanes{} + (raw(streak.sensor) | std::uint64_t{streak.session} << 32));
      set(logical_and_flags_, Lanes{} + (streak.logical | std::uint64_t{streak.flags} << 32));
      set(seq_, streak.seqs.first + nth * streak.seqs.step);
      set(stamp_, streak.stamps.first + nth * streak.stamps.step);
      set(time_, streak.times.first + nth * streak.times.step);
    }
    const auto add_wobble = [&](LooseColumn& column, const std::int8_t* wobble) {
      for (std::size_t i = 0; wobble != nullptr && i < count; ++i)
        column[first + i] += static_cast<std::uint64_t>(wobble[i]);
    };
    add_wobble(seq_, streak.seqs.wobble);
    add_wobble(stamp_, streak.stamps.wobble);
    add_wobble(time_, streak.times.wobble);
  }

  // Those of neighbouring streaks mostly lie end to end, and are then taken together.
  void take_values() {
    const std::size_t first = std::exchange(rows_with_values_, rows_);
    if (first == rows_) return;
    const ByteSpan from(values_end_ - (rows_ - first) * facts_.size, values_end_);
    if (start_even_rows(from.data(), facts_, first, rows_, hashes_, values_)) return;
    for (std::size_t row = first; row < rows_; ++row)
      start_row(row, from.subspan((row - first) * facts_.size), facts_, hashes_, values_);
  }

  void hash() {
    take_values();
    hashes_.count = rows_;
    absorb_rows(hashes_, plain(sensor_and_session_.data()), plain(seq_.data()),
                plain(stamp_.data()), plain(logical_and_flags_.data()), plain(time_.data()),
                values_);
    sum_ += sum_of(hashes_, [](std::size_t) { return true; });
    rows_ = rows_with_values_ = 0;
  }

  alignas(64) LooseColumn sensor_and_session_;
  LooseColumn seq_;
  LooseColumn stamp_;
  LooseColumn logical_and_flags_;
  LooseColumn time_;
  ValueColumns values_;
  Hashes hashes_;
  const Layout* layout_ = nullptr;
  LayoutFacts facts_;
  std::size_t rows_ = 0;
  std::size_t rows_with_values_ = 0;
  const std::uint8_t* values_end_ = nullptr;  // Of the other rows.
  DigestSum sum_;
};

VECTORISED DigestSum digest_batch(const BatchView& batch, Instant after, Instant through) {
  StreakDigester digester;
  for (const Sheet& sheet : batch.sheets()) {
    if (sheet.greatest() <= after || sheet.least() > through) continue;
    const bool whole = sheet.least() > after && sheet.greatest() <= through;
    for (std::size_t i = 0; i < sheet.size(); ++i)
      digester.add(whole ? sheet[i] : sheet[i].within(after, through));
  }
  return digester.finish();
}

VECTORISED DigestSum digest_streaks(std::span<const Streak> streaks) {
  StreakDigester digester;
  for (const Streak& streak : streaks) digester.add(streak);
  return digester.finish();
}

}  // namespace

DigestSum digest_of(const BatchView& batch, Instant after, Instant through) {
  return digest_batch(batch, after, through);
}

DigestSum digest_of(std::span<const Streak> streaks) { return digest_streaks(streaks); }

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
