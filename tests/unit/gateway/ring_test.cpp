// A ring against a map, at depths that make it wrap and grow.
#include "gateway/live/ring.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace freezeframe::gateway {
namespace {

Instant base_of(std::uint64_t seq) { return Instant{1s} + 1ms * static_cast<int>(seq % 1'000'000); }

bool add(Ring& ring, std::uint64_t seq, Instant base, Uptime came = Uptime{1s},
         std::size_t size = 24) {
  const Bytes values(size, static_cast<std::uint8_t>(seq));
  return ring.add({.key = {SensorId{1}, 7, seq}, .values = values, .ticket = seq}, 0, base,
                  {came, came, came});
}

TEST(Ring, GivesItsRecordsByNumberWhateverOrderTheyCameIn) {
  std::mt19937_64 random(1);
  Ring ring;  // Each round finds what the last has left.
  for (const auto [depth, size] : {std::pair(3, 24), {40, 8}, {2000, 40}, {64, 0}, {20, 300}}) {
    std::map<std::uint64_t, Uptime> expected;
    std::uint64_t least = 1;
    for (int step = 0; step < 20'000 || !expected.empty(); ++step) {
      const std::uint64_t seq = least + random() % depth;
      const Uptime now{1ms * step};
      ASSERT_EQ(ring.has({SensorId{1}, 7, seq}), expected.contains(seq));
      if (step < 20'000 && add(ring, seq, base_of(seq), now, size)) {
        ASSERT_TRUE(expected.emplace(seq, now).second);
      } else if (step < 20'000 && depth <= 64) {
        ASSERT_TRUE(expected.contains(seq));
      }
      if (expected.empty() || (step < 20'000 && std::ssize(expected) <= depth / 2)) continue;
      const auto [first, came] = *expected.begin();
      const Offer offer = ring.first_offer();
      ASSERT_EQ(std::tie(offer.key.seq, offer.ticket), std::tie(first, first));
      ASSERT_TRUE(std::ranges::equal(offer.values, Bytes(size, static_cast<std::uint8_t>(first))));
      ASSERT_EQ(ring.first_base(), base_of(first));
      ASSERT_LE(ring.oldest(), came);
      ASSERT_GE(ring.oldest(), now - 50ms * depth);
      ring.pop_front();
      expected.erase(first);
      least = first + 1;
    }
    EXPECT_TRUE(ring.empty());
  }
}

TEST(Ring, RefusesWhatWouldNotLeaveTheLeastBaseTimeFirst) {
  Ring ring;
  ASSERT_TRUE(add(ring, 10, base_of(10)) && add(ring, 20, base_of(20)));
  EXPECT_FALSE(add(ring, 9, base_of(11)));
  EXPECT_FALSE(add(ring, 15, base_of(9)));
  EXPECT_FALSE(add(ring, 15, base_of(21)));
  EXPECT_FALSE(add(ring, 21, base_of(19)));
  EXPECT_TRUE(add(ring, 15, base_of(20)));
}

TEST(Ring, RefusesWhatWouldTakeMuchMemoryForFewRecords) {
  Ring ring;
  EXPECT_FALSE(add(ring, 10, base_of(10), {}, 64 << 10));
  ASSERT_TRUE(add(ring, 10, base_of(10)));
  EXPECT_FALSE(add(ring, 100'000, base_of(100'000)));
  EXPECT_FALSE(add(ring, UINT64_MAX, base_of(11)));
  EXPECT_EQ(ring.size(), 1U);
}

TEST(Ring, PassesOverItsFirstRecordsOnceTheyAreInTheSpool) {
  Ring ring;
  const auto spool = [&](bool all, std::uint64_t through) {
    std::vector<std::uint64_t> seen;
    ring.for_each(all, [&](Arrival& arrival, const Offer& offer, Instant /*base*/) {
      seen.push_back(offer.key.seq);
      if (offer.key.seq <= through) arrival.unspooled = never;
    });
    return seen;
  };
  using Seqs = std::vector<std::uint64_t>;
  for (const std::uint64_t seq : {3, 6, 9}) ASSERT_TRUE(add(ring, seq, base_of(seq)));
  EXPECT_EQ(spool(false, 6), (Seqs{3, 6, 9}));
  EXPECT_EQ(spool(false, 0), Seqs{9});
  EXPECT_EQ(spool(true, 0), (Seqs{3, 6, 9}));
  ASSERT_TRUE(add(ring, 4, base_of(4)));
  EXPECT_EQ(spool(false, 9), (Seqs{4, 6, 9}));
  EXPECT_EQ(spool(false, 0), Seqs{});
}

}  // namespace
}  // namespace freezeframe::gateway
