// Standby gateways, and sensors that move between groups.
#include <gtest/gtest.h>

#include <set>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr Timing rising{.rate = 1000, .rising = true};
const GatewayOptions paired{.slot = "north", .standby = true};

// Sends every sensor's record to every gateway, swapping some neighbours on the way.
class Handover : public testing::Test {
 protected:
  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      std::vector<Reading> arriving;
      for (const SensorId sensor : sensors) {
        const Reading reading{sensor, seq, rig.now()};
        ((seq + raw(sensor)) % 3 == 0 ? delayed : arriving).push_back(reading);
      }
      const auto due = [&](const Reading& reading) { return reading.seq < seq; };
      std::ranges::copy_if(delayed, std::back_inserter(arriving), due);
      std::erase_if(delayed, due);
      send(arriving);
      sent += sensors.size();
      stall = std::max(stall, rig.now() - std::min(rig.frontier(0), rig.frontier(1)));
    });
  }

  void send(const std::vector<Reading>& readings) {
    for (Station* gateway : gateways) {
      for (const Reading& reading : readings) gateway->send(reading);
    }
  }

  Station& start(const GatewayOptions& options, bool wait = true) {
    rig.on_demand = true;
    return *gateways.emplace_back(&rig.add_gateway(sensors, options, wait));
  }

  void expect_each_stored_once() {
    send(std::exchange(delayed, {}));
    rig.run_for(20ms);
    std::set<Key> keys;
    std::size_t rows = 0;
    for (const std::uint32_t group : {0, 1}) {
      const Records stored = rig.stored(group);
      for (std::size_t row = 0; row < stored.size(); ++row) keys.insert(stored[row].key);
      rows += stored.size();
    }
    EXPECT_EQ(keys.size(), sent);
    EXPECT_EQ(rows, sent);
  }

  Rig rig{{.groups = 2}};
  std::vector<SensorId> sensors{rig.add_sensor(0, rising), rig.add_sensor(0, rising),
                                rig.add_sensor(1, rising)};
  std::vector<Station*> gateways;
  std::vector<Reading> delayed;
  std::size_t sent = 0;
  Duration stall{};
};

TEST_F(Handover, AStandbyTakesOverFromADeadGatewayWithinTwentyMilliseconds) {
  Station& primary = start(paired);
  Station& standby = start(paired);
  run(300);
  EXPECT_TRUE(standby.answers.empty());
  EXPECT_LT(standby.core().status().pending, 100U);
  stall = {};
  primary.kill();
  run(100);
  EXPECT_LE(stall, 20ms);
  expect_each_stored_once();
}

TEST_F(Handover, AFrozenPrimaryBecomesTheStandbyAndTakesOverInTurn) {
  Station& primary = start(paired);
  Station& standby = start(paired);
  run(50);
  primary.seat.paused = true;
  run(200);
  primary.seat.paused = false;
  run(100);
  EXPECT_EQ(primary.core().status().groups_standing_by, 2U);
  standby.kill();
  run(100);
  EXPECT_EQ(primary.core().status().groups_writing, 2U);
  expect_each_stored_once();
}

TEST_F(Handover, AfterAnOutageTheWriterGetsTimeToReconnect) {
  Station& primary = start(paired);
  Station& standby = start(paired);
  const auto offer_for = [&](int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) { send({{sensors[0], seq, rig.now()}}); });
    sent += rounds;
  };
  offer_for(50);
  primary.seat.cut_off_from = GroupId{0};
  rig.pause_group(0, true);
  offer_for(1000);
  rig.pause_group(0, false);
  offer_for(60);
  primary.seat.cut_off_from.reset();
  offer_for(200);
  EXPECT_EQ(standby.core().status().groups_standing_by, 2U);
  expect_each_stored_once();
}

TEST_F(Handover, CausesThatAStandbyOverheardRunOutTogether) {
  Station& primary = start(paired);
  Station& standby = start(paired);
  primary.kill();
  std::uint64_t last = 0;
  for (std::uint64_t seq = 1; seq <= 8; ++seq) {
    last = standby.send({sensors[0], seq, rig.now(), 0, {rig.token({sensors[2], 100 + seq})}});
  }
  ASSERT_TRUE(rig.run_until([&] { return standby.core().status().groups_writing > 0; }, 510ms));
  const Instant took_over = rig.now();
  EXPECT_EQ(standby.answer(last).verdict, Verdict::cause_rejected);
  EXPECT_LT(rig.now() - took_over, 25ms);
}

TEST_F(Handover, ASensorMovesThereAndBackWithNoRecordLate) {
  Station& gateway = start({.slot = "north"});
  run(50);
  stall = {};
  for (const std::uint32_t group : {1, 0, 1}) {
    rig.move_sensor(sensors[0], group);
    run(50);
  }
  EXPECT_LE(stall, 10ms);
  expect_each_stored_once();
  EXPECT_GT(std::ranges::count(rig.stored(1).sensor, sensors[0]), 80);
  EXPECT_EQ(gateway.count(Verdict::saved), sent);
}

TEST_F(Handover, TheNextWriterFollowsTheMovesAndFindsOldKeys) {
  Station& first = start({.slot = "north"});
  const Reading old{sensors[0], 1, rig.now() + 60ms};
  first.write(old);
  rig.move_sensor(sensors[0], 1);
  rig.run_for(20ms);
  first.kill();
  Station& next = rig.add_gateway(sensors);
  EXPECT_EQ(next.write({sensors[0], 2, rig.now()}).stamp, (Stamp{*old.time, 1}));
  EXPECT_EQ(rig.stored(1).seq, std::vector<std::uint64_t>{2});
  const Answer again = next.write(old);
  EXPECT_TRUE(again.repeat);
  EXPECT_EQ(again.stamp, Stamp{*old.time});
}

TEST_F(Handover, AStandbyFollowsAMoveAndThenTakesOver) {
  Station& primary = start(paired);
  start(paired);
  run(50);
  rig.move_sensor(sensors[0], 1);
  rig.move_sensor(sensors[1], 1);
  run(200);
  primary.kill();
  run(100);
  expect_each_stored_once();
}

TEST_F(Handover, ARecordThatOnlyTheStandbyGotBeforeTheTakeoverHasAVerdict) {
  Station& primary = rig.add_gateway(sensors, paired);
  Station& standby = rig.add_gateway(sensors, paired);
  std::uint64_t overtaken = 0;
  rig.run_rounds(55, [&](std::uint64_t seq) {
    const std::uint64_t ticket = standby.send({sensors[0], seq, rig.now()});
    if (seq != 51) primary.send({sensors[0], seq, rig.now()});
    if (seq == 51) overtaken = ticket;
  });
  primary.kill();
  EXPECT_EQ(standby.answer(overtaken).verdict, Verdict::late);
}

// As far apart as docs/writing.md allows. The writer dies just before its copy would have
// come.
TEST_F(Handover, ARecordThatWouldHaveReachedTheWriterFiveMillisecondsLaterHasAVerdict) {
  Station* writer = &start(paired);
  for (int phase = 0; phase < 10; ++phase) {
    Station& standby = start(paired);
    run(100 + phase);
    const std::uint64_t ticket =
        standby.send({sensors[0], 1, rig.now() - 1s, 0, {}, 0, 2U + phase});
    run(5);
    std::exchange(writer, &standby)->kill();
    EXPECT_EQ(standby.answer(ticket).verdict, Verdict::late);
  }
}

TEST_F(Handover, ALateRecordInTheBacklogOfAFrozenPrimaryHasAVerdict) {
  Station& primary = start(paired);
  Station& standby = start(paired);
  run(50);
  primary.seat.paused = true;
  primary.seat.cut_off_from = GroupId{0};
  run(50);
  standby.kill();
  const std::uint64_t ticket = primary.send({sensors[0], 1, rig.now() - 1s, 0, {}, 0, 2});
  primary.seat.paused = false;
  run(1);
  primary.seat.cut_off_from.reset();
  run(50);
  EXPECT_EQ(primary.answer(ticket).verdict, Verdict::late);
}

// The frontier is then ahead of the standby's clock, as if the writer had dealt with everything.
TEST_F(Handover, RecordsGetVerdictsThoughTheWritersClockIsAheadOfTheStandbys) {
  for (std::uint32_t node = 0; node < 6; ++node) rig.node(node).clock_error = 40ms;
  rig.gateway_clock_error = 40ms;
  Station& primary = start(paired);
  rig.gateway_clock_error = 0ms;
  Station& standby = start(paired);
  for (const bool paused : {false, true, false}) {
    primary.seat.paused = paused;
    run(103);
  }
  send(std::exchange(delayed, {}));
  rig.run_for(50ms);
  std::size_t unanswered = 0;
  for (std::uint64_t ticket = 1; ticket <= sent; ++ticket) {
    unanswered += primary.answers.contains(ticket) || standby.answers.contains(ticket) ? 0 : 1;
  }
  EXPECT_EQ(unanswered, 0U);
}

// The standby is cut off from one group while the writer is down, and is let back once that has
// restarted.
class CutOffStandby : public Handover {
 protected:
  static constexpr int rounds_heard_alone = 700;

  Station& cut_off_through_a_restart() {
    Station& primary = start(paired);
    Station& standby = start(paired);
    run(100);
    standby.seat.cut_off_from = GroupId{1};
    primary.kill();
    first_ = standby.send({sensors[2], 1, rig.now(), 0, {}, 0, 0});
    in_group_1(rounds_heard_alone);
    start(paired, false);
    in_group_1(200);
    standby.seat.cut_off_from.reset();
    return standby;
  }

  void in_group_1(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) { send({{sensors[2], seq, rig.now()}}); });
  }

  void expect_all_answered(const Station& standby) const {
    for (std::uint64_t ticket = first_; ticket <= first_ + rounds_heard_alone; ++ticket) {
      ASSERT_TRUE(standby.answers.contains(ticket)) << ticket - first_;
    }
  }

 private:
  std::uint64_t first_ = 0;
};

TEST_F(CutOffStandby, WhatOnlyItHeardIsLoggedThoughTheWriterHasRestarted) {
  Station& standby = cut_off_through_a_restart();
  in_group_1(500);
  expect_all_answered(standby);
  EXPECT_EQ(standby.core().status().groups_standing_by, 1U) << "it took over in order to log";
}

// The standby stalls so many ticks after it is back, for long enough to lose its side stream.
class StalledStandby : public CutOffStandby, public testing::WithParamInterface<int> {};

TEST_P(StalledStandby, WhatOnlyTheStandbyHeardIsStillLogged) {
  Station& standby = cut_off_through_a_restart();
  rig.run_for(GetParam() * Rig::tick);
  standby.seat.paused = true;
  in_group_1(600);
  standby.seat.paused = false;
  in_group_1(400);
  expect_all_answered(standby);
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, StalledStandby, testing::Range(0, 3000, 150));

// The writer restarts while the witness, which alone hears the records between, is cut off.
class Witness : public Handover {
 protected:
  void offer_for(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) { send({{sensor, seq, rig.now()}}); });
  }

  void restart_unseen(Station& writer, Station& witness) {
    witness.seat.cut_off_from = GroupId{1};
    writer.kill();
    first = witness.send({sensor, 1, rig.now(), 0, {}, 0, 0});
    offer_for(700);
    start(paired, false);
    offer_for(200);
  }

  std::size_t unanswered(const Station& witness) const {
    const auto& answers = witness.answers;
    return 701 - std::distance(answers.lower_bound(first), answers.upper_bound(first + 700));
  }

  SensorId sensor = sensors[2];
  std::uint64_t first = 0;
};

TEST_F(Witness, GetsItsWorkDoneThoughItStallsAgainAndAgain) {
  Station& writer = start(paired);
  Station& witness = start(paired);
  run(100);
  restart_unseen(writer, witness);
  witness.seat.cut_off_from.reset();
  for (int stalls = 0; stalls < 30; ++stalls) {
    witness.seat.paused = true;
    offer_for(30);
    witness.seat.paused = false;
    offer_for(1);
  }
  EXPECT_EQ(unanswered(witness), 0U);
}

TEST_F(Witness, NeedNotHaveStoodByInTheGroupThatItsSensorMovedTo) {
  sensor = sensors[0];
  sensors = {sensors[0], sensors[1]};
  Station& writer = start(paired);
  rig.move_sensor(sensor, 1);
  offer_for(100);
  Station& witness = start(paired, false);
  witness.seat.cut_off_from = GroupId{1};
  offer_for(100);
  restart_unseen(writer, witness);
  witness.seat.cut_off_from.reset();
  offer_for(500);
  EXPECT_EQ(unanswered(witness), 0U);
}

TEST_F(Witness, MayHaveTakenAnotherSensorOnSince) {
  const SensorId another = rig.add_sensor(1, rising);
  Station& writer = start(paired);
  Station& witness = start(paired);
  run(100);
  restart_unseen(writer, witness);
  ASSERT_TRUE(witness.core().adopt({&another, 1}, witness.seat.now()));
  witness.seat.cut_off_from.reset();
  offer_for(500);
  EXPECT_EQ(unanswered(witness), 0U);
}

TEST(Restart, AStandbyThatDoesNotYetHearEverythingSitsOutAHiccup) {
  Rig rig({.lateness = 100ms});
  const SensorId sensor = rig.add_sensor(0, rising);
  Station& primary = rig.add_gateway({sensor}, paired);
  const auto run = [&](int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) { primary.send({sensor, seq, rig.now()}); });
  };
  run(200);
  rig.add_gateway({sensor}, paired);
  run(50);
  primary.seat.paused = true;
  run(150);
  primary.seat.paused = false;
  rig.run_for(50ms);
  EXPECT_EQ(primary.count(Verdict::saved), 400U);
}

TEST_F(Handover, AGatewayThatHasStoppedAnswersForAStreamThatClosesLater) {
  Station& first = start({.slot = "north"});
  first.seat.cut_off_from = GroupId{1};
  const std::uint64_t ticket = first.send({sensors[2], 1, rig.now()});
  rig.add_gateway(sensors);
  ASSERT_TRUE(rig.run_until([&] { return first.core().fatal().has_value(); }));
  rig.run_for(5ms);
  first.seat.cut_off_from.reset();
  EXPECT_EQ(first.answer(ticket).verdict, Verdict::unknown);
}

// The gateways of a pair take sensors on at different times, as they do devices.
class Admission : public testing::Test {
 protected:
  Station& start(const std::vector<SensorId>& sensors) {
    Station& gateway = rig.add_gateway(sensors, paired);
    heard[&gateway] = sensors;
    return gateway;
  }

  void admit(Station& gateway, SensorId sensor) {
    ASSERT_TRUE(gateway.core().adopt({&sensor, 1}, gateway.seat.now()));
    heard[&gateway].push_back(sensor);
  }

  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (const auto& [gateway, sensors] : heard) {
        for (const SensorId sensor : sensors) {
          gateway->send({sensor, seq, rig.now()});
          sent.insert({sensor, 1, seq});
        }
      }
    });
  }

  std::size_t unanswered() {
    rig.run_for(1500ms);
    return std::ranges::count_if(sent, [&](const Key& key) {
      return std::ranges::none_of(
          heard, [&](const auto& each) { return each.first->by_key.contains(key); });
    });
  }

  Rig rig{{}};
  const SensorId common = rig.add_sensor(0, rising);
  const SensorId east = rig.add_sensor(0, rising);
  const SensorId west = rig.add_sensor(0, rising);
  std::map<Station*, std::vector<SensorId>> heard;
  std::set<Key> sent;
};

TEST_F(Admission, AGatewayThatTookOverWithoutASensorGivesWay) {
  Station& whole = start({common, east});
  Station& partial = start({common});
  run(1200);
  whole.seat.paused = true;
  run(30);
  whole.seat.paused = false;
  run(300);
  admit(partial, east);
  run(100);
  EXPECT_EQ(unanswered(), 0U);
  EXPECT_LT(whole.count(Verdict::late), 60U);
}

TEST_F(Admission, AFrozenGatewayLearnsThatTheOtherTookASensorOnLate) {
  Station& whole = start({common, east});
  Station& partial = start({common});
  run(200);
  whole.seat.paused = true;
  whole.seat.cut_off_from = GroupId{0};
  run(200);
  admit(partial, east);
  run(200);
  whole.seat.paused = false;
  whole.seat.cut_off_from.reset();
  run(200);
  EXPECT_EQ(unanswered(), 0U);
}

TEST_F(Admission, ASensorThatReachesTheWriterFirstCausesNoTakeover) {
  Station& writer = start({common});
  Station& standby = start({common});
  run(200);
  admit(writer, east);
  run(100);
  admit(standby, east);
  run(200);
  EXPECT_EQ(writer.count(Verdict::saved), sent.size());
  EXPECT_EQ(standby.core().status().streams_opened, 0U);
}

TEST_F(Admission, ASilentSensorThatTheWriterLacksCausesNoTakeover) {
  start({common});
  Station& standby = start({common, east});
  heard[&standby] = {common};
  run(300);
  EXPECT_EQ(standby.core().status().streams_opened, 0U);
  EXPECT_LT(standby.core().status().pending, 30U);
}

TEST_F(Admission, GatewaysThatEachLackASensorLoseNothingAndTakeNoTurns) {
  Station& first = start({common, east});
  Station& second = start({common, west});
  run(1000);
  EXPECT_EQ(first.core().status().streams_opened + second.core().status().streams_opened, 1U);
  EXPECT_EQ(unanswered(), 0U);
}

class AdmissionLead : public Admission, public testing::WithParamInterface<int> {};

TEST_P(AdmissionLead, ASensorThatReachesTheStandbyFirstLosesNothing) {
  Station& writer = start({common});
  Station& standby = start({common});
  run(200);
  admit(standby, east);
  run(GetParam());
  admit(writer, east);
  run(200);
  EXPECT_EQ(unanswered(), 0U);
}

INSTANTIATE_TEST_SUITE_P(ByMilliseconds, AdmissionLead, testing::Values(1, 4, 15, 40, 300));

// The primary loses one of the two groups, so many milliseconds into a move.
class SplitMove : public Handover,
                  public testing::WithParamInterface<std::tuple<std::uint32_t, int>> {};

TEST_P(SplitMove, MakesNoRecordLate) {
  const auto [lost_group, after_rounds] = GetParam();
  Station& primary = start(paired);
  Station& standby = start(paired);
  standby.hears_catalog = false;
  run(50);
  rig.move_sensor(sensors[0], 1);
  run(after_rounds);
  primary.seat.cut_off_from = GroupId{lost_group};
  run(150);
  // A primary that never hears whether its note arrived gives the new group up as well.
  const bool in_doubt = lost_group == 0 && after_rounds == 0;
  EXPECT_EQ(standby.core().status().groups_writing, in_doubt ? 2U : 1U);
  EXPECT_LE(stall, 70ms);
  EXPECT_EQ(primary.count(Verdict::late) + standby.count(Verdict::late), 0U);
  expect_each_stored_once();
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, SplitMove,
                         testing::Combine(testing::Values(0U, 1U), testing::Range(0, 12)));

}  // namespace
}  // namespace freezeframe::gateway
