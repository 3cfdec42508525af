// When changes of names take effect, with the groups' part played by hand.
#include "directory/labels.h"

#include <gmock/gmock.h>

#include "catalog_rig.h"
#include "directory/health.h"
#include "directory/losses.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using namespace std::chrono_literals;

constexpr SensorId north{0};
constexpr SensorId south{1};

struct LabelChanges : testing::Test, CatalogRig {
  LabelChanges() : CatalogRig(2, 0) {
    EXPECT_TRUE(change(RegisterSensors{"live", {{"north"}}}));
    EXPECT_TRUE(change(RegisterSensors{"live", {{"south"}}}));
  }

  Result<> rename(SensorId sensor, const std::string& name, Duration now) {
    const Edits edits = TRY(decide(catalog, RenameSensor{"live", sensor, name}, Instant(now)));
    return apply_entry(TRY(deserialize<Entry>(serialize(Entry{.edits = edits}))), catalog);
  }

  // The sensor's home group shows a config with the present settings.
  void hear(SensorId sensor, Duration bound, Duration clock) {
    const GroupId home = live().find(sensor)->home();
    const Config config{.bound = Instant(bound), .settings = settings_for(live(), home)};
    const auto fixed = fix_labels(live(), home, {.config = config, .clock = Instant(clock)});
    ASSERT_TRUE(fixed && apply_entry({.edits{*fixed}}, catalog));
  }

  std::vector<std::string> names_at(Duration at) const {
    std::vector<std::string> names;
    const Dataset past = live().as_of(Instant(at));
    for (const Sensor& sensor : past.sensors) names.push_back(sensor.name);
    return names;
  }
};

TEST_F(LabelChanges, ApplyOnlyPastWhatTheGroupMayHaveAnswered) {
  ASSERT_TRUE(rename(north, "new", 10s));
  const std::uint64_t version = live().settings_version;
  EXPECT_THAT(names_at(1h), ElementsAre("north", "south"));
  EXPECT_FALSE(live().knows_labels(version));
  EXPECT_TRUE(live().knows_labels(version, std::array{south}));
  EXPECT_TRUE(live().knows_labels(version - 1));
  EXPECT_FALSE(fix_labels(live(), live().find(north)->home(), {.config = Config()}));
  hear(north, 12s, 12s);
  EXPECT_TRUE(live().knows_labels(version));
  EXPECT_THAT(names_at(12s), ElementsAre("north", "south"));
  EXPECT_THAT(names_at(12s + 1ns), ElementsAre("new", "south"));
}

struct RemovedHome : LabelChanges {
  RemovedHome() { EXPECT_TRUE(change(RemoveGroup{home})); }

  bool may_rest() {
    const Edits edits = let_rest(live(), *catalog.find(home));
    return !edits.empty() && apply_entry({.edits = edits}, catalog);
  }

  const GroupId taker = live().groups.front();
  const GroupId home = live().groups.back();
  const SensorId sensor = live().find(north)->group == home ? north : south;
};

TEST_F(RemovedHome, RestsOnceItIsEmptyAndEveryChangeHasItsInstant) {
  ASSERT_TRUE(change(MoveSensors{"live", {{north, taker}, {south, taker}}}));
  ASSERT_EQ(live().find(sensor)->home(), home);
  const Catalog emptied = catalog;
  ASSERT_TRUE(rename(sensor, "new", 10s));
  EXPECT_FALSE(may_rest());
  catalog = emptied;
  EXPECT_TRUE(may_rest());
  EXPECT_EQ(catalog.find(home)->rests_with,
            std::ranges::count(live().sensors, home, &Sensor::home));
}

TEST_F(RemovedHome, DoesNotRestWhileItHasASensor) { EXPECT_FALSE(may_rest()); }

TEST_F(RemovedHome, FixesAChangeOnlyPastWhatTheSensorsOtherGroupsMayHaveAnswered) {
  ASSERT_TRUE(change(MoveSensors{"live", {{sensor, taker}}}));
  const Config unaware{.bound = Instant(9s), .settings = settings_for(live(), taker)};
  ASSERT_TRUE(rename(sensor, "new", 10s));
  const Config told{.bound = Instant(15s), .settings = settings_for(live(), taker)};
  const ReplicaStatus at_home{
      .config = Config{.bound = Instant(12s), .settings = settings_for(live(), home)},
      .clock = Instant(12s)};
  EXPECT_FALSE(fix_labels(live(), home, at_home, {{taker, &unaware}}));
  const auto fixed = fix_labels(live(), home, at_home, {{taker, &told}});
  ASSERT_TRUE(fixed && apply_entry({.edits{*fixed}}, catalog));
  EXPECT_EQ(live().labels_changed, Instant(15s));
}

TEST_F(RemovedHome, ThatTheCatalogueHasLostKeepsItFromGivingIds) {
  Losses losses;
  for (const GroupId group : live().groups) {
    const Nodes roster = replicas_of(*catalog.find(group));
    const Config config{.roster = roster, .settings = settings_for(live(), group)};
    for (const NodeId node : roster)
      losses.on_status(node, group, taker, {.config = config, .intact = true});
  }
  EXPECT_FALSE(losses.unheard_of(live()));
  EXPECT_EQ(losses.unheard_of(CatalogRig(2, 0).live()), home);
}

TEST_F(LabelChanges, RefuseARegistrationThatWentByTheOldNames) {
  const std::uint64_t before = live().settings_version;
  const auto tag = [&](const std::string& name, std::uint64_t names_version) {
    return change(RegisterSensors{.dataset = "live",
                                  .sensors = {{.name = name, .tags = {{"bay", "2"}}}},
                                  .known = 2,
                                  .names_version = names_version});
  };
  ASSERT_TRUE(rename(north, "east", 10s));
  hear(north, 12s, 12s);
  for (const char* name : {"north", "east"}) {
    const auto refused = tag(name, before);
    ASSERT_FALSE(refused) << name;
    EXPECT_EQ(refused.error().code, ErrorCode::unavailable);
  }
  EXPECT_TRUE(tag("south", before));
  EXPECT_TRUE(tag("south", before));
  EXPECT_TRUE(tag("east", live().settings_version));
  EXPECT_EQ(live().sensors.size(), 2U);
}

TEST_F(LabelChanges, ReachNeitherBackToAStalledBoundNorAheadToAWildClock) {
  ASSERT_TRUE(rename(north, "a", 10s));
  hear(north, 2s, 11s);
  ASSERT_TRUE(rename(south, "b", 1000h));
  hear(south, 19s, 20s);
  EXPECT_EQ(live().label_changes[0].after, Instant(10s));
  EXPECT_EQ(live().label_changes[1].after, Instant(20s));
}

TEST_F(LabelChanges, NeverGiveOneNameToTwoSensorsHoweverFarAGroupIsBehind) {
  ASSERT_TRUE(rename(north, "spare", 10s));
  EXPECT_THAT(rename(south, "north", 10s).error().message, HasSubstr("gives up the name"));
  hear(north, 30s, 30s);
  ASSERT_TRUE(rename(south, "north", 11s));
  hear(south, 5s, 12s);
  EXPECT_THAT(names_at(30s), ElementsAre("north", "south"));
  EXPECT_THAT(names_at(31s), ElementsAre("spare", "north"));
}

TEST_F(LabelChanges, LeaveAFreedNameWithItsFormerSensorInThePast) {
  ASSERT_TRUE(rename(north, "old", 10s));
  hear(north, 10s, 10s);
  ASSERT_TRUE(change(RegisterSensors{"live", {{"north"}}}));
  EXPECT_EQ(live().as_of(Instant(10s)).find("north")->id, north);
  EXPECT_EQ(live().as_of(Instant(11s)).find("north")->id, SensorId{2});
}

TEST_F(LabelChanges, GiveAReusedNameToOneSensorAtEachInstant) {
  const RegisterSensors again{"live", {{"north"}}};
  ASSERT_TRUE(rename(north, "old", 10s));
  EXPECT_TRUE(awaits_a_name(catalog, again));
  EXPECT_THAT(refusal_of(again).message, HasSubstr("gives up the name"));
  hear(north, 7s, 10s);
  EXPECT_FALSE(awaits_a_name(catalog, again));
  ASSERT_TRUE(change(again));
  EXPECT_THAT(names_at(10s), ElementsAre("north", "south", "north~id2"));
  EXPECT_THAT(names_at(11s), ElementsAre("old", "south", "north"));
}

TEST_F(LabelChanges, ThatAnEarlierReleaseLoggedApplyToAllOfHistory) {
  ASSERT_TRUE(apply_entry({.edits{PutSensor{"live", north, {"new"}}}}, catalog));
  EXPECT_THAT(names_at(-1h), ElementsAre("new", "south"));
}

}  // namespace
}  // namespace freezeframe::directory
