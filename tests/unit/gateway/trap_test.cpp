// The ways in which two lanes, two gateways and causes could together give a wrong verdict.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr Timing rising{.rate = 1000, .rising = true};
const GatewayOptions paired{.slot = "north", .standby = true};

class Pair : public testing::Test {
 protected:
  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (Station* gateway : {&writer, &standby}) gateway->send({steady, seq, rig.now()});
    });
  }

  Rig rig{{}};
  SensorId steady = rig.add_sensor(0, rising);
  SensorId other = rig.add_sensor(0);
  Station& writer = rig.add_gateway({steady, other}, paired);
  Station& standby = rig.add_gateway({steady, other}, paired);
};

TEST_F(Pair, AFutureThatWasNeverDeliveredIsNoVerdict) {
  run(100);
  const Reading ahead{other, 1, rig.now() + 105ms};
  writer.seat.mute = true;
  writer.send(ahead);
  run(8);
  standby.send(ahead);
  run(30);
  writer.seat.mute = false;
  run(400);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 1}), Verdict::saved);
  EXPECT_EQ(writer.count(Verdict::future), 0U);
}

TEST_F(Pair, AStandbyDoesNotLogWhatTheWriterMayStillSave) {
  run(100);
  // The writer's seal stays behind a source that is slow to deliver.
  const Reading reading{other, 1, rig.now()};
  writer.per_poll = 0;
  writer.send(reading);
  standby.send(reading);
  run(300);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 1}), std::nullopt);
  writer.per_poll = SIZE_MAX;
  run(300);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 1}), Verdict::saved);
  EXPECT_TRUE(standby.answers.empty());
}

TEST_F(Pair, WhatOnlyTheStandbyHearsIsLoggedOrHandedOverWithNoTakeover) {
  run(100);
  const std::uint64_t timed = standby.send({other, 1, rig.now()});
  standby.send({other, 2});
  standby.send({other, 3, rig.now() + 1h});
  run(600);
  EXPECT_EQ(standby.answers.at(timed).verdict, Verdict::late);
  EXPECT_EQ(standby.answers.size(), 1U);
  EXPECT_EQ(standby.core().status().streams_opened, 0U);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 1}), Verdict::late);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 2}), Verdict::saved);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 3}), Verdict::future);
  rig.run_for(300ms);
  EXPECT_EQ(standby.core().status().pending, 0U);
}

TEST_F(Pair, AnUntimedRecordHasOneVerdictHoweverLateItReachesTheWriter) {
  standby.send({other, 1});
  run(4500);
  const Answer again = writer.write({other, 1});
  EXPECT_EQ(again.verdict, Verdict::saved);
  EXPECT_TRUE(again.repeat);
  EXPECT_TRUE(standby.answers.empty());
}

TEST_F(Pair, AnUntimedRecordThatTheFrontierHasPassedIsSavedFirstAtATakeover) {
  rig.loses = [](const KeyMessage& each) { return std::holds_alternative<AskKeys>(each); };
  for (Station* gateway : {&writer, &standby}) gateway->send({other, 1});
  standby.send({other, 2});
  run(300);
  writer.kill();
  standby.send({other, 3});
  rig.run_for(100ms);
  rig.loses = {};
  rig.run_for(500ms);
  EXPECT_EQ(rig.verdict_in_group({other, 1, 2}), Verdict::saved);
}

TEST(Trap, WhatAStandbyHasSpooledFollowsItsSensorToAnotherGroupInOrder) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId staying = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor, staying}, paired);
  MemoryDisk spool;
  rig.spool = &spool;
  Station& standby = rig.add_gateway({sensor, staying}, paired);
  for (Station* gateway : {&writer, &standby}) gateway->send({sensor, 1});
  rig.run_for(300ms);
  standby.seat.cut_off_from = GroupId{0};
  rig.move_sensor(sensor, 1);
  rig.run_for(100ms);
  rig.run_rounds(400, [&](std::uint64_t seq) {
    for (const SensorId each : {sensor, staying}) standby.send({each, seq + 1});
  });
  writer.kill();
  standby.seat.cut_off_from.reset();
  standby.seat.stalled = true;  // Its spool is slow to read.
  rig.run_for(700ms);
  standby.seat.stalled = false;
  rig.run_for(700ms);
  EXPECT_EQ(rig.stored(1).size(), 400U);
  EXPECT_EQ(standby.count(Verdict::saved), 800U);
  EXPECT_EQ(standby.core().status().pending, 0U);
}

TEST(Trap, AWriterThatHasBeenReplacedUnawaresLogsNothingByItsSuccessorsFrontier) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, paired);
  Station& standby = rig.add_gateway({sensor}, paired);
  rig.run_for(100ms);
  writer.seat.cut_off_from = GroupId{0};
  const Instant taken = rig.now() + 1ms;
  for (std::uint64_t seq = 1; seq <= 2000; ++seq) standby.send({sensor, seq, taken + 1ns * seq});
  rig.run_for(100ms);
  ASSERT_EQ(standby.count(Verdict::saved), 2000U);
  // It hears of the frontier again, but of no config.
  writer.seat.cut_off_from.reset();
  writer.seat.hears = [](Message& message) {
    const auto* body = std::get_if<GroupMessage>(&message.body);
    if (std::get_if<Committed>(body) != nullptr) message.body = KeyMessage{};
  };
  for (std::uint64_t seq = 1; seq <= 2000; ++seq) writer.send({sensor, seq, taken + 1ns * seq});
  rig.run_for(100ms);
  writer.seat.hears = {};
  rig.run_for(500ms);
  EXPECT_EQ(writer.count(Verdict::late), 0U);
}

TEST(Trap, AMoveThatWasNeverDeliveredStopsNoStandby) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  rig.add_gateway({sensor}, paired);
  Station& standby = rig.add_gateway({sensor}, paired, false);
  const Instant moved_at = rig.now() - 10ms;
  standby.seat.hears = [&](Message& message) {
    auto* frontier = std::get_if<Frontier>(std::get_if<KeyMessage>(&message.body));
    if (frontier != nullptr) frontier->moves = {{sensor, GroupId{1}, moved_at}};
  };
  rig.run_for(50ms);
  EXPECT_EQ(standby.write({sensor, 1, rig.now()}).verdict, Verdict::late);
}

TEST(Trap, AWriterTakesOnTheSensorOfARecordThatItIsHanded) {
  Rig rig({});
  const SensorId north = rig.add_sensor(0);
  const SensorId south = rig.add_sensor(0);
  rig.add_gateway({north}, paired);
  Station& standby = rig.add_gateway({south}, paired);
  standby.send({south, 1});
  rig.run_for(1s);
  EXPECT_EQ(rig.verdict_in_group({south, 1, 1}), Verdict::saved);
  EXPECT_EQ(standby.core().status().pending, 0U);
}

TEST(Trap, AWildWallClockStopsNoSideStream) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  gateway.seat.clock_error = 5h;
  rig.run_for(50ms);
  for (std::uint64_t seq = 1; seq <= 2000; ++seq) gateway.send({sensor, seq, rig.now() - 20ms});
  rig.run_for(300ms);
  EXPECT_EQ(gateway.count(Verdict::late), 2000U);
}

TEST(Trap, AStandbyThatStartsWithAWildClockSetsItByTheNodes) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  rig.add_gateway({sensor}, paired);
  rig.gateway_clock_error = 5h;
  Station& standby = rig.add_gateway({sensor}, paired);
  EXPECT_EQ(standby.write({sensor, 1, rig.now(), 0, {}, flag::unlocked}).verdict, Verdict::late);
  EXPECT_LT(std::chrono::abs(standby.core().clock() - rig.now()), 20ms);
}

// The successor's floor is far past the frontier, which waits for what only it can tell.
TEST(Trap, TailsComeWhileAnEffectOfTheirSensorHoldsTheFrontier) {
  Rig rig({.shape = HistoryShape::tiny()});
  const SensorId a = rig.add_sensor(0);
  const SensorId b = rig.add_sensor(0);
  Station& north = rig.add_gateway({a}, {.slot = "north"});
  Station& south = rig.add_gateway({b}, {.slot = "south"});
  south.per_poll = 0;
  south.send({b, 1, rig.now(), 0, {rig.token({a, 1})}});
  rig.run_rounds(1500, [&](std::uint64_t seq) { north.send({a, seq, rig.now()}); });
  north.write({a, 1501, rig.now() + 50ms});
  north.kill();
  rig.add_gateway({a}, {.slot = "north"});
  south.per_poll = SIZE_MAX;
  EXPECT_EQ(south.answer(1).verdict, Verdict::saved);
}

TEST(Trap, ASideStreamLogsNothingThatASuccessorWithALowerFloorCouldSave) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId slow = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  Station& laggard = rig.add_gateway({slow}, {.slot = "south"});
  rig.run_for(20ms);
  laggard.per_poll = 0;
  laggard.send({slow, 1, rig.now()});
  rig.run_for(50ms);
  // More than a live batch takes: all beneath this gateway's seal, and above the frontier.
  for (std::uint64_t seq = 1; seq <= 2000; ++seq) gateway.send({sensor, seq, rig.now() - 20ms});
  rig.run_for(300ms);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 2000}), std::nullopt);
  laggard.per_poll = SIZE_MAX;
  rig.run_for(300ms);
  EXPECT_EQ(gateway.count(Verdict::late), 2000U);
}

TEST(Trap, AnUntimedRetryIsLookedUpWithoutHoldingTheSealAndRejoinsIfNew) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const Reading first{.sensor = sensor, .seq = 1, .session = 5};
  const Stamp stamp = gateway.write(first).stamp;
  rig.run_for(200ms);
  rig.loses = [](const KeyMessage& each) { return std::holds_alternative<AskVerdicts>(each); };
  const std::uint64_t retry = gateway.send(first);
  const std::uint64_t unseen = gateway.send({.sensor = sensor, .seq = 1, .session = 3});
  rig.run_for(200ms);
  EXPECT_EQ(gateway.answers.size(), 1U);
  EXPECT_GT(rig.frontier(), rig.now() - 10ms);
  rig.loses = {};
  EXPECT_EQ(gateway.answer(retry).stamp, stamp);
  EXPECT_EQ(gateway.answer(unseen).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored().size(), 2U);
}

class TwoGateways : public testing::Test {
 protected:
  Rig rig{{.groups = 2, .lateness = 20ms}};
  SensorId a = rig.add_sensor(0);
  SensorId b = rig.add_sensor(1);
  Station& north = rig.add_gateway({a}, {.slot = "north"});
  Station& south = rig.add_gateway({b}, {.slot = "south"});
};

TEST_F(TwoGateways, ARejectedRecordHidesNoGapBeforeIt) {
  const Instant start = rig.now();
  north.write({a, 1, start});
  north.write({a, 3, start + 1h});
  north.send({a, 4, rig.now()});
  rig.run_for(1ms);
  south.send({b, 1, rig.now() + 1ms});
  const std::uint64_t ticket = north.send({a, 2, start + 1us, 0, {rig.token({b, 1})}});
  EXPECT_EQ(north.answer(ticket).verdict, Verdict::saved);
}

TEST_F(TwoGateways, ACycleOfCausesCostsOnlyItsGreatestEffect) {
  const Instant now = rig.now();
  const std::uint64_t a1 = north.send({a, 1, now, 0, {rig.token({b, 2})}});
  const std::uint64_t a2 = north.send({a, 2, now + 1us});
  const std::uint64_t b1 = south.send({b, 1, now, 0, {rig.token({a, 2})}});
  const std::uint64_t b2 = south.send({b, 2, now + 1us});
  EXPECT_EQ(south.answer(b1).verdict, Verdict::cause_rejected);
  EXPECT_EQ(south.answer(b2).verdict, Verdict::saved);
  EXPECT_EQ(north.answer(a1).verdict, Verdict::saved);
  EXPECT_EQ(north.answer(a2).verdict, Verdict::saved);
  EXPECT_LT(rig.now() - now, 50ms);
}

TEST_F(TwoGateways, AChainThatWaitsForAnOutageIsNoCycleHoweverLongItWaits) {
  rig.pause_group(0, true);
  const Instant now = rig.now();
  north.send({a, 1, now});
  const std::uint64_t b1 = south.send({b, 1, now - 5ms, 0, {rig.token({a, 1})}});
  const std::uint64_t a2 = north.send({a, 2, now + 1us, 0, {rig.token({b, 1})}});
  const std::uint64_t b2 = south.send({b, 2, now - 4ms, 0, {rig.token({a, 2})}});
  rig.run_for(3s);
  rig.pause_group(0, false);
  EXPECT_EQ(south.answer(b1).verdict, Verdict::saved);
  EXPECT_EQ(north.answer(a2).verdict, Verdict::saved);
  EXPECT_EQ(south.answer(b2).verdict, Verdict::saved);
}

TEST_F(TwoGateways, ARecordAfterAGapLeavesRoomForTheCauseOfTheMissingOne) {
  const Instant now = rig.now();
  const Reading cause{a, 1, now + 50ms};
  north.write(cause);
  south.send({b, 1, now});
  const std::uint64_t third = south.send({b, 3, now + 2ms});
  rig.run_for(10ms);
  EXPECT_FALSE(south.answers.contains(third));
  EXPECT_EQ(south.write({b, 2, now + 1ms, 0, {rig.token(cause)}}).stamp, (Stamp{*cause.time, 1}));
  EXPECT_EQ(south.answer(third).stamp, (Stamp{*cause.time, 2}));
}

TEST_F(TwoGateways, TheEffectsOfADeadGatewayRunOutTogether) {
  north.write({a, 1, rig.now()});
  north.kill();
  const Instant killed_at = rig.now();
  rig.run_rounds(100, [&](std::uint64_t seq) {
    south.send({b, seq, rig.now(), 0, {rig.token({a, seq + 1})}});
  });
  EXPECT_TRUE(rig.run_until([&] { return south.count(Verdict::cause_rejected) == 100; }));
  EXPECT_LT(rig.now() - killed_at, 500ms + 2 * 20ms + 30ms);
}

TEST_F(TwoGateways, ALateEffectDoesNotWaitForItsCause) {
  rig.pause_group(0, true);
  EXPECT_EQ(south.write({b, 1, rig.now() - 1s, 0, {rig.token({a, 1})}}).verdict, Verdict::late);
}

TEST_F(TwoGateways, AMissingCauseCostsTheLatenessAndLittleMore) {
  const Instant began = rig.now();
  EXPECT_EQ(south.write({b, 1, began, 0, {rig.token({a, 1})}}).verdict, Verdict::cause_rejected);
  EXPECT_GE(rig.now() - began, 20ms);
  EXPECT_LT(rig.now() - began, 24ms);
}

TEST_F(TwoGateways, ACauseThatWasAbsentForOneEffectMayComeInTimeForTheNext) {
  const std::uint64_t first = south.send({b, 1, rig.now(), 0, {rig.token({a, 1})}});
  rig.run_for(10ms);
  const std::uint64_t second = south.send({b, 2, rig.now(), 0, {rig.token({a, 1})}});
  rig.run_for(15ms);
  north.send({a, 1, rig.now()});
  EXPECT_EQ(south.answer(first).verdict, Verdict::cause_rejected);
  EXPECT_EQ(south.answer(second).verdict, Verdict::saved);
}

TEST(Trap, ALiftLeavesRoomForTheRecordsThatItSkips) {
  Rig rig({.lateness = 5s});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  const Instant now = rig.now();
  script.write({sensor, 1, now, 0, {Token::of_read(now + 50ms)}});
  script.write({sensor, 3, now + 2ms});
  EXPECT_EQ(script.write({sensor, 2, now + 1ms}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored().seq, (std::vector<std::uint64_t>{1, 2, 3}));
}

TEST(Trap, ASideStreamAloneNeitherHoldsTheFrontierNorCountsAsAWriter) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, paired);
  Station& standby = rig.add_gateway({sensor}, paired);
  rig.run_for(50ms);
  standby.kill();
  rig.run_for(100ms);
  EXPECT_GT(rig.frontier(), rig.now() - 10ms);
  writer.core().finish();
  rig.run_for(1s);
  EXPECT_GT(rig.frontier(), rig.now() - 300ms);
}

TEST(Trap, AFullBufferIsReadOnForTheCauseThatWouldEmptyIt) {
  Rig rig({});
  const SensorId blocked = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({blocked, relay}, {.slot = "north", .buffer_bytes = 4 << 10});
  const Instant now = rig.now();
  gateway.send({blocked, 1, now, 0, {rig.token({relay, 1})}});
  for (std::uint64_t seq = 2; seq <= 200; ++seq) gateway.send({blocked, seq, now + 1ns * seq});
  gateway.send({relay, 1, now});
  EXPECT_TRUE(rig.run_until([&] { return gateway.count(Verdict::saved) == 201; }));
}

TEST(Trap, APauseBetweenTheClockAndThePollMakesNoRecordFuture) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const Now before = gateway.seat.now();
  gateway.seat.paused = true;
  rig.run_for(200ms);
  const std::uint64_t ticket = gateway.send({sensor, 1, rig.now()});
  gateway.core().on_turn(before);
  gateway.seat.paused = false;
  EXPECT_EQ(gateway.answer(ticket).verdict, Verdict::saved);
}

TEST(Trap, AGatewayWhoseClockIsBehindRejectsNoEffectOfARead) {
  Rig rig({});
  rig.gateway_clock_error = -1h;
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {}, false);
  const Instant read = rig.now();
  EXPECT_GT(script.write({sensor, 1, {}, 0, {Token::of_read(read)}}).stamp.instant, read);
  EXPECT_EQ(script.count(Verdict::saved), 1U);
}

TEST(Trap, ADeafGatewayHoldsTheFrontierForNoMoreThanItsGrace) {
  for (const bool holds_an_effect : {false, true}) {
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0);
    Station& gateway = rig.add_gateway({sensor}, {.slot = "north", .grace = 100ms});
    gateway.seat.deaf = true;
    rig.run_for(5ms);
    const Instant began = rig.now();
    if (holds_an_effect) gateway.send({sensor, 1, began, 0, {rig.token({sensor, 9})}});
    rig.run_for(300ms);
    EXPECT_GT(rig.frontier(), began + 100ms);
    gateway.seat.deaf = false;
    rig.run_for(50ms);
    EXPECT_EQ(gateway.core().status().streams_opened, holds_an_effect ? 2U : 1U);
  }
}

TEST(Trap, ADeafGatewayKeepsAnEffectWaitingForNoMoreThanItsGrace) {
  Rig rig({});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(0);
  Station& deaf = rig.add_gateway({cause}, {.slot = "north", .grace = 100ms});
  Station& other = rig.add_gateway({effect}, {.slot = "south"});
  deaf.seat.deaf = true;
  const Instant began = rig.now();
  other.send({effect, 1, began, 0, {rig.token({cause, 1})}});
  rig.run_for(140ms);
  EXPECT_GT(rig.frontier(), began);
}

TEST_F(Pair, WhatTheStandbyHearsWhileTheWriterStopsIsSaved) {
  run(100);
  writer.core().end_input();
  const std::uint64_t ticket = standby.send({other, 1, rig.now()});
  rig.run_for(8ms);
  writer.kill();
  EXPECT_EQ(standby.answer(ticket).verdict, Verdict::saved);
}

TEST(Trap, EffectsOfAWriterThatHasGoneDoNotEachWaitOutTheLateness) {
  Rig rig({.lateness = 30ms});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(0);
  Station& gone = rig.add_gateway({cause}, {.slot = "north", .grace = 100ms});
  Station& gateway = rig.add_gateway({effect}, {.slot = "south"});
  gone.kill();
  rig.run_rounds(90, [&](std::uint64_t seq) {
    gateway.send({effect, seq, rig.now(), 0, {rig.token({cause, 1 + seq / 10})}});
  });
  rig.run_for(60ms);
  EXPECT_EQ(gateway.count(Verdict::cause_rejected), 90U);
}

// The first group's note is old, and the second's leads back.
TEST(Trap, ASuccessorKeepsOpenTheGroupThatItsSensorMayComeBackTo) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  for (const std::uint32_t group : {1, 0}) {
    rig.move_sensor(sensor, group);
    rig.run_for(30ms);
  }
  first.kill();
  rig.move_sensor(sensor, 1);
  const Reading reading{sensor, 1, rig.now()};
  rig.run_for(150ms);
  Station& next = rig.add_gateway({sensor}, {.slot = "north"}, false);
  EXPECT_EQ(next.write(reading).verdict, Verdict::saved);
}

TEST(Trap, AnEffectIsAskedAboutAsSoonAsItsGatewayIsBack) {
  for (const Duration cut : {130ms, 150ms, 170ms}) {
    Rig rig({});
    const SensorId cause = rig.add_sensor(0);
    const SensorId effect = rig.add_sensor(0);
    rig.add_gateway({cause}, {.slot = "south"});
    Station& gateway = rig.add_gateway({effect});
    gateway.seat.mute = true;
    const std::uint64_t ticket = gateway.send({effect, 1, rig.now(), 0, {rig.token({cause, 1})}});
    rig.run_for(cut);
    gateway.seat.mute = false;
    rig.run_for(25ms);
    EXPECT_TRUE(gateway.answers.contains(ticket)) << cut.count();
  }
}

TEST(Trap, OneOfAPairLeavesANewStreamOpenUntilTheOtherCanAskForIt) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  rig.add_gateway({rig.add_sensor(0)}, {.slot = "south"});
  Station& first = rig.add_gateway({sensor}, paired);
  first.core().end_input();
  first.core().finish();
  const Reading reading{sensor, 1, rig.now()};
  rig.run_for(20ms);
  EXPECT_EQ(rig.add_gateway({sensor}, paired, false).write(reading).verdict, Verdict::saved);
}

TEST(Trap, AScriptIsNotPatientWithAnEffectThatAnotherSealWaitsFor) {
  Rig rig({});
  const std::array sensors{rig.add_sensor(0), rig.add_sensor(0), rig.add_sensor(0)};
  Station& script = rig.add_gateway({sensors[0]}, {.grace = 400ms});
  Station& gateway = rig.add_gateway({sensors[1]});
  const Instant began = rig.now();
  script.send({sensors[0], 1, {}, 0, {rig.token({sensors[2], 1})}});
  gateway.send({sensors[1], 1, began, 0, {rig.token({sensors[0], 1})}});
  rig.run_for(50ms);
  EXPECT_GT(rig.frontier(), began);
}

// A successor's first seal is just past its floor.
TEST(Trap, AnEffectThatWaitedThroughARestartIsNotLate) {
  Rig rig({.groups = 3});
  const std::vector sensors{rig.add_sensor(0), rig.add_sensor(1)};
  const SensorId elsewhere = rig.add_sensor(2);
  Station& other = rig.add_gateway({elsewhere}, {.slot = "south"});
  Station& first = rig.add_gateway(sensors);
  other.seat.paused = true;
  other.send({elsewhere, 1, rig.now()});
  const Reading effect{sensors[0], 1, rig.now(), 0, {rig.token({elsewhere, 1})}};
  first.send(effect);
  rig.run_for(20ms);
  first.kill();
  Station& second = rig.add_gateway(sensors, {.slot = "north"}, false);
  rig.pause_group(1, true);
  rig.run_for(20ms);
  second.kill();
  rig.pause_group(1, false);
  other.seat.paused = false;
  EXPECT_EQ(rig.add_gateway(sensors, {.slot = "north"}, false).write(effect).verdict,
            Verdict::saved);
}

TEST(Trap, ASuccessorClosesWhatWasLeftOpenInAGroupThatItDoesNotNeed) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  rig.move_sensor(sensor, 1);
  rig.run_until([&] { return first.core().status().streams_opened == 2; });
  first.kill();
  rig.move_sensor(sensor, 0);
  rig.add_gateway({sensor});
  const Instant began = rig.now();
  rig.run_for(150ms);
  EXPECT_GT(rig.frontier(1), began);
}

TEST(Trap, AnIdleScriptCutsFewBatchesAndWritesAtOnce) {
  Rig rig({});
  rig.on_demand = true;
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {.unawaited_period = 25ms});
  rig.run_for(500ms);
  EXPECT_LT(script.core().status().batches, 40U);
  const Instant began = rig.now();
  script.write({sensor, 1});
  EXPECT_LT(rig.now() - began, 2ms);
}

TEST(Trap, WhatAStandbyKeepsNeverStopsTheGroupThatItWrites) {
  Rig rig({.groups = 2});
  const std::vector sensors{rig.add_sensor(0), rig.add_sensor(1)};
  GatewayOptions small = paired;
  small.buffer_bytes = 8 << 10;
  Station& first = rig.add_gateway(sensors, small);
  Station& second = rig.add_gateway(sensors, small);
  const auto run = [&](int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (Station* gateway : {&first, &second}) {
        for (const SensorId sensor : sensors) gateway->send({sensor, seq, rig.now()});
      }
    });
  };
  run(100);
  first.seat.cut_off_from = GroupId{1};
  run(30);
  first.seat.cut_off_from.reset();
  run(50);
  ASSERT_EQ(second.core().status().groups_writing, 1U);
  second.seat.cut_off_from = GroupId{0};
  run(1000);
  EXPECT_GT(std::min(rig.frontier(0), rig.frontier(1)), rig.now() - 10ms);
}

}  // namespace
}  // namespace freezeframe::gateway
