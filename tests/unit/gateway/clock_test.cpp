// Sensors' clocks in a whole gateway, and the gateway's own.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

using std::chrono::abs;

class Clocks : public testing::Test {
 protected:
  explicit Clocks(const Rig::Plan& plan = {}) : rig(plan) {}

  // The locked sensor is right. The other is 10 ms slow, and says that it is unlocked.
  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      gateway->send({loose, seq, rig.now() - 10ms, 0, {}, flag::unlocked});
      gateway->send({locked, seq, rig.now()});
    });
  }

  std::size_t rejected() const { return gateway->answers.size() - gateway->count(Verdict::saved); }

  Rig rig;
  SensorId locked = rig.add_sensor(0, {.rate = 1000, .rising = true});
  SensorId loose = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station* gateway = &rig.add_gateway({locked, loose});
};

TEST_F(Clocks, ATrackedSensorCostsNoWaitButItsDelayedRecordIsStillLate) {
  run(300);
  EXPECT_LE(rejected(), 8U);
  EXPECT_GE(rig.frontier(), rig.now() - 2ms);
  const Instant taken = rig.now();
  const Answer corrected = gateway->write({loose, 301, taken - 10ms, 0, {}, flag::unlocked});
  EXPECT_EQ(corrected.stamp, Stamp{taken});
  EXPECT_EQ(corrected.flags, flag::unlocked | flag::corrected);
  rig.run_for(10ms);
  EXPECT_EQ(gateway->write({loose, 302, taken - 9ms, 0, {}, flag::unlocked}).verdict,
            Verdict::late);
}

TEST_F(Clocks, ARestartInheritsTheCorrection) {
  run(300);
  gateway->kill();
  gateway = &rig.add_gateway({locked, loose}, {.slot = "north"}, false);
  run(100);
  EXPECT_EQ(gateway->count(Verdict::saved), 200U);
}

TEST_F(Clocks, ACorrectionThatWasLostWithAStreamIsNotedAgain) {
  gateway->seat.mute = true;
  run(600);
  gateway->seat.mute = false;
  run(200);
  gateway->kill();
  gateway = &rig.add_gateway({locked, loose}, {.slot = "north"}, false);
  run(100);
  EXPECT_EQ(gateway->count(Verdict::saved), 200U);
}

TEST_F(Clocks, AStepOfTheWallClockRejectsNothingAndRaisesAnAlarm) {
  run(300);
  const std::size_t before = rejected();
  for (const Duration error : {10ms, -10ms, 3'600'000ms, -3'600'000ms, 0ms}) {
    gateway->seat.clock_error = error;
    run(600);
    EXPECT_EQ(gateway->core().wall_clock_error(), error);
    EXPECT_GE(rig.frontier(), rig.now() - 2ms);
  }
  EXPECT_EQ(rejected(), before);
}

TEST_F(Clocks, FramesThatCatchUpWithAStepOfTheMachineAreNotFuture) {
  run(300);
  const std::size_t before = rejected();
  const Instant stepped = rig.now();
  gateway->seat.clock_error = 700ms;
  for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).clock_error = 700ms;
  for (std::uint32_t nth = 1; nth <= 70; ++nth) {
    gateway->send({locked, 300U + nth, stepped + nth * 10ms});
    if (nth < 35) rig.run_for(1ms);  // The rest would be late by the new time, if they dawdled.
  }
  rig.run_for(2s);
  EXPECT_EQ(gateway->answers.size(), 670U);
  EXPECT_EQ(rejected(), before);
}

TEST_F(Clocks, AFrameThatWaitedOutAFalseStepIsJudgedByWhenItCame) {
  run(300);
  gateway->seat.clock_error = 1h;
  rig.run_for(2ms);
  const Instant sent = rig.now();
  EXPECT_EQ(gateway->write({locked, 301, sent + 150ms}).verdict, Verdict::future);
  EXPECT_LT(rig.now() - sent, 200ms) << "until it is judged, no spool has it";
}

TEST_F(Clocks, OneWildNodeMovesNothing) {
  rig.node(1).clock_error = 12h;
  rig.node(2).paused = true;
  rig.run_for(1s);
  EXPECT_EQ(gateway->core().wall_clock_error(), 0ns);
  EXPECT_LE(rig.frontier(), rig.now());
}

TEST(OwnClock, OneThatIsWrongFromTheStartIsOutvoted) {
  for (const Duration error : {10ms, -10ms, 5000ms, -5000ms}) {
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
    rig.gateway_clock_error = error;
    Station& gateway = rig.add_gateway({sensor});
    const auto round = [&](std::uint64_t seq) { gateway.send({sensor, seq, rig.now()}); };
    rig.run_rounds(1000, round);
    gateway.answers.clear();
    rig.run_rounds(100, round);
    EXPECT_EQ(gateway.count(Verdict::saved), 100U) << error.count();
    EXPECT_GE(rig.frontier(), rig.now() - 3ms) << error.count();
    EXPECT_LT(abs(gateway.core().wall_clock_error() - error), 200us);
  }
}

TEST(OwnClock, OneThatWrongNodesOutvotedComesBackWhenTheSensorsSpeak) {
  for (const Duration error : {70ms, -70ms}) {
    Rig rig({});
    for (const std::uint32_t node : {0, 1, 2}) rig.node(node).clock_error = error;
    const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
    Station& gateway = rig.add_gateway({sensor});
    rig.run_for(1s);
    ASSERT_GT(abs(gateway.core().wall_clock_error()), 50ms);
    const auto round = [&](std::uint64_t seq) { gateway.send({sensor, seq, rig.now()}); };
    rig.run_rounds(1000, round);
    gateway.answers.clear();
    rig.run_rounds(100, round);
    EXPECT_EQ(gateway.count(Verdict::saved), 100U) << error.count();
    EXPECT_EQ(gateway.core().wall_clock_error(), 0ns) << error.count();
  }
}

TEST(OwnClock, AGatewayThatRunsBehindDoesNotTakeTheNodesForFast) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({sensor});
  const auto round = [&](std::uint64_t seq) {
    gateway.send({sensor, seq, rig.now(), 0, {}, flag::unlocked});
  };
  rig.run_rounds(500, round);
  gateway.seat.held_up = 100ms;
  rig.run_rounds(1000, round);
  EXPECT_EQ(std::ranges::count(gateway.events, Event::Kind::own_clock_moved, &Event::kind), 0);
  EXPECT_EQ(gateway.count(Verdict::late), 0U);
}

TEST(OwnClock, OneThatWasAheadDoesNotProlongTheWaitForACause) {
  Rig rig({});
  const SensorId near = rig.add_sensor(0);
  const SensorId far = rig.add_sensor(0);
  rig.add_gateway({far}, {.slot = "south"});
  rig.gateway_clock_error = 1min;
  Station& gateway = rig.add_gateway({near}, {.slot = "north"}, false);
  const Instant start = rig.now();
  const Answer answer = gateway.write({near, 1, std::nullopt, 0, {rig.token({far, 1})}});
  EXPECT_EQ(answer.verdict, Verdict::cause_rejected);
  EXPECT_LT(rig.now() - start, 2s);
}

class LeapSecond : public Clocks {
 protected:
  static constexpr Instant midnight{std::chrono::sys_days{std::chrono::year{2030} / 7 / 1}};
  LeapSecond() : Clocks({.start = midnight - 500ms}) {}
};

// Every wall clock repeats the last second of the day. A free-running sensor counts straight on.
TEST_F(LeapSecond, IsStampedAtMidnightAndNothingIsRejected) {
  run(300);
  const std::size_t before = rejected();
  rig.run_rounds(1600, [&](std::uint64_t seq) {
    const Duration leap = rig.now() >= midnight ? -1s : 0s;
    for (Seat* seat : {&gateway->seat, &rig.node(0), &rig.node(1), &rig.node(2)}) {
      seat->clock_error = leap;
    }
    const bool inside = rig.now() >= midnight && rig.now() < midnight + 1s;
    gateway->send({loose, seq, rig.now() - 10ms, 0, {}, flag::unlocked});
    gateway->send({locked, seq, rig.now() + leap, 0, {}, inside ? flag::leap_second : 0});
  });
  EXPECT_EQ(rejected(), before);
  EXPECT_GE(rig.frontier(), rig.now() - 1s - 3ms);
  const Records stored = rig.stored();
  EXPECT_NEAR(static_cast<double>(std::ranges::count(stored.stamp, midnight)), 2000, 4);
}

}  // namespace
}  // namespace freezeframe::gateway
