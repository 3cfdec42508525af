// `can-stop` and `status` count only what a replica can do now.
#include <gmock/gmock.h>

#include "admin/can_stop.h"
#include "admin/diagnosis.h"
#include "admin/spread_report.h"

namespace freezeframe {
namespace {

using testing::HasSubstr;

// One group and the directory, on three racks.
struct ThreeReplicas : testing::Test {
  static constexpr Instant now{1000h};
  static constexpr GroupId group{0};

  ThreeReplicas() {
    const std::vector roster{NodeId{0}, NodeId{1}, NodeId{2}};
    Catalog catalog;
    catalog.groups[group] = {group, "live", Group::State::ready, roster};
    catalog.groups[directory_group] = {directory_group, "", Group::State::ready, roster};
    const Config config{.roster{roster.begin(), roster.end()}};
    for (const NodeId node : roster) {
      catalog.racks[node] = fmt::format("rack-{}", raw(node));
      survey.nodes[node] = {.host = std::to_string(raw(node)), .running = true};
      survey.status[directory_group][node] =
          survey.status[group][node] = {.role = ReplicaStatus::Role::member,
                                        .config = config,
                                        .frontier = now - 2ms,
                                        .clock = now,
                                        .keeping = Keeping{.inventory = Inventory()}};
    }
    survey.catalog = std::make_shared<Catalog>(catalog);
    survey.has_writer = true;
  }

  ReplicaStatus& replica(std::uint32_t node) { return survey.status[group][NodeId{node}]; }
  std::string obstacle(std::uint32_t node) {
    return obstacles_to_stopping(survey, {NodeId{node}})[group];
  }
  Loss survives() const { return survival_in(survey).now; }

  // Only node 2 cannot be spared.
  void expect_to_need_node_2(const std::string& why) {
    EXPECT_EQ(obstacle(0), "");
    EXPECT_THAT(obstacle(2), HasSubstr(why));
    EXPECT_THAT(describe_survival(survival_in(survey)),
                HasSubstr("One more failure could lose history of group 0"));
  }

  Survey survey;
};

TEST_F(ThreeReplicas, NeedTheOnlyOneThatHasFetchedTheHistory) {
  replica(0).keeping->unfetched = {{now - 1h, now - 1s}};
  EXPECT_EQ(survives(), Loss::rack);
  replica(1).keeping = replica(0).keeping;
  expect_to_need_node_2("yet to fetch");
}

TEST_F(ThreeReplicas, NeedTheOnlyOneThatReachesTheTier) {
  for (const std::uint32_t node : {0, 1, 2})
    replica(node).tier = {.failing = true, .settings_version = 1};
  EXPECT_EQ(survives(), Loss::rack);
  replica(2).tier->failing = false;
  expect_to_need_node_2("from the tier");
}

TEST_F(ThreeReplicas, NeedTheOnlyOneThatKeepsASpan) {
  replica(2).keeping->inventory->without_records = {{now - 9h, now - 5h}};
  for (const std::uint32_t node : {0, 1})
    replica(node).keeping->inventory->without_records = {{now - 9h, now - 5h + 20s}};
  EXPECT_EQ(survives(), Loss::rack) << "Their horizons are only a step apart.";

  replica(2).config->settings.holds = {{now - 5h, now - 5h + 1s}};
  expect_to_need_node_2("have deleted");

  replica(2).config->settings.holds.clear();
  replica(2).keeping->inventory->without_records.clear();
  expect_to_need_node_2("have deleted");
}

TEST_F(ThreeReplicas, NeedItWhileANewcomerOnlyListsTheSpan) {
  replica(1).keeping->inventory->without_records = {{beginning_of_time, now - 5h}};
  replica(0).keeping->unfetched = {{beginning_of_time, now - 1s}};
  expect_to_need_node_2("have deleted its history up to");
  for (auto& [node, each] : survey.status[group]) each.intact = true;
  EXPECT_EQ(short_span_of(survey.catalog->groups.at(group), survey.status[group])->copies, 1);
}

TEST_F(ThreeReplicas, CannotSpareAnotherBesideOneWhoseClockIsBehind) {
  replica(1).clock_behind = 3s;
  EXPECT_THAT(obstacle(0), HasSubstr("the clock of node 1 is behind"));
  EXPECT_EQ(obstacle(1), "");
  EXPECT_EQ(survives(), Loss::nothing);

  replica(1).clock_behind = {};
  replica(1).clock -= 30s;
  EXPECT_THAT(obstacle(0), HasSubstr("the clock of node 1 is behind"));
}

}  // namespace
}  // namespace freezeframe
