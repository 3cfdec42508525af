#include "history/digest.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/lanes.h"
#include "base/vectorised.h"
#include "history/blocks/prefetch.h"
#include "history/blocks/run.h"

// Every replica hashes every record, so the hash is one that runs down columns, eight records to
// an instruction. Calling XXH3 for each record took a third of all the time that storage used.

namespace freezeframe::storage {
namespace {

constexpr std::size_t chunk_rows = 64;

// A batch has mostly left the cache by the time that it is hashed.
constexpr std::size_t values_ahead = 1024;
constexpr std::size_t usual_values_size = 192;  // Of a streak.

// Longer values are replaced by their XXH3.
constexpr std::size_t value_words = 4;
using ValueWords = std::array<std::uint64_t, value_words>;

template <class Word>
void multiply(Word& word, std::uint64_t factor) {
  word *= factor;
}

// Only where VECTORISED makes the code that these are inlined into.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__) && \
    !defined(__SANITIZE_ADDRESS__)
// On Intel's recent cores this instruction also waits for the old value of its result's register.
// The compiler would give all chains the same one, and so make them wait for each other.
[[gnu::target("arch=x86-64-v4")]] inline void multiply(LanesOf<std::uint64_t, 8>& word,
                                                       std::uint64_t factor) {
  asm("vpmullq %1, %0, %0" : "+v"(word) : "v"(LanesOf<std::uint64_t, 8>{} + factor));
}

// AVX2 has no such instruction. This takes six, where the compiler takes seven.
[[gnu::target("arch=x86-64-v3")]] inline void multiply(LanesOf<std::uint64_t, 4>& word,
                                                       std::uint64_t factor) {
  using Whole = LanesOf<std::uint64_t, 4>;
  using Halves = LanesOf<std::uint32_t, 8>;
  const auto crossed = Whole(Halves(word) * Halves(Whole{} + std::rotl(factor, 32)));
  asm("vpmuludq %1, %0, %0" : "+x"(word) : "x"(Whole{} + factor));
  word += (crossed << 32) + (crossed & ~std::uint64_t{UINT32_MAX});
}
#endif

// The finaliser of SplitMix64: one-to-one, and each bit in changes half the bits out. Several words
// go step by step, so that the processor always has work that need not wait.
template <class... Words>
void mix(Words&... words) {
  (multiply(words ^= words >> 30, 0xBF58476D1CE4E5B9), ...);
  (multiply(words ^= words >> 27, 0x94D049BB133111EB), ...);
  ((words ^= words >> 31), ...);
}

struct LayoutFacts {
  std::uint64_t seed = 1;
  std::size_t size = 0;
  ValueWords mask{};
};

LayoutFacts facts_of(const Layout& layout) {
  LayoutFacts facts;
  for (const Field& field : layout) {
    mix(facts.seed += std::uint64_t{field.size} << 8 | raw(field.type));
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

// The low halves are added in two parts, which need no carry.
template <std::size_t lanes>
struct LaneSums {
  using Lanes = LanesOf<std::uint64_t, lanes>;

  Lanes records{};
  Lanes bottom{};
  Lanes middle{};
  Lanes top{};

  void add(const Lanes& low, const Lanes& high, const Lanes& mask) {
    records -= mask;
    bottom += low & mask & UINT32_MAX;
    middle += (low & mask) >> 32;
    top += high & mask;
  }

  DigestSum total() const {
    const auto all = [](const Lanes& parts) {
      std::uint64_t sum = 0;
      for (std::size_t lane = 0; lane < lanes; ++lane) sum += parts[lane];
      return sum;
    };
    DigestSum sum{all(records), all(bottom), all(top)};
    return sum += {0, all(middle) << 32, all(middle) >> 32};
  }
};

// Spreads records over columns, and hashes those whenever they are full.
template <std::size_t lanes>
class Digester {  // NOLINT(*-member-init): a row is filled before it counts.
 public:
  void add(Streak streak) {
    while (streak.count > 0) {
      const auto count = std::min<std::uint32_t>(streak.count, chunk_rows - rows_);
      spread(streak, count);
      if (streak.values != nullptr) prefetch_bytes(streak.values + values_ahead, usual_values_size);
      add_values(streak.layout, streak.values, count);
      if (count == streak.count) return;
      streak = streak.part(count, streak.count);
    }
  }

  // Rows [first, end), which have one layout.
  void add(const Records& records, std::size_t first, std::size_t end) {
    while (first < end) {
      const std::size_t count = std::min(end - first, chunk_rows - rows_);
      const auto set = [&](Word word, auto entry) {
        std::uint64_t* __restrict to = &columns_[word][rows_];
        for (std::size_t i = 0; i < count; ++i) to[i] = entry(first + i);
      };
      const auto ticks = [](const auto& times) {
        return [at = times.data()](std::size_t row) { return at[row].time_since_epoch().count(); };
      };
      const auto pairs = [](const auto& low, const auto& high) {
        return [low = low.data(), high = high.data()](std::size_t row) {
          return pair(low[row], high[row]);
        };
      };
      set(sensor_and_session, pairs(records.sensor, records.session));
      set(seq, [seqs = records.seq.data()](std::size_t row) { return seqs[row]; });
      set(stamp, ticks(records.stamp));
      set(logical_and_flags, pairs(records.logical, records.flags));
      set(time, ticks(records.time));
      add_values(&records.layouts[records.layout[first]], records.values_of(first).data(), count);
      first += count;
    }
  }

  // It must be all that is added.
  void add(const RunColumns& run) {
    facts_ = facts_of(*run.layout);
    // A run mostly has one session, and then all its chains start alike.
    const bool one_start = run.sessions.is_constant();
    Start start{Lanes{} + facts_.seed, Lanes{} + ~facts_.seed, sensor_and_session};
    if (one_start) {
      std::uint64_t low = facts_.seed;
      std::uint64_t high = ~low;
      mix(low += pair(run.sensor, run.sessions.first),
          high += pair(run.sensor, run.sessions.first));
      start = {Lanes{} + low, Lanes{} + high, seq};
    }
    for (std::size_t first = run.first_own(); first < run.count; first += chunk_rows) {
      rows_ = std::min(run.count - first, chunk_rows);
      if (!one_start) spread(sensor_and_session, Column{raw(run.sensor)}, run.sessions, 32, first);
      spread(seq, run.seqs, {}, 0, first);
      spread(stamp, run.stamps, {}, 0, first);
      spread(logical_and_flags, run.logicals, run.flags, 32, first);
      spread(time, run.stamps, run.leads, 0, first);
      spread_values(run.rows + first * facts_.size);
      hash_rows([&](std::size_t) { return start; });
    }
  }

  DigestSum finish() {
    hash();
    return sums_.total();
  }

 private:
  using Lanes = LanesOf<std::uint64_t, lanes>;

  static Lanes lane_numbers() {
    Lanes numbers{};
    for (std::size_t lane = 0; lane < lanes; ++lane) numbers[lane] = lane;
    return numbers;
  }

  // In the order in which they are absorbed.
  enum Word : std::uint8_t {
    seed,
    sensor_and_session,
    seq,
    stamp,
    logical_and_flags,
    time,
    first_value,
    words = first_value + value_words
  };

  // The chains of some rows, before that word.
  struct Start {
    Lanes low;
    Lanes high;
    Word word;
  };

  static std::uint64_t pair(auto low, std::uint32_t high) {
    return static_cast<std::uint32_t>(low) | std::uint64_t{high} << 32;
  }

  // The word is `low + (high << shift)`, for their rows from `first` on.
  void spread(Word word, const Column& low, const Column& high, unsigned shift, std::size_t first) {
    const std::size_t count = rows_;
    const auto on_line = [](const Column& column, std::uint64_t number) {
      return column.is_line() ? number : 0;
    };
    const std::uint64_t step = on_line(low, low.step) + (on_line(high, high.step) << shift);
    const std::uint64_t start = on_line(low, low.first) + (on_line(high, high.first) << shift);
    Lanes entries = start + first * step + numbers_ * step;
    std::uint64_t* __restrict to = columns_[word].data();
#pragma GCC unroll 8
    for (std::size_t row = 0; row < chunk_rows; row += lanes, entries += lanes * step)
      std::memcpy(to + row, &entries, sizeof entries);
    const auto add_listed = [&](const Column& column, unsigned by) {
      if (column.is_line()) return;
      const std::uint64_t* __restrict from = &column.entries[first];
      for (std::size_t row = 0; row < count; ++row) to[row] += from[row] << by;
    };
    add_listed(low, 0);
    add_listed(high, shift);
  }

  // A run has slack after its rows, so each can be read as four words.
  void spread_values(const std::uint8_t* from) {
    static_assert(row_slack >= sizeof(ValueWords));
    alignas(sizeof(Lanes)) std::array<ValueWords, chunk_rows> rows;  // NOLINT(*-member-init)
    const std::size_t count = rows_;
    const std::size_t size = facts_.size;
    if (size > sizeof(ValueWords)) {
      for (std::size_t row = 0; row < count; ++row)
        get_words({from + row * size, size}, facts_, rows[row]);
    } else {
      using Four = LanesOf<std::uint64_t, value_words>;
#pragma GCC unroll 8
      for (std::size_t row = 0; row < count; ++row) {
        Four words;
        std::memcpy(&words, from + row * size, sizeof words);
        std::memcpy(&rows[row], &words, sizeof words);
      }
    }
    const ValueWords mask = facts_.mask;
    for (std::size_t row = 0; row < chunk_rows; ++row) {
#pragma GCC unroll 4
      for (std::size_t word = 0; word < value_words; ++word)
        columns_[first_value + word][row] = rows[row][word] & mask[word];
    }
  }

  // It sets whole vectors, and the next streak writes over the rows that were too many.
  void spread(const Streak& streak, std::size_t count) {
    const std::size_t first = rows_;
    Lanes nth = numbers_;
    for (std::size_t row = first; row < first + count; row += lanes, nth += lanes) {
      const auto set = [&](Word word, const Lanes& entries) {
        std::memcpy(&columns_[word][row], &entries, sizeof entries);
      };
      set(sensor_and_session, Lanes{} + pair(streak.sensor, streak.session));
      set(logical_and_flags, Lanes{} + pair(streak.logical, streak.flags));
      set(seq, streak.seqs.first + nth * streak.seqs.step);
      set(stamp, streak.stamps.first + nth * streak.stamps.step);
      set(time, streak.times.first + nth * streak.times.step);
    }
    const auto add_wobble = [&](Word word, const std::int8_t* wobble) {
      for (std::size_t i = 0; wobble != nullptr && i < count; ++i)
        columns_[word][first + i] += static_cast<std::uint64_t>(wobble[i]);
    };
    add_wobble(seq, streak.seqs.wobble);
    add_wobble(stamp, streak.stamps.wobble);
    add_wobble(time, streak.times.wobble);
  }

  // Those of neighbouring streaks mostly lie end to end, and are then taken together.
  void add_values(const Layout* layout, const std::uint8_t* values, std::size_t count) {
    if (values != values_end_ || layout != layout_) take_values();
    if (layout != layout_) facts_ = facts_of(*(layout_ = layout));
    values_end_ = values + count * facts_.size;
    if ((rows_ += count) == chunk_rows) hash();
  }

  // Values of whole words can be read a column at a time.
  template <std::size_t whole = value_words>
  bool take_whole_words(const std::uint8_t* __restrict from, std::size_t first, std::size_t end) {
    if (facts_.size != whole * 8) {
      if constexpr (whole > 1) return take_whole_words<whole - 1>(from, first, end);
      return false;
    }
    for (std::size_t row = first; row < end; ++row, from += whole * 8) {
#pragma GCC unroll 4
      for (std::size_t word = 0; word < value_words; ++word)
        columns_[first_value + word][row] = word < whole ? load<std::uint64_t>(from + word * 8) : 0;
    }
    return true;
  }

  void take_values() {
    const std::size_t end = rows_;
    const std::size_t first = std::exchange(rows_with_values_, end);
    if (first == end) return;
    std::fill(&columns_[seed][first], &columns_[seed][end], facts_.seed);
    const ByteSpan from(values_end_ - (end - first) * facts_.size, values_end_);
    if (take_whole_words(from.data(), first, end)) return;
    for (std::size_t row = first; row < end; ++row) {
      ValueWords values;
      get_words(from.subspan((row - first) * facts_.size), facts_, values);
      for (std::size_t word = 0; word < value_words; ++word)
        columns_[first_value + word][row] = values[word];
    }
  }

  // Two chains of 64 bits for each row, which differ in how they start.
  template <std::size_t abreast, class StartAt>
  void hash_from(std::size_t first, StartAt start_at) {
    std::array<Lanes, 2 * abreast> chains;  // NOLINT(*-member-init)
    Lanes* const low = chains.data();
    Lanes* const high = low + abreast;
#pragma GCC unroll 4
    for (std::size_t i = 0; i < abreast; ++i) {
      const Start start = start_at(first + i * lanes);
      low[i] = start.low;
      high[i] = start.high;
    }
    for (std::size_t word = start_at(first).word; word < words; ++word) {
#pragma GCC unroll 4
      for (std::size_t i = 0; i < abreast; ++i) {
        Lanes entries;
        std::memcpy(&entries, &columns_[word][first + i * lanes], sizeof entries);
        low[i] += entries;
        high[i] += entries;
      }
      std::apply([](auto&... each) { mix(each...); }, chains);
    }
#pragma GCC unroll 4
    for (std::size_t i = 0; i < abreast; ++i) {
      const Lanes counts = -((numbers_ + (first + i * lanes - rows_)) >> 63);
      sums_.add(low[i], high[i], counts);
    }
  }

  // Eight vectors of chains at a time keep the multipliers busy, and stay in registers.
  template <class StartAt>
  void hash_rows(StartAt start_at) {
    std::size_t first = 0;
    for (; first + 2 * lanes < rows_; first += 4 * lanes) hash_from<4>(first, start_at);
    if (first + lanes < rows_) {
      hash_from<2>(first, start_at);
    } else if (first < rows_) {
      hash_from<1>(first, start_at);
    }
    rows_ = 0;
  }

  void hash() {
    take_values();
    hash_rows([this](std::size_t row) {
      Lanes seeds;
      std::memcpy(&seeds, &columns_[seed][row], sizeof seeds);
      return Start{seeds, ~seeds, sensor_and_session};
    });
    rows_with_values_ = 0;
  }

  alignas(sizeof(Lanes)) std::array<std::array<std::uint64_t, chunk_rows + lanes>, words> columns_;
  const Lanes numbers_ = lane_numbers();
  LaneSums<lanes> sums_;
  const Layout* layout_ = nullptr;
  LayoutFacts facts_;
  std::size_t rows_ = 0;
  std::size_t rows_with_values_ = 0;
  const std::uint8_t* values_end_ = nullptr;  // Of the other rows.
};

// Of what `give(digester)` adds.
template <class Give>
DigestSum digest_given(Give give) {
  DigestSum sum;
  with_lanes(native_lanes(), [&]<std::size_t lanes> {
    Digester<lanes> digester;
    give(digester);
    sum = digester.finish();
  });
  return sum;
}

VECTORISED DigestSum digest_table(const Records& records, Instant after, Instant through) {
  return digest_given([&](auto& digester) {
    for (std::size_t first = 0; first < records.size();) {
      std::size_t end = first;
      while (end < records.size() && records.stamp[end] > after && records.stamp[end] <= through &&
             records.layout[end] == records.layout[first]) {
        ++end;
      }
      digester.add(records, first, end);
      first = std::max(end, first + 1);
    }
  });
}

VECTORISED DigestSum digest_batch(const BatchView& batch, Instant after, Instant through) {
  return digest_given([&](auto& digester) {
    for (const Sheet& sheet : batch.sheets()) {
      if (sheet.greatest() <= after || sheet.least() > through) continue;
      const bool whole = sheet.least() > after && sheet.greatest() <= through;
      sheet.for_each([&](const Streak& streak, std::size_t) {
        digester.add(whole ? streak : streak.within(after, through));
      });
    }
  });
}

VECTORISED DigestSum digest_run(const RunColumns& run) {
  return digest_given([&](auto& digester) { digester.add(run); });
}

}  // namespace

DigestSum digest_of(const BatchView& batch, Instant after, Instant through) {
  return digest_batch(batch, after, through);
}

DigestSum digest_of(const RunColumns& run) { return digest_run(run); }

DigestSum digest_of(const Records& records, Instant after, Instant through) {
  return digest_table(records, after, through);
}

}  // namespace freezeframe::storage
