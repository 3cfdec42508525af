// One of a pair ends at an awkward moment, and no record that the other has heard is late.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::pair_moves_test {
namespace {

class OneOfAPair : public testing::Test {
 protected:
  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (Station* each : {&writer, &standby}) each->send({sensor, seq, rig.now()});
      ++sent;
    });
  }

  std::size_t stored() {
    rig.run_for(50ms);
    return rig.stored(0).size() + rig.stored(1).size();
  }

  Rig rig{{.groups = 2}};
  SensorId sensor = rig.add_sensor(0, {.rate = 1000});
  Station& writer = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  Station& standby = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  std::size_t sent = 0;
};

TEST_F(OneOfAPair, FinishesWhileTheOthersRequestsAreLost) {
  run(200);
  standby.seat.mute = true;
  rig.run_for(50ms);
  writer.core().end_input();
  writer.core().finish();
  ASSERT_TRUE(rig.run_until([&] { return writer.core().finished(); }, 100ms));
  writer.kill();
  run(200);
  standby.seat.mute = false;
  run(600);
  EXPECT_EQ(stored(), sent);
}

TEST_F(OneOfAPair, DiesAfterAMoveThatTheOtherCannotLearnOf) {
  run(200);
  standby.seat.cut_off_from = GroupId{0};
  rig.move_sensor(sensor, 1);
  run(200);
  ASSERT_GT(rig.stored(1).size(), 0U);
  writer.kill();
  run(1000);
  standby.seat.cut_off_from.reset();
  run(200);
  EXPECT_EQ(stored(), sent);
}

TEST_F(OneOfAPair, ThatHasTakenTheNewGroupLetsTheOtherMakeTheMove) {
  run(200);
  rig.move_sensor(sensor, 1);
  ASSERT_TRUE(rig.run_until([&] { return writer.core().status().streams_opened == 2; }));
  writer.seat.cut_off_from = GroupId{1};
  run(450);
  writer.seat.cut_off_from.reset();
  run(1000);
  EXPECT_GT(rig.stored(1).size(), 500U);
  EXPECT_EQ(stored(), sent);
}

// The note waits behind batches that are long unacked, so the writer falls silent in the new group.
TEST_F(OneOfAPair, StopsMakingWayOnceTheMoveHasEnded) {
  run(200);
  rig.pause_group(0, true);
  run(50);
  rig.move_sensor(sensor, 1);
  run(8);
  rig.pause_group(0, false);
  run(10);
  EXPECT_GT(rig.frontier(1), rig.now() - 10ms);
  EXPECT_EQ(stored(), sent);
}

TEST(AScriptsRecentTimes, AreWaitedForAfterAMoveAndAnOldRecord) {
  Rig rig({.groups = 2, .lateness = 200ms});
  const SensorId relay = rig.add_sensor(0);
  const SensorId rising = rig.add_sensor(1, {.rate = 1000, .rising = true});
  Station& script = rig.add_gateway({relay}, {});
  Station& gateway = rig.add_gateway({rising});
  const auto send = [&](std::uint64_t seq) { gateway.send({rising, seq, rig.now()}); };
  ASSERT_EQ(script.write({relay, 2, rig.now()}).verdict, Verdict::saved);
  rig.move_sensor(relay, 1);
  rig.run_rounds(500, send);
  ASSERT_EQ(script.write({relay, 1, rig.now() - 5s}).verdict, Verdict::late);
  rig.run_rounds(3000, send);
  EXPECT_EQ(name_of(script.write({relay, 3, rig.now() - 100ms}).verdict), "saved");
}

}  // namespace
}  // namespace freezeframe::gateway::pair_moves_test
