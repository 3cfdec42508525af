// A key has one verdict and one record, whatever other keys its sensor has had.
#include <gtest/gtest.h>

#include <set>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

Reading automatic(SensorId sensor, std::uint64_t nth, double value = 0) {
  return {.sensor = sensor, .seq = automatic_seq_min + nth, .value = value, .session = 0};
}

// The acks are lost, so the spool has both records, and so has the group.
TEST(AutomaticKey, IsNotSavedAgainFromASpool) {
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

// The nodes are of a release that kept no automatic key of such a sensor.
TEST(AutomaticKey, IsLookedUpIfItsSensorsTailDoesNotSay) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  const Stamp stamp = first.write(automatic(sensor, 1)).stamp;
  ASSERT_EQ(first.write({.sensor = sensor, .seq = 1}).verdict, Verdict::saved);
  rig.run_for(50ms);
  first.kill();
  Station& second = rig.add_gateway({sensor}, {.slot = "north"}, false);
  second.seat.hears = [](Message& message) {
    auto* tails = std::get_if<Tails>(std::get_if<KeyMessage>(&message.body));
    if (tails != nullptr) tails->tails.at(0).last_of_session_0 = SensorTail().last_of_session_0;
  };
  EXPECT_EQ(second.write(automatic(sensor, 1)).stamp, stamp);
  EXPECT_EQ(rig.stored().size(), 2U);
}

// With no time, and with a key that the gateway makes now.
Reading unkeyed(Station& gateway, SensorId sensor) {
  const Key key = gateway.core().next_key(sensor, gateway.seat.now().steady);
  return {.sensor = sensor, .seq = key.seq, .session = key.session};
}

TEST(AutomaticKey, IsNotSharedByRunsThatStartAtOneReadingOfTheirClocks) {
  for (const Instant wall : {Instant{-1h}, Instant{24h}, Instant{1'500'000'000s}}) {
    std::set<Key> keys;
    for (std::uint64_t run = 1; run <= 20; ++run) {
      KeyMaker maker({wall, Uptime{1s}}, run * 0x9E3779B97F4A7C15);
      for (int nth = 0; nth < 5; ++nth) keys.insert(maker.next(SensorId{0}, Uptime{1s}));
    }
    EXPECT_EQ(keys.size(), 100U);
    EXPECT_TRUE(std::ranges::all_of(keys, is_automatic));
  }
}

TEST(AutomaticKey, CatchesUpWithTheNodesClocks) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  rig.gateway_clock_error = -std::chrono::years(30);
  Station& gateway = rig.add_gateway({sensor});
  const Instant made{Duration{unkeyed(gateway, sensor).seq}};
  EXPECT_LT(std::chrono::abs(made - rig.now()), 5ms);
}

// It reaches one of a pair early and the other late, and the other logs it between the first's
// look-up and its own entry.
TEST(BothOfAPair, ThatHearARecordAtDifferentTimesGiveOneReason) {
  for (int answers : {1, 2, 3}) {
    Rig rig({});
    const SensorId sensor = rig.add_sensor(0);
    Station& writer = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
    Station& standby = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
    const Reading reading{sensor, 1, rig.now() + 150ms};
    standby.seat.hears = [&](Message& message) {
      if (std::get_if<KnownKeys>(std::get_if<KeyMessage>(&message.body)) != nullptr &&
          --answers == 0)
        standby.seat.paused = true;
    };
    standby.send(reading);
    rig.run_until([&] { return standby.seat.paused && rig.now() > *reading.time + 10ms; }, 1s);
    const Verdict verdict = writer.write(reading).verdict;
    standby.seat.paused = false;
    rig.run_for(300ms);
    for (const auto& [ticket, answer] : standby.answers)
      EXPECT_EQ(name_of(answer.verdict), name_of(verdict));
  }
}

TEST(BothOfAPair, KnowAKeyThatTheStandbyHasLogged) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  Station& standby = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  const Instant time = rig.now();
  standby.write({sensor, 1, time, 1.0});
  EXPECT_EQ(name_of(writer.write({sensor, 1, time, 2.0}).verdict), "conflict");
}

// Its corrections go back with its clock, so every record seems long past.
TEST(BothOfAPair, AStandbyWhoseClockWentBackLogsNothingThatIsYetToBeSaved) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .clock = ClockKind::tracked});
  const GatewayOptions pair{.slot = "north", .grace = 4s, .standby = true, .takeover_after = 2s};
  Station& writer = rig.add_gateway({sensor}, pair);
  Station& standby = rig.add_gateway({sensor}, pair);
  const auto send = [&](std::uint64_t seq) {
    for (Station* each : {&writer, &standby}) each->send({sensor, seq, rig.now()});
  };
  rig.run_rounds(500, send);
  standby.seat.clock_error = -1h;
  standby.seat.hears = [&](Message& message) {
    auto* frontier = std::get_if<Frontier>(std::get_if<KeyMessage>(&message.body));
    if (frontier == nullptr) return;
    frontier->reading->clock -= 1h;
    // Or it would know those clocks to be wrong.
    if (standby.core().clock() > rig.now() - 59min) frontier->frontier = beginning_of_time;
  };
  rig.run_rounds(1000, send);
  ASSERT_LT(standby.core().clock(), rig.now() - 59min);
  writer.seat.mute = true;
  rig.run_rounds(400, send);
  writer.seat.mute = false;
  rig.run_rounds(1000, send);
  EXPECT_EQ(writer.count(Verdict::saved), 2900U);
  EXPECT_EQ(standby.count(Verdict::late), 0U);
}

// The nodes go back with the standby, and take the writer's batches only as their time comes.
TEST(BothOfAPair, AStandbyLogsNothingThatAWriterWhoseClockIsAheadHasSent) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .clock = ClockKind::tracked});
  const GatewayOptions pair{.slot = "north", .grace = 4s, .standby = true, .takeover_after = 2s};
  Station& writer = rig.add_gateway({sensor}, pair);
  Station& standby = rig.add_gateway({sensor}, pair);
  const auto send = [&](std::uint64_t seq) {
    for (Station* each : {&writer, &standby}) each->send({sensor, seq, rig.now()});
  };
  rig.run_rounds(500, send);
  for (Seat* seat : {&standby.seat, &rig.node(0), &rig.node(1), &rig.node(2)})
    seat->clock_error = -500ms;
  writer.seat.hears = [](Message& message) {
    auto* update = std::get_if<RowUpdate>(std::get_if<GroupMessage>(&message.body));
    if (update != nullptr) update->row.clock = beginning_of_time;
    auto* frontier = std::get_if<Frontier>(std::get_if<KeyMessage>(&message.body));
    if (frontier != nullptr) frontier->reading.reset();
  };
  // C5. Or else they would go by the writer's clock.
  for (const std::uint32_t node : {0, 1, 2}) {
    rig.node(node).hears = [](Message& message) {
      auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
      if (append != nullptr) append->sent_at = end_of_time;
    };
  }
  rig.run_rounds(1500, send);
  ASSERT_GT(writer.core().clock(), standby.core().clock() + 400ms);
  rig.run_for(1s);
  EXPECT_EQ(writer.count(Verdict::saved), 2000U);
  EXPECT_EQ(standby.count(Verdict::late), 0U);
}

// ---- Sessions ----

class Sessions : public testing::TestWithParam<bool> {
 protected:
  // The parameter says whether each record goes through another run of the gateway.
  Answer write(std::uint32_t session, std::uint64_t seq, std::optional<Instant> time = {}) {
    if (GetParam()) {
      gateway->kill();
      gateway = &rig.add_gateway({sensor});
    }
    return gateway->write({.sensor = sensor, .seq = seq, .time = time, .session = session});
  }

  Rig rig{{.lateness = 1s}};
  SensorId sensor = rig.add_sensor(0);
  Station* gateway = &rig.add_gateway({sensor});
};

INSTANTIATE_TEST_SUITE_P(WithRestarts, Sessions, testing::Bool());

TEST_P(Sessions, ACountKeepsItsOrderAcrossOtherKeys) {
  using Other = std::pair<std::uint32_t, std::uint64_t>;
  std::uint64_t seq = 0;
  for (const auto& [session, number] : {Other{0, automatic_seq_min}, {9, 1}, {2, 1}, {0, 1}}) {
    seq += 10;
    ASSERT_EQ(write(5, seq).verdict, Verdict::saved);
    ASSERT_EQ(write(session, number).verdict, Verdict::saved);
    EXPECT_EQ(name_of(write(5, seq - 2).verdict), "out_of_order") << session;
  }
}

TEST_P(Sessions, ACountThatMayBeForgottenTakesNoRecord) {
  for (std::uint32_t session = 10; session < 40; ++session) {
    ASSERT_EQ(write(session, 5).verdict, Verdict::saved);
  }
  for (std::uint32_t session = 10; session < 40; ++session) {
    EXPECT_EQ(name_of(write(session, 3).verdict), "out_of_order") << session;
  }
  EXPECT_EQ(write(38, 6).verdict, Verdict::saved);
  EXPECT_EQ(write(9, 1).verdict, Verdict::saved);
}

TEST_P(Sessions, ALowerSessionIsNotLiftedPastAHigher) {
  rig.run_for(1s);
  const Instant start = rig.now();
  ASSERT_EQ(write(1, 1, start - 300ms).verdict, Verdict::saved);
  ASSERT_EQ(write(2, 1, start).verdict, Verdict::saved);
  EXPECT_EQ(write(1, 2, start - 200ms).stamp, Stamp{start - 200ms});
  EXPECT_EQ(write(1, 3, start - 250ms).stamp, (Stamp{start - 200ms, 1}));
}

TEST(SessionsInAnyOrder, KeepTheirCountsThroughMovesAndShortRuns) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    Rig rig({.groups = 2});
    const SensorId sensor = rig.add_sensor(0);
    std::map<std::uint32_t, std::uint64_t> greatest;
    std::set<Key> sent;
    for (std::uint32_t run = 0; run < 20; ++run) {
      if (run % 3 == 2) rig.move_sensor(sensor, (run / 3 + 1) % 2);
      Station& gateway = rig.add_gateway({sensor}, {}, false);
      for (int nth = 0; nth < 8; ++nth) {
        const Key key{sensor, static_cast<std::uint32_t>(random() % 4), 1 + random() % (4 + run)};
        if (random() % 5 == 0) gateway.write(unkeyed(gateway, sensor));
        const Verdict verdict =
            gateway.write({.sensor = sensor, .seq = key.seq, .session = key.session}).verdict;
        if (!sent.insert(key).second) continue;
        ASSERT_EQ(name_of(verdict), key.seq > greatest[key.session] ? "saved" : "out_of_order")
            << seed << " " << run << " " << key.session << " " << key.seq;
        greatest[key.session] = std::max(greatest[key.session], key.seq);
      }
      gateway.core().finish();
      rig.run_for(20ms);
      gateway.kill();
    }
  }
}

// In a line that waits for a cause, an overtaken record passes only those of its own session.
TEST(SessionsInOneLine, AnOvertakenRecordIsSavedInItsPlace) {
  Rig rig({.lateness = 30ms});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId far = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  Station& other = rig.add_gateway({far}, {.slot = "south"});
  other.seat.paused = true;
  other.send({far, 1});
  gateway.send({.sensor = sensor, .seq = 1, .causes = {rig.token({far, 1})}});
  gateway.send({sensor, 3});
  gateway.send(automatic(sensor, 1));
  const std::uint64_t overtaken = gateway.send({sensor, 2});
  rig.run_for(5ms);
  other.seat.paused = false;
  EXPECT_EQ(name_of(gateway.answer(overtaken).verdict), "saved");
}

// ---- Retention ----

class Expired : public testing::Test {
 protected:
  void outlast_retention() {
    rig.run_rounds(3000, [&](std::uint64_t seq) { busy.send({other, seq, rig.now()}); });
  }
  std::string_view verdict_of(const Reading& reading) {
    return name_of(gateway->write(reading).verdict);
  }
  void restart() {
    gateway->kill();
    gateway = &rig.add_gateway({sensor});
  }

  Rig rig{{.retention = 300ms}};
  SensorId sensor = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
  Station& busy = rig.add_gateway({other}, {.slot = "south"});
  Station* gateway = &rig.add_gateway({sensor});
};

TEST_F(Expired, AKeyOfAnyCountIsUnknown) {
  const std::vector<Reading> old{{.sensor = sensor, .seq = 1, .session = 3},
                                 automatic(sensor, 7),
                                 {.sensor = sensor, .seq = 1, .session = 2},
                                 automatic(sensor, 5)};
  for (const Reading& each : old) ASSERT_EQ(verdict_of(each), "saved");
  outlast_retention();
  for (const Reading& each : old) EXPECT_EQ(verdict_of(each), "unknown") << each.session;
  EXPECT_EQ(verdict_of({.sensor = sensor, .seq = 2, .session = 2}), "saved");
  EXPECT_EQ(verdict_of({.sensor = sensor, .seq = 1, .session = 1}), "saved");
  restart();
  for (const Reading& each : old) EXPECT_EQ(verdict_of(each), "unknown") << each.session;
}

TEST_F(Expired, AKeyThatThisRunHasJustMadeIsNew) {
  for (const Duration error : {Duration{1h}, Duration{-1h}, Duration{0h}}) {
    gateway->kill();
    rig.gateway_clock_error = error;
    gateway = &rig.add_gateway({sensor}, {.slot = "north"}, false);
    const Reading first = unkeyed(*gateway, sensor);
    EXPECT_EQ(verdict_of(first), "saved") << error / 1h;
    EXPECT_EQ(verdict_of(unkeyed(*gateway, sensor)), "saved") << error / 1h;
    outlast_retention();
    EXPECT_EQ(verdict_of(first), "unknown") << error / 1h;
  }
}

TEST_F(Expired, AnAutomaticKeyThatAnotherRunMadeLatelyIsNew) {
  ASSERT_EQ(verdict_of(unkeyed(*gateway, sensor)), "saved");
  ASSERT_EQ(verdict_of({sensor, 1}), "saved");
  outlast_retention();
  const Reading overtaken = unkeyed(*gateway, sensor);
  rig.run_for(5ms);
  ASSERT_EQ(verdict_of(unkeyed(*gateway, sensor)), "saved");
  rig.run_rounds(200, [&](std::uint64_t seq) { busy.send({other, seq, rig.now()}); });
  restart();
  EXPECT_EQ(verdict_of(overtaken), "saved");
}

TEST_F(Expired, AnAutomaticKeyThatOvertookTheLastToExpireIsNotSavedAgain) {
  const Reading first = unkeyed(*gateway, sensor);
  const Reading second = unkeyed(*gateway, sensor);
  ASSERT_EQ(verdict_of(second), "saved");
  ASSERT_EQ(verdict_of(first), "saved");
  outlast_retention();
  ASSERT_EQ(verdict_of(unkeyed(*gateway, sensor)), "saved");
  rig.run_rounds(200, [&](std::uint64_t seq) { busy.send({other, seq, rig.now()}); });
  EXPECT_EQ(verdict_of(second), "unknown");
}

// The last expired record is of another count, so the picture at the horizon does not tell.
TEST_F(Expired, AnUntimedKeyAboveAllThatHaveExpiredIsNotUnknown) {
  gateway->write({sensor, 1});
  gateway->write(automatic(sensor, 1));
  outlast_retention();
  gateway->write({sensor, 3});
  rig.run_rounds(200, [&](std::uint64_t seq) { busy.send({other, seq, rig.now()}); });
  restart();
  EXPECT_EQ(verdict_of({sensor, 2}), "out_of_order");
}

TEST_F(Expired, ARejectionIsRememberedAndShutsOutNoLowerKey) {
  const Reading wild{sensor, 1000, rig.now() + 66s};  // Too far for its entry to await its time.
  ASSERT_EQ(verdict_of(wild), "future");
  restart();
  outlast_retention();
  EXPECT_EQ(verdict_of({sensor, 1}), "saved");
  outlast_retention();
  rig.run_for(60s);
  EXPECT_EQ(verdict_of(wild), "unknown");
}

TEST(ATakeover, DoesNotSaveAnExpiredKeyThatTheStandbyOverheard) {
  Rig rig({.retention = 300ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  Station& standby = rig.add_gateway({sensor}, {.slot = "north", .standby = true});
  ASSERT_EQ(writer.write(automatic(sensor, 1)).verdict, Verdict::saved);
  rig.run_rounds(3000, [&](std::uint64_t seq) { writer.send({sensor, seq, rig.now()}); });
  writer.kill();
  EXPECT_EQ(name_of(standby.write(automatic(sensor, 1)).verdict), "unknown");
}

TEST(UnderAHold, ALateRecordIsLoggedButOneThatWasLiftedOutOfItIsUnknown) {
  const Instant start = Rig::Plan().start;
  Rig rig({.retention = 300ms, .holds = {{start, start + 100ms}}});
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  const Instant held = rig.now();
  ASSERT_EQ(first.write({sensor, 3, held}).verdict, Verdict::saved);
  const Reading lifted{sensor, 4, rig.now(), 0, {Token::of_read(start + 140ms)}};
  ASSERT_GT(first.write(lifted).stamp.instant, start + 100ms);
  first.kill();
  Station& second = rig.add_gateway({sensor});
  rig.run_rounds(3000, [&](std::uint64_t round) { second.send({sensor, 4 + round, rig.now()}); });
  EXPECT_EQ(name_of(second.write({sensor, 2, held - 1ms}).verdict), "late");
  EXPECT_EQ(name_of(second.write(lifted).verdict), "unknown");
}

TEST_F(Expired, ALowerKeyWhoseTimeIsKeptIsLogged) {
  const Reading old{sensor, 5, rig.now()};
  ASSERT_EQ(verdict_of(old), "saved");
  restart();
  outlast_retention();
  EXPECT_EQ(verdict_of({sensor, 2, rig.now() - 100ms}), "late");
  EXPECT_EQ(verdict_of({sensor, 3, rig.now() + 1h}), "future");
  EXPECT_EQ(verdict_of({sensor, 4, old.time}), "unknown");
  EXPECT_EQ(verdict_of({sensor, 5, rig.now()}), "unknown");
}

}  // namespace
}  // namespace freezeframe::gateway
