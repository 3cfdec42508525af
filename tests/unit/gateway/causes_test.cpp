// The evidence on a cause, as an effect's gateway gets it: late, twice and in any order.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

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
  const auto state_after_a_second_of = [&](std::uint32_t replicas) {
    causes.outcome_of(token, {});
    for (std::uint32_t nth = 1; nth <= 1000; ++nth) {
      context.now.steady += 1ms;
      causes.on_news(NodeId{nth % replicas}, GroupId{0}, CauseNews{.missing = {{*token.key, nth}}});
    }
    return causes.outcome_of(token, {}).state;
  };
  EXPECT_EQ(state_after_a_second_of(1), Causes::Outcome::State::waiting);
  EXPECT_EQ(state_after_a_second_of(2), Causes::Outcome::State::failed);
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

}  // namespace
}  // namespace freezeframe::gateway
