// A replica goes by what the directory has listed only while the directory can be asked again.
#include <gtest/gtest.h>

#include "catalog_rig.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

// Group 1 is on nodes 3 to 5, and node 0 is the directory's writer.
struct ListedIds : testing::Test {
  static constexpr GroupId group{1};

  ListedIds() {
    directory.world().run_for(1s);
    EXPECT_EQ(directory.status(NodeId{3}, group).role, ReplicaStatus::Role::member);
  }

  // Asks again and again, as a writer does.
  bool is_claimed_within(SensorId sensor, Duration span) {
    sim::Process& writer = directory.add_client();
    const Open open{
        .slot = Slot{7}, .nonce = Nonce{7}, .grace = 1h, .owner = "a writer", .claims = {sensor}};
    sim::World& world = directory.world();
    for (const Instant end = world.now() + span; world.now() < end; world.run_for(10ms)) {
      for (const std::uint32_t node : {3, 4, 5}) writer.send(peer_of(NodeId{node}), {group, open});
      const Config config = directory.status(NodeId{3}, group).config.value();
      const Stream* stream = config.find(open.nonce);
      if (stream != nullptr && !stream->claims.empty()) return true;
    }
    return false;
  }

  SimulatedDirectory directory{1, 2, 0};
};

TEST_F(ListedIds, HoldUpNoNewSensorForLongIfTheDirectoryCannotTellOfIt) {
  for (const std::uint32_t node : {3, 4, 5})
    directory.fabric().block({.from = &directory.node(0), .to = &directory.node(node)});
  ASSERT_TRUE(directory.change(RegisterSensors{"live", make_specs("a", 1, 50)}));
  EXPECT_TRUE(is_claimed_within(SensorId{0}, 700ms));
}

TEST_F(ListedIds, KeepOutAnUnknownSensorWhileTheDirectoryAnswers) {
  EXPECT_FALSE(is_claimed_within(SensorId{0}, 10s));
}

}  // namespace
}  // namespace freezeframe::directory
