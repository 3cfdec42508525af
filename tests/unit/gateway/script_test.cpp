// What a script holds, and for how long.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(IdleScript, LosesNoRecordToAnOutageOfItsGroup) {
  Rig rig({.lateness = 20ms});
  const SensorId relay = rig.add_sensor(0);
  Station& script = rig.add_gateway({relay}, {});
  for (const std::uint64_t seq : {1, 2}) {
    rig.run_for(2s);
    rig.pause_group(0, true);
    script.seat.cut_off_from = GroupId{0};
    const std::uint64_t ticket = script.send({relay, seq, rig.now()});
    rig.run_for(1s);
    rig.pause_group(0, false);
    rig.run_for(10ms);
    script.seat.cut_off_from.reset();
    EXPECT_EQ(script.answer(ticket).verdict, Verdict::saved);
  }
}

// Another script moves its sensor to group 1, whose only other sensor is rising.
class IdleScriptsMovedSensor : public testing::TestWithParam<std::optional<Duration>> {
 protected:
  void let_another_move_it() {
    ASSERT_EQ(script.write({relay, 1, rig.now()}).verdict, Verdict::saved);
    run(1200);
    rig.move_sensor(relay, 1);
    Station& mover = rig.add_gateway({relay}, {}, false);
    mover.send({relay, 2});
    run(300);
    ASSERT_EQ(mover.count(Verdict::saved), 1U);
    mover.core().finish();
    run(300);
  }

  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) { gateway.send({pmu, seq, rig.now()}); });
  }

  Rig rig{{.groups = 2, .lateness = 20ms, .slow = GetParam()}};
  SensorId relay = rig.add_sensor(0);
  SensorId pmu = rig.add_sensor(1, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({pmu});
  Station& script = rig.add_gateway({relay}, {});
};

TEST_P(IdleScriptsMovedSensor, HasTheLatenessOfItsNewGroup) {
  let_another_move_it();
  const Duration lateness = GetParam().value_or(20ms);
  EXPECT_LT(rig.now() - rig.frontier(1), lateness + 30ms);
  const std::uint64_t ticket = script.send({relay, 3, rig.now() - lateness + 1ms});
  run(100);
  EXPECT_EQ(script.answer(ticket).verdict, Verdict::saved);
  EXPECT_EQ(rig.verdict_in_group({relay, 1, 3}, 1), Verdict::saved);
}

TEST_P(IdleScriptsMovedSensor, LosesNoRecordToAnOutageOfItsOldGroup) {
  let_another_move_it();
  rig.pause_group(0, true);
  const std::uint64_t ticket = script.send({relay, 3, rig.now()});
  run(800);
  EXPECT_LT(rig.now() - rig.frontier(1), 300ms);
  rig.pause_group(0, false);
  EXPECT_EQ(script.answer(ticket).verdict, Verdict::saved);
}

TEST_P(IdleScriptsMovedSensor, HasARecordSavedBeforeTheScriptsNextCatalogue) {
  script.hears_catalog = false;
  let_another_move_it();
  const std::uint64_t ticket = script.send({relay, 3, rig.now()});
  run(100);
  script.core().on_catalog_fetched(rig.catalog());
  const Verdict verdict = script.answer(ticket).verdict;
  const ExpectedToFail known("verdict");
  EXPECT_EQ(verdict, Verdict::saved);
}

INSTANTIATE_TEST_SUITE_P(Classes, IdleScriptsMovedSensor,
                         testing::Values(std::nullopt, Duration{2ms}, Duration{100ms}));

TEST(FarScript, WritesThoughARoundTripOutlastsItsUsualGrace) {
  for (const Duration hop : {60ms, 150ms, 400ms}) {
    Rig rig({.lateness = 2s});
    Station& script = rig.add_gateway({rig.add_sensor(0)}, {}, false);
    script.seat.hop = hop;
    for (std::uint64_t seq = 1; seq <= 20; ++seq, rig.run_for(30ms))
      script.send({SensorId{0}, seq});
    EXPECT_TRUE(rig.run_until([&] { return script.count(Verdict::saved) == 20; })) << hop / 1ms;
    EXPECT_EQ(script.core().status().streams_opened, 1U);
  }
}

// The script has written only another group, when this one goes out.
Verdict verdict_on_a_first_record_in_an_outage(Rig& rig, Duration unheard_for = 10ms) {
  const SensorId relay = rig.add_sensor(0);
  const SensorId known = rig.add_sensor(1);
  Station& script = rig.add_gateway({known}, {});
  script.write({known, 1, rig.now()});
  rig.pause_group(0, true);
  script.seat.cut_off_from = GroupId{0};
  rig.run_for(100ms);
  EXPECT_TRUE(script.core().adopt({&relay, 1}, script.seat.now()));
  const std::uint64_t ticket = script.send({relay, 1, rig.now()});
  rig.run_for(1s);
  rig.pause_group(0, false);
  rig.run_for(unheard_for);
  script.seat.cut_off_from.reset();
  return script.answer(ticket).verdict;
}

TEST(FirstRecordInAnOutage, IsNotPassedByTheClock) {
  Rig rig({.groups = 2, .lateness = 20ms});
  EXPECT_EQ(verdict_on_a_first_record_in_an_outage(rig), Verdict::saved);
}

TEST(FirstRecordInAnOutage, IsNotPassedByAnotherWriter) {
  Rig rig({.groups = 2, .lateness = 20ms});
  rig.add_gateway({rig.add_sensor(0)});
  EXPECT_EQ(verdict_on_a_first_record_in_an_outage(rig), Verdict::saved);
}

// A group cannot wait for good for a writer that it has never heard of.
TEST(FirstRecordInAnOutage, IsLoggedAsLateIfItsWriterStaysUnheard) {
  Rig rig({.groups = 2, .lateness = 20ms});
  rig.add_gateway({rig.add_sensor(0)});
  EXPECT_EQ(verdict_on_a_first_record_in_an_outage(rig, 200ms), Verdict::late);
  EXPECT_EQ(rig.verdict_in_group({SensorId{1}, 1, 1}), Verdict::late);
}

// The outage keeps the killed run's claim, behind which its successor must read of the move.
Verdict verdict_in_an_outage_of_the_first_group(bool moved) {
  Rig rig({.groups = 2, .lateness = 20ms});
  const SensorId relay = rig.add_sensor(moved ? 0 : 1);
  const SensorId other = rig.add_sensor(0);
  rig.add_gateway({rig.add_sensor(1)});
  Station& killed = rig.add_gateway({relay, other}, {.grace = 300ms});
  killed.write({other, 1, rig.now()});
  if (moved) rig.move_sensor(relay, 1);
  rig.run_for(100ms);
  killed.write({relay, 1, rig.now()});
  EXPECT_EQ(rig.stored(1).size(), 1U);
  killed.kill();
  Station& successor = rig.add_gateway({relay, other}, {}, false);
  rig.run_for(150ms);
  rig.pause_group(0, true);
  rig.run_for(400ms);
  const std::uint64_t ticket = successor.send({relay, 2, rig.now()});
  rig.run_for(100ms);
  rig.pause_group(0, false);
  return successor.answer(ticket).verdict;
}

TEST(KilledScriptsSuccessor, SavesOneGroupsRecordsThroughAnothersOutage) {
  EXPECT_EQ(name_of(verdict_in_an_outage_of_the_first_group(false)), "saved");
}

TEST(KilledScriptsSuccessor, SavesAMovedSensorsRecordsThroughAnOutageOfItsFormerGroup) {
  EXPECT_EQ(name_of(verdict_in_an_outage_of_the_first_group(true)), "saved");
}

TEST(IdleScript, IsWaitedForBesideRisingSensorsAndYetLetsGoOfItsOwn) {
  Rig rig({.lateness = 200ms});
  const SensorId relay = rig.add_sensor(0);
  const SensorId rising = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& script = rig.add_gateway({relay}, {});
  Station& gateway = rig.add_gateway({rising});
  const auto send = [&](std::uint64_t seq) { gateway.send({rising, seq, rig.now()}); };
  ASSERT_EQ(script.write({relay, 1, rig.now()}).verdict, Verdict::saved);
  rig.run_rounds(2000, send);
  EXPECT_GT(rig.frontier(), rig.now() - 220ms);
  Station& other = rig.add_gateway({relay}, {});
  EXPECT_EQ(other.write({relay, 2}).verdict, Verdict::saved);
  rig.run_rounds(2000, send);
  EXPECT_EQ(script.write({relay, 3, rig.now() - 100ms}).verdict, Verdict::saved);
}

TEST(ScriptThatIsFull, DoesNotTakeItselfForIdleInAGroupWhoseRecordsAreUnread) {
  Rig rig({.groups = 2});
  const SensorId busy = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(1);
  Station& script = rig.add_gateway({busy, relay}, {.buffer_bytes = 16 << 10});
  script.write({relay, 1});
  rig.pause_group(0, true);
  for (std::uint64_t seq = 1; !script.core().full(); ++seq, rig.run_for(Rig::tick))
    script.send({busy, seq, rig.now()});
  const std::uint64_t ticket = script.send({relay, 2, rig.now()});
  rig.run_for(1500ms);
  rig.pause_group(0, false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST(IdleScript, ThatGivesNoTimesHoldsNoFrontier) {
  Rig rig({.lateness = 500ms});
  const SensorId relay = rig.add_sensor(0);
  const SensorId rising = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& gateway = rig.add_gateway({rising});
  ASSERT_EQ(rig.add_gateway({relay}, {}).write({relay, 1}).verdict, Verdict::saved);
  rig.run_rounds(2000, [&](std::uint64_t seq) { gateway.send({rising, seq, rig.now()}); });
  EXPECT_GT(rig.frontier(), rig.now() - 20ms);
}

TEST(IdleScript, ThatWakesInOneGroupDoesNotWaitForItsOthers) {
  Rig rig({.groups = 2});
  const SensorId quiet = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(1);
  Station& script = rig.add_gateway({quiet, relay}, {.grace = 500ms});
  for (const SensorId id : {quiet, relay}) ASSERT_EQ(script.write({id, 1}).verdict, Verdict::saved);
  rig.run_for(2s);
  ASSERT_EQ(script.write({relay, 2}).verdict, Verdict::saved);
  rig.run_for(100ms);
  EXPECT_GT(rig.frontier(1), rig.now() - 20ms);
}

TEST(DeadScript, IsNoRivalInAnArchiveAsALiveOneIs) {
  Rig rig({.archive = true});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay}, {});
  ASSERT_EQ(first.write({relay, 1, rig.now()}).verdict, Verdict::saved);
  rig.run_for(900ms);
  EXPECT_EQ(first.core().status().streams_opened, 1U);
  first.kill();
  EXPECT_EQ(rig.add_gateway({relay}, {}, false).write({relay, 2, rig.now()}).verdict,
            Verdict::saved);
}

// For a while after its stream has closed, the successor's claim is lost.
TEST(DeadScript, LeavesNoEffectRejectedWhoseCauseItsSuccessorHas) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(0);
  rig.add_gateway({relay, breaker}, {}).kill();
  Station& second = rig.add_gateway({relay, breaker}, {}, false);
  ASSERT_TRUE(rig.run_until([&] { return second.core().status().streams_opened == 1; }));
  for (const std::uint32_t node : {0, 1, 2}) {
    rig.node(node).hears = [](Message& message) {
      if (std::get_if<Open>(std::get_if<GroupMessage>(&message.body)))
        message.body = KeyMessage{AskFrontier{}};
    };
  }
  const Reading cause{relay, 1};
  const std::uint64_t ticket = second.send({breaker, 1, {}, 0, {rig.token(cause)}});
  second.send(cause);
  rig.run_for(1s);
  for (const std::uint32_t node : {0, 1, 2}) rig.node(node).hears = {};
  EXPECT_EQ(name_of(second.answer(ticket).verdict), "saved");
}

// Its batches have been queueing at the replicas, and come out slowly.
TEST(DeadScript, IsNoRivalWhileItsOldBatchesArrive) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay}, {});
  std::deque<Message> queue;
  rig.node(0).hears = [&](Message& message) {
    const auto* body = std::get_if<GroupMessage>(&message.body);
    if (body != nullptr && std::holds_alternative<Append>(*body)) queue.push_back(message);
  };
  rig.pause_group(0, true);
  rig.run_rounds(600, [&](std::uint64_t seq) { first.send({relay, seq}); });
  first.kill();
  rig.node(0).hears = {};
  for (const std::uint32_t node : {0, 1, 2}) rig.node(node).inbox.clear();
  rig.pause_group(0, false);
  Station& second = rig.add_gateway({relay}, {}, false);
  const std::uint64_t ticket = second.send({relay, 1000});
  ASSERT_GE(queue.size(), 50U);
  for (int nth = 0; nth < 50; ++nth, queue.pop_front()) {
    for (const std::uint32_t node : {0, 1, 2})
      rig.carry(first.seat.peer, rig.node(node).peer, queue.front());
    rig.run_for(20ms);
  }
  EXPECT_EQ(second.answer(ticket).verdict, Verdict::saved);
}

// The catalogue is a move ahead, so it does not say that the sensor ends up where it began.
TEST(NewScript, KeepsItsStreamForASensorThatItFollowsAwayAndBackAfterAnOutage) {
  Rig rig({.groups = 2});
  const SensorId relay = rig.add_sensor(0);
  Station& former = rig.add_gateway({relay});
  for (const std::uint32_t group : {1, 0}) {
    rig.move_sensor(relay, group);
    rig.run_for(50ms);
  }
  former.core().finish();
  ASSERT_TRUE(rig.run_until([&] { return former.core().finished(); }));
  former.kill();
  rig.move_sensor(relay, 1);
  rig.loses = [](const KeyMessage& each) { return std::holds_alternative<Tails>(each); };
  Station& script = rig.add_gateway({relay}, {}, false);
  ASSERT_TRUE(rig.run_until([&] { return script.core().status().streams_opened >= 1; }));
  const std::uint64_t ticket = script.send({relay, 1, rig.now()});
  rig.run_for(300ms);
  rig.loses = {};
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

// The inbox of a caller that gives rows of an hour ago faster than they are logged.
class OldRows : public CallersQueue {
 public:
  OldRows(SensorId sensor, int rows) : left(rows), sensor_(sensor) {}

  Progress poll(Instant now, Intake& intake) override {
    const std::array<std::uint8_t, 8> value{};
    const SensorTime time((now - 1h).time_since_epoch());
    for (int given = 0; left > 0 && given < per_poll && !intake.full(); --left, ++given)
      intake.offer({{sensor_, 2, ++seq_}, time, 0, value});
    return {.due = now + Rig::tick, .backlog = left > 0 && intake.full()};
  }
  bool has_blocked_a_caller() const override { return blocks; }
  Duration longest_wait(Instant /*now*/, Duration /*age_max*/) const override { return {}; }

  int left;
  int per_poll = INT_MAX;
  bool blocks = true;

 private:
  SensorId sensor_;
  std::uint64_t seq_ = 0;
};

class FullScript : public testing::Test {
 protected:
  ~FullScript() override { script->core().remove_source(inbox); }

  void start(std::size_t buffer_bytes) {
    script = &rig.add_gateway({relay}, {.buffer_bytes = buffer_bytes});
    EXPECT_EQ(script->write({relay, 1, rig.now()}).verdict, Verdict::saved);
    rig.hop = 2ms;
    script->core().add_source(inbox);
  }

  void expect_no_stall_after(Duration span) {
    rig.run_for(span);
    ASSERT_GT(inbox.left, 0);
    ASSERT_GT(script->core().status().rejected, 5000U);
    EXPECT_GT(rig.frontier(), rig.now() - 50ms);
  }

  Rig rig{{}};
  SensorId relay = rig.add_sensor(0);
  OldRows inbox{relay, INT_MAX};
  Station* script = nullptr;
};

TEST_F(FullScript, HoldsNoFrontierForItsLateRecords) {
  start(64 << 10);
  expect_no_stall_after(100ms);
}

TEST_F(FullScript, NorDoesOneThatHasRoomForThem) {
  inbox.per_poll = 400;
  start(1 << 30);
  expect_no_stall_after(100ms);
}

TEST_F(FullScript, NorOneWhoseOutageBlockedNoCaller) {
  inbox.blocks = false;
  start(64 << 10);
  rig.pause_group(0, true);
  rig.run_for(50ms);
  rig.pause_group(0, false);
  expect_no_stall_after(100ms);
}

// It is given just after the outage, while the old rows that came before it are being judged.
TEST(BackfillingScript, SavesARecordThatItsCallerKeptInAnOutage) {
  Rig rig({});
  const SensorId old = rig.add_sensor(0);
  const SensorId live = rig.add_sensor(0);
  Station& script = rig.add_gateway({old, live}, {});
  ASSERT_EQ(script.write({live, 1, rig.now()}).verdict, Verdict::saved);
  rig.pause_group(0, true);
  std::uint64_t seq = 0;
  for (int round = 0; round < 30; ++round, rig.run_for(1ms)) {
    for (int row = 0; row < 5000; ++row) script.send({old, ++seq, rig.now() - 1h});
  }
  const Reading kept{live, 2, rig.now()};
  rig.run_for(20ms);
  rig.pause_group(0, false);
  ASSERT_TRUE(rig.run_until([&] { return script.core().status().rejected > 0; }));
  rig.run_for(5 * Rig::tick);
  EXPECT_EQ(name_of(script.write(kept).verdict), "saved");
}

TEST(BackfillingScript, SavesARecordThatItsCallerKeptWhileItWasFull) {
  Rig rig({});
  const SensorId old = rig.add_sensor(0);
  const SensorId live = rig.add_sensor(0);
  Station& script = rig.add_gateway({old, live}, {.buffer_bytes = 4 << 20});
  ASSERT_EQ(script.write({live, 1, rig.now()}).verdict, Verdict::saved);
  rig.pause_group(0, true);
  OldRows inbox(old, 150'000);
  inbox.per_poll = 250;
  script.core().add_source(inbox);
  rig.run_for(30ms);
  ASSERT_TRUE(script.core().full());
  const Reading kept{live, 2, rig.now()};
  rig.run_for(20ms);
  rig.pause_group(0, false);
  ASSERT_TRUE(rig.run_until([&] { return script.core().status().rejected > 0; }));
  rig.run_for(5 * Rig::tick);
  EXPECT_EQ(name_of(script.write(kept).verdict), "saved");
  script.core().remove_source(inbox);
}

// Its caller is pushed back, and hands the record on well within `lateness` of getting room.
TEST(BackfillingScript, SavesAKeptRecordThoughItsInboxIsEmptiedFirst) {
  Rig rig({.lateness = 100ms});
  const SensorId old = rig.add_sensor(0);
  const SensorId live = rig.add_sensor(0);
  Station& script = rig.add_gateway({old, live}, {.buffer_bytes = 1 << 20});
  ASSERT_EQ(script.write({live, 1, rig.now()}).verdict, Verdict::saved);
  OldRows inbox(old, 30'000);
  rig.pause_group(0, true);
  script.core().add_source(inbox);
  rig.run_for(20ms);
  const Reading kept{live, 2, rig.now()};
  rig.run_for(300ms);
  const int left_in_the_outage = inbox.left;
  ASSERT_GT(left_in_the_outage, 0);
  rig.pause_group(0, false);
  ASSERT_TRUE(rig.run_until([&] { return inbox.left < left_in_the_outage; }));
  rig.run_for(50ms);
  ASSERT_EQ(inbox.left, 0);
  script.core().remove_source(inbox);
  EXPECT_EQ(name_of(script.write(kept).verdict), "saved");
}

TEST(ShortScript, CarriesOutAMoveBeforeItEnds) {
  Rig rig({.groups = 2, .lateness = 1s});
  const SensorId relay = rig.add_sensor(0);
  rig.move_sensor(relay, 1);
  rig.pause_group(1, true);
  Station& script = rig.add_gateway({relay}, {}, false);
  ASSERT_EQ(script.write({relay, 1}).verdict, Verdict::saved);
  script.core().end_input();
  script.core().finish();
  rig.run_for(5ms);
  rig.pause_group(1, false);
  ASSERT_TRUE(rig.run_until([&] { return script.core().finished(); }, 200ms));
  EXPECT_EQ(std::ranges::count(script.events, Event::Kind::sensor_moved, &Event::kind), 1);
  EXPECT_EQ(rig.add_gateway({relay}, {}).write({relay, 2}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored(1).size(), 1U);
}

// Its window is full by then, and it offers the refused batch less often than once in its grace.
TEST(ScriptBesideFullDisks, HasNoRecordLateThoughItsNodesRestartOnThem) {
  Rig rig({.lateness = 2s});
  rig.on_demand = true;
  rig.run_for(2s);
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {.unawaited_period = 25ms});
  std::uint64_t seq = 0;
  const auto write_for = [&](Duration span) {
    for (const Instant end = rig.now() + span; rig.now() < end; rig.run_for(10ms))
      script.send({sensor, ++seq, rig.now()});
  };
  write_for(200ms);
  for (std::uint32_t id = 0; id < 3; ++id) {
    rig.node(id).machine.reset();
    rig.node(id).workers.clear();
    write_for(150ms);
  }
  write_for(4s);
  for (std::uint32_t id = 0; id < 3; ++id) {
    Seat& seat = rig.node(id);
    seat.disk.set_capacity(seat.disk.used_bytes() + 20'000'000);
    seat.machine =
        *Node::open(NodeId{id}, seat, seat.disk, seat.workers, id + 11, {id}, seat.now(), {});
    seat.due = long_ago;
  }
  write_for(3s);
  for (std::uint32_t id = 0; id < 3; ++id) rig.node(id).disk.set_capacity(std::uint64_t{1} << 40);
  rig.run_until([&] { return script.answers.size() == seq; });
  EXPECT_EQ(script.count(Verdict::saved), seq);
}

}  // namespace
}  // namespace freezeframe::gateway
