#include "history/upkeep/ages.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace freezeframe::storage::ages_test {
namespace {

constexpr Instant start{500'000h};

TEST(Ages, NoInstantIsEverTakenForOlderThanItIs) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    std::mt19937_64 random(seed);
    const auto any_scale = [&] { return Duration(1 + random() % (2ULL << random() % 46)); };
    Ages ages;
    std::map<Instant, Duration> reached;
    Instant stable = start;
    for (int step = 0; step < 2000; ++step) {
      const Duration passed = any_scale();
      ages.count += passed;
      stable += random() % 4 == 0 ? any_scale() : passed;
      ages.note(stable);
      reached[stable] = ages.count;
      const Duration age = any_scale();
      const Instant old = ages.older_than(age);
      if (old == beginning_of_time) continue;
      ASSERT_GE(ages.count - reached.lower_bound(old)->second, age) << seed;
    }
    EXPECT_LE(ages.marks.size(), 32);
  }
}

TEST(Ages, ASteadyRunLosesOnlyItsLagEvenBesideAJump) {
  Ages ages;
  Instant stable = start;
  const auto run = [&](Duration time) {
    for (const Duration end = ages.count + time; ages.count < end; ages.note(stable)) {
      ages.count += 1s;
      stable += 1s;
    }
  };
  run(24h);
  const Instant before = stable;
  stable += 40 * 24h;
  run(24h);
  EXPECT_LE(ages.older_than(30h), before - 6h);
  EXPECT_GE(ages.older_than(30h), before - 6h - 2s);
  EXPECT_GE(ages.older_than(1h), stable - 1h - 2s);
  EXPECT_EQ(ages.older_than(49h), beginning_of_time);
}

TEST(Ages, ABaseOfAnEarlierReleaseIsAsOldAsItsInstantsSay) {
  EXPECT_EQ(Ages::of_base_at(start).older_than(1h), start - 1h);
  EXPECT_EQ(Ages::of_base_at(beginning_of_time).older_than(1h), beginning_of_time);
}

}  // namespace
}  // namespace freezeframe::storage::ages_test
