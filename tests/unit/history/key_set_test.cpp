// A whole streak finds the same keys as its records do one by one.
#include "history/keys/key_set.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "history/reading/outline.h"

namespace freezeframe::storage {
namespace {

class KeysOfStreaks : public testing::TestWithParam<unsigned> {
 protected:
  Key any_key() {
    return {SensorId(random() % 5 * 2), static_cast<std::uint32_t>(random() % 2), random() % 400};
  }

  Streak any_streak() {
    const Key first = any_key();
    return {.sensor = SensorId(raw(first.sensor) + (random() % 8 == 0 ? 1 : 0)),
            .session = first.session,
            .count = static_cast<std::uint32_t>(1 + random() % 100),
            .seqs = {first.seq, random() % 3 == 0 ? 1 + random() % 90 : 1}};
  }

  std::mt19937 random{GetParam()};
};

TEST_P(KeysOfStreaks, HaveThePlacesOfTheirRecords) {
  std::set<Key> sought;
  for (int run = 0; run < 60; ++run) {
    for (Key key = any_key(); random() % 20 != 0; ++key.seq) sought.insert(key);
  }
  const KeySet keys(runs_of(std::vector(sought.begin(), sought.end())));
  std::size_t hint = 0;
  for (int each = 0; each < 200; ++each) {
    const Streak streak = any_streak();
    std::map<std::size_t, std::size_t> expected;
    for (std::size_t nth = 0; nth < streak.count; ++nth) {
      const auto found = sought.find({streak.sensor, streak.session, streak.seqs[nth]});
      if (found != sought.end()) expected[nth] = std::distance(sought.begin(), found);
    }
    std::map<std::size_t, std::size_t> matched;
    keys.match(streak, hint, [&](std::size_t nth, std::size_t place, std::size_t count) {
      while (count-- > 0) EXPECT_TRUE(matched.emplace(nth++, place++).second);
    });
    EXPECT_EQ(matched, expected);
  }
}

TEST_P(KeysOfStreaks, AreAllWithinTheirOutline) {
  std::vector<Streak> streaks(1 + random() % 30);
  OutlineBuilder builder;
  for (Streak& streak : streaks) builder.add_keys(streak = any_streak());
  const Outline outline = builder.finish();
  for (const Streak& streak : streaks) {
    for (std::size_t nth = 0; nth < streak.count; ++nth) {
      const KeySet one(KeyRuns{KeyRun{{streak.sensor, streak.session, streak.seqs[nth]}}});
      EXPECT_EQ(outline.sensors_with(one), std::vector{streak.sensor});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, KeysOfStreaks, testing::Range(0U, 10U));

}  // namespace
}  // namespace freezeframe::storage
