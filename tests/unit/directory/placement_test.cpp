#include <gmock/gmock.h>

#include <cmath>
#include <numeric>
#include <random>

#include "catalog_rig.h"
#include "directory/health.h"
#include "directory/rebalancing.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Spread {
  std::size_t streams = 0;
  std::size_t runs = 0;  // Of neighbouring ids with one writer and group.
  double heaviest = 0;   // Over the mean.
};

Spread spread_of(const Dataset& dataset) {
  std::set<std::pair<std::string, GroupId>> streams;
  std::pair<std::string, GroupId> last;
  Spread spread;
  for (const Sensor& sensor : dataset.sensors) {
    const std::pair stream(sensor.name.substr(0, sensor.name.find('-')), sensor.group);
    streams.insert(stream);
    spread.runs += std::exchange(last, stream) != stream ? 1 : 0;
  }
  double total = 0;
  for (const auto& [group, load] : dataset.loads) {
    total += static_cast<double>(load);
    spread.heaviest = std::max(spread.heaviest, static_cast<double>(load));
  }
  spread.streams = streams.size();
  spread.heaviest /= total / static_cast<double>(dataset.groups.size());
  return spread;
}

Spread register_writers(std::uint32_t groups, const std::vector<std::size_t>& counts, double hint) {
  CatalogRig rig(groups, 0);
  for (std::size_t i = 0; i < counts.size(); ++i) {
    EXPECT_TRUE(rig.change(
        RegisterSensors{"live", make_specs(fmt::format("g{}", i), counts[i], 1000), hint}));
  }
  return spread_of(rig.live());
}

TEST(Placement, TidewaterTakesOneStreamForEachGroup) {
  for (const double hint : {0.0, 4e7}) {
    const Spread spread = register_writers(100, std::vector<std::size_t>(20, 2000), hint);
    EXPECT_EQ(spread.streams, 100U);
    EXPECT_EQ(spread.runs, 100U);
    EXPECT_EQ(spread.heaviest, 1);
  }
}

TEST(Placement, AWriterWithPartOfAGroupsLoadIsNotSplit) {
  const Spread spread =
      register_writers(10, {840, 480, 350, 280, 230, 200, 180, 160, 145, 135}, 3e6);
  EXPECT_EQ(spread.streams, 13U);
  EXPECT_LE(spread.heaviest, 1.23);
}

TEST(Placement, LightGatewaysDoNotAllGoToTheLightestGroup) {
  CatalogRig rig(2, 0);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("heavy", 200, 1000)}));
  for (int nth = 0; nth < 150; ++nth) {
    std::vector<SensorSpec> specs = make_specs(fmt::format("g{}", nth), 2, 60);
    for (SensorSpec& spec : specs) spec.tags = {{"gateway", std::to_string(nth)}};
    ASSERT_TRUE(rig.change(RegisterSensors{"live", specs}));
  }
  EXPECT_EQ(spread_of(rig.live()).streams, 151U);
  const GatewayCounts counts = count_gateways(rig.live());
  ASSERT_EQ(counts.size(), 2U);
  for (const auto& [group, gateways] : counts) EXPECT_LE(gateways, 100U);
}

TEST(Placement, UnevenWritersTakeAboutGroupsPlusWritersStreams) {
  std::vector<std::size_t> counts;
  double rate = 0;
  for (std::size_t rank = 1; rank <= 20; ++rank) {
    counts.push_back(11'111 / rank);
    rate += 1000 * static_cast<double>(counts.back());
  }
  const Spread spread = register_writers(100, counts, rate);
  EXPECT_LE(spread.streams, 110U);
  EXPECT_LT(spread.heaviest, 1.23);
}

// Each list goes in requests of `at_once` sensors, as a long one does. With `one_asker`, each
// writer's first request names the group of the writer before it.
void register_in_parts(CatalogRig& rig, const std::vector<std::size_t>& counts, std::size_t at_once,
                       bool one_asker = false) {
  constexpr std::uint64_t rate = 1000;
  const auto total = static_cast<double>(rate * std::reduce(counts.begin(), counts.end()));
  std::vector<GroupId> beside;
  for (std::size_t writer = 0; writer < counts.size(); ++writer) {
    const auto specs = make_specs(fmt::format("g{}", writer), counts[writer], rate);
    if (!one_asker) beside.clear();
    for (std::span<const SensorSpec> rest = specs; !rest.empty();) {
      const auto some = rest.first(std::min(at_once, rest.size()));
      ASSERT_TRUE(rig.change(RegisterSensors{.dataset = "live",
                                             .sensors{some.begin(), some.end()},
                                             .dataset_rate = total,
                                             .beside = beside,
                                             .earlier_load = rate * (specs.size() - rest.size()),
                                             .later_load = rate * (rest.size() - some.size())}));
      beside = {rig.live().sensors.back().group};
      rest = rest.subspan(some.size());
    }
  }
}

// Each writer's sensors all report.
Traffic traffic_in(const Dataset& dataset) {
  Traffic traffic;
  for (const Sensor& sensor : dataset.sensors) {
    traffic.writers[sensor.group].insert(static_cast<Slot>(std::stoul(sensor.name.substr(1))));
    traffic.heard.insert(sensor.id);
  }
  return traffic;
}

// Forty of them, from under two groups' load to over five, for a hundred groups.
std::vector<std::size_t> skewed_gateways() {
  std::vector<std::size_t> counts;
  for (int rank = 1; rank <= 40; ++rank) counts.push_back(std::lround(2200 * std::pow(rank, -0.3)));
  return counts;
}

TEST(Placement, LargeGatewaysGetWholeGroupsHoweverTheirListsAreSplit) {
  for (const std::size_t at_once : {3000, 777, 150}) {
    CatalogRig rig(100, 0);
    register_in_parts(rig, skewed_gateways(), at_once, true);
    const Spread spread = spread_of(rig.live());
    EXPECT_EQ(spread.streams, 100U) << at_once;
    EXPECT_EQ(rig.live().loads.size(), 100U);
    EXPECT_LT(spread.heaviest, 1.24);
    EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live(), traffic_in(rig.live()))->empty());
    EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live())->empty()) << "with the gateways down";
  }
}

TEST(Placement, LoadsAreBoundedForAnySizesAndOrder) {
  for (unsigned seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::uint32_t groups = 1 + random() % 16;
    const std::size_t least = 1 + random() % 130;
    const std::size_t range = seed % 3 == 0 ? 1 : 1 + random() % 250;
    std::vector<std::size_t> counts;
    for (std::size_t total = 0; total < 50UL * groups; total += counts.back())
      counts.push_back(least + random() % range);
    CatalogRig rig(groups, 0);
    register_in_parts(rig, counts, 10 + random() % 200, seed % 2 == 0);
    const Spread spread = spread_of(rig.live());
    EXPECT_LE(spread.heaviest, 1.225 + 2.0 / 50);  // And two sensors.
    EXPECT_LE(spread.streams, groups + 2 * counts.size());
    EXPECT_EQ(rig.live().loads.size(), groups) << "a group is left empty";
  }
}

TEST(Placement, ARateThatWasUnderstatedStillSpreadsALargeWriter) {
  const Spread spread = register_writers(4, {400, 400, 400}, 400'000);
  EXPECT_LT(spread.heaviest, 1.23);
}

TEST(Placement, WritersPastTheDefaultLoadStillUseFewGroups) {
  const Spread spread = register_writers(10, std::vector<std::size_t>(40, 500), 0);
  EXPECT_LE(spread.streams, 2U * (10 + 40));
  EXPECT_LT(spread.heaviest, 1.3);
}

TEST(Placement, AWritersLaterSensorsJoinItsGroupAndAnothersDoNot) {
  CatalogRig rig(3, 0);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("a", 5, 50)}));
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("later", 1, 50), 0, {GroupId{0}}}));
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("b", 1, 50)}));
  EXPECT_EQ(rig.live().find("later-0")->group, GroupId{0});
  EXPECT_EQ(rig.live().find("b-0")->group, GroupId{1});
}

TEST(Placement, NoGroupIsLeftToWaitOutALongLateness) {
  using namespace std::chrono_literals;
  CatalogRig at_once(4, 0);
  ASSERT_TRUE(at_once.change(RaiseLateness{"live", 190ms}));
  ASSERT_TRUE(at_once.change(RegisterSensors{"live", make_specs("script", 30, 0)}));
  ASSERT_TRUE(at_once.change(RegisterSensors{"live", make_specs("pmu", 200, 60)}));
  EXPECT_EQ(spread_of(at_once.live()).runs, 1U + 4);
  EXPECT_LT(spread_of(at_once.live()).heaviest, 1.01);

  CatalogRig singly(3, 0);
  ASSERT_TRUE(singly.change(RaiseLateness{"live", 190ms}));
  std::vector<GroupId> placed{GroupId{0}};
  for (const SensorSpec& spec : make_specs("pmu", 5, 60)) {
    ASSERT_TRUE(singly.change(RegisterSensors{"live", {spec}, 0, {placed.back()}}));
    placed.push_back(singly.live().sensors.back().group);
  }
  EXPECT_THAT(placed,
              ElementsAre(GroupId{0}, GroupId{0}, GroupId{1}, GroupId{2}, GroupId{2}, GroupId{2}));

  CatalogRig heavy(100, 0);
  ASSERT_TRUE(heavy.change(RaiseLateness{"live", 26ms}));
  ASSERT_TRUE(heavy.change(RegisterSensors{"live", make_specs("g", 2000, 1000)}));
  EXPECT_EQ(spread_of(heavy.live()).streams, 5U);
}

TEST(Placement, RostersSpanRacksHoweverTheNodesAreNumbered) {
  Catalog catalog;
  std::set<NodeId> nodes;
  for (std::uint32_t i = 0; i < 12; ++i) {
    catalog.racks[NodeId{i}] = fmt::format("rack-{}", i / 4);
    nodes.insert(NodeId{i});
  }
  std::set<NodeId> used;
  for (const Nodes& roster : choose_rosters(catalog, nodes, 4)) {
    std::set<std::string> racks;
    for (const NodeId node : roster) racks.insert(catalog.racks[node]);
    EXPECT_EQ(racks.size(), 3U);
    used.insert(roster.begin(), roster.end());
  }
  EXPECT_EQ(used, nodes);
}

TEST(Rebalance, FillsANewGroupWithFewMovesAndThenRests) {
  CatalogRig rig(3, 3);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("a", 1200, 1000), 1.2e6}));
  ASSERT_TRUE(
      rig.change(AddGroup{"live", choose_rosters(rig.catalog, spares_of(rig.catalog), 1)[0]}));
  EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live())->empty()) << "it is not ready yet";
  rig.form();
  const auto moves = *plan_rebalance(rig.catalog, rig.live());
  EXPECT_EQ(moves.size(), 300U);
  ASSERT_TRUE(rig.change(MoveSensors{"live", moves}));
  EXPECT_EQ(spread_of(rig.live()).heaviest, 1);
  EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live())->empty());
  const Sensor& moved = *rig.live().find(moves[0].sensor);
  EXPECT_EQ(moved.group, GroupId{3});
  EXPECT_EQ(moved.home(), GroupId{0});
}

TEST(Rebalance, ANewGroupAmongManyGetsFewWriters) {
  CatalogRig rig(100, 3);
  for (int gateway = 0; gateway < 20; ++gateway) {
    const auto specs = make_specs(fmt::format("g{}", gateway), 2000, 1000);
    ASSERT_TRUE(rig.change(RegisterSensors{"live", specs, 4e7}));
  }
  ASSERT_TRUE(
      rig.change(AddGroup{"live", choose_rosters(rig.catalog, spares_of(rig.catalog), 1)[0]}));
  rig.form();
  ASSERT_TRUE(rig.change(MoveSensors{"live", *plan_rebalance(rig.catalog, rig.live())}));
  EXPECT_LE(spread_of(rig.live()).streams, 103U);
  EXPECT_GE(rig.live().loads.at(GroupId{100}), 390'000U);
  EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live())->empty());
}

TEST(Rebalance, SpreadsSensorsThatHaveBecomeHot) {
  CatalogRig rig(4, 0);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("a", 400, 100), 40'000}));
  std::map<SensorId, double> measured;
  for (std::uint32_t id = 0; id < 4; ++id) measured[SensorId{id}] = 10'000;
  ASSERT_GT(spread_of(with_rates(rig.live(), measured)).heaviest, 2);
  const auto moves = *plan_rebalance(rig.catalog, with_rates(rig.live(), measured));
  EXPECT_LE(moves.size(), 6U);
  ASSERT_TRUE(rig.change(MoveSensors{"live", moves}));
  EXPECT_LT(spread_of(with_rates(rig.live(), measured)).heaviest, 1.05);
}

TEST(Rebalance, ANewGroupLeavesMostWholeGroupsAsTheyAre) {
  CatalogRig rig(100, 3);
  register_in_parts(rig, skewed_gateways(), 3000);
  ASSERT_TRUE(
      rig.change(AddGroup{"live", choose_rosters(rig.catalog, spares_of(rig.catalog), 1)[0]}));
  rig.form();
  const auto plan = [&] {
    return *plan_rebalance(rig.catalog, rig.live(), traffic_in(rig.live()));
  };
  const auto moves = plan();
  for (const MoveSensors::Move& move : moves) EXPECT_EQ(move.to, GroupId{100});
  ASSERT_TRUE(rig.change(MoveSensors{"live", moves}));
  EXPECT_LE(spread_of(rig.live()).streams, 110U);
  EXPECT_GE(rig.live().loads.at(GroupId{100}), 350'000U);
  EXPECT_TRUE(plan().empty());
}

TEST(Rebalance, EvensOutWhereThatAddsNoStream) {
  CatalogRig rig(2, 0);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("g1", 60, 1000)}));
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("g2", 40, 1000)}));
  const auto moves_with = [&](const std::set<Slot>& first, const std::set<Slot>& second) {
    const Traffic traffic{{{GroupId{0}, first}, {GroupId{1}, second}}};
    return plan_rebalance(rig.catalog, rig.live(), traffic)->size();
  };
  EXPECT_EQ(moves_with({Slot{1}}, {Slot{2}}), 0U);
  EXPECT_EQ(moves_with({Slot{1}}, {Slot{1}}), 10U);
  EXPECT_EQ(moves_with({Slot{1}, Slot{2}}, {Slot{1}, Slot{2}}), 10U);
}

TEST(Rebalance, LeavesNoGroupWithOnlySilentSensors) {
  CatalogRig rig(1, 3);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("g1", 4, 30)}));
  const Traffic traffic = traffic_in(rig.live());
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("silent", 1, 100)}));
  EXPECT_TRUE(check_can_keep_busy(rig.catalog, rig.live(), default_class, 3, traffic));
  EXPECT_THAT(
      check_can_keep_busy(rig.catalog, rig.live(), default_class, 4, traffic).error().message,
      HasSubstr("only 4 of its sensors"));
  ASSERT_TRUE(
      rig.change(AddGroup{"live", choose_rosters(rig.catalog, spares_of(rig.catalog), 1)[0]}));
  rig.form();
  ASSERT_TRUE(rig.change(MoveSensors{"live", *plan_rebalance(rig.catalog, rig.live(), traffic)}));
  std::set<GroupId> written;
  for (const SensorId id : traffic.heard) written.insert(rig.live().find(id)->group);
  EXPECT_EQ(written.size(), 2U);
  EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live(), traffic)->empty());
}

TEST(Rebalance, GivesAWriterToAGroupThatWaitsOutALongLateness) {
  using namespace std::chrono_literals;
  CatalogRig rig(2, 0);
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("g1", 4, 30)}));
  const Traffic traffic = traffic_in(rig.live());
  ASSERT_TRUE(rig.change(RegisterSensors{"live", make_specs("silent", 4, 30)}));
  EXPECT_TRUE(plan_rebalance(rig.catalog, rig.live(), traffic)->empty());
  ASSERT_TRUE(rig.change(RaiseLateness{"live", 100ms}));
  const auto moves = *plan_rebalance(rig.catalog, rig.live(), traffic);
  ASSERT_EQ(moves.size(), 1U);
  EXPECT_TRUE(traffic.heard.contains(moves[0].sensor));
  EXPECT_EQ(moves[0].to, GroupId{1});
}

ReplicaStatus replica_in(ReplicaStatus::Role role) { return {.role = role, .config = Config{}}; }

TEST(Replacement, NeedsBothOtherReplicasCaughtUp) {
  using enum ReplicaStatus::Role;
  const Group group{.roster{NodeId{0}, NodeId{1}, NodeId{2}}};
  GroupStatus status{{NodeId{1}, replica_in(member)}, {NodeId{2}, replica_in(learner)}};
  EXPECT_TRUE(check_can_replace(group, status, NodeId{0}));
  EXPECT_THAT(check_can_replace(group, status, NodeId{1}).error().message,
              HasSubstr("node 0 does not answer"));
  status[NodeId{2}] = replica_in(recovering);
  EXPECT_EQ(check_can_replace(group, status, NodeId{0}).error().code, ErrorCode::unsafe);
}

TEST(Replacement, PrefersARackOfItsOwnAndASpareToANodeInUse) {
  CatalogRig rig(2, 3);
  const Group& group = rig.catalog.groups.at(GroupId{0});
  const auto choose = [&](const std::set<NodeId>& running) {
    return choose_replacement(rig.catalog, group, NodeId{1}, running);
  };
  EXPECT_THAT(spares_of(rig.catalog), ElementsAre(NodeId{6}, NodeId{7}, NodeId{8}));
  EXPECT_EQ(*choose({NodeId{4}, NodeId{6}, NodeId{7}, NodeId{8}}), NodeId{7});
  EXPECT_EQ(*choose({NodeId{4}, NodeId{8}}), NodeId{8});
  EXPECT_EQ(*choose({NodeId{4}}), NodeId{4});
  rig.catalog.hosts[NodeId{4}] = rig.catalog.hosts[NodeId{0}] = "one-machine";
  EXPECT_EQ(choose({NodeId{4}}).error().code, ErrorCode::unsafe);
}

TEST(Replacement, PrefersAmpleRoomAndTakesNoSpareThatIsTooSmall) {
  CatalogRig rig(2, 3);
  constexpr std::uint64_t size = 1ULL << 30;
  const auto choose = [&](std::uint64_t of_7, std::uint64_t of_8) {
    return choose_replacement(rig.catalog, rig.catalog.groups.at(GroupId{0}), NodeId{1},
                              {NodeId{7}, NodeId{8}},
                              {size, {{NodeId{7}, of_7}, {NodeId{8}, of_8}}});
  };
  EXPECT_EQ(*choose(2 * size, 2 * size), NodeId{7});
  EXPECT_EQ(*choose(size, 2 * size), NodeId{8});
  EXPECT_EQ(*choose(size, size), NodeId{7});
  EXPECT_EQ(*choose(size - 1, size), NodeId{8});
  EXPECT_THAT(choose(size - 1, size - 1).error().message, HasSubstr("no spare node has room"));
}

TEST(Replacement, AllOfANodesReplicasGoToOneSpareHoweverLate) {
  CatalogRig rig(1, 1);
  ASSERT_TRUE(rig.change(CreateDataset{"west", false, {}, {{NodeId{0}, NodeId{1}, NodeId{2}}}}));
  ASSERT_TRUE(rig.change(ReplaceReplica{GroupId{0}, NodeId{1}, NodeId{3}}));
  const Group done{GroupId{0}, "live", Group::State::ready, {NodeId{0}, NodeId{3}, NodeId{2}}};
  ASSERT_TRUE(apply_entry({.edits{PutGroup{done}}}, rig.catalog));
  EXPECT_EQ(
      choose_replacement(rig.catalog, rig.catalog.groups.at(GroupId{1}), NodeId{1}, {NodeId{3}})
          .value(),
      NodeId{3});
}

}  // namespace
}  // namespace freezeframe::directory
