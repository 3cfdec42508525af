#include "admin/diagnosis.h"

#include <gmock/gmock.h>

#include "admin/losses_foreseen.h"

namespace freezeframe {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Instant now{1000h};
constexpr GroupId group{0};
constexpr StreamId stream{1};

// One group of three members, each 1 ms behind one gateway.
struct Diagnose : testing::Test {
  Diagnose() {
    const std::vector roster{NodeId{0}, NodeId{1}, NodeId{2}};
    Catalog catalog;
    catalog.groups[group] = {group, "live", Group::State::ready, roster};
    catalog.groups[directory_group] = {directory_group, "", Group::State::ready, roster};
    Dataset& live = catalog.datasets["live"];
    live.name = "live";
    live.groups = {group};
    live.sensors.push_back({.name = "pmu-7"});
    live.in_service[GroupId{}] = 1;
    survey = {std::make_shared<Catalog>(catalog), true};
    survey.taken_at = now;
    const Config config{
        .roster{roster.begin(), roster.end()},
        .streams{{.id = stream, .slot = Slot{5}, .grace = 500ms, .owner = "north"}}};
    for (const NodeId node : roster) {
      survey.nodes[node] = {.host = std::to_string(raw(node)), .running = true};
      survey.status[directory_group][node] =
          survey.status[group][node] = {.role = ReplicaStatus::Role::member,
                                        .config = config,
                                        .view{0, config.roster},
                                        .clock = now};
    }
    set_lag(1ms);
  }

  void set_lag(Duration lag, Duration silent_for = 0ms) {
    for (auto& [node, each] : survey.status[group]) {
      each.frontier = now - lag;
      each.streams = {{stream, {9, now - lag}, 9, silent_for}};
    }
  }

  ReplicaStatus& replica(std::uint32_t node) { return survey.status[group][NodeId{node}]; }
  Diagnosis diagnosis() const { return *diagnose(survey, "live"); }

  Survey survey;
};

TEST_F(Diagnose, BlamesNoNodeWhileAGroupAwaitsItsFirstClient) {
  set_lag(10s);
  for (auto& [node, each] : survey.status[group]) {
    each.config->streams[0].slot = clock_slot;
    each.awaits_time = true;
  }
  const Holdup holdup = holdup_of(survey, survey.catalog->groups.at(group)).value();
  EXPECT_EQ(holdup.kind, Holdup::Kind::clock);
  EXPECT_TRUE(holdup.nodes.empty());
}

TEST_F(Diagnose, OneWrongClockOrOneDeadReplicaHoldsNothing) {
  replica(0).clock += 1h;
  EXPECT_FALSE(diagnosis().held_by);
  survey.status[group].erase(NodeId{2});
  EXPECT_FALSE(diagnosis().held_by);
  EXPECT_THAT(diagnosis().warnings, Contains(HasSubstr("no answer from node 2")));
}

TEST_F(Diagnose, DisksThatAreTrustedAfterABlackoutNeedNoForce) {
  const Group& dark = *survey.catalog->find(group);
  GroupStatus& status = survey.status[group];
  status.erase(NodeId{2});
  for (auto& [node, each] : status) {
    each.role = ReplicaStatus::Role::recovering;
    each.intact = each.config->settings.trusts_disks = true;
  }
  replica(0).uncanvassed = {NodeId{2}, NodeId{3}, NodeId{4}};
  EXPECT_FALSE(trusting_disks_would_help(dark, status));
  EXPECT_EQ(holdup_of(survey, dark).value().why, "group 0 waits for nodes 0 and 1 to catch up");

  replica(1).uncanvassed = replica(0).uncanvassed;
  EXPECT_TRUE(trusting_disks_would_help(dark, status));
  EXPECT_THAT(holdup_of(survey, dark).value().why,
              testing::AllOf(HasSubstr("may have been given up"), HasSubstr("freezeframe strike")));
}

TEST_F(Diagnose, NoRecoveryIsForcedBesideANodeThatIsStillHeard) {
  const Group& forced = *survey.catalog->find(group);
  survey.nodes[NodeId{2}].running = false;
  for (auto& [id, status] : survey.status) {
    status.erase(NodeId{2});
    for (auto& [node, each] : status) {
      each.uptime = 1min;
      each.unheard = {NodeId{2}};
    }
  }
  EXPECT_TRUE(check_missing_are_unheard(survey, forced));
  survey.status[directory_group][NodeId{1}].unheard.clear();
  EXPECT_THAT(check_missing_are_unheard(survey, forced).error().message,
              HasSubstr("node 1 still hears it"));
}

TEST_F(Diagnose, ASpanThatIsGivenUpReachesTheTimeOfTheOtherGroups) {
  constexpr GroupId other{1};
  Catalog catalog = *survey.catalog;
  catalog.datasets["live"].groups.push_back(other);
  survey.catalog = std::make_shared<Catalog>(catalog);
  survey.status[other] = survey.status[group];
  EXPECT_EQ(lead_of_other_groups(survey, catalog.groups[group]), 0ns);
  survey.status[other][NodeId{0}].frontier = now + 1min;
  EXPECT_EQ(lead_of_other_groups(survey, catalog.groups[group]), 1min);
}

TEST_F(Diagnose, SaysThatItTakesUnlabelledHostsToBeSeparateServers) {
  EXPECT_THAT(diagnosis().notes, ElementsAre(HasSubstr("taken to be separate servers")));
  for (auto& [id, node] : survey.nodes) node.rack = "rack-" + node.host;
  EXPECT_THAT(diagnosis().notes, testing::IsEmpty());
}

TEST_F(Diagnose, AGroupIsJudgedByItsOwnRosterWhileTheDirectoryIsDown) {
  survey.has_writer = false;
  Config& config = *replica(2).config;
  config.roster = replica(2).view.members = {NodeId{0}, NodeId{2}, NodeId{3}};
  ++config.term.counter;
  replica(2).intact = true;
  replica(0) = replica(1) = {.role = ReplicaStatus::Role::recovering};
  const auto held_by = [&] { return holdup_of(survey, *survey.catalog->find(group)); };
  ASSERT_EQ(held_by()->kind, Holdup::Kind::lost);

  EXPECT_EQ(follow_replacements(survey), (std::map<GroupId, Nodes>{{group, config.roster}}));
  survey.status[group].erase(NodeId{1});
  replica(3) = replica(2);
  EXPECT_FALSE(held_by());
}

TEST_F(Diagnose, AnOldCatalogueAloneDoesNotShowThatAGroupIsLost) {
  replica(0) = replica(1) = replica(2) = {.role = ReplicaStatus::Role::recovering};
  const auto kind = [&] { return holdup_of(survey, *survey.catalog->find(group)).value().kind; };
  survey.has_writer = true;
  EXPECT_EQ(kind(), Holdup::Kind::lost);
  survey.has_writer = false;
  EXPECT_EQ(kind(), Holdup::Kind::replica);
}

TEST_F(Diagnose, WithAnOldCatalogueTheDirectoryIsWhereItsReplicasSay) {
  const auto catalog = std::make_shared<Catalog>();
  catalog->groups[directory_group] = {.id = directory_group,
                                      .roster{NodeId{0}, NodeId{1}, NodeId{5}}};
  survey.catalog = catalog;
  survey.has_writer = false;
  Config config;
  config.term.counter = 9;
  config.roster = {NodeId{0}, NodeId{2}, NodeId{7}};
  survey.status[directory_group][NodeId{7}] = {.role = ReplicaStatus::Role::recovering,
                                               .config = config};
  follow_replacements(survey);
  EXPECT_TRUE(std::ranges::equal(survey.catalog->find(directory_group)->roster, config.roster));
}

TEST_F(Diagnose, ReplicasThatWereReplacedHaveLostNoDisk) {
  survey.has_writer = false;
  replica(0) = replica(1) = {.role = ReplicaStatus::Role::retired};
  replica(2) = {.role = ReplicaStatus::Role::recovering};
  const std::optional<Holdup> held_by = holdup_of(survey, *survey.catalog->find(group));
  ASSERT_TRUE(held_by);
  EXPECT_EQ(held_by->kind, Holdup::Kind::replica);
}

TEST_F(Diagnose, NamesASensorWhoseGatewayIsAwayUntilItIsBack) {
  const auto set_absence = [&](Instant to) {
    for (auto& [node, each] : survey.status[group]) {
      each.config->absences = {{{SensorId{0}}, now - 1500ms, to}};
    }
  };
  set_absence(end_of_time);
  EXPECT_THAT(diagnosis().warnings, ElementsAre(HasSubstr("the gateway of 'pmu-7' is away")));
  set_absence(now - 1s);
  EXPECT_THAT(diagnosis().warnings, ElementsAre());
}

TEST_F(Diagnose, CallsNoNodeSpareWithoutACatalogue) {
  survey.nodes[NodeId{3}] = {.running = true};
  EXPECT_EQ(diagnosis().nodes[3].state, "spare");
  const Group directory = *survey.catalog->find(directory_group);
  survey.catalog = std::make_shared<Catalog>(Catalog{.groups{{directory_group, directory}}});
  survey.has_writer = false;
  EXPECT_EQ(diagnosis().nodes[0].state, "member");
  EXPECT_EQ(diagnosis().nodes[3].state, "unknown");
}

TEST_F(Diagnose, SaysHowFarBehindItIsAndWhetherItGains) {
  const auto said_at = [&](double speed) {
    for (auto& [node, each] : survey.status[group]) each.frontier_speed = speed;
    return describe(diagnosis().behind.value());
  };
  EXPECT_FALSE(diagnosis().behind);
  set_lag(6s + diagnosis().lateness.value());
  EXPECT_EQ(diagnosis().behind.value().by, 6s);
  EXPECT_THAT(said_at(0), HasSubstr("stands still"));
  EXPECT_THAT(said_at(0.75), HasSubstr("loses 0.25 s a second"));
  EXPECT_THAT(said_at(1.01), HasSubstr("is not gaining"));
  EXPECT_FALSE(diagnosis().behind.value().caught_up_in);
  EXPECT_THAT(said_at(3), HasSubstr("gains 2.00 s a second"));
  EXPECT_EQ(diagnosis().behind.value().caught_up_in, 3s);
}

TEST_F(Diagnose, TellsASilentGatewayFromASlowOne) {
  set_lag(200ms, 199ms);
  EXPECT_EQ(diagnosis().held_by.value().gateway, "north");
  EXPECT_THAT(diagnosis().held_by.value().why, HasSubstr("nothing for 199 ms"));
  set_lag(200ms);
  EXPECT_THAT(diagnosis().held_by.value().why, HasSubstr("its seal is 200 ms behind"));
}

TEST_F(Diagnose, NamesTheSensorThatUsesUpALongLateness) {
  for (auto& [node, each] : survey.status[group]) each.config->settings.lateness = 1s;
  set_lag(1s);
  survey.reports = {
      {.dataset = "live", .gateway = "north", .laggards{{group, {}, "has not reported"}}}};
  EXPECT_EQ(diagnosis().held_by.value().sensor, "pmu-7");
}

TEST_F(Diagnose, GivesTheReasonOfAHoldThatIsNoSensors) {
  set_lag(200ms);
  survey.reports = {{.dataset = "live",
                     .gateway = "north",
                     .laggards{{group, SensorId{UINT32_MAX}, "has a full buffer"}}}};
  EXPECT_EQ(diagnosis().held_by.value().kind, Holdup::Kind::gateway);
  EXPECT_THAT(diagnosis().held_by.value().why, HasSubstr("gateway 'north' has a full buffer"));
}

TEST_F(Diagnose, NamesTheLastSensorToReportOnTimeButWarnsOfNone) {
  constexpr GroupId other{1};
  Catalog catalog = *survey.catalog;
  catalog.groups[other] = {other, "live", Group::State::ready, catalog.groups[group].roster};
  catalog.datasets["live"].groups.push_back(other);
  catalog.datasets["live"].lateness = 1s;
  catalog.datasets["live"].sensors.push_back({.id = SensorId{1}, .name = "pmu-8", .group = other});
  ++catalog.datasets["live"].in_service[other];
  survey.catalog = std::make_shared<Catalog>(catalog);
  for (auto& [node, each] : survey.status[group]) each.config->settings.lateness = 1s;
  survey.reports = {{.dataset = "live",
                     .gateway = "north",
                     .laggards{{group, {}, "is the last"}, {other, SensorId{1}, "is the last"}}}};
  for (const Duration lag : {40ms, 1000ms}) {
    set_lag(lag);
    survey.status[other] = survey.status[group];
    set_lag(lag + 1ms);
    EXPECT_EQ(diagnosis().held_by.value().sensor, "pmu-7");
    EXPECT_EQ(diagnosis().groups[1].holdup.has_value(), lag >= 1s);
    EXPECT_THAT(diagnosis().warnings,
                testing::Contains(HasSubstr("pmu-8")).Times(lag >= 1s ? 1 : 0));
  }
}

TEST_F(Diagnose, NamesAGroupWithNoSensorsThatUsesUpALongLateness) {
  constexpr GroupId empty{1};
  Catalog catalog = *survey.catalog;
  catalog.groups[empty] = {empty, "live", Group::State::ready, catalog.groups[group].roster};
  catalog.datasets["live"].groups.push_back(empty);
  catalog.datasets["live"].lateness = 1s;
  survey.catalog = std::make_shared<Catalog>(catalog);
  for (auto& [node, each] : survey.status[group]) each.config->settings.lateness = 1s;
  set_lag(1s);
  survey.status[empty] = survey.status[group];
  EXPECT_FALSE(diagnosis().held_by);
  set_lag(1ms);
  EXPECT_EQ(diagnosis().held_by.value().group, empty);
  EXPECT_THAT(diagnosis().held_by.value().why, HasSubstr("group 1 has no sensors"));
  set_lag(40ms);
  survey.reports = {{.dataset = "live", .gateway = "north", .laggards{{group, {}, "is the last"}}}};
  EXPECT_EQ(diagnosis().held_by.value().group, empty);
  survey.reports = {};
  set_lag(1ms);

  catalog.datasets["live"].sensors.push_back({.name = "out-of-service", .group = empty});
  ++catalog.datasets["live"].in_service[empty];
  survey.catalog = std::make_shared<Catalog>(catalog);
  EXPECT_FALSE(diagnosis().held_by) << "its writer is within the lateness";
  for (auto& [node, each] : survey.status[empty]) each.config->streams[0].slot = clock_slot;
  EXPECT_THAT(diagnosis().held_by.value().why, HasSubstr("group 1 has no writer"));
}

TEST_F(Diagnose, NamesTheMemberThatLacksWhatAnotherHolds) {
  set_lag(200ms);
  replica(0).streams[0].held = {200, now - 1ms};
  replica(2).streams[0].held = {20, now - 190ms};
  EXPECT_EQ(diagnosis().held_by.value().kind, Holdup::Kind::replica);
  EXPECT_THAT(diagnosis().held_by.value().nodes, ElementsAre(NodeId{1}));
}

TEST_F(Diagnose, ForecastsAFullDiskUnlessRetentionLevelsOffFirst) {
  replica(1).written_bytes = replica(1).stored_bytes = 100'000'000;
  replica(1).uptime = 10s;  // The log is written ten times faster than the blocks grow.
  replica(1).growth = 1'000'000;
  replica(1).free_bytes = 3'600'000'000;
  EXPECT_EQ(diagnosis().nodes[1].full_in, 1h);
  EXPECT_THAT(diagnosis().warnings, Contains(HasSubstr("the disk of node 1 fills")));
  replica(1).config->settings.retention = 2h;
  EXPECT_EQ(diagnosis().nodes[1].full_in, 1h);
  replica(1).config->settings.retention = 30min;
  EXPECT_FALSE(diagnosis().nodes[1].full_in);
}

TEST_F(Diagnose, BlamesFullDisksAndNotTheGateway) {
  set_lag(5s, 5s);
  replica(0).full = true;
  EXPECT_EQ(diagnosis().held_by.value().kind, Holdup::Kind::gateway);
  replica(2).full = true;
  EXPECT_EQ(diagnosis().held_by.value().kind, Holdup::Kind::disk);
  EXPECT_THAT(diagnosis().held_by.value().nodes, ElementsAre(NodeId{0}, NodeId{2}));
  EXPECT_EQ(diagnosis().nodes[2].state, "full");
}

TEST_F(Diagnose, OneSlowClockHidesNoStall) {
  set_lag(5s, 5s);
  replica(0).clock -= 1h;
  EXPECT_EQ(diagnosis().held_by.value().gateway, "north");
  EXPECT_EQ(diagnosis().lag, 5s);
  survey.status[group].erase(NodeId{2});
  EXPECT_EQ(diagnosis().held_by.value().gateway, "north");
}

TEST_F(Diagnose, BlamesAFullDiskOnlyWhereRoomWouldHelp) {
  set_lag(5s, 5s);
  replica(0).full = true;
  replica(1) = {.role = ReplicaStatus::Role::failed};
  EXPECT_EQ(diagnosis().held_by.value().kind, Holdup::Kind::disk);
  survey.status[group].erase(NodeId{2});
  EXPECT_THAT(diagnosis().held_by.value().nodes, ElementsAre(NodeId{1}, NodeId{2}));
}

TEST_F(Diagnose, PromisesOnlyASpareThatTheDirectoryWouldTake) {
  survey.status[group].erase(NodeId{2});
  survey.nodes[NodeId{3}] = {.running = true};
  survey.nodes[NodeId{4}] = {};
  EXPECT_THAT(diagnosis().warnings, ElementsAre(HasSubstr("node 2; no spare will take"),
                                                HasSubstr("node 4; no replica is there"),
                                                HasSubstr("does not know of node 3")));
  Catalog catalog = *survey.catalog;
  catalog.racks[NodeId{3}] = "";
  survey.catalog = std::make_shared<Catalog>(catalog);
  EXPECT_THAT(diagnosis().warnings, Contains(HasSubstr("node 2; a spare takes")));
}

TEST_F(Diagnose, WarnsOfMixedVersions) {
  for (auto& [node, machine] : survey.nodes) machine.version = raw(node) == 0 ? "0.8.0" : "0.9.0";
  EXPECT_THAT(diagnosis().warnings, Contains(HasSubstr("0.8.0 on 1, 0.9.0 on 2")));
  EXPECT_THAT(diagnosis().warnings, testing::Each(testing::Not(HasSubstr("too old"))));
}

TEST_F(Diagnose, NamesEachNodeThatIsTooOld) {
  survey.nodes[NodeId{0}].version = "0.7.0";
  survey.nodes[NodeId{1}].version = "0.8.0";
  survey.nodes[NodeId{3}] = {.host = "3", .running = true, .version = "0.8.0"};
  const auto too_old = [&] {
    std::vector<std::string> warnings = diagnosis().warnings;
    std::erase_if(warnings, [](const auto& each) { return each.find("too old") == each.npos; });
    return warnings;
  };
  EXPECT_THAT(too_old(), ElementsAre(HasSubstr("node 0 runs 0.7.0")));
  replica(2).config->level = FeatureLevel::release_0_9;
  EXPECT_THAT(too_old(),
              ElementsAre(HasSubstr("node 0"), HasSubstr("node 1"), HasSubstr("given no replica")));
}

}  // namespace
}  // namespace freezeframe
