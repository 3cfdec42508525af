// What a script holds, and for how long.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(IdleScript, LosesNoRecordToAnOutageOfItsGroup) {
  Rig rig({.lateness = 20ms});
  const SensorId relay = rig.add_sensor(0);
  Station& script = rig.add_gateway({relay}, {});
  for (const std::uint64_t seq : {1, 2}) {
    rig.run_for(2s);
    rig.pause_group(0, true);
    script.seat.cut_off_from = GroupId{0};
    const std::uint64_t ticket = script.send({relay, seq, rig.now()});
    rig.run_for(1s);
    rig.pause_group(0, false);
    rig.run_for(10ms);
    script.seat.cut_off_from.reset();
    EXPECT_EQ(script.answer(ticket).verdict, Verdict::saved);
  }
}

TEST(IdleScript, IsWaitedForBesideRisingSensorsAndYetLetsGoOfItsOwn) {
  Rig rig({.lateness = 200ms});
  const SensorId relay = rig.add_sensor(0);
  const SensorId rising = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& script = rig.add_gateway({relay}, {});
  Station& gateway = rig.add_gateway({rising});
  const auto send = [&](std::uint64_t seq) { gateway.send({rising, seq, rig.now()}); };
  ASSERT_EQ(script.write({relay, 1, rig.now()}).verdict, Verdict::saved);
  rig.run_rounds(2000, send);
  EXPECT_GT(rig.frontier(), rig.now() - 220ms);
  Station& other = rig.add_gateway({relay}, {});
  EXPECT_EQ(other.write({relay, 2}).verdict, Verdict::saved);
  rig.run_rounds(2000, send);
  EXPECT_EQ(script.write({relay, 3, rig.now() - 100ms}).verdict, Verdict::saved);
}

TEST(IdleScript, ThatGivesNoTimesHoldsNoFrontier) {
  Rig rig({.lateness = 500ms});
  const SensorId relay = rig.add_sensor(0);
  const SensorId rising = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({rising});
  ASSERT_EQ(rig.add_gateway({relay}, {}).write({relay, 1}).verdict, Verdict::saved);
  rig.run_rounds(2000, [&](std::uint64_t seq) { gateway.send({rising, seq, rig.now()}); });
  EXPECT_GT(rig.frontier(), rig.now() - 20ms);
}

TEST(ShortScript, CarriesOutAMoveBeforeItEnds) {
  Rig rig({.groups = 2, .lateness = 1s});
  const SensorId relay = rig.add_sensor(0);
  rig.move_sensor(relay, 1);
  rig.pause_group(1, true);
  Station& script = rig.add_gateway({relay}, {}, false);
  ASSERT_EQ(script.write({relay, 1}).verdict, Verdict::saved);
  script.core().end_input();
  script.core().finish();
  rig.run_for(5ms);
  rig.pause_group(1, false);
  ASSERT_TRUE(rig.run_until([&] { return script.core().finished(); }, 200ms));
  EXPECT_EQ(rig.add_gateway({relay}, {}).write({relay, 2}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored(1).size(), 1U);
}

}  // namespace
}  // namespace freezeframe::gateway
