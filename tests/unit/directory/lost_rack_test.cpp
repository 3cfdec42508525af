#include <gtest/gtest.h>

#include "catalog_rig.h"
#include "directory/reconciler.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

// Stands for every node. Those of rack 2 that have a replica are dead, and the rest answer.
struct LostRack final : Network {
  LostRack(std::uint32_t groups, std::uint32_t spares) : rig(groups, spares), in_use(3 * groups) {}

  void send(Peer to, const Message& message) override {
    const auto* ask = std::get_if<AskStatus>(&std::get<GroupMessage>(message.body));
    if (ask != nullptr && !ask->placed && !is_dead(node_of(to)))
      asked.emplace_back(node_of(to), message.group);
  }

  bool is_dead(NodeId node) const { return raw(node) % 3 == 2 && raw(node) < in_use; }

  ReplicaStatus status_of(NodeId node, GroupId id) const {
    ReplicaStatus status{.intact = true, .version = "0.9.0"};
    const Group& group = rig.catalog.groups.at(id);
    if (id == directory_group || std::ranges::count(group.roster, node) == 0) return status;
    status.role = ReplicaStatus::Role::member;
    status.config =
        first_config({group.roster.begin(), group.roster.end()}, settings_for(rig.live(), id));
    return status;
  }

  void run_until(Duration end) {
    const Config own = first_config({NodeId{0}, NodeId{1}, NodeId{3}}, {});
    for (; passed < end; passed += 2ms) {
      const Now now{.wall = Instant(passed), .steady = Uptime(passed)};
      if (reconciler.due() > now.steady) continue;
      const Entry entry{.edits = reconciler.tend(rig.catalog, own, now)};
      if (!entry.edits.empty()) {
        ASSERT_TRUE(apply_entry(entry, rig.catalog));
        reconciler.notice(entry, rig.catalog);
        ++entries;
      }
      const auto is_of_a_group = [](const auto& each) { return each.second != directory_group; };
      most_asked = std::max(most_asked, std::ranges::count_if(asked, is_of_a_group));
      for (const auto& [node, group] : std::exchange(asked, {}))
        reconciler.on_status(node, group, status_of(node, group), now);
    }
  }

  std::multiset<NodeId> joiners() const {
    std::multiset<NodeId> nodes;
    for (const auto& [id, group] : rig.catalog.groups) {
      if (group.replacement) nodes.insert(group.replacement->joining);
    }
    return nodes;
  }

  CatalogRig rig;
  std::uint32_t in_use;
  Reconciler reconciler{*this};
  Duration passed = 1s;
  std::vector<std::pair<NodeId, GroupId>> asked;
  std::ptrdiff_t most_asked = 0;  // In one turn.
  std::size_t entries = 0;
};

TEST(ALostRack, EachGroupSoonHasASpareOfItsOwn) {
  LostRack cluster(150, 150);
  ASSERT_TRUE(cluster.rig.change(SetReplaceAfter{2s}));
  cluster.run_until(6s);
  const std::multiset<NodeId> joiners = cluster.joiners();
  EXPECT_EQ(joiners.size(), 150);
  EXPECT_EQ(std::set(joiners.begin(), joiners.end()).size(), 150);
  EXPECT_LT(cluster.entries, 150);
  EXPECT_LT(cluster.most_asked, 150);
}

}  // namespace
}  // namespace freezeframe::directory
