// The frontier waits for on-time records, and for nothing once its reason has gone.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The question reaches it between its two streams, and is answered in the one that has no sensor.
TEST(Stall, AScriptThatIsAskedForACauseAsItLetsGoHoldsNoEffect) {
  for (Duration lead = 0ms; lead < 8ms; lead += 250us) {
    Rig rig({.lateness = 20ms});
    const SensorId relay = rig.add_sensor(0);
    const SensorId breaker = rig.add_sensor(0);
    Station& gateway = rig.add_gateway({breaker});
    Station& script = rig.add_gateway({relay}, {});
    const Instant lets_go_at = rig.now() + 1s;
    ASSERT_EQ(script.write({relay, 1, rig.now()}).verdict, Verdict::saved);
    rig.run_for(lets_go_at - lead - rig.now());
    const std::uint64_t effect = gateway.send({breaker, 1, rig.now(), 0, {rig.token({relay, 9})}});
    rig.run_for(100ms);
    ASSERT_TRUE(gateway.answers.contains(effect)) << lead.count();
    EXPECT_EQ(gateway.answers.at(effect).verdict, Verdict::cause_rejected);
  }
}

// The outage keeps the dead one's stream open, and with it its claim.
TEST(Stall, AScriptThatWaitsForADeadOnesSensorLosesNothingToAnOutage) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay}, {.grace = 300ms});
  ASSERT_EQ(first.write({relay, 1, rig.now()}).verdict, Verdict::saved);
  first.kill();
  Station& second = rig.add_gateway({relay}, {}, false);
  rig.run_for(150ms);
  rig.pause_group(0, true);
  rig.run_rounds(1000, [&](std::uint64_t seq) { second.send({relay, seq + 1, rig.now()}); });
  rig.pause_group(0, false);
  ASSERT_TRUE(rig.run_until([&] { return second.answers.size() == 1000; }));
  EXPECT_EQ(second.count(Verdict::saved), 1000U);
}

TEST(Stall, AWriterThatWaitsForALiveOnesSensorHoldsNoFrontier) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  rig.add_gateway({relay});
  Station& second = rig.add_gateway({relay}, {}, false);
  Duration stall{};
  rig.run_for(10ms);
  rig.run_rounds(1000, [&](std::uint64_t seq) {
    second.send({relay, seq, rig.now()});
    stall = std::max(stall, rig.now() - rig.frontier());
  });
  EXPECT_LT(stall, 10ms);
}

TEST(Stall, AStandbyThatPausesAsTheOthersGraceRunsOutLosesNothing) {
  Rig rig({});
  const SensorId pmu = rig.add_sensor(0, {.rate = 1000, .rising = true});
  const GatewayOptions paired{.slot = "north", .standby = true, .takeover_after = 375ms};
  Station& first = rig.add_gateway({pmu}, paired);
  Station& second = rig.add_gateway({pmu}, paired);
  std::uint64_t round = 0;
  rig.run_rounds(1200, [&](std::uint64_t seq) {
    for (Station* each : {&first, &second}) each->send({pmu, seq, rig.now()});
    if (++round == 200) first.kill();
    second.seat.paused = round > 400 && round < 800;
  });
  rig.run_for(50ms);
  EXPECT_EQ(rig.stored().size(), 1200U);
}

}  // namespace
}  // namespace freezeframe::gateway
