// Which of two runs with one identity may change the tier.
#include "tier/tenure.h"

#include <gtest/gtest.h>

#include "world/bucket.h"

namespace freezeframe::tier::tenure_test {
namespace {

constexpr Home home{Life{7}, GroupId{0}};

using Vouchers = std::vector<Voucher>;

class TenureTest : public testing::Test {
 protected:
  Tenure start(const std::string& place, NodeId node = {}, Duration born = 0s) {
    return {store, home, node, {place, ++runs, Instant(born)}, {}};
  }

  // A keeper claims, and stores a snapshot.
  bool renew(Tenure& tenure, const Vouchers& vouchers = {}) {
    now += 1s;
    if (!tenure.renew({manifest, replicas, vouchers, now}).value()) return false;
    store_as_node_0();
    return true;
  }

  void store_as_node_0() {
    manifest.put({NodeId{0}, "host"});
    manifest.snapshots = {{.through = Instant(now.time_since_epoch())}};
  }

  bool ever_keeps(Tenure& tenure, const Vouchers& vouchers = {}, Tenure* beside = nullptr) {
    bool kept = false;
    for (int round = 0; round < 20; ++round) {
      kept = renew(tenure, vouchers) || kept;
      EXPECT_TRUE(beside == nullptr || renew(*beside));
    }
    return kept;
  }

  Manifest manifest;
  const Nodes replicas{NodeId{0}, NodeId{1}, NodeId{2}};
  sim::Random random{1};
  sim::Bucket bucket{random};
  std::shared_ptr<ObjectStore> store = bucket.connect("host");
  std::uint64_t runs = 0;
  Uptime now;
  Tenure original = start("here");
};

TEST_F(TenureTest, ARestartInTheSamePlaceGoesOnByItself) {
  ASSERT_TRUE(renew(original));
  Tenure next = start("here");
  EXPECT_TRUE(ever_keeps(next));
  EXPECT_EQ(next.doubt(), "");
}

TEST_F(TenureTest, ACloneWithTheSameAddressGivesWayToARunningOriginalForGood) {
  ASSERT_TRUE(renew(original));
  Tenure clone = start("here");
  EXPECT_FALSE(ever_keeps(clone, {}, &original));
  EXPECT_FALSE(ever_keeps(clone));
}

TEST_F(TenureTest, ACloneGivesWayToAnOriginalThatWasCutOff) {
  ASSERT_TRUE(renew(original));
  Tenure clone = start("here");
  ASSERT_TRUE(ever_keeps(clone));
  EXPECT_TRUE(renew(original));
  EXPECT_FALSE(ever_keeps(clone, {}, &original));
}

TEST_F(TenureTest, ANewNodeOrACopiedFolderNeedsAVoucherThatThisTierBearsOut) {
  ASSERT_TRUE(renew(original));
  for (const char* place : {"new", "copied"}) {
    Tenure peer = start(place, NodeId{1}, now.time_since_epoch());
    EXPECT_FALSE(ever_keeps(peer, {{home.group, NodeId{0}, 99}}));
    EXPECT_NE(peer.doubt(), "");
    EXPECT_TRUE(renew(peer, {{home.group, NodeId{0}, 1}}));
  }
}

TEST_F(TenureTest, AFolderThatMovesAsItIsUpgradedGoesOnByItselfAndWarnsOfNothing) {
  store_as_node_0();
  Tenure moved = start("there");
  for (int round = 0; !renew(moved); ++round) {
    ASSERT_LT(round, 20);
    EXPECT_EQ(moved.doubt(), "");
  }
}

TEST_F(TenureTest, AnImageOfTheDiskWaitsForAnOperatorThoughItsOriginalIsDown) {
  ASSERT_TRUE(renew(original));
  Tenure image = start("there");
  EXPECT_FALSE(ever_keeps(image));
  EXPECT_NE(image.doubt(), "");
  for (int pause = 0; pause < 10; ++pause) EXPECT_FALSE(ever_keeps(image));
  ASSERT_TRUE(store->remove(home.keeper({})));
  EXPECT_TRUE(renew(image));
}

TEST_F(TenureTest, ACopyLeavesTheTierToAnOriginalOfAnEarlierRelease) {
  now += 1h;
  Tenure copy = start("there", {}, 1min);
  for (int round = 0; round < 20; ++round) {
    store_as_node_0();
    EXPECT_FALSE(renew(copy));
  }
  for (int round = 0; !renew(original); ++round) {
    ASSERT_LT(round, 20);
    EXPECT_FALSE(renew(copy));
  }
}

TEST_F(TenureTest, ACopyGainsNothingByReplacingEveryReplica) {
  Tenure first = start("first", NodeId{3});
  Tenure second = start("second", NodeId{4});
  ASSERT_TRUE(renew(first) && renew(second, {{home.group, NodeId{3}, first.run_if_keeper()}}));
  Tenure spare = start("there", NodeId{1});
  for (int pause = 0; pause < 10; ++pause) EXPECT_FALSE(ever_keeps(spare));
}

}  // namespace
}  // namespace freezeframe::tier::tenure_test
