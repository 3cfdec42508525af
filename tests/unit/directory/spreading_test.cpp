#include "directory/spreading.h"

#include <gmock/gmock.h>

#include <random>

#include "catalog_rig.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;

Nodes nodes(std::initializer_list<std::uint32_t> ids) {
  Nodes list;
  for (const std::uint32_t id : ids) list.push_back(NodeId{id});
  return list;
}

// Node N has the Nth letter of each for its host and its rack.
PutNodes places(std::string_view hosts, std::string_view racks) {
  PutNodes put;
  for (std::uint32_t i = 0; i < hosts.size(); ++i) {
    put.nodes.push_back({NodeId{i}, std::string(1, racks.at(i)), std::string(1, hosts.at(i))});
  }
  return put;
}

template <class Range>
std::size_t distinct(const std::map<NodeId, std::string>& labels, const Range& among) {
  std::set<std::string> names;
  for (const NodeId node : among) names.insert(labels.at(node));
  return std::min(names.size(), roster_size);
}

// It counts names, and owes nothing to the ranking under test.
bool is_apart(const Catalog& catalog, const Group& group, const std::set<NodeId>& running) {
  return !group.replacement &&
         distinct(catalog.hosts, group.roster) >= distinct(catalog.hosts, running) &&
         distinct(catalog.racks, group.roster) >= distinct(catalog.racks, running);
}

bool are_all_apart(const Catalog& catalog) {
  return std::ranges::all_of(catalog.groups, [&](const auto& each) {
    return is_apart(catalog, each.second, nodes_of(catalog));
  });
}

// `live` is placed as if nothing were known of the machines, and then they are as given.
struct SpreadRig : CatalogRig {
  SpreadRig(std::uint32_t groups, std::string_view hosts, std::string_view racks)
      : CatalogRig(groups, static_cast<std::uint32_t>(hosts.size()) - 3 * groups) {
    EXPECT_TRUE(change(places(hosts, racks)));
  }

  void replace(Group group, const Group::Replacement& step) {
    group.replacement = step;
    EXPECT_TRUE(apply_entry({.edits{PutGroup{group}}}, catalog));
    std::ranges::replace(group.roster, step.leaving, step.joining);
    group.replacement.reset();
    EXPECT_TRUE(apply_entry({.edits{PutGroup{group}}}, catalog));
  }

  bool take_step(const std::set<NodeId>& usable) {
    const SpreadPlanner planner(catalog, usable);
    for (const GroupId id : planner.groups_to_mend()) {
      const auto step = planner.step_for(*catalog.find(id), [](NodeId) { return true; });
      if (!step) continue;
      replace(*catalog.find(id), *step);
      return true;
    }
    return false;
  }

  std::size_t spread(const std::set<NodeId>& usable) {
    std::size_t steps = 0;
    while (steps < 1000 && take_step(usable)) ++steps;
    return steps;
  }
  std::size_t spread() { return spread(nodes_of(catalog)); }
};

TEST(Spread, NewRostersUseThreeHostsAndEveryNode) {
  for (const std::string_view hosts : {"aaabbbccc", "aaabbbcccddd", "aabbccddeeff"}) {
    Catalog catalog;
    ASSERT_TRUE(apply_entry({.edits{places(hosts, std::string(hosts.size(), 'x'))}}, catalog));
    std::set<NodeId> used;
    for (const Nodes& roster : choose_rosters(catalog, nodes_of(catalog), hosts.size() / 3)) {
      EXPECT_EQ(distinct(catalog.hosts, roster), 3U) << hosts;
      used.insert(roster.begin(), roster.end());
    }
    EXPECT_EQ(used.size(), hosts.size()) << hosts;
  }
}

TEST(Spread, AHostCountsForMoreThanItsRackLabels) {
  SpreadRig rig(1, "aaabc", "xyzxx");
  EXPECT_EQ(rig.spread(), 2U);
  EXPECT_EQ(distinct(rig.catalog.hosts, rig.catalog.find(GroupId{0})->roster), 3U);
}

TEST(Spread, GroupsSwapNodesWhenThereIsNoSpare) {
  SpreadRig rig(3, "aaabbbccc", "xxxxxxxxx");
  EXPECT_EQ(rig.spread(), 6U);
  EXPECT_TRUE(are_all_apart(rig.catalog));
  EXPECT_TRUE(spares_of(rig.catalog).empty());
}

TEST(Spread, ANodeThatCameBackFirstIsRelievedByThoseThatFollow) {
  SpreadRig rig(3, "abcdefghijkl", "xxyxxyxxyzzz");
  std::set<NodeId> running = nodes_of(rig.catalog);
  running.erase(NodeId{10});
  running.erase(NodeId{11});
  EXPECT_EQ(rig.spread(running), 3U);
  EXPECT_TRUE(are_all_apart(rig.catalog));
  EXPECT_EQ(rig.spread(), 2U);
  EXPECT_EQ(nodes_in_use(rig.catalog).size(), 9U);
}

TEST(Spread, AGroupAddedOnOneNewMachineEndsUpUsingAllItsNodes) {
  SpreadRig rig(3, "abcabcabcddd", "xxxxxxxxxxxx");
  const Nodes roster =
      choose_rosters(rig.catalog, nodes_of(rig.catalog), 1, spares_of(rig.catalog)).front();
  ASSERT_TRUE(rig.change(AddGroup{"live", roster}));
  rig.form();
  EXPECT_TRUE(are_all_apart(rig.catalog));
  EXPECT_EQ(rig.spread(), 2U);
  EXPECT_TRUE(spares_of(rig.catalog).empty());
}

TEST(Spread, ADatasetThatWasMadeToShareNodesLeavesTheSparesAlone) {
  SpreadRig rig(1, "abcdef", "xyzxyz");
  ASSERT_TRUE(rig.change(CreateDataset{"west", false, {}, {nodes({0, 1, 2}), nodes({0, 1, 2})}}));
  rig.form();
  EXPECT_EQ(rig.spread(), 0U);
}

TEST(Spread, AllDatasetsOfANodeMoveToOneSpare) {
  SpreadRig rig(1, "abcde", "xxyzz");
  ASSERT_TRUE(rig.change(CreateDataset{"west", false, {}, {nodes({0, 1, 2})}}));
  ASSERT_TRUE(rig.change(CreateDataset{"faults", true, {}, {nodes({0, 1, 2})}}));
  rig.form();
  EXPECT_EQ(rig.spread(), 3U);
  EXPECT_THAT(spares_of(rig.catalog), ElementsAre(NodeId{1}, NodeId{4}));
}

TEST(Spread, OneNodeInAThirdRackTakesFewGroupsButOneOnAThirdHostTakesAll) {
  std::string two;
  std::string many;
  for (char i = 0; i < 30; ++i) {
    two += i % 2 == 0 ? 'x' : 'y';
    many += static_cast<char>('A' + i);
  }
  EXPECT_EQ(SpreadRig(10, many + 'z', two + 'z').spread(), 4U);
  SpreadRig rig(10, two + 'z', two + 'z');
  rig.spread();
  EXPECT_TRUE(are_all_apart(rig.catalog));
}

TEST(Spread, ADeadReplicaGoesToANodeInUseBeforeASpareOnAPeersHost) {
  SpreadRig rig(2, "abcabcb", "xxxxxxx");
  const Group& group = *rig.catalog.find(GroupId{0});
  EXPECT_EQ(*choose_replacement(rig.catalog, group, NodeId{0}, nodes_of(rig.catalog)), NodeId{3});
  EXPECT_EQ(*choose_replacement(rig.catalog, group, NodeId{1}, nodes_of(rig.catalog)), NodeId{6});
}

TEST(Spread, AnyClusterEndsApartInFewStepsAndThenRests) {
  for (std::uint32_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    const std::uint32_t groups = 1 + random() % 4;
    const std::uint32_t host_count = 1 + random() % 8;
    const std::uint32_t rack_count = 1 + random() % 4;
    std::string hosts;
    std::string racks;
    for (std::uint32_t left = 3 * groups + random() % 4; left > 0; --left) {
      const std::uint32_t host = random() % host_count;
      hosts += static_cast<char>('a' + host);
      racks += static_cast<char>('w' + host % rack_count);
    }
    SCOPED_TRACE(fmt::format("{} groups on {} in {}", groups, hosts, racks));
    SpreadRig rig(groups, hosts, racks);
    for (const Nodes& roster : choose_rosters(rig.catalog, nodes_of(rig.catalog), groups)) {
      EXPECT_TRUE(
          is_apart(rig.catalog, {.roster{roster.begin(), roster.end()}}, nodes_of(rig.catalog)));
    }
    EXPECT_LE(rig.spread(), 3 * groups);
    EXPECT_TRUE(are_all_apart(rig.catalog));
    for (const CrowdedGroups& each : count_crowded(rig.catalog, nodes_of(rig.catalog))) {
      EXPECT_EQ(each.movable + each.waiting, 0U);
    }
  }
}

TEST(Spreader, SwapsWhileNodesRestartAndThenRests) {
  for (std::uint64_t seed = 0; seed < 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SimulatedDirectory directory(seed, 3, 0);
    ASSERT_TRUE(directory.change(RegisterSensors{"live", make_specs("a", 5, 50)}));
    ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
    directory.world().run_for(2s);
    ASSERT_TRUE(directory.change(places("aaabbbccc", "xxxxxxxxx")));
    for (int restarts = 0; restarts < 3; ++restarts) {
      sim::Random& random = directory.world().random();
      directory.world().run_for(random.any_scale(1ms, 1s));
      sim::Process& node = directory.node(static_cast<std::uint32_t>(random.below(9)));
      node.kill();
      directory.world().run_for(random.any_scale(1ms, 800ms));
      node.start();
    }
    ASSERT_TRUE(directory.run_until_catalog([](const Catalog& catalog) {
      return are_all_apart(catalog) && spares_of(catalog).empty();
    })) << directory.describe();
    const std::uint64_t version = directory.fetch()->version;
    directory.world().run_for(5s);
    EXPECT_EQ(directory.fetch()->version, version);
    EXPECT_EQ(directory.fetch()->find("live")->sensors.size(), 5U);
  }
}

// Node 3 is the only one in a third rack.
struct OneBetterSpare : testing::Test {
  OneBetterSpare() { EXPECT_TRUE(directory.change(SetReplaceAfter{1s})); }

  void crowd() { EXPECT_TRUE(directory.change(places("abcd", "xxyz"))); }
  bool stays_for(Duration span) {
    const std::uint64_t version = directory.fetch()->version;
    directory.world().run_for(span);
    return directory.fetch()->version == version;
  }

  SimulatedDirectory directory{1, 1, 1};
};

TEST_F(OneBetterSpare, TakesNothingWhileItFlaps) {
  directory.node(3).kill();
  directory.world().run_for(1s);
  crowd();
  for (int flaps = 0; flaps < 5; ++flaps) {
    directory.node(3).start();
    EXPECT_TRUE(stays_for(800ms)) << directory.describe();
    directory.node(3).kill();
    EXPECT_TRUE(stays_for(800ms)) << directory.describe();
  }
  directory.node(3).start();
  EXPECT_TRUE(directory.run_until_catalog(are_all_apart));
}

TEST_F(OneBetterSpare, TakesNothingWhileReplacementsAreOff) {
  ASSERT_TRUE(directory.change(SetReplaceAfter{}));
  crowd();
  EXPECT_TRUE(stays_for(30s));
  ASSERT_TRUE(directory.change(SetReplaceAfter{1s}));
  EXPECT_TRUE(directory.run_until_catalog(are_all_apart));
}

TEST_F(OneBetterSpare, IsNotRefilledAfterAnOperatorEmptiesItUntilItRestarts) {
  crowd();
  ASSERT_TRUE(directory.run_until_catalog(are_all_apart));
  for (const GroupId id : {GroupId{0}, directory_group}) {
    ASSERT_TRUE(directory.change(ReplaceReplica{id, NodeId{3}, NodeId{1}}));
  }
  ASSERT_TRUE(directory.run_until_catalog([](const Catalog& catalog) {
    return std::ranges::none_of(catalog.groups, [](const auto& each) {
      return contains(replicas_of(each.second), NodeId{3});
    });
  }));
  EXPECT_TRUE(stays_for(10s));
  directory.node(3).kill();
  directory.node(3).start();
  EXPECT_TRUE(directory.run_until_catalog(are_all_apart));
}

}  // namespace
}  // namespace freezeframe::directory
