// A gateway's clock is a few tenths of a second fast, and so is one trusted device's.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class FastGateway : public testing::TestWithParam<Duration> {
 protected:
  FastGateway() {
    rig.run_for(300ms);
    rig.gateway_clock_error = GetParam();
  }

  void start() { gateway = &rig.add_gateway({early, punctual}, {.slot = "north"}, false); }

  void send(SensorId sensor, Duration lead) {
    gateway->send({sensor, ++seqs[sensor], rig.now() + lead});
    ++sent;
  }

  void send_from_both(int frames) {
    for (; frames > 0; --frames) {
      send(early, GetParam());
      rig.run_for(10ms);
      send(punctual, -5ms);
      rig.run_for(10ms);
    }
  }

  std::size_t count(Verdict verdict) {
    rig.run_until([&] { return gateway->answers.size() == sent; });
    return gateway->count(verdict);
  }

  Rig rig{{.lateness = 250ms}};
  SensorId early = rig.add_sensor(0);
  SensorId punctual = rig.add_sensor(0);
  Station* gateway = nullptr;
  std::map<SensorId, std::uint64_t> seqs;
  std::size_t sent = 0;
};

TEST_P(FastGateway, IsNotKeptFastByOneDeviceOfTwo) {
  start();
  send_from_both(100);
  EXPECT_EQ(count(Verdict::future), 100U);
  EXPECT_EQ(count(Verdict::saved), 100U);
}

TEST_P(FastGateway, IsNotMadeFastAgainByTheFirstDeviceToSpeak) {
  start();
  rig.run_for(1s);
  send_from_both(100);
  EXPECT_EQ(count(Verdict::future), 100U);
  EXPECT_EQ(count(Verdict::saved), 100U);
}

TEST_P(FastGateway, GivesWayOnceASecondDeviceIsHeard) {
  start();
  for (int frames = 0; frames < 25; ++frames) {
    send(early, GetParam());
    rig.run_for(20ms);
  }
  send_from_both(100);
  EXPECT_LT(abs(gateway->core().wall_clock_error() - GetParam()), 10ms);
}

TEST_P(FastGateway, IsNotMadeFastAgainByAGlitchOfItsOnlyDevice) {
  start();
  for (int frames = 0; frames < 100; ++frames) {
    send(early, frames < 50 ? -5ms : GetParam());
    rig.run_for(20ms);
  }
  EXPECT_EQ(count(Verdict::future), 50U);
  EXPECT_EQ(count(Verdict::saved), 50U);
}

INSTANTIATE_TEST_SUITE_P(By, FastGateway, testing::Values(150ms, 400ms, 3s));

}  // namespace
}  // namespace freezeframe::gateway
