// A time service puts every clock forward while something else is wrong.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class CorrectedClocks : public testing::Test {
 protected:
  void report(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t) { send(rig.now() + corrected - path); });
  }

  void send(Instant time) { gateway.send({sensor, ++sent, time}); }

  void correct_by(Duration step) {
    corrected += step;
    gateway.seat.clock_error = corrected;
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).clock_error = corrected;
  }

  void expect_all_saved() {
    rig.run_until([&] { return gateway.answers.size() == sent; });
    EXPECT_EQ(gateway.count(Verdict::future), 0U);
    EXPECT_EQ(gateway.count(Verdict::saved), sent);
  }

  Rig rig{{.lateness = 800ms}};
  SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({sensor});
  Duration corrected{};
  Duration path{};
  std::uint64_t sent = 0;
};

TEST_F(CorrectedClocks, NudgesAreFollowedWhileTheNodesArePaused) {
  report(2500);
  rig.pause_group(0, true);
  for (int nudge = 0; nudge < 5; ++nudge) {
    correct_by(30ms);
    report(600);
  }
  rig.pause_group(0, false);
  expect_all_saved();
}

TEST(MixedBursts, ANudgeIsFollowedThoughEachEndsInAnUntimedRecord) {
  Rig rig{{.lateness = 800ms}};
  const SensorId timed = rig.add_sensor(0, {.rate = 1000, .rising = true});
  const SensorId untimed = rig.add_sensor(0, {});
  Station& gateway = rig.add_gateway({timed, untimed});
  std::uint64_t sent = 0;
  const auto report = [&](std::uint64_t) {
    const SensorTime time{(rig.now() + gateway.seat.clock_error).time_since_epoch()};
    const std::array<std::uint8_t, sizeof(double)> values{};
    ++sent;
    const std::array burst{Offer{{timed, 1, sent}, time, 0, values, {}, 2 * sent},
                           Offer{{untimed, 1, sent}, {}, flag::untimed, values, {}, 2 * sent + 1}};
    gateway.core().offer(burst, gateway.seat.now());
  };
  rig.run_rounds(2500, report);
  rig.pause_group(0, true);
  gateway.seat.clock_error = 30ms;
  rig.run_rounds(600, report);
  EXPECT_EQ(gateway.core().wall_clock_error(), 0ms);
}

TEST_F(CorrectedClocks, NudgesTooSmallToFollowAddUp) {
  report(600);
  rig.pause_group(0, true);
  for (int nudge = 0; nudge < 12; ++nudge) {
    correct_by(10ms);
    report(600);
  }
  rig.pause_group(0, false);
  expect_all_saved();
}

TEST_F(CorrectedClocks, AStepIsFollowedThoughTheSensorsPathHidesOverHalfOfIt) {
  path = 200ms;
  report(600);
  correct_by(350ms);
  report(600);
  expect_all_saved();
}

TEST_F(CorrectedClocks, AStepIsFollowedThoughTheFramesThatShowItAreBehindABacklog) {
  report(600);
  gateway.seat.paused = true;
  report(1500);
  correct_by(700ms);
  gateway.per_poll = 20;
  for (int turn = 0; turn < 300; ++turn) {
    gateway.seat.paused = false;
    rig.run_for(Rig::tick);
    gateway.seat.paused = true;
    report(10);
  }
  gateway.seat.paused = false;
  // The first pause outlasted its grace, so only what came after it need be on time.
  for (std::uint64_t ticket = 2101; ticket <= sent; ++ticket)
    ASSERT_EQ(gateway.answer(ticket).verdict, Verdict::saved) << ticket;
}

TEST_F(CorrectedClocks, AGatewayThatIsStarvedAmidTheSkippedFramesReadsOnBeforeItJudges) {
  report(600);
  const Instant stepped = rig.now();
  correct_by(700ms);
  for (int nth = 1; nth <= 20; ++nth) send(stepped + nth * 10ms);
  rig.run_for(1ms);
  gateway.seat.paused = true;
  for (int nth = 21; nth <= 70; ++nth) send(stepped + nth * 10ms);
  report(600);
  gateway.seat.paused = false;
  report(100);
  expect_all_saved();
}

TEST_F(CorrectedClocks, ASensorThatWasAlreadyEarlyBearsOutNoStep) {
  path = -20ms;
  report(600);
  gateway.seat.clock_error = 30ms;
  report(600);
  EXPECT_EQ(gateway.core().wall_clock_error(), 30ms);
}

}  // namespace
}  // namespace freezeframe::gateway
