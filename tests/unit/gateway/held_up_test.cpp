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

// A new group's floor is the beginning of time. Here the lateness keeps the seal from leaving it,
// as a spool's leftovers do.
TEST(HeldUp, RecordsThatAreSavedBeforeAGroupsFirstSealKeepTheirOrder) {
  using std::chrono::year;
  Rig rig({.lateness = std::chrono::years(140),
           .start = Instant{std::chrono::sys_days{year{1950} / 1 / 1}}});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay});
  ASSERT_EQ(first.write({relay, 20}).verdict, Verdict::saved);
  ASSERT_EQ(first.write({.sensor = relay, .seq = 1, .session = 2}).verdict, Verdict::saved);
  const Instant then = rig.now();
  first.core().release({&relay, 1});
  rig.run_for(100ms);
  ASSERT_GT(rig.frontier(), then);
  first.kill();
  EXPECT_EQ(rig.add_gateway({relay}).write({relay, 19}).verdict, Verdict::out_of_order);
}

class CutOffInAMove : public testing::Test {
 protected:
  Duration lag_of_the_new_group_after(Duration span) {
    rig.run_for(span);
    return rig.now() - rig.frontier(1);
  }

  Rig rig{{.groups = 2}};
  SensorId relay = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({relay}, {.slot = "north", .grace = 100ms});
};

TEST_F(CutOffInAMove, AGatewayBeginsNoneFromAGroupThatItCannotHear) {
  gateway.seat.cut_off_from = GroupId{0};
  rig.run_for(60ms);
  rig.move_sensor(relay, 1);
  EXPECT_LT(lag_of_the_new_group_after(1s), 200ms);
  gateway.seat.cut_off_from.reset();
  rig.run_for(200ms);
  ASSERT_EQ(gateway.write({relay, 1}).verdict, Verdict::saved);
  rig.run_for(50ms);
  EXPECT_EQ(rig.verdict_in_group({relay, 1, 1}, 1), Verdict::saved);
}

TEST_F(CutOffInAMove, AGatewayBeginsNoneFromAGroupThatItHasOnlyJustLost) {
  gateway.seat.cut_off_from = GroupId{0};
  rig.move_sensor(relay, 1);
  EXPECT_LT(lag_of_the_new_group_after(1s), 200ms);
}

// It cannot tell whether the note has arrived, and so in which group the sensor's records belong.
TEST_F(CutOffInAMove, AGatewayThatHasJustNotedOneHoldsTheNewGroupUntilItHearsTheOld) {
  rig.node(0).hears = [&](const Message& message) {
    const auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
    if (append != nullptr && !append->batch.body.empty()) gateway.seat.cut_off_from = GroupId{0};
  };
  rig.move_sensor(relay, 1);
  rig.run_for(50ms);
  const std::uint64_t ticket = gateway.send({relay, 1, rig.now()});
  EXPECT_GT(lag_of_the_new_group_after(1s), 1s);
  rig.node(0).hears = {};
  gateway.seat.cut_off_from.reset();
  EXPECT_LT(lag_of_the_new_group_after(50ms), 10ms);
  EXPECT_EQ(name_of(gateway.answer(ticket).verdict), "saved");
}

}  // namespace
}  // namespace freezeframe::gateway
