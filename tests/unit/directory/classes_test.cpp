// Classes in the catalogue, and how their groups come to take sensors.
#include <gmock/gmock.h>

#include "catalog_rig.h"
#include "directory/labels.h"
#include "directory/rebalancing.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

AddGroup slow_group(std::uint32_t first = 0) {
  return {"live", {NodeId{first}, NodeId{first + 1}, NodeId{first + 2}}, 0, "slow", 1h};
}

RegisterSensors in_class(const std::string& name, std::vector<SensorSpec> specs) {
  for (SensorSpec& spec : specs) spec.sensor_class = name;
  return {"live", std::move(specs)};
}

// Groups 0 and 1 are of the default class, and 2 and 3 are slow.
struct Classes : testing::Test, CatalogRig {
  Classes() : CatalogRig(2, 0) {
    EXPECT_TRUE(change(slow_group()) && change(slow_group(3)));
    form();
  }
};

TEST_F(Classes, EachHasItsLatenessAndAnAnchorThatListsItsGroups) {
  ASSERT_TRUE(change(SetDataset{"live", {.lateness = 2s, .sensor_class = "slow"}}));
  EXPECT_FALSE(live().lateness_pinned);
  EXPECT_EQ(settings_for(live(), GroupId{1}).lateness, 2ms);
  EXPECT_EQ(settings_for(live(), GroupId{3}).lateness, 2s);
  EXPECT_EQ(settings_for(live(), GroupId{0}).groups, live().groups);
  EXPECT_THAT(settings_for(live(), GroupId{2}).groups, ElementsAre(GroupId{2}, GroupId{3}));
  EXPECT_THAT(settings_for(live(), GroupId{3}).groups, IsEmpty());
  EXPECT_THAT(live().doubled_up, IsEmpty());
  EXPECT_EQ(refusal_of(RemoveGroup{GroupId{2}}).code, ErrorCode::unsafe);
}

TEST_F(Classes, OneThatIsUnknownOrNotReadyTakesNothing) {
  EXPECT_THAT(refusal_of(in_class("other", make_specs("a", 1, 1))).message, HasSubstr("no class"));
  AddGroup other = slow_group();
  other.sensor_class = "other";
  other.lateness = 2h;
  EXPECT_EQ(refusal_of(other).code, ErrorCode::usage);
  other.lateness.reset();
  EXPECT_EQ(refusal_of(other).code, ErrorCode::not_found);
  other.lateness = 1s;
  ASSERT_TRUE(change(other));
  EXPECT_EQ(refusal_of(in_class("other", make_specs("a", 1, 1))).code, ErrorCode::unavailable);
}

TEST_F(Classes, NoneMayTrailAnotherByTheRetention) {
  EXPECT_THAT(refusal_of(SetDataset{"live", {.retention = 30min}}).message, HasSubstr("'slow'"));
  ASSERT_TRUE(change(SetDataset{"live", {.lateness = 2s, .sensor_class = "slow"}}));
  ASSERT_TRUE(change(SetDataset{"live", {.retention = 30min}}));
  EXPECT_EQ(refusal_of(SetDataset{"live", {.lateness = 1h, .sensor_class = "slow"}}).code,
            ErrorCode::usage);
  AddGroup other = slow_group();
  other.sensor_class = "other";
  EXPECT_THAT(refusal_of(other).message, HasSubstr("retention"));
}

TEST_F(Classes, RebalancingKeepsEachSensorInItsClass) {
  ASSERT_TRUE(change(in_class("", make_specs("quick", 100, 1000))));
  ASSERT_TRUE(change(in_class("slow", make_specs("slow", 10, 50))));
  for (std::uint32_t id = 100; id < 110; ++id)
    ASSERT_TRUE(change(MoveSensors{"live", {{SensorId{id}, GroupId{2}}}}));
  const auto moves = plan_rebalance(catalog, live()).value();
  for (const auto& [sensor, to] : moves)
    EXPECT_EQ(live().class_of(to), raw(sensor) < 100 ? "default" : "slow");
  EXPECT_EQ(moves.size(), 55);
}

TEST_F(Classes, ARebalanceUndoesNoChangeOfClassThatCameAfterItsPlan) {
  ASSERT_TRUE(change(in_class("", make_specs("a", 2, 50))));
  ASSERT_TRUE(change(MoveSensors{"live", {{SensorId{0}, GroupId{2}}}}));
  ASSERT_TRUE(
      change(MoveSensors{"live", {{SensorId{0}, GroupId{1}}, {SensorId{1}, GroupId{1}}}, true}));
  EXPECT_EQ(live().sensors[0].group, GroupId{2});
  EXPECT_EQ(live().sensors[1].group, GroupId{1});
}

TEST_F(Classes, RegisteringMovesASensorOnlyIfItNamesAnotherClass) {
  ASSERT_TRUE(change(in_class("", make_specs("a", 1, 50))));
  ASSERT_TRUE(change(in_class("slow", make_specs("a", 1, 50))));
  ASSERT_TRUE(change(in_class("", make_specs("a", 1, 50))));
  const Sensor& sensor = live().sensors[0];
  EXPECT_EQ(live().class_of(sensor.group), "slow");
  EXPECT_THAT(sensor.former_groups, ElementsAre(GroupId{0}));
  EXPECT_EQ(live().labels_version(sensor.group), live().settings_version);
}

TEST_F(Classes, AChangeAppliesOnlyPastWhatEachOfItsClassesMayHaveAnswered) {
  ASSERT_TRUE(change(in_class("", make_specs("a", 1, 50))));
  Instant bound{12s};
  for (const Change& each : {Change(MoveSensors{"live", {{SensorId{0}, GroupId{3}}}}),
                             Change(RenameSensor{"live", SensorId{0}, "b"})}) {
    const Config unaware{.bound = Instant(5s), .settings = settings_for(live(), GroupId{2})};
    ASSERT_TRUE(change(each));
    const Config home{.bound = Instant(10s), .settings = settings_for(live(), GroupId{0})};
    const Config aware{.bound = bound += 1s, .settings = settings_for(live(), GroupId{2})};
    const auto fixed_with = [&](const Config& slow) {
      return fix_labels(live(), GroupId{0}, {.config = home},
                        {{GroupId{0}, &home}, {GroupId{2}, &slow}});
    };
    EXPECT_FALSE(fixed_with(unaware));
    ASSERT_TRUE(apply_entry({.edits{fixed_with(aware).value()}}, catalog));
    EXPECT_EQ(live().label_changes[live().label_changes.size() - 1].after, bound);
  }
  EXPECT_EQ(live().label_changes[0].former_class, "default");
  EXPECT_EQ(live().label_changes[1].former_class, "");
}

TEST_F(Classes, ARenameNeedsNoClassThatNeverHadTheSensor) {
  ASSERT_TRUE(change(in_class("", make_specs("a", 1, 50))));
  ASSERT_TRUE(change(RenameSensor{"live", SensorId{0}, "b"}));
  const Config home{.bound = Instant(10s), .settings = settings_for(live(), GroupId{0})};
  EXPECT_TRUE(fix_labels(live(), GroupId{0}, {.config = home}, {{GroupId{0}, &home}}));
}

TEST_F(Classes, NoGatewayMakesOneTrailAnotherByTheRetention) {
  ASSERT_TRUE(
      change(SetDataset{"live", {.lateness = 1s, .retention = 5s, .sensor_class = "slow"}}));
  EXPECT_THAT(refusal_of(RaiseLateness{"live", 6s, "far"}).message, HasSubstr("retention"));
  EXPECT_TRUE(change(RaiseLateness{"live", 5s, "far"}));
}

TEST_F(Classes, TheDefaultLatenessIsTheMostThatAnyGatewayStillNeeds) {
  const auto after = [&](const std::string& gateway, Duration need) {
    EXPECT_TRUE(change(RaiseLateness{"live", need, gateway}));
    return live().lateness;
  };
  EXPECT_EQ(after("far", 1600ms), 1600ms);
  EXPECT_EQ(after("near", 120ms), 1600ms);
  EXPECT_EQ(after("far", 0ms), 120ms);
  EXPECT_EQ(after("near", 0ms), 2ms);
  EXPECT_EQ(after("", 300ms),
            300ms);  // Of an earlier release, which never says that it needs less.
  EXPECT_EQ(after("near", 120ms), 300ms);
  ASSERT_TRUE(change(SetDataset{"live", {.lateness = 5s}}));
  EXPECT_EQ(after("near", 110ms), 5s);
}

TEST(ClassGroups, JoinWithoutWaitingOutTheirLatenessButNotBeforeTheirAnchorListsThem) {
  SimulatedDirectory directory(1, 2, 0);
  const auto reaches = [&](GroupId group, Group::State state) {
    return directory.run_until_catalog(
        [&](const Catalog& now) { return now.find(group)->state >= state; });
  };
  const auto add = [&](std::uint32_t first) {
    EXPECT_TRUE(directory.change(slow_group(first)));
    const GroupId group{next_group_id(*directory.fetch()) - 1};
    EXPECT_TRUE(reaches(group, Group::State::joining));
    directory.show_clock_to(group);
    return group;
  };
  const GroupId anchor = add(3);
  ASSERT_TRUE(reaches(anchor, Group::State::ready));
  directory.world().run_for(1s);
  const Settings held = directory.status(NodeId{3}, anchor).config.value().settings;
  EXPECT_TRUE(held.lateness == 1h && !held.idle);

  for (const std::uint32_t node : {3, 4}) directory.node(node).pause();
  const GroupId second = add(0);
  directory.world().run_for(3s);
  EXPECT_EQ(directory.fetch()->find(second)->state, Group::State::joining);
  for (const std::uint32_t node : {3, 4}) directory.node(node).resume();
  EXPECT_TRUE(reaches(second, Group::State::ready));
}

}  // namespace
}  // namespace freezeframe::directory
