// The seal waits only for what a source says can still come.
#include <gmock/gmock.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::expectation_test {
namespace {

// Two rising sensors of one gateway, whose records take 10 ms and are on time for 200.
struct Expectations : testing::Test {
  Expectations() { report_for(300ms, true); }

  void report_for(Duration span, bool both) {
    rig.run_rounds(static_cast<int>(span / 1ms), [&](std::uint64_t) {
      gateway.send({first, ++seq, rig.now() - 10ms});
      if (both) gateway.send({second, seq, rig.now() - 10ms});
    });
  }
  Duration lag() { return rig.now() - rig.frontier(); }
  void expect_all_saved() {
    rig.run_for(500ms);
    EXPECT_EQ(gateway.count(Verdict::saved), gateway.answers.size());
    EXPECT_EQ(gateway.core().status().pending, 0U);
  }
  SensorTime now() const { return SensorTime{rig.now().time_since_epoch()}; }

  Rig rig{{.groups = 2, .lateness = 200ms}};
  SensorId first = rig.add_sensor(0, {.rate = 1000, .rising = true});
  SensorId second = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({first, second});
  std::uint64_t seq = 0;
};

TEST_F(Expectations, ASensorIsWaitedForAsLongAsItsOwnLatenessWithinItsClass) {
  for (const auto& [own, waited] :
       {std::pair<Duration, Duration>(50ms, 50ms), {0ms, 10ms}, {1h, 200ms}}) {
    gateway.core().expect(second, {own});
    report_for(400ms, false);
    EXPECT_GE(lag(), waited);
    EXPECT_LE(lag(), waited + 8ms);
  }
  report_for(300ms, true);
  expect_all_saved();
}

TEST_F(Expectations, ASensorThatIsAwayIsNoLaggard) {
  const SensorId third = rig.add_sensor(0);
  gateway.core().set_catalog(rig.catalog());
  ASSERT_TRUE(gateway.core().adopt({&third, 1}, gateway.seat.now()));
  gateway.core().expect(third, {0ms});
  gateway.core().expect(second, {50ms});
  report_for(300ms, false);
  const std::vector<LaggardReport> laggards = gateway.core().report().laggards;
  ASSERT_EQ(laggards.size(), 1U);
  EXPECT_EQ(laggards[0].sensor, second);
  EXPECT_THAT(laggards[0].why, testing::HasSubstr("has not reported"));
}

TEST_F(Expectations, WhatIsUnreadOrInABacklogWhenASensorGoesAwayIsStillOnTime) {
  gateway.per_poll = 0;
  report_for(100ms, true);
  gateway.core().expect(first, {0ms});
  gateway.core().expect(second, {0ms});
  gateway.per_poll = 1;
  expect_all_saved();
  EXPECT_LE(lag(), 8ms);
}

TEST_F(Expectations, GoWithASensorThatMoves) {
  gateway.core().expect(second, {0ms});
  rig.move_sensor(second, 1);
  report_for(2s, false);
  EXPECT_LE(rig.now() - rig.frontier(1), 8ms);
}

TEST_F(Expectations, AGapIsFinalOnlyFromWhenRecordsComeInOrder) {
  report_for(1ms, false);
  gateway.core().expect(second, {.in_order_from = now() - 10ms});
  report_for(100ms, true);
  EXPECT_GE(lag(), 100ms);
  report_for(400ms, true);
  for (int gaps = 0; gaps < 20; ++gaps) {
    report_for(2ms, false);
    report_for(gaps + 1 < 20 ? 1ms : 10ms, true);
    EXPECT_LE(lag(), 20ms);
  }
  expect_all_saved();
}

TEST_F(Expectations, ARecordThatFillsAFinalGapIsLateAndNotLost) {
  gateway.core().expect(second, {.in_order_from = now() - 1s});
  const Reading missing{second, seq + 1, rig.now() - 10ms};
  report_for(1ms, false);
  report_for(20ms, true);
  EXPECT_EQ(gateway.write(missing).verdict, Verdict::late);
}

// The same two sensors, and a pair of gateways.
struct ExpectationsOfAPair : testing::Test {
  ExpectationsOfAPair() { report_for(300ms, {&writer, &standby}); }

  void report_for(Duration span, const std::vector<Station*>& hear_the_second) {
    rig.run_rounds(static_cast<int>(span / 1ms), [&](std::uint64_t) {
      ++seq;
      for (Station* each : {&writer, &standby}) each->send({first, seq, rig.now() - 10ms});
      for (Station* each : hear_the_second) each->send({second, seq, rig.now() - 10ms});
    });
  }
  Duration lag() { return rig.now() - rig.frontier(); }
  void give_the_second_up() {
    for (Station* each : {&writer, &standby}) each->core().expect(second, {0ms});
    report_for(250ms, {});
  }
  void expect_the_second_awaited() {
    EXPECT_LE(lag(), 220ms);
    EXPECT_EQ(writer.write({second, ++seq, rig.now() - 150ms}).verdict, Verdict::saved);
  }
  static bool is_the_standbys_word(const KeyMessage& message) {
    const auto* ask = std::get_if<AskWriter>(&message);
    return ask != nullptr && ask->awaited;
  }

  Rig rig{{.lateness = 200ms}};
  SensorId first = rig.add_sensor(0, {.rate = 1000, .rising = true});
  SensorId second = rig.add_sensor(0, {.rate = 1000, .rising = true});
  GatewayOptions options{.slot = "north", .standby = true};
  Station& writer = rig.add_gateway({first, second}, options);
  Station& standby = rig.add_gateway({first, second}, options);
  std::uint64_t seq = 0;
};

TEST_F(ExpectationsOfAPair, ASensorThatIsAwayForBothIsNotWaitedFor) {
  give_the_second_up();
  EXPECT_LE(lag(), 20ms);
}

TEST_F(ExpectationsOfAPair, OneThatTheStandbyHearsHasItsUsualLatenessAndItsNextRecordSaved) {
  writer.core().expect(second, {50ms});
  writer.core().expect(second, {0ms});
  report_for(1200ms, {&standby});
  EXPECT_GE(lag(), 50ms);
  EXPECT_LE(lag(), 60ms);
  EXPECT_EQ(writer.write({second, ++seq, rig.now() - 40ms}).verdict, Verdict::saved);
}

TEST_F(ExpectationsOfAPair, AStandbyThatIsSilentMayHearTheSensorSoItStaysAwaited) {
  writer.core().expect(second, {0ms});
  standby.seat.paused = true;
  report_for(3s, {&standby});
  expect_the_second_awaited();
}

TEST_F(ExpectationsOfAPair, WhatTheyAgreedOfOneAbsenceDoesNotHoldForTheNext) {
  give_the_second_up();
  rig.loses = is_the_standbys_word;
  for (Station* each : {&writer, &standby}) each->core().expect(second, {});
  report_for(300ms, {&writer, &standby});
  writer.core().expect(second, {0ms});
  report_for(400ms, {&standby});
  expect_the_second_awaited();
}

TEST_F(ExpectationsOfAPair, AWordFromBeforeTheAbsenceGivesNothingUp) {
  std::optional<AskWriter> held_up;
  rig.loses = [&](const KeyMessage& message) {
    if (is_the_standbys_word(message) && !held_up) held_up = std::get<AskWriter>(message);
    return is_the_standbys_word(message);
  };
  standby.core().expect(second, {0ms});
  report_for(200ms, {&writer});
  standby.core().expect(second, {});
  writer.core().expect(second, {0ms});
  ASSERT_TRUE(held_up);
  writer.core().on_message(peer_of(NodeId{0}), {GroupId{0}, KeyMessage{*held_up}},
                           writer.seat.now());
  report_for(400ms, {&standby});
  expect_the_second_awaited();
}

TEST_F(ExpectationsOfAPair, OneThatReturnsForTheStandbyAloneIsAwaitedAgain) {
  give_the_second_up();
  standby.core().expect(second, {});
  report_for(500ms, {&standby});
  expect_the_second_awaited();
}

TEST_F(ExpectationsOfAPair, WhatTheyAgreedOutlastsTheStandby) {
  give_the_second_up();
  standby.seat.paused = true;
  report_for(2s, {});
  EXPECT_LE(lag(), 20ms);
}

TEST_F(ExpectationsOfAPair, WhatTheyAgreedDelaysNoTakeoverAndOutlastsIt) {
  give_the_second_up();
  report_for(500ms, {});
  writer.seat.paused = true;
  report_for(100ms, {});
  EXPECT_EQ(standby.core().status().groups_writing, 1U);
  report_for(1500ms, {});
  EXPECT_LE(lag(), 20ms);
}

TEST_F(ExpectationsOfAPair, OneThatTheWriterHeardIsAwaitedAfterATakeover) {
  standby.core().expect(second, {0ms});
  report_for(300ms, {&writer});
  writer.seat.paused = true;
  report_for(2s, {});
  EXPECT_EQ(standby.write({second, ++seq, rig.now() - 150ms}).verdict, Verdict::saved);
}

}  // namespace
}  // namespace freezeframe::gateway::expectation_test
