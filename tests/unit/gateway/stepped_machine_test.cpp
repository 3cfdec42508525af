// A time service steps a gateway's wall clock forward, with or without its sensors' clocks.
#include <gtest/gtest.h>

#include "gateway/clock/own_clock.h"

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
      clock.hear_sensor(SensorId{1}, old() + sensor_step, steady);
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

}  // namespace
}  // namespace freezeframe::gateway
