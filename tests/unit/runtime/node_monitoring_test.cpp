#include "runtime/monitoring/node_monitoring.h"

#include <gtest/gtest.h>

namespace freezeframe {
namespace {

TEST(NodeHealth, WaitsForARecoveringReplicaButNotForAStrayPromise) {
  NodeStatus status{{GroupId{0}, {.role = ReplicaStatus::Role::recovering}}};
  EXPECT_TRUE(node_health(status));
  status[GroupId{0}].config = Config{};
  EXPECT_FALSE(node_health(status));
}

}  // namespace
}  // namespace freezeframe
