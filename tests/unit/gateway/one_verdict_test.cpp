// A key has one verdict and one record, whatever other keys its sensor has had.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

Reading automatic(SensorId sensor, std::uint64_t nth, double value = 0) {
  return {.sensor = sensor, .seq = automatic_seq_min + nth, .value = value, .session = 0};
}

// The acks are lost, so the spool has both records, and so has the group.
TEST(AutomaticKey, IsNotSavedAgainFromASpool) {
  const ExpectedToFail known_fault;
  Rig rig({});
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  first.seat.deaf = true;
  first.send(automatic(sensor, 1, 1.0));
  first.send({.sensor = sensor, .seq = 1, .value = 2.0});
  rig.run_for(200ms);
  ASSERT_EQ(rig.stored().size(), 2U);
  first.stop();
  rig.add_gateway({sensor});
  rig.run_for(300ms);
  EXPECT_EQ(rig.stored().size(), 2U);
}

// Two threads take keys in one order, and append in the other. The sensor once had a `seq`.
TEST(AutomaticKey, IsNotSavedAgainByARetry) {
  const ExpectedToFail known_fault;
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  ASSERT_EQ(first.write({.sensor = sensor, .seq = 1}).verdict, Verdict::saved);
  const Stamp stamp = first.write(automatic(sensor, 2)).stamp;
  ASSERT_EQ(first.write(automatic(sensor, 1)).verdict, Verdict::saved);
  rig.run_for(50ms);
  first.kill();
  EXPECT_EQ(rig.add_gateway({sensor}).write(automatic(sensor, 2)).stamp, stamp);
  EXPECT_EQ(rig.stored().size(), 3U);
}

TEST(AutomaticKey, KeepsItsRejection) {
  const ExpectedToFail known_fault;
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  ASSERT_EQ(first.write({.sensor = sensor, .seq = 1}).verdict, Verdict::saved);
  Reading early = automatic(sensor, 1);
  early.time = rig.now() + 150ms;
  ASSERT_EQ(first.write(early).verdict, Verdict::future);
  first.kill();
  Station& second = rig.add_gateway({sensor});
  rig.run_for(100ms);
  EXPECT_EQ(second.write(early).verdict, Verdict::future);
}

TEST(AutomaticKey, IsStillACauseAfterARestart) {
  const ExpectedToFail known_fault;
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  const Reading cause = automatic(sensor, 1);
  ASSERT_EQ(first.write(cause).verdict, Verdict::saved);
  ASSERT_EQ(first.write({.sensor = sensor, .seq = 1}).verdict, Verdict::saved);
  rig.run_for(50ms);
  first.kill();
  rig.add_gateway({sensor});
  Station& other = rig.add_gateway({relay}, {.slot = "south"});
  EXPECT_EQ(other.write({.sensor = relay, .seq = 1, .causes = {rig.token(cause)}}).verdict,
            Verdict::saved);
}

}  // namespace
}  // namespace freezeframe::gateway
