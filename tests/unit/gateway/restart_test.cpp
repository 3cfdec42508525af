// A gateway that starts, or comes back within its grace, has no on-time record rejected.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway::restart_test {
namespace {

const GatewayOptions paired{.slot = "north", .standby = true};

class OneOfAPair : public testing::TestWithParam<int> {
 protected:
  void hear_for(Station& gateway, int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) {
      gateway.send({sensor, seq, rig.now()});
      ++sent;
    });
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  std::size_t sent = 0;
};

TEST_P(OneOfAPair, MayBeOutForItsGraceWhileTheOtherStarts) {
  Station& writer = rig.add_gateway({sensor}, paired);
  hear_for(writer, 50);
  writer.seat.paused = true;
  hear_for(writer, 30);
  rig.add_gateway({sensor}, paired, false);
  hear_for(writer, GetParam() - 30);
  writer.seat.paused = false;
  hear_for(writer, 100);
  rig.run_for(100ms);
  EXPECT_EQ(writer.count(Verdict::saved), sent);
}

TEST_P(OneOfAPair, MayBeOutForItsGraceJustAfterTheOtherDies) {
  Station& writer = rig.add_gateway({sensor}, paired);
  Station& standby = rig.add_gateway({sensor}, paired);
  writer.kill();
  hear_for(standby, 200);
  standby.seat.paused = true;
  hear_for(standby, GetParam());
  standby.seat.paused = false;
  hear_for(standby, 100);
  rig.run_for(100ms);
  EXPECT_EQ(standby.count(Verdict::saved), sent);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, OneOfAPair, testing::Values(390, 460));

TEST(NewStandby, IsNotSlowedByAnotherSitesHoldOnTheFrontier) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, paired);
  rig.add_gateway({rig.add_sensor(0)}, {.slot = "south", .grace = 1min}).seat.paused = true;
  rig.run_for(10ms);
  Station& standby = rig.add_gateway({sensor}, paired);
  rig.run_for(200ms);
  writer.kill();
  rig.run_for(400ms);
  EXPECT_EQ(standby.core().status().groups_writing, 1U);
}

// Its source takes the sensor on only once it has heard the device, and asked the directory.
class Leftovers : public testing::Test {
 protected:
  Leftovers() { rig.spool = &disk; }

  void leave() {
    Station& first = rig.add_gateway({sensor});
    rig.run_for(100ms);
    first.seat.deaf = true;
    first.send({sensor, 1, rig.now()});
    rig.run_for(200ms);
    first.kill();
  }

  Verdict verdict_on_a_record(Station& gateway, Duration waited) {
    EXPECT_TRUE(gateway.core().adopt({&sensor, 1}, gateway.seat.now()));
    return gateway.write({sensor, 2, rig.now() - waited}).verdict;
  }

  MemoryDisk disk;
  Rig rig{{.lateness = 100ms}};
  SensorId sensor = rig.add_sensor(0, {.rising = true});
};

TEST_F(Leftovers, DoNotMakeLateWhatCameSinceTheStart) {
  leave();
  Station& second = rig.add_gateway({}, {.slot = "north"}, false);
  rig.run_for(250ms);
  ASSERT_EQ(second.recovered.size(), 1U);
  EXPECT_EQ(verdict_on_a_record(second, 240ms), Verdict::saved);
}

TEST_F(Leftovers, DoNotCutTheLatenessShort) {
  leave();
  Station& second = rig.add_gateway({}, {.slot = "north"}, false);
  rig.run_for(2s);
  EXPECT_EQ(verdict_on_a_record(second, 50ms), Verdict::saved);
}

TEST_F(Leftovers, OfASensorThatNeverComesHoldNoSealForLong) {
  leave();
  rig.add_gateway({}, {.slot = "north"}, false);
  rig.run_for(600ms);
  EXPECT_GE(rig.frontier(), rig.now() - 120ms);
  rig.run_for(5s);
  EXPECT_GE(rig.frontier(), rig.now() - 20ms);
}

// Session 1 lacks its second record when the gateway is killed, and session 2 has one in between.
Answer overtaken_through_a_restart(Duration first_is_older_by) {
  Rig rig({.lateness = 300ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  first.write({.sensor = sensor, .seq = 1, .time = rig.now(), .session = 1});
  first.write({.sensor = sensor, .seq = 1, .time = rig.now(), .session = 2});
  rig.run_for(first_is_older_by);
  const Instant overtaken = rig.now();
  rig.run_for(1ms);
  first.write({.sensor = sensor, .seq = 3, .time = rig.now(), .session = 1});
  EXPECT_EQ(first.count(Verdict::saved), 3U);
  first.kill();
  return rig.add_gateway({sensor}).write({.sensor = sensor, .seq = 2, .time = overtaken});
}

TEST(OvertakenAcrossSessions, IsSavedByTheNextRun) {
  EXPECT_EQ(name_of(overtaken_through_a_restart(1ms).verdict), "saved");
}

TEST(OvertakenAcrossSessions, IsSavedThoughItsSessionWasLongSilent) {
  const Answer answer = overtaken_through_a_restart(1s);
  const ExpectedToFail known("answer.verdict");
  EXPECT_EQ(name_of(answer.verdict), "saved");
}

}  // namespace
}  // namespace freezeframe::gateway::restart_test
