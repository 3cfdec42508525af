// A writer that starts while the directory is away may have a catalogue from before its sensors'
// moves, or from before their groups were made.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class OldCatalog : public testing::Test {
 protected:
  // The first writer saves a record in each group on the way, and dies.
  void wander(std::initializer_list<std::uint32_t> groups) {
    Station& first = rig.add_gateway({sensor});
    for (const std::uint32_t group : groups) {
      rig.move_sensor(sensor, group);
      rig.run_for(30ms);
      stamps.push_back(first.write({sensor, stamps.size() + 1}).stamp);
    }
    first.kill();
  }

  Station& succeed() {
    rig.first_catalog = std::make_shared<Catalog>(old);
    Station& next = rig.add_gateway({sensor}, {.slot = "north"}, false);
    next.hears_catalog = false;
    rig.run_for(100ms);
    return next;
  }

  void expect_repeat(Station& next, std::uint64_t ticket, std::uint64_t seq) {
    const Answer again = next.answer(ticket);
    EXPECT_TRUE(again.repeat) << seq;
    EXPECT_EQ(again.stamp, stamps.at(seq - 1)) << seq;
  }

  Rig rig{{.groups = 3}};
  SensorId sensor = rig.add_sensor(0);
  Catalog old = *rig.catalog();
  std::vector<Stamp> stamps;
};

TEST_F(OldCatalog, AKeyIsFoundInAGroupThatTheSensorWasFollowedThrough) {
  wander({1});
  Station& next = succeed();
  expect_repeat(next, next.send({sensor, 1}), 1);
}

// The first group's latest note leads past group 1.
TEST_F(OldCatalog, AKeyIsFoundInAGroupThatNoNoteLeadsTo) {
  wander({1, 0, 2});
  Station& next = succeed();
  for (const std::uint64_t seq : {1, 2, 3}) expect_repeat(next, next.send({sensor, seq}), seq);
}

TEST_F(OldCatalog, AWriterPassesOnGroupsThatItsOwnCatalogueLacks) {
  wander({1, 0, 2});
  succeed().kill();
  Station& next = succeed();
  for (const std::uint64_t seq : {1, 2, 3}) expect_repeat(next, next.send({sensor, seq}), seq);
}

TEST_F(OldCatalog, AKeyIsFoundInAGroupWhoseFrontierIsHeldBeneathTheMove) {
  const SensorId slow = rig.add_sensor(0);
  Station& laggard = rig.add_gateway({slow}, {.slot = "south"});
  laggard.per_poll = 0;
  laggard.send({slow, 1, rig.now()});
  const Instant held = rig.now();
  wander({0, 1});
  old = *rig.catalog();  // Or the next writer would move it back.
  Station& next = succeed();
  ASSERT_EQ(rig.stored(1).size(), 1U);
  expect_repeat(next, next.send({sensor, 1}), 1);
  EXPECT_LT(rig.frontier(0), held);
}

TEST_F(OldCatalog, ACauseIsFoundInAGroupThatItsSensorHasComeBackFrom) {
  const SensorId relay = rig.add_sensor(2);
  old = *rig.catalog();
  wander({1, 0});
  rig.add_gateway({sensor});
  rig.first_catalog = std::make_shared<Catalog>(old);
  Station& effects = rig.add_gateway({relay}, {.slot = "south"});
  effects.hears_catalog = false;
  const std::uint64_t ticket = effects.send({relay, 1, {}, 0, {rig.token({sensor, 1})}});
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST_F(OldCatalog, ACauseOfAnUnknownSensorIsNotRuledOutByItsTokensGroupAlone) {
  const SensorId newer = rig.add_sensor(1);
  rig.add_gateway({newer}, {.slot = "south"}).write({newer, 1});
  rig.move_sensor(newer, 2);
  Station& effects = succeed();
  const std::uint64_t ticket = effects.send({sensor, 1, {}, 0, {rig.token({newer, 1})}});
  rig.run_for(100ms);
  effects.hears_catalog = true;
  EXPECT_EQ(effects.answer(ticket).verdict, Verdict::saved);
}

TEST_F(OldCatalog, ARetryWaitsUntilEachOfItsSensorsGroupsIsKnown) {
  old.groups.erase(GroupId{1});
  wander({1, 0, 2});
  Station& next = succeed();
  const std::uint64_t ticket = next.send({sensor, 1});
  rig.run_for(100ms);
  EXPECT_TRUE(next.answers.empty());
  next.core().set_catalog(rig.catalog());
  expect_repeat(next, ticket, 1);
}

TEST_F(OldCatalog, ASensorIsFollowedIntoAGroupOnceThatIsKnown) {
  old.groups.erase(GroupId{1});
  wander({1});
  Station& next = succeed();
  const std::uint64_t ticket = next.send({sensor, 2});
  next.core().set_catalog(rig.catalog());
  EXPECT_EQ(next.answer(ticket).verdict, Verdict::saved);
}

TEST_F(OldCatalog, AGroupIsReachedThoughAllItsNodesHaveChanged) {
  old.groups[GroupId{0}].roster = {NodeId{20}, NodeId{21}, NodeId{22}};
  --old.version;
  Station& next = succeed();
  const std::uint64_t ticket = next.send({sensor, 1});
  next.core().set_catalog(rig.catalog());
  EXPECT_EQ(next.answer(ticket).verdict, Verdict::saved);
}

}  // namespace
}  // namespace freezeframe::gateway
