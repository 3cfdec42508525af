// C5. A time service steps every machine's clock back.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class StepBack : public testing::TestWithParam<Duration> {
 protected:
  static constexpr Duration path = 5ms;

  StepBack() { run_for(500ms); }

  void step_machines(Duration by) {
    for (Seat* seat : {&gateway.seat, &rig.node(0), &rig.node(1), &rig.node(2)})
      seat->clock_error = by;
  }

  void run_for(Duration span) {
    for (const Instant end = rig.now() + span; rig.now() < end;) {
      gateway.send({sensor, ++sent, rig.now() - path + sensor_error});
      rig.run_for(10ms);
      lag = std::max(lag, rig.now() - rig.frontier());
    }
  }

  void expect_no_stall() {
    rig.run_for(30ms);
    EXPECT_EQ(gateway.count(Verdict::saved), sent);
    EXPECT_LT(lag, 50ms);
    EXPECT_EQ(gateway.core().status().streams_opened, 1U);
  }

  Rig rig{{.lateness = 20ms}};
  SensorId sensor = rig.add_sensor(0, {.rate = 100, .rising = true});
  Station& gateway = rig.add_gateway({sensor});
  std::uint64_t sent = 0;
  Duration sensor_error{};
  Duration lag{};
};

// The smallest step lasts for over ten times its size.
TEST_P(StepBack, StallsNothingWhileTheSensorsKeepTheTime) {
  lag = {};
  step_machines(GetParam());
  run_for(4s);
  step_machines(0s);
  run_for(500ms);
  expect_no_stall();
}

INSTANTIATE_TEST_SUITE_P(By, StepBack, testing::Values(-250ms, -2s, -24h));

TEST_F(StepBack, StallsNothingThoughReplicasArePausedInTurn) {
  lag = {};
  step_machines(-2s);
  for (const std::uint32_t node : {1, 2}) {
    rig.node(node).paused = true;
    run_for(2500ms);
    rig.node(node).paused = false;
    run_for(1s);
  }
  expect_no_stall();
}

// The ceiling has followed the first step, and is past the time for good.
TEST_F(StepBack, StallsNothingAfterAnEarlierCorrectionNorOutvotesAGatewayThatStarts) {
  for (const Duration error : {300ms, 0ms}) {
    step_machines(sensor_error = error);
    run_for(6s);
  }
  const std::size_t rejected = sent - gateway.count(Verdict::saved);
  lag = {};
  step_machines(-700ms);
  run_for(2s);
  rig.run_for(30ms);
  EXPECT_GE(gateway.count(Verdict::saved), sent - rejected);
  EXPECT_LT(lag, 50ms);

  const SensorId second = rig.add_sensor(0);
  rig.gateway_clock_error = -700ms;
  Station& newcomer = rig.add_gateway({second}, {.slot = "south"}, false);
  run_for(500ms);
  EXPECT_EQ(newcomer.write({second, 1, rig.now()}).verdict, Verdict::saved);
}

// Then the clocks were fast, and the frontier must wait for the true time.
TEST_F(StepBack, IsFollowedIfTheSensorsGoWithIt) {
  step_machines(sensor_error = -1s);
  run_for(5s);
  const std::size_t saved = gateway.count(Verdict::saved);
  run_for(500ms);
  EXPECT_GE(gateway.count(Verdict::saved), saved + 48);
  EXPECT_LT(rig.frontier(), rig.now() - 1s);
}

TEST_F(StepBack, LetsNoWriterPastTheTimeThatTheGroupHasKept) {
  step_machines(-2s);
  run_for(500ms);
  gateway.seat.clock_error = sensor_error = 5s;
  run_for(2s);
  EXPECT_LT(rig.frontier(), rig.now() + 100ms);
}

}  // namespace
}  // namespace freezeframe::gateway
