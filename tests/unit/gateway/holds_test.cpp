// The list of holds on a seal, and what a gateway reports from it.
#include <gmock/gmock.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::holds_test {
namespace {

using testing::HasSubstr;

TEST(SealHolds, EachReasonKeepsItsLeastInstantUntilItsDeadlineOrRelease) {
  const SealHold clock{.at = Instant{9s}};
  SealHolds holds;
  holds.take({HoldReason::move, Instant{5s}});
  holds.take({HoldReason::move, Instant{6s}});
  holds.take({HoldReason::guard, Instant{3s}, Uptime{1s}});
  holds.take({HoldReason::guard, Instant{4s}, Uptime{2s}});
  holds.take({HoldReason::cause, Instant{2s}, never, SensorId{7}});
  EXPECT_EQ(holds.least(Uptime{}, clock).sensor, SensorId{7});
  holds.begin_turn();
  EXPECT_EQ(holds.least(Uptime{1s}, clock).at, Instant{3s});
  EXPECT_EQ(holds.least(Uptime{2s}, clock).at, Instant{5s});
  holds.release(HoldReason::move);
  EXPECT_EQ(holds.least(Uptime{2s}, clock).reason, HoldReason::clock);
}

// Two rising sensors of one gateway, which are on time for 200 ms.
struct Laggards : testing::Test {
  Laggards() { report_for(300ms); }

  // The second sensor's records come `delay` after their times.
  void report_for(Duration span, Duration delay = {}) {
    rig.run_rounds(static_cast<int>(span / 1ms), [&](std::uint64_t) {
      gateway.send({first, ++first_seq, rig.now()});
      if (rig.now() - delay <= second_time) return;
      gateway.send({second, ++second_seq, second_time = rig.now() - delay});
    });
  }

  void expect(SensorId sensor, const std::string& why) {
    const std::vector<LaggardReport> laggards = gateway.core().report().laggards;
    ASSERT_EQ(laggards.size(), 1U);
    EXPECT_EQ(laggards[0].sensor, sensor);
    EXPECT_THAT(laggards[0].why, HasSubstr(why));
  }
  void expect_none() { EXPECT_THAT(gateway.core().report().laggards, testing::IsEmpty()); }

  Rig rig{{.lateness = 200ms}};
  SensorId first = rig.add_sensor(0, {.rate = 1000, .rising = true});
  SensorId second = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({first, second});
  std::uint64_t first_seq = 0;
  std::uint64_t second_seq = 0;
  Instant second_time = beginning_of_time;
};

TEST_F(Laggards, AreNoneWhileTheSealKeepsUp) { expect_none(); }

TEST_F(Laggards, NameTheSensorThatReportsLastThoughItIsOnTime) {
  report_for(100ms, 40ms);
  expect(second, "is the last to report");
}

TEST_F(Laggards, NameASilentSensor) {
  report_for(300ms, 1h);
  expect(second, "has not reported");
}

TEST_F(Laggards, NameASensorWhoseTimesHaveFallen) {
  gateway.send({second, ++second_seq, second_time - 100ms});
  report_for(300ms);
  expect(second, "may report out of order");
}

TEST_F(Laggards, TellAGapFromACause) {
  ++second_seq;
  report_for(50ms);
  expect(second, "lower number");
  report_for(300ms);
  expect_none();
  const Token cause = rig.token({first, first_seq + 1000});
  gateway.send({second, ++second_seq, second_time = rig.now(), 0, {cause}});
  report_for(50ms);
  expect(second, "waits for a cause");
}

TEST_F(Laggards, BlameNoSensorForASourceThatIsNotRead) {
  gateway.per_poll = 0;
  for (const Duration span : {50ms, 400ms}) {
    report_for(span);
    expect(no_sensor, "behind in reading its sources");
  }
  gateway.per_poll = SIZE_MAX;
  report_for(50ms);
  expect_none();
}

TEST_F(Laggards, NameWhatStopsTheWholeGateway) {
  gateway.core().await_spool(true);
  report_for(50ms);
  expect(no_sensor, "an earlier run");
  gateway.core().await_spool(false);
  report_for(50ms);
  expect_none();
  gateway.core().expect_successor();
  report_for(50ms);
  expect(no_sensor, "successor");
}

TEST_F(Laggards, BlameNoSensorForAGroupThatDoesNotAck) {
  rig.pause_group(0, true);
  report_for(300ms, 40ms);
  expect_none();
}

TEST(LaggardsOfAScript, NameARegistrationThatIsUnderWay) {
  Rig rig({});
  Station& script = rig.add_gateway({rig.add_sensor(0)}, {});
  script.core().begin_registration(script.seat.now());
  rig.run_for(100ms);
  const std::vector<LaggardReport> laggards = script.core().report().laggards;
  ASSERT_EQ(laggards.size(), 1U);
  EXPECT_EQ(laggards[0].sensor, no_sensor);
  EXPECT_THAT(laggards[0].why, HasSubstr("register"));
}

}  // namespace
}  // namespace freezeframe::gateway::holds_test
