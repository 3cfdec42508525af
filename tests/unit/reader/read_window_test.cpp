// What a reader asks of a group that is behind.
#include <gtest/gtest.h>

#include "fake_cluster.h"

namespace freezeframe::reads {
namespace {

class GroupBehind : public testing::Test {
 protected:
  static constexpr int reads = 50;

  // A live read every 10 ms, while the group stands still.
  void pile_up(Duration wait) {
    cluster.add(0, 0, 1, FakeCluster::start);
    for (int index = 0; index < reads; ++index, cluster.run(10ms)) {
      const Instant at = FakeCluster::start + cluster.elapsed() + 1ms;
      cluster.reader().pictures().read({at}, cluster.within(wait), [this, index](auto picture) {
        if (picture) return answered.push_back(index);
        refused.push_back(picture.error().code);
      });
    }
  }

  void catch_up() {
    for (const std::uint32_t id : {0, 1, 2}) {
      cluster.node(id).held = cluster.node(id).frontier = FakeCluster::start + cluster.elapsed();
    }
  }

  std::vector<int> answered;
  std::vector<ErrorCode> refused;
  FakeCluster cluster{1};  // As it ends, it refuses the reads that are left.
};

// As when a gateway's grace runs out. The oldest has waited for all of it already.
TEST_F(GroupBehind, ForAShortWhileAnswersTheOldestFirst) {
  pile_up(1s);
  catch_up();
  cluster.run(10ms);
  EXPECT_EQ(answered.size(), reads);
  EXPECT_TRUE(std::ranges::is_sorted(answered));
}

TEST_F(GroupBehind, IsNotAskedForMoreAndThenAnswersTheNewestFirst) {
  pile_up(5s);
  EXPECT_LT(cluster.node(0).requests, 10);
  cluster.run(1s);
  catch_up();
  cluster.run(10ms);
  ASSERT_EQ(answered.size(), reads);
  EXPECT_EQ(answered[2], reads - 1);
  EXPECT_EQ(answered.back(), 2);
}

TEST_F(GroupBehind, RefusesHeldReadsAsUnstableWhenTheirWaitEnds) {
  pile_up(100ms);
  cluster.run(100ms);
  EXPECT_EQ(refused, std::vector(reads, ErrorCode::unstable));
}

TEST_F(GroupBehind, ShedsOvertakenReadsWhoseTurnDoesNotCome) {
  pile_up(600ms);
  catch_up();
  while (answered.empty()) cluster.run(50us);
  for (const std::uint32_t id : {0, 1, 2}) cluster.node(id).paused = true;
  cluster.run(600ms);
  EXPECT_GE(std::ranges::count(refused, ErrorCode::overloaded), reads - 5);
}

// Its replicas have the whole stall's batches to digest first.
TEST_F(GroupBehind, ShedsNothingForAsLongAgainAsItStood) {
  pile_up(600ms);
  catch_up();
  for (const std::uint32_t id : {0, 1, 2}) {
    cluster.node(id).gets_on = true;
    cluster.node(id).works_until = cluster.now().steady + 450ms;
  }
  cluster.run(2s);
  EXPECT_EQ(answered.size(), reads);
}

TEST_F(GroupBehind, ShedsNothingWhileItsBacklogShrinks) {
  pile_up(600ms);
  cluster.data_takes = 8ms;
  catch_up();
  cluster.run(3s);
  EXPECT_EQ(answered.size(), reads);
}

TEST_F(GroupBehind, GetsAFloodOfPastReadsAFewAtATime) {
  cluster.add(0, 0, 1, FakeCluster::start - 1s);
  for (int index = 0; index < 1000; ++index) {
    cluster.reader().pictures().read({FakeCluster::start - 1s + index * 1us}, cluster.within(1s),
                                     [this, index](auto picture) {
                                       if (picture) answered.push_back(index);
                                     });
  }
  cluster.run(100us);
  EXPECT_LE(cluster.node(0).requests + cluster.node(1).requests + cluster.node(2).requests, 64);
  cluster.run(10ms);
  EXPECT_EQ(answered.size(), 1000);
}

}  // namespace
}  // namespace freezeframe::reads
