#include <gtest/gtest.h>

#include "catalog_rig.h"
#include "directory/reconciler.h"
#include "wire/message.h"

namespace freezeframe::directory {
namespace {

struct Silence final : Network {
  void send(Peer /*to*/, const Message& /*message*/) override {}
};

// Group 0 is silent, and a spare answers for a group of that id and of the dataset's life.
bool moves_to_the_spares(Life life) {
  CatalogRig rig(1, 3);
  rig.catalog.datasets.at("live").life = life;
  const Config own = first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {});
  ReplicaStatus stranger{.role = ReplicaStatus::Role::member,
                         .config = first_config({NodeId{3}, NodeId{4}, NodeId{5}}, {})};
  stranger.config->term.counter = 9;
  stranger.life = life;
  Silence network;
  Reconciler reconciler(network);
  for (Duration passed = 1s; passed < 5s; passed += 10ms) {
    const Now now{.wall = Instant(passed), .steady = Uptime(passed)};
    EXPECT_TRUE(apply_entry({.edits = reconciler.tend(rig.catalog, own, now)}, rig.catalog));
    reconciler.on_status(NodeId{3}, GroupId{0}, stranger, now);
  }
  return rig.catalog.find(GroupId{0})->roster.front() == NodeId{3};
}

TEST(Seeking, AGroupOnOtherNodesIsTakenOnlyIfItsLifeIsKnown) {
  EXPECT_TRUE(moves_to_the_spares(Life{7}));
  EXPECT_FALSE(moves_to_the_spares(Life{}));
}

// Node 0 is dead, and node 3 is the only spare.
bool joins_the_directory(const std::string& version_of_spare) {
  CatalogRig rig(1, 1);
  const Config own =
      first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {.kind = DatasetKind::archive});
  Silence network;
  Reconciler reconciler(network);
  for (Duration passed = 1s; passed < 50s; passed += 10ms) {
    const Now now{.wall = Instant(passed), .steady = Uptime(passed)};
    EXPECT_TRUE(apply_entry({.edits = reconciler.tend(rig.catalog, own, now)}, rig.catalog));
    for (const NodeId node : {NodeId{1}, NodeId{2}}) {
      reconciler.on_status(node, directory_group,
                           {.role = ReplicaStatus::Role::member, .config = own}, now);
    }
    reconciler.on_status(NodeId{3}, directory_group, {.version = version_of_spare}, now);
  }
  return rig.catalog.find(directory_group)->replacement.has_value();
}

TEST(Seeking, ASpareThatIsTooOldStaysOutOfTheDirectory) {
  EXPECT_TRUE(joins_the_directory("0.8.0"));
  EXPECT_FALSE(joins_the_directory("0.7.0"));
}

}  // namespace
}  // namespace freezeframe::directory
