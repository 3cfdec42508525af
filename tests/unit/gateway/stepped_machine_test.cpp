// A time service steps a gateway's wall clock forward, with or without its sensors' clocks.
#include <gtest/gtest.h>

#include "gateway/clock/own_clock.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class SteppedMachine : public testing::Test {
 protected:
  static constexpr Duration step = 700ms;

  SteppedMachine() { run_for(5s); }

  // One turn each millisecond. The nodes keep to their ceiling, so they show no step.
  void run_for(Duration length) {
    for (const Uptime end = steady + length; steady < end;) {
      steady += 1ms;
      for (std::uint32_t node = 0; node < 3; ++node) clock.hear_node(NodeId{node}, old(), steady);
      clock.hear_sensor(SensorId{1}, old() + sensor_step, steady, 10);
      followed = clock.read({old() + wall_step, steady}).instant - old();
    }
  }

  Instant old() const { return Instant{steady.time_since_epoch() + 1'800'000'000s}; }

  Uptime steady{1h};
  OwnClock clock{{old(), steady}};
  Duration wall_step{};
  Duration sensor_step{};
  Duration followed{};
};

TEST_F(SteppedMachine, IsFollowedInTheTurnInWhichItsSensorsStepToo) {
  wall_step = sensor_step = step;
  run_for(1ms);
  EXPECT_EQ(followed, step);
  run_for(2s);
  EXPECT_EQ(followed, step);
}

TEST_F(SteppedMachine, IsNotFollowedAloneNorForAGlitchLongAfter) {
  wall_step = step;
  run_for(2s);
  EXPECT_EQ(followed, 0ns);
  sensor_step = step;
  run_for(1ms);
  EXPECT_EQ(followed, 0ns);
}

TEST_F(SteppedMachine, IsFollowedInItsTrialOnlyAsFarAsTheNextReportAndNotForLong) {
  wall_step = 30s;
  run_for(100ms);
  sensor_step = 400ms;
  run_for(10ms);
  EXPECT_EQ(followed, 0ns);
  sensor_step = 150ms;
  run_for(10ms);
  EXPECT_EQ(followed, 150ms);
  sensor_step = 0ms;
  run_for(6s);
  EXPECT_LT(std::chrono::abs(followed), 2ms);
}

TEST_F(SteppedMachine, IsNotFollowedForASensorThatWasEarlyAllAlong) {
  sensor_step = 150ms;
  run_for(1s);
  wall_step = 30s;
  run_for(2s);
  EXPECT_EQ(followed, 0ns);
}

// Every clock steps, and a concentrator sends the frames between the two times in a burst.
class PairInABurst {
 public:
  static constexpr Duration step = 700ms;
  static constexpr Duration period = 10ms;

  PairInABurst() { run_for(300ms); }

  void step_clocks() {
    shift_ += step;
    for (Seat* seat : {&writer_.seat, &standby_.seat, &rig_.node(0), &rig_.node(1), &rig_.node(2)})
      seat->clock_error = shift_;
  }

  // One gateway reads each frame by itself, and the other reads them together.
  void send_through(Instant last) {
    const Instant first = due_;
    for (; due_ <= last; due_ += period, ++sent_) {
      standby_.send(frame_of(due_));
      rig_.run_for(2 * Rig::tick);
    }
    for (Instant time = first; time < due_; time += period) writer_.send(frame_of(time));
  }

  void run_for(Duration span) {
    for (const Instant end = rig_.now() + span; rig_.now() < end; rig_.run_for(period))
      send_through(rig_.now() + shift_);
  }

  void stall_for(Duration span) { rig_.run_for(span); }
  Instant due() const { return due_; }

  void expect_all_saved() {
    run_for(100ms);
    rig_.run_until([&] { return writer_.answers.size() == sent_; });
    EXPECT_EQ(writer_.count(Verdict::saved), sent_);
    rig_.run_until([&] { return standby_.core().status().pending == 0; });
    rig_.run_for(step);
    EXPECT_EQ(standby_.count(Verdict::future), 0U);
  }

 private:
  Reading frame_of(Instant time) const {
    return {sensor_, static_cast<std::uint64_t>(time.time_since_epoch() / period), time};
  }

  Rig rig_{{.lateness = 10s}};
  SensorId sensor_ = rig_.add_sensor(0, {.rate = 100, .rising = true});
  Station& writer_ = rig_.add_gateway({sensor_}, {.slot = "north", .standby = true});
  Station& standby_ = rig_.add_gateway({sensor_}, {.slot = "north", .standby = true});
  Duration shift_{};
  Instant due_ = rig_.now() + period;
  std::size_t sent_ = 0;
};

class StallInABurst : public testing::TestWithParam<Duration> {};

TEST_P(StallInABurst, MakesNoFrameFutureAtAnyPoint) {
  for (Duration point = -10ms; point < PairInABurst::step; point += 100ms) {
    SCOPED_TRACE(point / 1ms);
    PairInABurst pair;
    pair.step_clocks();
    pair.send_through(pair.due() + point);
    pair.stall_for(GetParam());
    pair.run_for(300ms);
    pair.expect_all_saved();
  }
}

INSTANTIATE_TEST_SUITE_P(Of, StallInABurst, testing::Values(150ms, 600ms, 3s));

// Each part of the backlog ends with a frame that looks as if its device had not stepped.
TEST(StallsInABurst, MakeNoFrameFutureThoughEachEndsAtTheFormerTime) {
  PairInABurst pair;
  pair.step_clocks();
  for (int stalls = 0; stalls < 3; ++stalls) {
    pair.stall_for(600ms);
    pair.send_through(pair.due() + 600ms);
  }
  pair.run_for(300ms);
  pair.expect_all_saved();
}

}  // namespace
}  // namespace freezeframe::gateway
