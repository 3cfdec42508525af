#include <gtest/gtest.h>

#include "directory/topology.h"

namespace freezeframe::directory {
namespace {

TEST(Machines, ContainersShareAHostUnlessTheWholeClusterIsOnOneKernel) {
  std::map<NodeId, NodeFacts> nodes{{NodeId{0}, {.host = "a", .kernel = "one", .network = "x"}},
                                    {NodeId{1}, {.host = "b", .kernel = "one", .network = "y"}}};
  EXPECT_EQ(hosts_of(nodes).at(NodeId{1}), "b");
  nodes[NodeId{2}] = {.host = "c", .kernel = "two", .network = "x"};
  EXPECT_EQ(hosts_of(nodes).at(NodeId{1}), "a");
  EXPECT_EQ(hosts_of(nodes).at(NodeId{2}), "c");
}

}  // namespace
}  // namespace freezeframe::directory
