// Who writes a sensor, after a move or a restart.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Two gateways with slots of their own hear one sensor. The first writes it, and then moves it.
TEST(SecondWriter, DoesNotLogWhatTheFirstSavesAfterAMove) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId stays = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor, stays});
  MemoryDisk spool;
  rig.spool = &spool;
  Station& second = rig.add_gateway({sensor}, {.slot = "south"}, false);
  const auto send = [&](std::uint64_t seq) {
    for (Station* each : {&first, &second}) each->send({sensor, seq, rig.now()});
  };
  rig.run_rounds(1000, send);
  rig.move_sensor(sensor, 1);
  rig.run_rounds(3000, send);
  rig.run_for(2s);
  EXPECT_EQ(first.count(Verdict::saved), 4000U);
  EXPECT_EQ(second.count(Verdict::late), 0U);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 3000}, 1), Verdict::saved);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 3000}, 0), std::nullopt);
}

TEST(FormerSelf, DoesNotPushItsSuccessorOutOfANewGroup) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  Station& former = rig.add_gateway({sensor});
  former.seat.cut_off_from = GroupId{0};
  former.hears_catalog = false;
  Station& successor = rig.add_gateway({sensor});
  rig.move_sensor(sensor, 1);
  rig.run_rounds(300, [&](std::uint64_t seq) { successor.send({sensor, seq, rig.now()}); });
  former.core().set_catalog(rig.catalog());
  rig.run_rounds(2000, [&](std::uint64_t seq) { successor.send({sensor, seq, rig.now()}); });
  EXPECT_TRUE(former.core().status().stopped);
  EXPECT_FALSE(successor.core().status().stopped);
  EXPECT_EQ(successor.count(Verdict::unknown), 0U);
}

// The successor's first stream is in a group that knows nothing of the slot.
TEST(FormerSelf, ThatIsDeadLocksNobodyOutByItsClock) {
  Rig rig({.groups = 2});
  const SensorId old = rig.add_sensor(0);
  const SensorId fresh = rig.add_sensor(1);
  rig.gateway_clock_error = 24h;
  Station& former = rig.add_gateway({old});
  rig.run_for(200ms);
  former.kill();
  rig.gateway_clock_error = {};
  Station& successor = rig.add_gateway({fresh});
  ASSERT_TRUE(successor.core().adopt({&old, 1}, successor.seat.now()));
  EXPECT_EQ(successor.write({old, 1}).verdict, Verdict::saved);
}

// The successor's clock is behind, and it has been paused for longer than its grace.
TEST(FormerSelf, GivesWayAgainToASuccessorThatComesBack) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& former = rig.add_gateway({sensor});
  former.seat.paused = true;
  rig.gateway_clock_error = -50ms;
  Station& successor = rig.add_gateway({sensor});
  successor.seat.paused = true;
  rig.run_for(1s);
  former.seat.inbox.clear();
  former.seat.paused = false;
  rig.run_for(200ms);
  successor.seat.paused = false;
  rig.run_for(200ms);
  EXPECT_EQ(successor.write({sensor, 1}).verdict, Verdict::saved);
  EXPECT_TRUE(former.core().status().stopped);
}

// The first answers to the one that has heard the record are lost.
TEST(Standby, ThatHasHeardForLongerGoesFirst) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions pair{.slot = "north", .standby = true, .takeover_after = 200ms};
  rig.add_gateway({sensor}, pair).kill();
  Station& elder = rig.add_gateway({sensor}, pair, false);
  elder.seat.deaf = true;
  rig.run_for(5ms);
  const std::uint64_t ticket = elder.send({sensor, 1, rig.now()});
  rig.run_for(5ms);
  rig.add_gateway({sensor}, pair);
  rig.run_for(5ms);
  elder.seat.deaf = false;
  EXPECT_EQ(elder.answer(ticket).verdict, Verdict::saved);
}

TEST(Standby, WaitsForNoDeadElderOnceTheStreamIsClosed) {
  Rig rig({.lateness = 50ms});
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions pair{.slot = "north", .grace = 1s, .standby = true};
  Station& writer = rig.add_gateway({sensor}, {.slot = "north", .grace = 1s});
  Station& elder = rig.add_gateway({sensor}, pair);
  rig.run_for(100ms);
  elder.kill();
  rig.run_for(300ms);
  Station& younger = rig.add_gateway({sensor}, pair);
  writer.core().finish();
  EXPECT_TRUE(rig.run_until([&] { return younger.core().status().groups_writing == 1; }, 100ms));
}

// The writer of group 1 cannot follow the sensor there, since it cannot reach its first group.
TEST(Standby, ThatFindsEveryFrameFutureLeavesTheGroupToItsPartner) {
  Rig rig({.lateness = 50ms});
  const SensorId pmu = rig.add_sensor(0, {.rate = 100});
  const GatewayOptions pair{
      .slot = "north", .standby = true, .session_of = [](auto&&...) { return 1U; }};
  Station& writer = rig.add_gateway({pmu}, pair);
  Station& standby = rig.add_gateway({pmu}, pair);
  for (std::uint64_t seq = 1; seq <= 500; ++seq) {
    writer.send({pmu, seq, rig.now()});
    standby.send({pmu, seq + 50, rig.now() + 500ms});
    rig.run_for(10ms);
  }
  EXPECT_EQ(standby.core().status().streams_opened, 0U);
  EXPECT_EQ(writer.count(Verdict::saved), 500U);
}

TEST(Standby, TakesOverForASensorThatItHasFollowedIntoTheGroup) {
  Rig rig({.groups = 2});
  const SensorId mover = rig.add_sensor(0);
  const SensorId resident = rig.add_sensor(1);
  const CatalogPtr old = rig.catalog();
  const GatewayOptions pair{.slot = "north", .standby = true};
  Station& earlier = rig.add_gateway({mover, resident});
  rig.move_sensor(mover, 1);
  rig.run_for(100ms);
  earlier.kill();
  rig.first_catalog = old;
  Station& writer = rig.add_gateway({mover, resident}, pair, false);
  writer.hears_catalog = false;
  writer.seat.cut_off_from = GroupId{0};
  rig.run_for(1500ms);
  rig.first_catalog = nullptr;
  Station& standby = rig.add_gateway({mover, resident}, pair, false);
  const auto send = [&](std::uint64_t seq) {
    for (Station* each : {&writer, &standby}) {
      for (const SensorId sensor : {mover, resident}) each->send({sensor, seq, rig.now()});
    }
  };
  standby.seat.cut_off_from = GroupId{0};
  rig.run_rounds(100, send);
  standby.seat.cut_off_from.reset();
  rig.run_rounds(3000, send);
  EXPECT_LT(standby.count(Verdict::late), 500U);
}

}  // namespace
}  // namespace freezeframe::gateway
