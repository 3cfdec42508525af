// On a full machine every message is slow and dear. A backlog must shrink all the same.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Two groups with a gateway each.
class CatchingUp : public testing::Test {
 protected:
  static constexpr std::uint32_t groups = 2;
  static constexpr std::size_t sensors_each = 8;
  static constexpr Duration hop_on_a_full_machine = 50ms;

  CatchingUp() {
    rig.on_demand = true;
    for (std::uint32_t group = 0; group < groups; ++group) {
      for (std::size_t each = 0; each < sensors_each; ++each)
        sensors[group].push_back(rig.add_sensor(group, {.rate = 1000, .rising = true}));
    }
    for (std::uint32_t group = 0; group < groups; ++group)
      gateways[group] = &rig.add_gateway(sensors[group], {.slot = fmt::format("site-{}", group)});
  }

  // With `chains`, one of three hops crosses between the groups every 50 ms.
  void run(int rounds, bool chains = false) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      last = seq;
      for (std::uint32_t group = 0; group < groups; ++group) {
        for (std::size_t nth = 0; nth < sensors_each; ++nth) {
          Reading reading{sensors[group][nth], seq, rig.now()};
          const std::uint64_t hop = seq % 50;
          if (chains && (hop == 1 || hop == 2) && hop % groups == group &&
              nth == seq / 50 % sensors_each) {
            reading.causes = {rig.token({sensors[1 - group][nth], seq - 1})};
          }
          gateways[group]->send(std::move(reading));
        }
      }
    });
  }

  void pause(bool paused) {
    for (std::uint32_t group = 0; group < groups; ++group) rig.pause_group(group, paused);
  }

  // A writer remembers verdicts only once it has been asked for one.
  void make_the_second_remember() {
    gateways[1]->send({sensors[1][1], 1, rig.now()});
    gateways[0]->write({sensors[0][1], 1, rig.now(), 0, {rig.token({sensors[1][1], 1})}});
  }

  void expect_rejected_with_no_search(Reading effect, const Reading& cause) {
    rig.run_for(100ms);
    const std::size_t searches = rig.carried<AwaitCauses>();
    effect.time = rig.now();
    effect.causes = {rig.token(cause)};
    EXPECT_EQ(gateways[0]->write(std::move(effect)).verdict, Verdict::cause_rejected);
    EXPECT_EQ(rig.carried<AwaitCauses>(), searches);
  }

  Duration lag() { return rig.now() - std::min(rig.frontier(0), rig.frontier(1)); }

  // A pause stands for a restart that is slow for the length of its spool, or for want of cores.
  void expect_all_saved_after(int rounds_behind, int rounds_paused) {
    fall_behind(rounds_behind);
    gateways[0]->seat.paused = true;
    run(rounds_paused);
    expect_all_saved_on_its_return();
  }

  void fall_behind(int rounds) {
    run(60);
    gateways[0]->per_poll = 0;
    run(rounds);
  }

  void expect_all_saved_on_its_return() {
    gateways[0]->seat.paused = false;
    gateways[0]->per_poll = SIZE_MAX;
    ASSERT_TRUE(
        rig.run_until([&] { return gateways[0]->core().status().pending == 0 && lag() < 20ms; }));
    EXPECT_EQ(gateways[0]->count(Verdict::saved), last * sensors_each);
  }

  // By how much the lag shrinks in two seconds, while each message takes this long.
  Duration gain_after_an_outage(Duration hop, bool chains) {
    run(60);
    pause(true);
    run(6000, chains);
    pause(false);
    rig.hop = hop;
    run(2000, chains);
    const Duration before = lag();
    run(2000, chains);
    return before - lag();
  }

  Rig rig{{.groups = groups}};
  std::array<std::vector<SensorId>, groups> sensors;
  std::array<Station*, groups> gateways{};
  std::uint64_t last = 0;
};

// As after a gateway's kill. Uneven stamps make each record of the line a run of its own.
TEST_F(CatchingUp, TheWriterRemembersAnEffectThatItRejectedAheadOfALongLine) {
  const SensorId lost = sensors[0][0];
  const SensorId effect = sensors[1][0];
  make_the_second_remember();
  gateways[0]->seat.paused = true;
  rig.run_rounds(300, [&](std::uint64_t seq) {
    Reading reading{effect, seq, rig.now() - 1us * (seq * seq % 97)};
    if (seq == 1) reading.causes = {rig.token({lost, 1})};
    gateways[1]->send(std::move(reading));
  });
  gateways[0]->seat.paused = false;
  ASSERT_TRUE(rig.run_until([&] { return gateways[1]->answers.size() == 301; }));
  ASSERT_EQ(gateways[1]->count(Verdict::cause_rejected), 1U);
  expect_rejected_with_no_search({lost, 2}, {effect, 1});
}

TEST_F(CatchingUp, TheWriterRemembersARecordFromTheFuture) {
  make_the_second_remember();
  rig.run_rounds(300, [&](std::uint64_t seq) {
    gateways[1]->send({sensors[1][0], seq, rig.now() + 2s});
  });
  ASSERT_TRUE(rig.run_until([&] { return gateways[1]->count(Verdict::future) == 300; }));
  expect_rejected_with_no_search({sensors[0][0], 1}, {sensors[1][0], 100});
}

TEST_F(CatchingUp, AGatewayThatFallsSilentFarBehindHasLongerThanItsGrace) {
  expect_all_saved_after(4000, 2000);
}

TEST_F(CatchingUp, SoDoesOneThatIsOnlyFurtherBehindThanAReadWaits) {
  expect_all_saved_after(1500, 800);
}

TEST_F(CatchingUp, AnOutageOfItsGroupTakesNoneOfThatTimeAway) {
  fall_behind(3000);
  gateways[0]->seat.paused = true;
  run(50);
  for (const bool cut_off : {true, false}) {
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).deaf = cut_off;
    run(cut_off ? 500 : 1200);
  }
  expect_all_saved_on_its_return();
}

TEST_F(CatchingUp, NorDoesAReplicaThatMissedItsLastBatches) {
  fall_behind(3000);
  rig.node(0).deaf = true;
  run(200);
  gateways[0]->seat.paused = true;
  run(10);
  rig.node(0).deaf = false;
  run(1200);
  expect_all_saved_on_its_return();
}

// Each batch that it reads from its queue seems seconds old.
TEST_F(CatchingUp, AReplicaThatWasPausedGivesAGatewayThatKeptUpNoLonger) {
  run(60);
  rig.node(0).paused = true;
  run(100);
  rig.node(1).deaf = true;
  run(30);
  gateways[0]->kill();
  rig.run_for(2500ms);
  rig.node(0).paused = rig.node(1).deaf = false;
  rig.run_for(800ms);
  EXPECT_LT(rig.now() - rig.frontier(0), 200ms);
}

// Until it is back, the replicas hear just what they would of one that is dead for good. So the
// frontier must pass its records by the end of its grace, and only the late log can have them.
TEST_F(CatchingUp, AGatewayThatIsSlowerToRestartThanItsGraceLosesNoRecord) {
  fall_behind(300);
  gateways[0]->seat.paused = true;
  run(490);
  EXPECT_GT(lag(), 780ms);
  run(42);
  EXPECT_LT(lag(), 100ms);
  run(268);
  Station& slow = *gateways[0];
  slow.seat.paused = false;
  slow.per_poll = SIZE_MAX;
  ASSERT_TRUE(rig.run_until([&] { return slow.answers.size() == last * sensors_each; }));
  EXPECT_EQ(slow.count(Verdict::saved) + slow.count(Verdict::late), last * sensors_each);
  rig.run_for(200ms);
  EXPECT_EQ(rig.verdict_in_group({sensors[0][0], 1, 200}), Verdict::late);
}

// On a full machine a restart takes so long, though the gateway had nearly kept up. One that is
// starved for as long is no different to the replicas.
TEST_F(CatchingUp, AGatewayThatIsSlowToRestartHasNoRecordLate) {
  const ExpectedToFail known_issue("count(Verdict::saved)");
  expect_all_saved_after(300, 800);
}

TEST_F(CatchingUp, AGatewayWhoseGraceCoversItsRestartHasNoRecordLate) {
  gateways[0]->kill();
  gateways[0] = &rig.add_gateway(sensors[0], {.slot = "site-0", .grace = 1s});
  expect_all_saved_after(300, 800);
}

// Each step of its stamps is rounded, as those of a tracked clock are.
TEST_F(CatchingUp, TheWriterRemembersTheVeryStampsOfAClockThatDrifts) {
  make_the_second_remember();
  gateways[0]->per_poll = 0;
  rig.run_for(1ms);
  std::map<std::uint64_t, Instant> due;
  for (std::uint64_t seq = 1; seq <= 100; ++seq, rig.run_for(400us)) {
    const Reading cause{sensors[1][0], seq, rig.now() - Duration(37 * seq / 100)};
    gateways[1]->send(cause);
    due[gateways[0]->send({sensors[0][0], seq, rig.now() - 1us, 0, {rig.token(cause)}})] =
        *cause.time;
  }
  rig.run_for(100ms);
  const std::size_t searches = rig.carried<AwaitCauses>();
  gateways[0]->per_poll = SIZE_MAX;
  for (const auto& [ticket, stamp] : due)
    EXPECT_EQ(gateways[0]->answer(ticket).stamp, (Stamp{stamp, 1}));
  EXPECT_EQ(rig.carried<AwaitCauses>(), searches);
}

TEST_F(CatchingUp, AGatewayThatDiesFarBehindHoldsTheFrontierForFiveSecondsMore) {
  run(60);
  gateways[0]->per_poll = 0;
  run(9000);
  gateways[0]->kill();
  rig.run_for(5600ms);
  EXPECT_LT(lag(), 200ms);
}

// Or else each restart would have a writer take its whole backlog into lines, to find one cause.
TEST_F(CatchingUp, ARestartedGatewaysEffectGivesItsCauseNoLongerThanItHad) {
  MemoryDisk spool;
  gateways[0]->kill();
  rig.spool = &spool;
  gateways[0] = &rig.add_gateway(sensors[0], {.slot = "site-0"});
  const Reading never_sent{rig.add_sensor(1), 1};
  gateways[1]->core().set_catalog(rig.catalog());
  ASSERT_TRUE(gateways[1]->core().adopt({&never_sent.sensor, 1}, gateways[1]->seat.now()));
  run(60);
  gateways[1]->per_poll = 0;
  run(10);
  const Reading effect{sensors[0][0], last, rig.now(), 0, {rig.token(never_sent)}, 0, 2};
  gateways[0]->send(effect);
  for (int each = 0; each < 50; ++each) {
    gateways[1]->send({sensors[1][0], 1000U + each, rig.now()});
    rig.run_for(100ms);
  }
  gateways[0]->kill();
  Station& successor = rig.add_gateway(sensors[0], {.slot = "site-0"});
  const Key key{effect.sensor, effect.session, effect.seq};
  rig.run_for(200ms);
  ASSERT_FALSE(successor.recovered.contains(key));

  // The writer reads one of the five seconds.
  gateways[1]->per_poll = 1;
  const std::uint64_t offered = gateways[1]->core().status().offered + 10 * sensors_each + 10;
  ASSERT_TRUE(rig.run_until([&] { return gateways[1]->core().status().offered >= offered; }));
  gateways[1]->per_poll = 0;
  ASSERT_TRUE(rig.run_until([&] { return successor.recovered.contains(key); }, 500ms));
  EXPECT_EQ(successor.recovered.at(key), Verdict::cause_rejected);
}

TEST_F(CatchingUp, ABacklogWithChainsIsClearedThoughMessagesAreSlow) {
  gain_after_an_outage(20ms, true);
  EXPECT_LT(lag(), 500ms);
}

TEST_F(CatchingUp, ABacklogWithNoChainsIsClearedOnAFullMachine) {
  gain_after_an_outage(hop_on_a_full_machine, false);
  EXPECT_LT(lag(), 500ms);
}

// A sensor's effects wait in turn, so a link must take few messages.
TEST_F(CatchingUp, ABacklogWithChainsShrinksOnAFullMachine) {
  EXPECT_GT(gain_after_an_outage(hop_on_a_full_machine, true), 1s);
}

// As when it is cut off from the gateways, or has just restarted.
TEST(ExpiredCause, IsNotGivenUpOnTheWordOfAReplicaThatCannotReachItsWriter) {
  Rig rig({.groups = 2, .retention = 1s});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(1);
  Station& writer = rig.add_gateway({cause}, {.slot = "north"});
  Station& asker = rig.add_gateway({effect}, {.slot = "south"});
  writer.send({cause, 1, rig.now()});
  asker.write({effect, 1, rig.now(), 0, {rig.token({cause, 1})}});
  for (std::uint64_t seq = 2; seq < 50; ++seq, rig.run_for(100ms))
    writer.send({cause, seq, rig.now()});
  writer.seat.paused = true;
  rig.run_for(1ms);
  for (std::uint32_t id = 0; id < 3; ++id)
    rig.node(id).machine->on_disconnect(writer.seat.peer, rig.node(id).now());
  const std::uint64_t ticket = asker.send({effect, 2, rig.now(), 0, {rig.token({cause, 2})}});
  rig.run_for(200ms);
  writer.seat.paused = false;
  EXPECT_EQ(name_of(asker.answer(ticket).verdict), "saved");

  writer.kill();
  EXPECT_EQ(name_of(asker.write({effect, 3, rig.now(), 0, {rig.token({cause, 3})}}).verdict),
            "cause_rejected");
}

TEST(ExpiredCause, IsRememberedInAGroupOfWhichItsWriterWasNeverAsked) {
  Rig rig({.groups = 2, .retention = 1s});
  const SensorId cause = rig.add_sensor(0);
  const SensorId other = rig.add_sensor(1);
  const SensorId effect = rig.add_sensor(1);
  Station& writer = rig.add_gateway({cause, other}, {.slot = "north"});
  Station& asker = rig.add_gateway({effect}, {.slot = "south"});
  writer.send({other, 1, rig.now()});
  asker.write({effect, 1, rig.now(), 0, {rig.token({other, 1})}});
  for (std::uint64_t seq = 1; seq < 50; ++seq, rig.run_for(100ms))
    writer.send({cause, seq, rig.now()});
  EXPECT_EQ(name_of(asker.write({effect, 2, rig.now(), 0, {rig.token({cause, 2})}}).verdict),
            "saved");
}

TEST(RestingStream, DoesNotPutOffRulingOutADeadGatewaysCause) {
  Rig rig({.lateness = 25ms});
  rig.on_demand = true;
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(0);
  Station& writer = rig.add_gateway({cause}, {.slot = "north"});
  Station& asker = rig.add_gateway({effect}, {.slot = "south"});
  rig.run_for(600ms);
  writer.kill();
  const Instant died = rig.now();
  EXPECT_EQ(asker.write({effect, 1, died, 0, {rig.token({cause, 1})}}).verdict,
            Verdict::cause_rejected);
  EXPECT_LT(rig.now() - died, 500ms + 25ms + 30ms);
}

// Or else one group's stall would make every other dearer, and take the cores that could end it.
TEST_F(CatchingUp, AStreamThatWaitsForAStalledGroupCutsFewBatches) {
  run(60);
  rig.pause_group(1, true);
  run(600, true);
  const std::uint64_t before = gateways[0]->core().status().batches;
  run(1000, true);
  EXPECT_LT(gateways[0]->core().status().batches - before, 25U);
  rig.pause_group(1, false);
  run(200, true);
  EXPECT_LT(lag(), 20ms);
  EXPECT_EQ(gateways[0]->count(Verdict::cause_rejected), 0U);
}

TEST_F(CatchingUp, SlowAnswersDoNotSendEveryCauseToBeSoughtInTheLog) {
  rig.hop = 8ms;
  run(2000, true);
  const std::size_t before = rig.carried<AwaitCauses>();
  run(1000, true);
  EXPECT_EQ(rig.carried<AwaitCauses>(), before);
  EXPECT_LT(lag(), 200ms);
}

TEST_F(CatchingUp, AGatewayThatIsFarBehindItsSourcesCutsFewBatches) {
  run(10);
  rig.hop = 10ms;
  Station& slow = *gateways[0];
  slow.per_poll = 0;
  run(2000);
  slow.per_poll = 1;
  const std::uint64_t before = slow.core().status().batches;
  run(500);
  EXPECT_GT(lag(), 1s);
  EXPECT_LT(slow.core().status().batches - before, 35U);
  slow.per_poll = SIZE_MAX;
  run(200);
  EXPECT_LT(lag(), 100ms);
  EXPECT_EQ(slow.count(Verdict::saved), slow.answers.size());
}

// No retention frees what lies above the frontier, so on a tight disk it would stay for good.
TEST(CatchingUpInFullBatches, TheFrontierKeepsUpWithWhatIsSaved) {
  constexpr std::size_t sensors_count = 1000;
  Rig rig{{.groups = 1}};
  std::vector<SensorId> sensors;
  sensors.reserve(sensors_count);
  for (std::size_t each = 0; each < sensors_count; ++each)
    sensors.push_back(rig.add_sensor(0, {.rate = 1000, .rising = true}));
  Station& gateway = rig.add_gateway(sensors);
  std::uint64_t last = 0;
  const auto send = [&](std::uint64_t seq) {
    last = seq;
    for (const SensorId sensor : sensors) gateway.send({sensor, seq, rig.now()});
  };
  rig.run_rounds(60, send);
  gateway.per_poll = 0;
  const Instant paused_at = rig.now();
  const std::uint64_t before = last;
  rig.run_rounds(800, send);
  rig.hop = 5ms;
  gateway.per_poll = SIZE_MAX;

  Duration unsealed_most{};
  ASSERT_TRUE(rig.run_until([&] {
    const auto rounds_saved = static_cast<std::int64_t>(gateway.answers.size() / sensors_count);
    const Instant saved = paused_at + 1ms * (rounds_saved - static_cast<std::int64_t>(before));
    unsealed_most = std::max(unsealed_most, saved - rig.frontier(0));
    return gateway.answers.size() == last * sensors_count;
  }));
  EXPECT_EQ(gateway.count(Verdict::saved), gateway.answers.size());
  EXPECT_LT(unsealed_most, 300ms);
}

// One group, whose disks stall for three seconds. The parameter is whether its gateway can judge
// records meanwhile. Its sensors are not rising, so the seal goes only by how far it has got.
class CatchingUpFromASpool : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::size_t sensors_count = 300;

  CatchingUpFromASpool() {
    rig.spool = &spool;
    for (std::size_t each = 0; each < sensors_count; ++each) sensors.push_back(rig.add_sensor(0));
    if (judged()) {
      gateway = &rig.add_gateway(sensors);
    } else {
      rig.loses = [](const KeyMessage& each) { return std::holds_alternative<Tails>(each); };
      gateway = &rig.add_gateway(sensors, {.slot = "north"}, false);
      rig.run_for(20ms);
    }
    stall(true);
    send_for(3000);
  }

  // Then the records wait as batches, with no work left that would have to be spread out.
  static bool judged() { return GetParam(); }

  void stall(bool stalled) {
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).stalled = stalled;
    if (!stalled) rig.loses = {};
  }

  void send_for(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (const SensorId sensor : sensors) gateway->send({sensor, seq, rig.now()});
      sent += sensors_count;
    });
  }

  // The stall ends while this many milliseconds of input are unread.
  void resume_behind_its_source(int rounds, std::size_t per_poll) {
    gateway->per_poll = 0;
    send_for(rounds);
    stall(false);
    if (judged()) rig.run_for(1ms);
    gateway->per_poll = per_poll;
  }

  MemoryDisk spool;
  Rig rig{{.groups = 1}};
  std::vector<SensorId> sensors;
  Station* gateway = nullptr;
  std::size_t sent = 0;
};

INSTANTIATE_TEST_SUITE_P(, CatchingUpFromASpool, testing::Bool(),
                         [](const auto& each) { return each.param ? "judged" : "unjudged"; });

TEST_P(CatchingUpFromASpool, TheFrontierFollowsWhatASuccessorSaves) {
  const Instant end = rig.now();
  gateway->stop();
  stall(false);
  rig.hop = 5ms;
  const Station& successor = rig.add_gateway(sensors, {.slot = "north"}, false);
  ASSERT_TRUE(rig.run_until([&] { return rig.frontier() > end - 1s; }));
  EXPECT_TRUE(judged() || rig.frontier() < end - 400ms);

  rig.hop = {};
  ASSERT_TRUE(rig.run_until([&] { return successor.recovered.size() == sent; }));
  EXPECT_TRUE(std::ranges::all_of(successor.recovered,
                                  [](const auto& each) { return each.second == Verdict::saved; }));
}

// A turn that lasts for a grace has the stream closed.
TEST_P(CatchingUpFromASpool, AHeapOfRecordsIsSpooledOverSeveralTurns) {
  gateway->per_poll = 0;
  send_for(2000);
  gateway->per_poll = SIZE_MAX;
  const auto spooled = [&] { return gateway->core().status().spooled_bytes; };
  const std::uint64_t before = spooled();
  gateway->seat.stalled = true;  // So it takes one turn in a tick.
  ASSERT_TRUE(rig.run_until([&] { return spooled() > before; }));
  const std::uint64_t at_first = spooled() - before;
  gateway->seat.stalled = false;
  rig.run_for(1ms);
  EXPECT_TRUE(judged() || 2 * at_first < spooled() - before);

  if (judged()) rig.run_for(200ms);  // A batch is spooled once its ack is overdue.
  gateway->kill();
  stall(false);
  const Station& successor = rig.add_gateway(sensors);
  EXPECT_TRUE(rig.run_until([&] { return successor.recovered.size() == sent; }));
}

// What is unread is in no spool, so a kill would lose it, and a socket may drop it.
TEST_P(CatchingUpFromASpool, ASourceThatIsBehindIsReadFirst) {
  resume_behind_its_source(500, 100);
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().status().offered == sent; }));
  EXPECT_TRUE(judged() || gateway->answers.size() < sent * 2 / 3);
  ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() == sent; }));
  EXPECT_EQ(gateway->count(Verdict::saved), sent);
}

TEST_P(CatchingUpFromASpool, ASourceThatIsAlwaysBehindDoesNotStopTheBacklog) {
  const std::size_t backlog = sent;
  resume_behind_its_source(500, 1);
  ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() >= backlog; }));
  EXPECT_LT(gateway->core().status().offered, sent);
}

TEST_F(CatchingUp, AnEffectThatHasWaitedLongAsksSeldom) {
  run(60);
  gateways[0]->per_poll = 0;
  run(3000, true);
  const std::size_t before = rig.carried<AskWriter>();
  run(1000);
  EXPECT_GT(rig.carried<AskWriter>(), before);
  EXPECT_LT(rig.carried<AskWriter>() - before, 50U);
}

}  // namespace
}  // namespace freezeframe::gateway
