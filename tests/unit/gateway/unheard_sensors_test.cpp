// A standby must not seal past records that only the writer has heard.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::unheard_sensors_test {
namespace {

class StandbyThatLacksFrames : public testing::Test {
 protected:
  void report_to(const std::vector<Station*>& gateways, int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) {
      for (Station* each : gateways) each->send({pmu, seq, rig.now()});
      ++sent;
    });
  }

  // Its spool has records of the sensor, which no source has taken on yet.
  Station& restart_with_leftovers() {
    rig.spool = &spool;
    Station& first = rig.add_gateway({pmu}, pair);
    first.seat.deaf = true;
    report_to({&writer, &first}, 50);
    first.stop();
    return rig.add_gateway({}, pair, false);
  }

  void expect_all_saved() {
    writer.seat.paused = false;
    rig.run_for(2s);
    EXPECT_EQ(rig.stored().size(), sent);
  }

  MemoryDisk spool;
  GatewayOptions pair{.slot = "north", .standby = true};
  Rig rig{{.lateness = 50ms}};
  SensorId pmu = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& writer = rig.add_gateway({pmu}, pair);
  std::size_t sent = 0;
};

TEST_F(StandbyThatLacksFrames, WaitsIfOnlyItsSpoolKnowsTheSensor) {
  restart_with_leftovers();
  report_to({&writer}, 1000);
  writer.seat.paused = true;
  report_to({&writer}, 200);
  expect_all_saved();
}

TEST_F(StandbyThatLacksFrames, WaitsIfItHasJustTakenThatSensorOn) {
  Station& standby = restart_with_leftovers();
  report_to({&writer}, 1000);
  writer.seat.paused = true;
  report_to({&writer}, 100);
  ASSERT_TRUE(standby.core().adopt({&pmu, 1}, standby.seat.now()));
  report_to({&writer, &standby}, 200);
  expect_all_saved();
}

TEST_F(StandbyThatLacksFrames, WaitsIfItsSensorHasJustComeBack) {
  Station& standby = rig.add_gateway({pmu}, pair);
  report_to({&writer, &standby}, 300);
  report_to({&writer}, 500);
  writer.seat.paused = true;
  report_to({&writer}, 100);
  report_to({&writer, &standby}, 200);
  expect_all_saved();
}

TEST_F(StandbyThatLacksFrames, IsQuickAgainOnceThoseAreSealed) {
  Station& standby = restart_with_leftovers();
  report_to({&writer}, 1000);
  ASSERT_TRUE(standby.core().adopt({&pmu, 1}, standby.seat.now()));
  report_to({&writer, &standby}, 200);
  writer.kill();
  report_to({&standby}, 40);
  EXPECT_EQ(standby.core().status().groups_writing, 1U);
}

TEST_F(StandbyThatLacksFrames, IsQuickOnceItIsToldThatNoSourceHasTheSensor) {
  Station& standby = restart_with_leftovers();
  standby.core().release({&pmu, 1});
  rig.run_for(1s);
  writer.kill();
  rig.run_for(100ms);
  EXPECT_EQ(standby.core().status().groups_writing, 1U);
}

}  // namespace
}  // namespace freezeframe::gateway::unheard_sensors_test
