// The evidence on a cause, as an effect's gateway gets it: late, twice and in any order.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"
#include "wire/content_mark.h"

namespace freezeframe::gateway {
namespace {

TEST(Causes, GroupsThatEachSayItsSensorIsElsewhereDoNotRuleItOut) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  rig.move_sensor(sensor, 1);
  Context context(rig.node(0), {.options = {.dataset = "live"}}, rig.catalog());
  Causes causes(context);
  const Token token = rig.token({sensor, 1});
  const auto state_after_answers = [&](Uptime released_for) {
    causes.outcome_of(token, {});
    for (const GroupId group : {GroupId{0}, GroupId{1}, GroupId{0}, GroupId{1}}) {
      const Uptime arrived = group == GroupId{1} ? released_for : never;
      causes.on_news(NodeId{}, group,
                     WriterNews{.released = {{*token.key, {}, arrived}}, .stream = StreamId{1}});
      causes.on_news(NodeId{}, group, CauseNews{.missing = {{*token.key, 0, {}, StreamId{1}}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after_answers(never), Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after_answers(Uptime{}), Causes::Outcome::State::failed);
}

// A replica has searched its log in vain, and sees the sensor's writer get its acks.
TEST(Causes, OneIsAwaitedOnlyWhileItsWriterOrAnOutageExplainsIt) {
  using State = Causes::Outcome::State;
  Rig rig({});
  Token token = rig.token({rig.add_sensor(0), 1});
  token.content = 1;
  const Key key = *token.key;
  const auto state_after_a_minute = [&](WriterNews of_its_writer, bool is_acked = true) {
    Context context(rig.node(0), {.options = {.dataset = "live"}}, rig.catalog());
    Causes causes(context);
    of_its_writer.stream = StreamId{1};
    for (std::uint64_t count = 0; count < 6000; ++count) {
      context.now.steady += 10ms;
      causes.outcome_of(token, {});
      causes.insist({&token, 1}, {});
      causes.on_news(NodeId{}, GroupId{}, of_its_writer);
      causes.on_news(
          NodeId{}, GroupId{},
          CauseNews{.missing = {{key, is_acked ? count : 0, {}, StreamId{1}, {}, true}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after_a_minute({}), State::failed);
  EXPECT_EQ(state_after_a_minute({.acked = {{key, Verdict::saved, {}, content_unknown}}}),
            State::failed);
  EXPECT_EQ(state_after_a_minute({}, false), State::waiting);
  EXPECT_EQ(state_after_a_minute({.held = {{key}}}), State::waiting);
  EXPECT_EQ(state_after_a_minute({.held = {{key}}, .stalled = true}), State::waiting);
  EXPECT_EQ(state_after_a_minute({.unknown = {key}}), State::waiting);  // It has a backlog to read.
}

// All those others may be waiting for the oldest effect.
TEST(Causes, AWriterThatIsFullOfQuestionsStillAnswersTheOldestEffects) {
  Rig rig({.groups = 2, .lateness = 500ms});
  const SensorId relay = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({relay});
  AskWriter ask;
  for (std::uint64_t seq = 1; seq <= 20'000; ++seq) ask.keys.push_back({relay, 1, seq});
  ask.details.resize(ask.keys.size());
  ask.details.back() = {.age = 1s, .urgent = true};
  std::vector<Key> lost;
  rig.loses = [&](const KeyMessage& message) {
    if (const auto* news = std::get_if<WriterNews>(&message)) lost = news->lost;
    return true;
  };
  gateway.core().on_message(peer_of(NodeId{}), {GroupId{}, KeyMessage{ask}}, gateway.seat.now());
  rig.run_for(30ms);
  EXPECT_EQ(lost, std::vector{ask.keys.back()});
}

// A replica calls expired any key that may have been, and its sensor may be in another group.
TEST(Causes, OneThatMayHaveExpiredIsAwaitedWhileAWriterHoldsIt) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  rig.move_sensor(sensor, 1);
  Context context(rig.node(0), {.options = {.dataset = "live"}}, rig.catalog());
  Causes causes(context);
  const Token token = rig.token({sensor, 1});
  const CauseNews expired{.delivered = {{*token.key, Verdict::unknown}}};
  const WriterNews unknown{.unknown = {*token.key}, .stream = StreamId{1}};
  const auto state_after = [&](const WriterNews& of_its_writer) {
    causes.outcome_of(token, {});
    for (int round = 0; round < 2; ++round) {
      causes.on_news(NodeId{}, GroupId{0}, unknown);
      causes.on_news(NodeId{}, GroupId{0}, expired);
      causes.on_news(NodeId{}, GroupId{1}, of_its_writer);
      causes.on_news(NodeId{}, GroupId{1}, expired);
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after({.held = {{*token.key}}, .stream = StreamId{1}}),
            Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after(unknown), Causes::Outcome::State::failed);
}

// The group that its sensor has left has a stream with no sensor, which is behind.
TEST(Causes, NoWriterIsAwaitedInOneGroupOnceItsOwnHasSpokenInAnother) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  rig.move_sensor(sensor, 1);
  Context context(rig.node(0), {.options = {.dataset = "live", .slot = "north"}}, rig.catalog());
  Causes causes(context);
  const Token token = rig.token({sensor, 1});
  std::uint64_t progress = 0;
  const auto state_after_answers = [&](Uptime released_for) {
    causes.outcome_of(token, {});
    for (int round = 0; round < 100; ++round) {
      context.now.steady += 1ms;
      causes.on_news(
          NodeId{}, GroupId{1},
          WriterNews{.released = {{*token.key, {}, released_for}}, .stream = StreamId{++progress}});
      causes.on_news(NodeId{}, GroupId{1},
                     CauseNews{.missing = {{*token.key, 0, {}, StreamId{progress}, {}, true}}});
      causes.on_news(
          NodeId{}, GroupId{0},
          CauseNews{
              .missing = {{.key = *token.key, .progress = progress, .writer_answers = true}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after_answers(never), Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after_answers(Uptime{}), Causes::Outcome::State::failed);
}

// A script that has just gone idle answers, from its new stream, a question that was put to its
// old.
TEST(Causes, AWriterWithoutTheSensorDoesNotOutdateTheReplicasOfItsTerm) {
  Rig rig({});
  const Token token = rig.token({rig.add_sensor(0), 1});
  Context context(rig.node(0), {.options = {.dataset = "live", .slot = "north"}}, rig.catalog());
  Causes causes(context);
  const auto state_after_no_writer_in = [&](Term term) {
    for (std::uint32_t nth = 1; nth <= 100; ++nth) {
      context.now.steady += 1ms;
      causes.on_news(NodeId{}, GroupId{0},
                     CauseNews{.missing = {{.key = *token.key, .progress = nth, .term = term}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  causes.outcome_of(token, {});
  causes.on_news(NodeId{}, GroupId{0}, WriterNews{.held = {{*token.key}}, .term = Term{3}});
  EXPECT_EQ(state_after_no_writer_in(Term{2}), Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after_no_writer_in(Term{3}), Causes::Outcome::State::failed);
}

TEST(Causes, AQuestionThatIsReadAfterAPauseIsNotTakenForAnOldOne) {
  Rig rig({.groups = 2});
  const SensorId breaker = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(1);
  Station& causes = rig.add_gateway({breaker});
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  causes.seat.held_up = 100ms;
  const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
  rig.run_for(1ms);
  causes.send({breaker, 1});
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST(Causes, OneReplicaOfAnArchiveCannotShowThatThereIsNoWriter) {
  Rig rig({.archive = true});
  const Token token = rig.token({rig.add_sensor(0), 1});
  Context context(rig.node(0), {.options = {.dataset = "live"}}, rig.catalog());
  Causes causes(context);
  const auto state_after_seconds_of = [&](std::uint32_t replicas) {
    causes.outcome_of(token, {});
    for (std::uint32_t nth = 1; nth <= 5000; ++nth) {
      context.now.steady += 1ms;
      causes.on_news(NodeId{nth % replicas}, GroupId{0}, CauseNews{.missing = {{*token.key, nth}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after_seconds_of(1), Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after_seconds_of(2), Causes::Outcome::State::failed);
}

// It has closed its stream, and its request for another is held up for less than its grace.
TEST(Causes, OneIsAwaitedFromAnArchivesIdleScript) {
  Rig rig({.archive = true});
  const SensorId breaker = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  Station& script = rig.add_gateway({breaker}, {.grace = 500ms});
  rig.run_for(1200ms);
  Station& effects = rig.add_gateway({relay}, {});
  script.seat.mute = true;
  script.send({breaker, 1, rig.now()});
  const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
  rig.run_for(300ms);
  script.seat.mute = false;
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST(Causes, AGatewayThatIsStoppingGivesNoneUpForLost) {
  Rig rig({.groups = 2});
  const SensorId breaker = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(1);
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  MemoryDisk spool;
  rig.spool = &spool;
  Station& first = rig.add_gateway({breaker});
  first.seat.stalled = true;  // Its spool is slow to close.
  first.core().remove_source(first);
  first.core().spool_all();
  const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
  rig.run_for(50ms);
  first.kill();
  rig.add_gateway({breaker}, {.slot = "north"}, false).send({breaker, 1});
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST(Causes, OneIsHeldWhileItsGatewayHoldsTheFrontierToFollowItsSensor) {
  Rig rig({.groups = 3});
  const SensorId breaker = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(2);
  Station& first = rig.add_gateway({breaker, rig.add_sensor(0)});
  for (const std::uint32_t group : {1, 0}) {
    rig.move_sensor(breaker, group);
    rig.run_for(30ms);
  }
  first.kill();
  Station& next = rig.add_gateway({breaker}, {.slot = "north"}, false);
  next.seat.cut_off_from = GroupId{1};
  next.send({breaker, 1});
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
  rig.run_for(700ms);
  next.seat.cut_off_from.reset();
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST(Causes, OneThatIsOvertakenPassesItsEffectThoughAnotherSessionCameBetween) {
  Rig rig({.groups = 2, .lateness = 30ms});
  const SensorId slow = rig.add_sensor(0);
  const SensorId sensor = rig.add_sensor(1);
  Station& other = rig.add_gateway({slow});
  Station& gateway = rig.add_gateway({sensor}, {.slot = "south"});
  gateway.write({sensor, 1, rig.now()});
  const Instant then = rig.now();
  gateway.send({sensor, 2, then, 0, {rig.token({slow, 1})}});
  gateway.send({sensor, 4, then + 2us, 0, {rig.token({sensor, 3})}});
  gateway.send({.sensor = sensor, .seq = 1, .time = then + 3us, .session = 2});
  gateway.send({sensor, 3, then + 1us});
  rig.run_for(10ms);
  other.send({slow, 1, then});
  rig.run_for(100ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 5U);
}

// Only its own session shows how old a gap is.
TEST(Causes, AnOvertakenEffectIsSavedThoughAStragglerOfAnOldSessionComesFirst) {
  Rig rig({.lateness = 100ms});
  const SensorId other = rig.add_sensor(0);
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({other, sensor});
  rig.run_for(200ms);
  const auto reading = [&](std::uint32_t session, std::uint64_t seq, Instant time) {
    return Reading{.sensor = sensor, .seq = seq, .time = time, .session = session};
  };
  gateway.send(reading(2, 1, rig.now()));
  rig.run_for(10ms);
  const Instant then = rig.now();
  const Reading cause{other, 1, then};
  gateway.send(cause);
  gateway.send(reading(2, 3, then - 1ms));
  gateway.send(reading(1, 1, then - 80ms));
  rig.run_for(50ms);
  Reading effect = reading(2, 2, then - 2ms);
  effect.causes = {rig.token(cause)};
  EXPECT_EQ(name_of(gateway.write(effect).verdict), "saved");
  rig.run_for(200ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 5U);
}

// The parameter is how long after the effect its cause is timed.
class AnUntimedEffectThatWaits : public testing::TestWithParam<int> {};

TEST_P(AnUntimedEffectThatWaits, HidesNoNewerRecordOfItsSensor) {
  Rig rig({.groups = 2, .lateness = 150ms});
  const SensorId slow = rig.add_sensor(0);
  const SensorId sensor = rig.add_sensor(1);
  Station& other = rig.add_gateway({slow});
  Station& gateway = rig.add_gateway({sensor}, {.slot = "south"});
  const auto send = [&](Reading reading) {
    reading.session = 0;
    reading.seq = rig.now().time_since_epoch().count();  // As an automatic key has.
    const std::uint64_t ticket = gateway.send(std::move(reading));
    rig.run_for(10ms);
    return ticket;
  };
  gateway.answer(send({.sensor = sensor, .time = rig.now()}));
  const Reading cause{slow, 1, rig.now() + 1ms * GetParam()};
  const std::array tickets{send({.sensor = sensor, .causes = {rig.token({slow, 1})}}),
                           send({.sensor = sensor}), send({.sensor = sensor, .time = rig.now()})};
  rig.run_for(50ms);
  other.send(cause);
  Stamp last{*cause.time};
  for (const std::uint64_t ticket : tickets) {
    const Answer answer = gateway.answer(ticket);
    ASSERT_EQ(name_of(answer.verdict), "saved");
    EXPECT_GT(answer.stamp, std::exchange(last, answer.stamp));
  }
}

INSTANTIATE_TEST_SUITE_P(Causes, AnUntimedEffectThatWaits, testing::Values(0, 60));

TEST(Causes, OneOfAnEarlierSessionPassesItsEffect) {
  Rig rig({.lateness = 30ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const Reading cause{sensor, 1, rig.now()};
  gateway.send({sensor, 1, rig.now() + 1us, 0, {rig.token(cause)}, 0, 2});
  gateway.send(cause);
  rig.run_for(100ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 2U);
}

TEST(Causes, OneWithNoTimePassesItsEffectThoughItsRetryIsLater) {
  Rig rig({.lateness = 30ms});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  const Reading cause{sensor, 1};
  rig.pause_group(0, true);
  const std::uint64_t effect =
      gateway.send({sensor, 1, rig.now() + 1ms, 0, {rig.token(cause)}, 0, 2});
  gateway.send(cause);
  rig.run_for(2ms);
  gateway.send(cause);
  rig.run_for(1ms);
  rig.pause_group(0, false);
  EXPECT_EQ(gateway.answer(effect).verdict, Verdict::saved);
}

// The first has a fast clock. Were it passed, the others would wait for each other through it.
TEST(Causes, OneThatCameLaterPassesNoEffectWhateverItsTime) {
  Rig rig({.groups = 2, .lateness = 100ms});
  const SensorId sensor = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  const SensorId slow = rig.add_sensor(1);
  Station& gateway = rig.add_gateway({sensor, relay});
  Station& other = rig.add_gateway({slow}, {.slot = "south"});
  const Reading first{sensor, 1, rig.now() + 20ms, 0, {rig.token({slow, 1})}, 0, 2};
  gateway.send(first);
  rig.run_for(1ms);
  gateway.send({relay, 1, rig.now(), 0, {rig.token(first)}});
  gateway.send({sensor, 1, rig.now(), 0, {rig.token({relay, 1})}});
  other.send({slow, 2, rig.now(), 0, {rig.token({sensor, 1})}});
  rig.run_for(50ms);
  other.send({slow, 1, rig.now() - 51ms});
  rig.run_for(300ms);
  EXPECT_EQ(gateway.count(Verdict::saved), 3U);
}

// It has let go of its sensor, and its request to have it again is held up.
TEST(Causes, OneIsAwaitedFromAnIdleScriptWhoseStreamIsBehind) {
  Rig rig({});
  const SensorId breaker = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  Station& script = rig.add_gateway({breaker}, {.grace = 300ms});
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  rig.run_for(1200ms);
  script.seat.mute = true;
  script.send({breaker, 1, rig.now()});
  rig.run_for(1ms);
  const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
  rig.run_for(100ms);
  script.seat.mute = false;
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

// It has taken its slot over, and follows its sensor through a group that is slow to answer.
TEST(Causes, OneIsAwaitedFromAGatewayThatHoldsTheFrontierWithNoSensorYet) {
  Rig rig({.groups = 2});
  const SensorId breaker = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  const GatewayOptions paired{.slot = "north", .standby = true};
  Station& first = rig.add_gateway({breaker}, paired);
  for (const std::uint32_t group : {1, 0}) {
    rig.move_sensor(breaker, group);
    rig.run_for(100ms);
  }
  Station& next = rig.add_gateway({breaker}, paired, false);
  next.seat.cut_off_from = GroupId{1};
  rig.run_for(100ms);
  first.kill();
  rig.run_for(600ms);
  next.send({breaker, 1});
  const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
  rig.run_for(100ms);
  next.seat.cut_off_from.reset();
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST(Causes, AnIdleScriptDoesNotDelayTheVerdictOnOneWithNoWriter) {
  Rig rig({});
  const SensorId absent = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  rig.add_gateway({rig.add_sensor(0)}, {.grace = 300ms});
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  rig.run_for(1200ms);
  const Instant sent = rig.now();
  EXPECT_EQ(effects.write({relay, 1, sent, 0, {rig.token({absent, 1})}}).verdict,
            Verdict::cause_rejected);
  EXPECT_LT(rig.now(), sent + 20ms);
}

TEST(Causes, AnIdleScriptThatStaysBehindDelaysTheVerdictOnlyForItsGrace) {
  Rig rig({});
  const SensorId absent = rig.add_sensor(0);
  const SensorId relay = rig.add_sensor(0);
  const SensorId idle = rig.add_sensor(0);
  Station& script = rig.add_gateway({idle}, {.grace = 300ms});
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  rig.run_for(1200ms);
  script.per_poll = 0;
  script.send({idle, 1, rig.now()});
  rig.run_for(10ms);
  const Instant sent = rig.now();
  EXPECT_EQ(effects.write({relay, 1, sent, 0, {rig.token({absent, 1})}}).verdict,
            Verdict::cause_rejected);
  EXPECT_LT(rig.now(), sent + 320ms);
}

// What it asked for in the outage was lost, and it asks again only after the effect's gateway has.
TEST(Causes, OneIsAwaitedFromAGatewayThatStartedInItsGroupsOutage) {
  for (Duration outage = 100ms; outage < 120ms; outage += 4ms) {
    Rig rig({.groups = 2});
    const SensorId breaker = rig.add_sensor(0);
    const SensorId relay = rig.add_sensor(1);
    rig.add_gateway({rig.add_sensor(0)}, {.slot = "west"});
    Station& effects = rig.add_gateway({relay}, {.slot = "south"});
    rig.run_for(100ms);
    rig.pause_group(0, true);
    Station& causes = rig.add_gateway({breaker}, {.slot = "north"}, false);
    causes.seat.mute = true;
    causes.send({breaker, 1});
    rig.run_for(outage);
    const std::uint64_t ticket = effects.send({relay, 1, rig.now(), 0, {rig.token({breaker, 1})}});
    rig.pause_group(0, false);
    rig.run_for(15ms);
    causes.seat.mute = false;
    EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved) << (outage / 1ms);
  }
}

}  // namespace
}  // namespace freezeframe::gateway
