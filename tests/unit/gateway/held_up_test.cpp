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

TEST_F(CutOffInAMove, AGatewayThatHasJustNotedOneHoldsTheNewGroupOnlyForItsGrace) {
  rig.node(0).hears = [&](const Message& message) {
    const auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
    if (append != nullptr && !append->batch.body.empty()) gateway.seat.cut_off_from = GroupId{0};
  };
  rig.move_sensor(relay, 1);
  const Duration lag = lag_of_the_new_group_after(1s);
  EXPECT_LT(lag, 200ms);
}

// The parameter is whether the note reaches the old group.
class SilenceAfterANote : public CutOffInAMove, public testing::WithParamInterface<bool> {
 protected:
  // Gives the ticket of a record that comes just after the note.
  std::uint64_t move_into(const std::function<void()>& silence) {
    bool is_noted = false;
    for (std::uint32_t node = 0; node < 3; ++node) {
      rig.node(node).hears = [&](Message& message) {
        const auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
        if (append == nullptr || append->batch.body.empty()) return;
        is_noted = true;
        gateway.seat.cut_off_from = GroupId{0};
        if (!GetParam()) message.body = KeyMessage{Tails{}};
      };
    }
    rig.move_sensor(relay, 1);
    EXPECT_TRUE(rig.run_until([&] { return is_noted; }));
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).hears = {};
    silence();
    return gateway.send({relay, 1, rig.now()});
  }

  void expect_the_move_to_end() {
    rig.run_for(500ms);
    ASSERT_EQ(gateway.write({relay, 2, rig.now()}).verdict, Verdict::saved);
    rig.run_for(50ms);
    EXPECT_EQ(rig.verdict_in_group({relay, 1, 2}, 1), Verdict::saved);
  }
};

TEST_P(SilenceAfterANote, OfACutHoldsNoPictureAndLosesNoRecord) {
  const std::uint64_t ticket = move_into([] {});
  EXPECT_LT(lag_of_the_new_group_after(1s), 200ms);
  gateway.seat.cut_off_from.reset();
  EXPECT_EQ(gateway.answer(ticket).verdict, Verdict::late);
  expect_the_move_to_end();
}

TEST_P(SilenceAfterANote, OfAnOutageMakesNoRecordLate) {
  const std::uint64_t ticket = move_into([&] {
    rig.node(1).paused = rig.node(2).paused = true;
    gateway.seat.cut_off_from.reset();
  });
  rig.run_for(2s);
  rig.pause_group(0, false);
  EXPECT_EQ(gateway.answer(ticket).verdict, Verdict::saved);
  expect_the_move_to_end();
}

INSTANTIATE_TEST_SUITE_P(Notes, SilenceAfterANote, testing::Bool());

}  // namespace
}  // namespace freezeframe::gateway
