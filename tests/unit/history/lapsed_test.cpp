// What an earlier release has left in a base must go on counting as expired.
#include <gtest/gtest.h>

#include "history/base.h"

namespace freezeframe::storage {
namespace {

constexpr SensorId sensor{3};

TEST(Lapsed, AKeyOfAnEarlierReleaseStandsForAllLowerOnes) {
  Base old;
  old.lapsed = {{sensor, 5, 10}};
  Base peers;
  peers.add_lapsed(Key{sensor, 7, 2});
  EXPECT_FALSE(peers.has_lapsed({sensor, 2, 99}));
  Base adopted = peers;
  adopted.add_lapsed_of(old);
  old.add_lapsed_of(peers);
  for (const Base& base : {old, adopted}) {
    for (const Key key : {Key{sensor, 2, 99}, {sensor, 5, 10}, {sensor, 7, 1}})
      EXPECT_TRUE(base.has_lapsed(key)) << key.session;
    for (const Key key : {Key{sensor, 5, 11}, {sensor, 6, 1}, {sensor, 7, 3}, {SensorId{2}}})
      EXPECT_FALSE(base.has_lapsed(key)) << key.session;
    EXPECT_EQ(base.lapsed, (std::vector<Key>{{sensor, 7, 2}}));
  }
}

TEST(Lapsed, SessionsThatAnEarlierReleaseForgotMayHaveBegunAtAnyTime) {
  SensorTails::Others others{sensor, {.least_forgotten = 2, .greatest_forgotten = 9}};
  const Instant start{std::chrono::years(60)};
  for (std::uint32_t session = 10; session < 100; ++session)
    others.add({{sensor, session, 1}, {start + session * 1s}, start + session * 1s}, start);
  EXPECT_TRUE(others.forgotten.began_by(9, start, 2));
  EXPECT_FALSE(others.forgotten.began_by(10, start, 2));
}

}  // namespace
}  // namespace freezeframe::storage
