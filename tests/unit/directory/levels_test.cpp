#include <gmock/gmock.h>

#include "directory/health.h"
#include "directory/node_watch.h"

namespace freezeframe::directory {
namespace {

using testing::ElementsAre;

struct Unplugged : Network {
  void send(Peer /*to*/, const Message& /*message*/) override {}
};

TEST(TheLevelOfANode, GoesByTheFirstTwoNumbersOfItsVersion) {
  for (const char* version : {"", "0.2.0", "0.7.9"}) EXPECT_FALSE(level_of(version));
  EXPECT_EQ(level_of("0.8.1"), FeatureLevel::release_0_8);
  for (const char* version : {"0.9.0", "0.10.0", "1.0.0"})
    EXPECT_GE(level_of(version), FeatureLevel::release_0_9);
}

TEST(TheLevelOfANode, ThatIsTooLowIsNamed) {
  const GroupStatus status{{NodeId{4}, {.version = "0.9.0"}}, {NodeId{5}, {.version = "0.8.0"}}};
  EXPECT_TRUE(check_have_level(FeatureLevel::release_0_8, status));
  EXPECT_EQ(check_have_level(FeatureLevel::release_0_9, status).error().message,
            "node 5 runs 0.8.0, which is too old; upgrade it first");
}

TEST(TheLevelOfANode, DecidesWhetherTheDirectoryGivesItAReplica) {
  Unplugged network;
  NodeWatch nodes;
  nodes.ask_all(network, Catalog());
  nodes.on_status(NodeId{7}, {.version = "0.7.0"}, {});
  nodes.on_status(NodeId{8}, {.version = "0.8.0"}, {});
  nodes.on_status(NodeId{9}, {.version = "0.9.0"}, {});
  EXPECT_THAT(nodes.fit_to_join({}), ElementsAre(NodeId{8}, NodeId{9}));
  nodes.on_level_reached(FeatureLevel::release_0_9);
  nodes.on_level_reached(FeatureLevel::release_0_8);
  EXPECT_THAT(nodes.fit_to_join({}), ElementsAre(NodeId{9}));
  EXPECT_EQ(nodes.running({}).size(), 3U);
}

}  // namespace
}  // namespace freezeframe::directory
