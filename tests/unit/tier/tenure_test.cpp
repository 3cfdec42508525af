// Which of two runs with one identity may change the tier.
#include "tier/tenure.h"

#include <gtest/gtest.h>

#include "world/bucket.h"

namespace freezeframe::tier::tenure_test {
namespace {

constexpr Home home{Life{7}, GroupId{0}};

class TenureTest : public testing::Test {
 protected:
  Tenure start(const std::string& place, NodeId node = {}) {
    return {store, home, node, {place, ++runs}, {}};
  }

  bool renew(Tenure& tenure, const Sponsors& sponsors = {}) {
    now += 1s;
    return tenure
        .renew(
            sponsors, home.group, [](bool has_keepers) { return !has_keepers; }, now)
        .value();
  }

  bool ever_keeps(Tenure& tenure, const Sponsors& sponsors = {}, Tenure* beside = nullptr) {
    bool kept = false;
    for (int round = 0; round < 20; ++round) {
      kept = renew(tenure, sponsors) || kept;
      EXPECT_TRUE(beside == nullptr || renew(*beside));
    }
    return kept;
  }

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

TEST_F(TenureTest, AnotherPlaceOrNodeNeedsASponsorThatThisTierKnows) {
  ASSERT_TRUE(renew(original));
  for (const char* place : {"new", "moved"}) {
    Tenure peer = start(place, NodeId{1});
    EXPECT_FALSE(ever_keeps(peer, {{NodeId{0}, 99}}));
    EXPECT_NE(peer.doubt(), "");
    EXPECT_TRUE(renew(peer, {{NodeId{0}, 1}}));
  }
}

}  // namespace
}  // namespace freezeframe::tier::tenure_test
