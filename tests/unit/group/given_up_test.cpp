#include "group/given_up.h"

#include <gtest/gtest.h>

namespace freezeframe::protocol {
namespace {

constexpr Instant at(Duration time) { return Instant(time); }

// Node 0 has stayed up, knows 10 s to be final, and holds its one stream to 11 s. It is 60 s now.
class AForcedTerm : public testing::Test {
 protected:
  AForcedTerm() {
    config_.term = {1};
    config_.level = FeatureLevel::release_0_9;
    config_.bound = at(11s);
    config_.streams = {{.id = StreamId{1}, .slot = Slot{7}, .cut = {5, at(11s)}}};
    reports_[NodeId{0}] = {.verified = true,
                           .intact = true,
                           .accepted = config_,
                           .settled = at(10s),
                           .final_through = at(10s),
                           .revisions_final_before = at(8s),
                           .clock = at(60s),
                           .uptime = 1h};
  }

  bool force(bool roster_stands, const Amend& trust = {}) {
    return give_up_the_unknown(config_, reports_, trust,
                               {.lacks_quorum = true, .roster_stands = roster_stands});
  }

  Config config_ = first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {});
  Reports reports_;
};

TEST_F(AForcedTerm, OfOneReplicaGivesUpAllFromItsFrontierToThePresent) {
  ASSERT_TRUE(force(false));
  EXPECT_EQ(config_.given_up, (std::vector<GivenUp>{{at(10s), at(8s - 1ns), at(60200ms)}}));
  EXPECT_EQ(config_.bound, at(60200ms + 1ns));
  EXPECT_TRUE(config_.streams.front().closed);
}

TEST_F(AForcedTerm, GoesByTheOperatorsClockIfThatIsLater) {
  ASSERT_TRUE(force(false, {.clock = at(65s)}));
  EXPECT_EQ(config_.given_up.at(0).through, at(65200ms));
}

TEST_F(AForcedTerm, ThatIsTriedAgainLengthensItsSpan) {
  ASSERT_TRUE(force(false));
  ASSERT_TRUE(force(false, {.clock = at(65s)}));
  EXPECT_EQ(config_.given_up, (std::vector<GivenUp>{{at(10s), at(8s - 1ns), at(65200ms)}}));
}

TEST_F(AForcedTerm, TakesNoFrontierFromADamagedDisk) {
  reports_[NodeId{1}] = {.accepted = config_, .final_through = at(30s)};
  ASSERT_TRUE(force(false));
  EXPECT_EQ(config_.given_up.at(0).after, at(10s));
}

TEST_F(AForcedTerm, OfAMajorityGivesUpNothingAfterItsLastRestart) {
  reports_[NodeId{1}] = {.uptime = 40s};
  ASSERT_TRUE(force(true));
  EXPECT_EQ(config_.given_up.at(0).through, at(20200ms));
}

TEST_F(AForcedTerm, WaitsForAReplicaThatWouldNotKeepTheMark) {
  config_.level = FeatureLevel::release_0_8;
  EXPECT_FALSE(force(false));
}

TEST(TwoBranches, ShareTheRecordsBeforeTheFirstSpanThatOnlyOneHasGivenUp) {
  const GivenUp first{at(10s), at(9s), at(20s)};
  const GivenUp ours{at(50s), at(49s), at(60s)};
  const GivenUp theirs{at(40s), at(39s), at(70s)};
  EXPECT_EQ(shared_through({first}, {first}), end_of_time);
  EXPECT_EQ(shared_through({}, {first, ours}), at(10s));
  EXPECT_EQ(shared_through({first}, {first, ours}), at(50s));
  EXPECT_EQ(shared_through({first, theirs}, {first, ours}), at(40s));
}

TEST_F(AForcedTerm, OfAnArchiveNeedsItToBeKnownAsFinished) {
  config_.settings.kind = DatasetKind::archive;
  EXPECT_FALSE(force(false));
  reports_[NodeId{0}].final_through = end_of_time;
  EXPECT_TRUE(force(false));
  EXPECT_TRUE(config_.given_up.empty());
}

}  // namespace
}  // namespace freezeframe::protocol
