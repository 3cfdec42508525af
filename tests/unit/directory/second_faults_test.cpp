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

  // The directory is on nodes 0 to 2.
  NodeId writer() {
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) {
      const ReplicaStatus status = directory.status(node, directory_group);
      if (!is_verified(status) || status.config->streams.empty()) continue;
      return NodeId{static_cast<std::uint32_t>(status.config->streams.back().owner.back() - '0')};
    }
    return {};
  }

  StreamId writers_stream() {
    return directory.status(writer(), directory_group).config.value().streams.back().id;
  }

  // As over TCP, what it sends meanwhile arrives afterwards.
  void cut_off(NodeId node, Duration time) {
    sim::Fabric& fabric = directory.fabric();
    const auto out = fabric.block({&directory.node(node), nullptr, "", true});
    const auto in = fabric.block({nullptr, &directory.node(node), "", true});
    directory.world().run_for(time);
    fabric.lift(out);
    fabric.lift(in);
  }

  void change_the_writer() {
    const StreamId before = writers_stream();
    cut_off(writer(), 1500ms);
    directory.world().run_for(1s);
    ASSERT_NE(writers_stream(), before);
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

TEST_F(ASecondGroup, ThatWasRemovedHasThreeVotersAsSoon) {
  ASSERT_TRUE(directory.change(RemoveGroup{group}));
  directory.world().run_for(3s);
  directory.node(3).kill();
  EXPECT_TRUE(gets_voters(with_the_spare, 8s)) << directory.describe();
}

TEST_F(ASecondGroup, InMidMoveHasThreeVotersAsSoon) {
  sim::Fabric& fabric = directory.fabric();
  const auto unreached = fabric.block({nullptr, &directory.node(6)});
  ASSERT_TRUE(directory.change(ReplaceReplica{group, NodeId{5}, NodeId{6}}));
  directory.world().run_for(1s);
  ASSERT_EQ(directory.status(NodeId{4}, group).config.value().replicas().size(), 4);
  directory.node(3).kill();
  fabric.lift(unreached);
  EXPECT_TRUE(gets_voters(with_the_spare, 8s)) << directory.describe();
}

TEST_F(ASecondGroup, KeepsItsDirectorysWriterWhileAnotherLinkFlaps) {
  const NodeId flapping{(raw(writer()) + 1) % 3};
  const StreamId stream = writers_stream();
  for (const Duration cut : {600ms, 1500ms, 1500ms, 3000ms}) {
    cut_off(flapping, cut);
    directory.world().run_for(2500ms);
    EXPECT_EQ(writers_stream(), stream);
  }
}

TEST_F(ASecondGroup, HasThreeVotersThoughTheWriterKeepsChanging) {
  directory.node(3).kill();
  for (int changes = 0; changes < 4; ++changes) change_the_writer();
  EXPECT_TRUE(has_voters(with_the_spare)) << directory.describe();
}

TEST_F(ASecondGroup, TakesANodeBackUnderTheNextWriter) {
  directory.node(3).kill();
  ASSERT_TRUE(gets_voters(with_the_spare, 8s));
  change_the_writer();
  directory.node(3).start();
  EXPECT_TRUE(gets_voters(first, 10s)) << directory.describe();
}

TEST_F(ASecondGroup, StaysWhereAnOperatorPutsItOnceAVacancyHasEnded) {
  directory.node(3).kill();
  ASSERT_TRUE(gets_voters(with_the_spare, 8s));
  directory.node(3).start();
  ASSERT_TRUE(gets_voters(first, 10s));
  directory.world().run_for(2s);
  ASSERT_TRUE(directory.change(ReplaceReplica{group, NodeId{3}, NodeId{6}}));
  ASSERT_TRUE(gets_voters(with_the_spare, 5s));
  change_the_writer();
  EXPECT_FALSE(gets_voters(first, 10s));
}

TEST_F(ASecondGroup, ReplacesANodeThatLimpsAndDoesNotCountItMeanwhile) {
  directory.node(3).job_time_max = 400ms;
  directory.world().run_for(15s);
  GroupStatus status;
  for (const NodeId node : first) status[node] = directory.status(node, group);
  EXPECT_FALSE(ability_of(status, NodeId{3}).works());
  EXPECT_TRUE(ability_of(status, NodeId{4}).works());
  EXPECT_FALSE(gets_voters(with_the_spare, 15s));
  EXPECT_TRUE(gets_voters(with_the_spare, 40s)) << directory.describe();
  EXPECT_FALSE(gets_voters(first, 30s));
}

}  // namespace
}  // namespace freezeframe::directory
