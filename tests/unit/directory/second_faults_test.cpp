// How soon the directory gives a vote to a newcomer, under the default settings.
#include <gtest/gtest.h>

#include "directory/survival.h"
#include "simulated_directory.h"

namespace freezeframe::directory {
namespace {

struct ASecondGroup : testing::Test {
  static constexpr GroupId group{1};  // On nodes 3 to 5. Node 6 is spare.

  ASecondGroup() {
    directory.show_clock_to(group);
    directory.world().run_for(3s);
  }

  bool has_voters(const Nodes& nodes) {
    return std::ranges::all_of(nodes, [&](NodeId node) {
      const ReplicaStatus status = directory.status(node, group);
      return is_verified(status) && std::ranges::is_permutation(status.config->replicas(), nodes);
    });
  }

  bool gets_voters(const Nodes& nodes, Duration within) {
    for (const Instant end = directory.world().now() + within; directory.world().now() < end;) {
      directory.world().run_for(100ms);
      if (has_voters(nodes)) return true;
    }
    return false;
  }

  const Nodes first{NodeId{3}, NodeId{4}, NodeId{5}};
  const Nodes with_the_spare{NodeId{6}, NodeId{4}, NodeId{5}};
  SimulatedDirectory directory{1, 2, 1};
};

TEST_F(ASecondGroup, HasThreeVotersWithinEightSecondsOfADeath) {
  directory.node(3).kill();
  EXPECT_FALSE(gets_voters(with_the_spare, 3s));
  EXPECT_TRUE(gets_voters(with_the_spare, 5s)) << directory.describe();
}

TEST_F(ASecondGroup, TakesANodeBackOnlyWithinTheWaitForTheHistory) {
  for (const Duration away : {20s, 40s}) {
    directory.node(3).kill();
    directory.world().run_for(away);
    ASSERT_TRUE(has_voters(with_the_spare));
    directory.node(3).start();
    EXPECT_EQ(gets_voters(first, 10s), away < 30s) << directory.describe();
  }
}

TEST_F(ASecondGroup, ReplacesANodeThatLimpsAndDoesNotCountItMeanwhile) {
  directory.node(3).job_time_max = 400ms;
  directory.world().run_for(15s);
  GroupStatus status;
  for (const NodeId node : first) status[node] = directory.status(node, group);
  EXPECT_FALSE(is_working(status, NodeId{3}));
  EXPECT_TRUE(is_working(status, NodeId{4}));
  EXPECT_FALSE(gets_voters(with_the_spare, 15s));
  EXPECT_TRUE(gets_voters(with_the_spare, 40s)) << directory.describe();
  EXPECT_FALSE(gets_voters(first, 30s));
}

}  // namespace
}  // namespace freezeframe::directory
