// What a writer does with records that had to wait for it to take their sensors on.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The overtaken one is lifted past the other's own time, so that must not be stamped first.
TEST(HeldUp, ARecordThatOvertookAnEffectWaitsForItInABacklogToo) {
  Rig rig({.lateness = 8ms});
  const SensorId relay = rig.add_sensor(0);
  rig.add_gateway({rig.add_sensor(0)}, {.slot = "south"}).seat.paused = true;
  Station& gateway = rig.add_gateway({relay}, {.slot = "north"}, false);
  gateway.seat.mute = true;
  const Instant then = rig.now();
  gateway.send({relay, 1, then});
  gateway.send({relay, 3, then + 2us, 0, {Token::of_read(then - 1ms)}});
  gateway.send({relay, 2, then + 1us, 0, {Token::of_read(then + 1ms)}});
  rig.run_for(50ms);
  gateway.seat.mute = false;
  rig.run_for(50ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 3U);
}

TEST(HeldUp, AWriterThatWaitsForARivalsSensorLeavesAnOldFloorAtOnce) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay}, {.slot = "north", .grace = 1min});
  first.seat.paused = true;
  rig.run_for(30s);
  rig.add_gateway({relay}, {}, false).send({relay, 1, rig.now()});
  rig.run_for(10ms);
  first.seat.paused = false;
  rig.run_for(20ms);
  EXPECT_GT(rig.frontier(), rig.now() - 20ms);
}

}  // namespace
}  // namespace freezeframe::gateway
