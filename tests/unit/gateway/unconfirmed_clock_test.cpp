// What a gateway did before the nodes had confirmed its clock.
#include <gtest/gtest.h>

#include "gateway/spool/entry.h"
#include "unit/gateway/rig.h"
#include "wire/frame_keys.h"

namespace freezeframe::gateway {
namespace {

TEST(UnconfirmedClock, DoesNotDateAnUntimedRejection) {
  for (const Duration error : {Duration{24h}, Duration{-24h}}) {
    Rig rig({});
    const SensorId cause = rig.add_sensor(0);
    const SensorId effect = rig.add_sensor(0);
    rig.gateway_clock_error = error;
    Station& script = rig.add_gateway({effect}, {}, false);
    const Instant sent = rig.now();
    const Answer answer = script.write({effect, 1, std::nullopt, 0, {rig.token({cause, 1})}});
    EXPECT_EQ(name_of(answer.verdict), "cause_rejected");
    EXPECT_GE(answer.stamp.instant, sent - 5ms);
    EXPECT_LE(answer.stamp.instant, rig.now());
  }
}

// The nodes restart, and a slow client keeps them from the time for longer than any grace. Until
// they have it, a killed script's successor has a stream, but claims no sensor.
TEST(UnconfirmedClock, KeepsNoCauseFromAnothersEffect) {
  Rig rig({});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({effect}, {.slot = "north", .grace = 300ms});
  Station& killed = rig.add_gateway({cause}, {.grace = 300ms});
  killed.write({cause, 1, rig.now()});
  killed.kill();
  for (std::uint32_t id = 0; id < 3; ++id) {
    rig.node(id).machine.reset();
    rig.node(id).workers.clear();
  }
  rig.run_for(200ms);
  for (std::uint32_t id = 0; id < 3; ++id) {
    Seat& seat = rig.node(id);
    seat.machine = *Node::open(NodeId{id}, seat, seat.disk, seat.workers, id + 11, {id + 10},
                               seat.now(), HistoryShape{});
    seat.due = long_ago;
    rig.carry(client_peer(0), seat.peer, {GroupId{0}, AskStatus{.clock = rig.now() - 150ms}});
  }
  Station& script = rig.add_gateway({cause}, {.grace = 300ms}, false);
  script.seat.hop = 10ms;
  rig.run_for(500ms);
  const std::uint64_t first = script.send({cause, 2, rig.now()});
  const std::uint64_t second = gateway.send({effect, 1, rig.now(), 0, {rig.token({cause, 2})}});
  rig.run_for(500ms);
  ASSERT_EQ(script.core().status().streams_opened, 1U);
  ASSERT_FALSE(script.answers.contains(first));
  EXPECT_EQ(name_of(script.answer(first).verdict), "saved");
  EXPECT_EQ(name_of(gateway.answer(second).verdict), "saved");
}

// Nodes that wake from a pause answer the polls that have queued up with their rows from before it.
TEST(UnconfirmedClock, IsNotConfirmedByReadingsOfUnknownAge) {
  const Now start{Instant{1'900'000'000s}, Uptime{1h}};
  OwnClock clock(start);
  const auto hear = [&](Uptime not_before) {
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) {
      clock.hear_node(node, start.wall, not_before);
      clock.hear_replica(GroupId{0}, node, start.wall, not_before, start.steady);
    }
    return clock.confirmed();
  };
  EXPECT_FALSE(hear(long_ago));
  EXPECT_FALSE(hear(start.steady - 2s));
  EXPECT_TRUE(hear(start.steady - 1ms));
}

// Its gateway never reaches the group, and is started again after those times have passed.
class SpoolOfAnUnconfirmedRun : public testing::Test {
 protected:
  using Lead = std::function<Duration(std::uint64_t)>;

  SpoolOfAnUnconfirmedRun() {
    auto catalog = std::make_shared<Catalog>(*rig.catalog());
    catalog->datasets["live"].created = rig.now() - 1h;
    catalog->datasets["live"].life = Life{1};
    rig.first_catalog = catalog;
    rig.spool = &spool;
    rig.pause_group(0, true);
  }

  Station& start(Duration error) {
    rig.gateway_clock_error = error;
    Station& gateway = rig.add_gateway({sensor}, {.slot = "north"}, false);
    gateway.hears_catalog = false;
    return gateway;
  }

  void spool_with(Duration error, const Lead& lead = {}) {
    Station& run = start(error);
    run.seat.cut_off_from = GroupId{0};
    rig.run_rounds(lead ? 30 : 0, [&](std::uint64_t seq) {
      run.send({sensor, seq, rig.now() + lead(seq)});
    });
    rig.run_for(400ms);
    run.stop();
  }

  void reboot(Duration uptime_offset) {
    spool.reboot();
    rig.gateway_uptime_offset = uptime_offset;
  }

  // As release 0.6.0 wrote it: with no arrivals or boot, and with marks by the unconfirmed clock.
  void make_spool_old() {
    const std::vector<std::string> names = spool.list("").value();
    for (const std::string& name : names) {
      if (!name.ends_with(".spool")) {
        ASSERT_TRUE(spool.remove(name));
        continue;
      }
      const std::shared_ptr<File> file = spool.open(name).value();
      Bytes rewritten;
      for (std::uint64_t offset = 0; offset < file->size().value();) {
        std::uint64_t start = offset;
        SpoolLabel label = read_label(*file, start).value();
        SpoolBody body = read_entry(*file, offset).value();
        for (std::size_t row = 0; row < body.records.size(); ++row) {
          const Instant came = label.machine_started + body.arrivals.at(row).time_since_epoch();
          body.records.flags[row] = body.records.stamp[row] > came + 100ms ? came_early : 0;
        }
        body.arrivals.clear();
        label.boot = {};
        label.machine_started = {};
        Layouts layouts;
        RunTable table(layouts);
        body.add_to(table, layouts, true, {});
        std::vector<bool> named;
        encode_entry(label, table, {}, named, body.records, rewritten);
      }
      spool.put(name, rewritten);
    }
  }

  void expect_only_those_future(const Lead& lead, Duration error = {}) {
    Station& last = start(error);
    rig.pause_group(0, false);
    ASSERT_TRUE(rig.run_until([&] { return last.recovered.size() >= 30; }));
    ASSERT_TRUE(rig.run_until([&] { return last.core().status().pending == 0; }));
    for (const auto& [key, verdict] : last.recovered)
      EXPECT_EQ(name_of(verdict), lead(key.seq) > 100ms ? "future" : "saved") << key.seq;
  }

  const Lead sound = [](std::uint64_t) { return 0ms; };
  const Lead one_early = [](std::uint64_t seq) { return seq == 10 ? 200ms : 0ms; };
  const Lead most_early = [](std::uint64_t seq) { return seq > 3 ? 200ms : 0ms; };

  Rig rig{{.lateness = 5s}};
  MemoryDisk spool;
  SensorId sensor = rig.add_sensor(0);
};

TEST_F(SpoolOfAnUnconfirmedRun, IsJudgedByWhenItCameThoughMostOfItWasEarly) {
  spool_with(0s, most_early);
  spool_with(0s);
  expect_only_those_future(most_early);
}

TEST_F(SpoolOfAnUnconfirmedRun, AndThoughItsClockWasSlowAndTheNextIsFast) {
  spool_with(-24h, one_early);
  expect_only_those_future(one_early, 30s);
}

TEST_F(SpoolOfAnUnconfirmedRun, AndThoughItsClockWasFastAndTheNextIsSlow) {
  spool_with(30s, one_early);
  expect_only_those_future(one_early, -90ms);
}

TEST_F(SpoolOfAnUnconfirmedRun, GoesByItsOwnClockAfterAReboot) {
  spool_with(0s, one_early);
  reboot(-1h);
  expect_only_those_future(one_early);
}

// Its clock and its device may have been equally fast.
TEST_F(SpoolOfAnUnconfirmedRun, IsInDoubtAfterAReboot) {
  const Instant first = rig.now() + 300ms;
  spool_with(300ms, [](std::uint64_t) { return 300ms; });
  reboot(-1h);
  rig.pause_group(0, false);
  Station& next = start(0s);
  rig.run_for(1s);
  const std::vector<ClockDoubt> doubts = next.core().doubts()->take();
  ASSERT_EQ(doubts.size(), 1U);
  EXPECT_EQ(doubts[0].sensor, sensor);
  EXPECT_LE(doubts[0].from, first);
  EXPECT_GE(doubts[0].to, first + 30ms);
}

TEST_F(SpoolOfAnUnconfirmedRun, IsNotInDoubtInTheSameBoot) {
  spool_with(300ms, sound);
  rig.pause_group(0, false);
  Station& next = start(0s);
  rig.run_for(1s);
  EXPECT_EQ(next.recovered.size(), 30U);
  EXPECT_TRUE(next.core().doubts()->take().empty());
}

TEST_F(SpoolOfAnUnconfirmedRun, AlsoIfTheNextBootHasRunLongerAndHasAWrongClock) {
  spool_with(0s, most_early);
  reboot(1h);
  expect_only_those_future(most_early, -30s);
}

TEST_F(SpoolOfAnUnconfirmedRun, ButNotByOneFromBeforeItsDatasetWasMade) {
  spool_with(-24h, sound);
  reboot(-1h);
  expect_only_those_future(sound);
}

// A slow gateway cannot then be told from fast devices.
TEST_F(SpoolOfAnUnconfirmedRun, IsLoggedAsFutureAfterARebootIfItsClockWasPlausibleButSlow) {
  spool_with(-30s, sound);
  reboot(-1h);
  expect_only_those_future([](std::uint64_t) { return 30s; });
  rig.run_for(100ms);
  for (std::uint64_t seq = 1; seq <= 30; ++seq)
    EXPECT_EQ(rig.verdict_in_group({sensor, 1, seq}), Verdict::future) << seq;
}

TEST_F(SpoolOfAnUnconfirmedRun, HasNoEarlyFrameSavedAfterARebootIfItsClockWasFast) {
  spool_with(30s, one_early);
  reboot(-1h);
  expect_only_those_future(one_early);
}

TEST_F(SpoolOfAnUnconfirmedRun, NorIfItWasOnlyALittleFastAndTheFirstFramesWereEarly) {
  const Lead first_early = [](std::uint64_t seq) { return seq <= 5 ? 300ms : 0ms; };
  spool_with(300ms, first_early);
  reboot(-1h);
  expect_only_those_future(first_early);
}

TEST_F(SpoolOfAnUnconfirmedRun, DoesNotTakeASlowUnsteadyPathForAFastClock) {
  const Lead jittery = [](std::uint64_t seq) { return static_cast<int>(seq % 3) * -300ms; };
  spool_with(0s, jittery);
  reboot(-1h);
  expect_only_those_future(jittery);
}

TEST_F(SpoolOfAnUnconfirmedRun, GoesAfterARebootByAConfirmedClockOfTheSameBoot) {
  rig.pause_group(0, false);
  Station& confirmed = start(0s);
  ASSERT_TRUE(rig.run_until([&] { return confirmed.core().status().groups_writing == 1; }));
  rig.pause_group(0, true);
  confirmed.seat.cut_off_from = GroupId{0};
  confirmed.send({sensor, 0, rig.now()});
  rig.run_for(1ms);
  confirmed.stop();
  spool_with(-30s, one_early);
  reboot(-1h);
  expect_only_those_future(one_early);
}

TEST_F(SpoolOfAnUnconfirmedRun, OfAnOldReleaseIsJudgedAgainIfItsClockWasSlow) {
  const Lead lead = [](std::uint64_t seq) { return seq == 10 ? 300ms : 0ms; };
  spool_with(-30s, lead);
  make_spool_old();
  expect_only_those_future(lead);
}

TEST_F(SpoolOfAnUnconfirmedRun, OfAnOldReleaseKeepsItsMarksIfItsClockWasRight) {
  const Lead lead = [](std::uint64_t seq) { return seq > 3 ? 105ms : 0ms; };
  spool_with(0s, lead);
  make_spool_old();
  expect_only_those_future(lead);
}

// A false frame has a key in the group, and release 0.6.0 has spooled the true one of its time.
class FrameInAnOldSpool : public SpoolOfAnUnconfirmedRun,
                          public testing::WithParamInterface<std::tuple<std::string, bool, bool>> {
};

TEST_P(FrameInAnOldSpool, HasOneVerdictWhateverItsKeys) {
  const auto& [keys, is_stored, is_late] = GetParam();
  const Instant time = rig.now() + 500ms;
  const SensorTime shown{time.time_since_epoch()};
  const std::array<Key, 2> spare = spare_keys(sensor, shown);
  const auto under = [&](char key) -> Reading {
    if (key == 'u') return {sensor, 7, time, 2};
    return {sensor, spare.at(key - '0').seq, time, 2, {}, 0, 0};
  };
  rig.pause_group(0, false);
  Station& first = start(0s);
  ASSERT_EQ(first.write({sensor, 7, time, 1}).verdict, Verdict::future);
  rig.run_until([&] { return rig.now() >= time; });
  if (is_stored) first.write(under('0'));
  first.kill();
  rig.pause_group(0, true);
  Station& old = start(0s);
  old.seat.cut_off_from = GroupId{0};
  for (const char key : keys) old.send(under(key));
  rig.run_for(400ms);
  old.stop();
  make_spool_old();
  rig.pause_group(0, false);
  if (is_late) rig.run_until([&] { return rig.frontier() > time + 1s; }, 20s);

  Station& next =
      rig.add_gateway({sensor}, {.slot = "north", .session_of = [](auto&&...) { return 1U; }});
  ASSERT_TRUE(rig.run_until([&] { return next.core().status().pending == 0; }));
  rig.run_for(100ms);
  const auto values = std::bit_cast<std::array<std::uint8_t, 8>>(2.0);
  std::vector<Verdict> verdicts;
  for (const Key& key : {spare[0], spare[1], content_key(sensor, shown, 0, values)}) {
    if (const auto verdict = rig.verdict_in_group(key)) verdicts.push_back(*verdict);
  }
  EXPECT_EQ(verdicts, std::vector{is_late && !is_stored ? Verdict::late : Verdict::saved});
}

// Its usual key, and the first or second spare one.
INSTANTIATE_TEST_SUITE_P(Keys, FrameInAnOldSpool,
                         testing::Combine(testing::Values("u0", "0u", "u01", "0"), testing::Bool(),
                                          testing::Bool()));

// Release 0.6.0 saved the true frame under its time, and its spool has it under the usual key.
TEST(FrameThatAnOldReleaseGaveAnotherKey, IsNotStoredAgain) {
  for (const Duration after : {Duration{0s}, Duration{2s}}) {
    Rig rig({.lateness = 1s});
    const SensorId sensor = rig.add_sensor(0);
    const Instant time = rig.now() + 500ms;
    const auto by_time = static_cast<std::uint64_t>(time.time_since_epoch().count());
    Station& old = rig.add_gateway({sensor});
    ASSERT_EQ(old.write({sensor, 7, time, 1}).verdict, Verdict::future);
    rig.run_until([&] { return rig.now() >= time; });
    ASSERT_EQ(old.write({sensor, by_time, time, 2, {}, 0, 0}).verdict, Verdict::saved);
    old.kill();
    Station& next =
        rig.add_gateway({sensor}, {.slot = "north", .session_of = [](auto&&...) { return 1U; }});
    rig.run_for(after);
    const Answer answer = next.write({sensor, 7, time, 2});
    EXPECT_EQ(name_of(answer.verdict), "saved");
    EXPECT_TRUE(answer.repeat);
  }
}

TEST(FrameThatAnOldReleaseGaveAnotherKey, IsNotLoggedByAnUpgradedStandby) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  GatewayOptions options{.slot = "north", .standby = true};
  Station& old = rig.add_gateway({sensor}, options);
  options.session_of = [](auto&&...) { return 1U; };
  Station& standby = rig.add_gateway({sensor}, options);
  const Instant time = rig.now() + 500ms;
  const SensorTime shown{time.time_since_epoch()};
  ASSERT_EQ(old.write({sensor, 7, time, 1}).verdict, Verdict::future);
  rig.run_until([&] { return rig.now() >= time; });
  standby.send({sensor, 7, time, 2});
  const Key spare = spare_keys(sensor, shown)[0];
  ASSERT_EQ(old.write({sensor, spare.seq, time, 2, {}, 0, 0}).verdict, Verdict::saved);
  ASSERT_TRUE(rig.run_until([&] { return standby.core().status().pending == 0; }));
  rig.run_for(1s);
  const auto values = std::bit_cast<std::array<std::uint8_t, 8>>(2.0);
  EXPECT_EQ(rig.verdict_in_group(content_key(sensor, shown, 0, values)), std::nullopt);
}

TEST(AutomaticKey, IsNotSharedByBurstsThatCountTheSameNanoseconds) {
  std::set<Key> keys;
  for (std::uint64_t run = 1; run <= 4; ++run) {
    KeyMaker maker({Instant{1'500'000'000s}, Uptime{1s}}, run * 0x9E3779B97F4A7C15);
    for (int nth = 0; nth < 20'000; ++nth)
      keys.insert(maker.next(SensorId{0}, Uptime{1s} + nth * 100ns + nth % 7 * 9ns));
  }
  EXPECT_EQ(keys.size(), 80'000U);
}

}  // namespace
}  // namespace freezeframe::gateway
