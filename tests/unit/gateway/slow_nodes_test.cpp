// Two of a group's three clocks are behind, and the gateway's is right.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class SlowNodes : public testing::TestWithParam<Duration> {
 protected:
  SlowNodes() { rig.run_for(300ms); }

  void step_nodes(Duration error) { rig.node(0).clock_error = rig.node(1).clock_error = error; }

  // Frames are rarer than a gateway's hearings, and take a while to come.
  void send_frames(Station& gateway, Duration delay) {
    for (int frames = 0; frames < 20; ++frames) {
      gateway.send({sensor, ++seq, rig.now() - delay});
      rig.run_for(frames % 4 == 0 ? 300ms : 25ms);
    }
  }

  void expect_all_saved(Station& gateway) {
    step_nodes(0ms);
    rig.run_until([&] { return gateway.answers.size() == seq; });
    EXPECT_EQ(gateway.count(Verdict::future), 0U);
    EXPECT_EQ(gateway.count(Verdict::saved), seq);
  }

  Rig rig{{.lateness = 200ms}};
  SensorId sensor = rig.add_sensor(0);
  std::uint64_t seq = 0;
};

TEST_P(SlowNodes, MakeNoFirstFrameFuture) {
  step_nodes(GetParam());
  rig.run_for(1s);
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north"}, false);
  rig.run_for(100ms);
  send_frames(gateway, 10ms);
  expect_all_saved(gateway);
}

TEST_P(SlowNodes, MakeNoFrameFutureThatComesByASlowPath) {
  Station& gateway = rig.add_gateway({sensor});
  send_frames(gateway, 70ms);
  step_nodes(GetParam());
  send_frames(gateway, 70ms);
  expect_all_saved(gateway);
}

TEST_P(SlowNodes, MakeNoFrameFutureIfTheGatewaysWallClockGoesWithThem) {
  Station& gateway = rig.add_gateway({sensor});
  send_frames(gateway, 10ms);
  step_nodes(gateway.seat.clock_error = GetParam());
  send_frames(gateway, 10ms);
  gateway.seat.clock_error = 0ms;
  expect_all_saved(gateway);
}

INSTANTIATE_TEST_SUITE_P(By, SlowNodes, testing::Values(-500ms, -30s, -24h));

TEST_F(SlowNodes, ThatAreBehindTheFrontierDoNotOutvoteAScript) {
  step_nodes(-30s);
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_for(100ms);
  send_frames(script, 0ms);
  expect_all_saved(script);
}

TEST_F(SlowNodes, ThatHaveCaughtUpWithTheFrontierDoNotOutvoteAScript) {
  step_nodes(-500ms);
  rig.run_for(1s);
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_for(100ms);
  send_frames(script, 0ms);
  expect_all_saved(script);
}

TEST_F(SlowNodes, ThatAnswerBeforeTheThirdDoNotEither) {
  step_nodes(-500ms);
  rig.run_for(1s);
  rig.node(2).mute = true;
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_for(200ms);
  rig.node(2).mute = false;
  send_frames(script, 0ms);
  expect_all_saved(script);
}

TEST_F(SlowNodes, WhoseThirdIsDownDoNotEither) {
  step_nodes(-500ms);
  rig.node(2).paused = true;
  rig.run_for(1s);
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_for(100ms);
  send_frames(script, 0ms);
  expect_all_saved(script);
}

TEST_P(SlowNodes, DoNotOutvoteAScriptEvenIfAllThreeHaveJustSteppedBack) {
  step_nodes(rig.node(2).clock_error = GetParam());
  rig.run_for(1s);
  Station& script = rig.add_gateway({sensor}, {}, false);
  rig.run_for(100ms);
  send_frames(script, 0ms);
  rig.node(2).clock_error = 0ms;
  expect_all_saved(script);
}

// As after a leap second that only the script's machine has missed.
TEST_F(SlowNodes, AreRightOnceAllThreeHaveStayedThereForLong) {
  step_nodes(rig.node(2).clock_error = -300ms);
  rig.run_for(3500ms);
  rig.node(2).paused = true;
  rig.run_for(500ms);
  Station& script = rig.add_gateway({sensor}, {}, false);
  const Instant stamp = script.write({sensor, 1}).stamp.instant;
  EXPECT_LT(std::chrono::abs(stamp - (rig.now() - 300ms)), 20ms);
}

// The case that looks most like it.
TEST_F(SlowNodes, AreRightIfTheThirdAndTheScriptHaveJumpedAhead) {
  rig.gateway_clock_error = rig.node(2).clock_error = 500ms;
  rig.run_for(1s);
  Station& script = rig.add_gateway({sensor}, {}, false);
  EXPECT_EQ(script.write({sensor, 1, rig.now() + 500ms}).verdict, Verdict::future);
  EXPECT_LT(std::chrono::abs(script.write({sensor, 2}).stamp.instant - rig.now()), 5ms);
}

}  // namespace
}  // namespace freezeframe::gateway
