#include "group/requests.h"

#include <gtest/gtest.h>

namespace freezeframe::protocol {
namespace {

// The writer of a pair's slot has fallen silent, and others ask to take over.
class Takeover : public testing::Test {
 protected:
  static constexpr Instant start{1'800'000'000s};
  static constexpr Slot slot{7};
  static constexpr Nonce writer{1}, older{2}, newer{3};

  Takeover() {
    config_.streams.push_back({.id = StreamId{++config_.streams_opened}, .slot = slot});
    config_.streams.back().nonce = writer;
    config_.streams.back().grace = 500ms;
  }

  void ask(Nonce nonce, Duration at, Duration patience, Duration hears_from) {
    requests_.add(Open{.slot = slot,
                       .nonce = nonce,
                       .replaces = StreamId{1},
                       .grace = 500ms,
                       .after_silence = patience,
                       .hears_from = start + hears_from},
                  Now{.steady = Uptime{at}});
  }

  Nonce writer_after(Duration silence) const {
    Config config = config_;
    requests_.apply(config, {.silent_for = [=](StreamId) { return silence; }});
    return config.latest_in(slot)->nonce;
  }

  Requests requests_;
  Config config_;
};

TEST(AForcedFirstTerm, HasEveryRevision) {
  Config config = first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {});
  Requests().apply(config,
                   {.present = {{NodeId{0}}, {NodeId{1}}}, .upgraded = {NodeId{0}, NodeId{1}}});
  EXPECT_EQ(config.revisions_from, beginning_of_time);
}

TEST(TheFeatureLevel, RisesOnlyOnceEveryReplicaOfBothRostersHasIt) {
  Config config = first_config({NodeId{0}, NodeId{1}, NodeId{2}}, {});
  config.term = {.counter = 1};
  config.next_roster = {NodeId{0}, NodeId{1}, NodeId{3}};
  Requests().apply(config, {.upgraded = {NodeId{0}, NodeId{1}, NodeId{2}}});
  EXPECT_EQ(config.level, FeatureLevel::release_0_8);
  EXPECT_TRUE(Requests().apply(config, {.upgraded = config.replicas()}));
  EXPECT_EQ(config.level, own_level);
  Requests().apply(config, {});
  EXPECT_EQ(config.level, own_level);
}

TEST_F(Takeover, TheOneThatHasHeardLongerGoesFirstThoughItIsMorePatient) {
  ask(older, 0ms, 151ms, 0ms);
  ask(newer, 10ms, 150ms, 60ms);
  EXPECT_EQ(requests_.patience_with(config_.streams.front()), 151ms);
  EXPECT_EQ(writer_after(150ms), writer);
  EXPECT_EQ(writer_after(151ms), older);
}

TEST_F(Takeover, AnAllowanceDelaysOnlyAStandbyThatWaitsForSilence) {
  requests_.allow([](StreamId) { return 40ms; });
  ask(older, 0ms, 10ms, 0ms);
  EXPECT_EQ(writer_after(39ms), writer);
  EXPECT_EQ(writer_after(40ms), older);
  ask(older, 10ms, 0ms, 0ms);
  EXPECT_EQ(writer_after(0ms), older);
}

TEST_F(Takeover, AStandbyThatNoLongerAsksGivesWayToItsSuccessor) {
  ask(older, 0ms, 10ms, 0ms);
  ask(newer, 30ms, 30ms, 150ms);
  requests_.expire(Now{.steady = Uptime{30ms}});
  EXPECT_EQ(writer_after(10ms), writer);
  EXPECT_EQ(writer_after(30ms), newer);
}

TEST_F(Takeover, OneThatMayLackRecordsWaitsForAnotherWhoseOpenWasLost) {
  config_.settings.kind = DatasetKind::live;
  ask(older, 470ms, 500ms, 0ms);
  ask(newer, 495ms, 500ms, 300ms);
  requests_.expire(Now{.steady = Uptime{500ms}});
  EXPECT_EQ(writer_after(500ms), writer);
  ask(newer, 965ms, 500ms, 300ms);
  requests_.expire(Now{.steady = Uptime{970ms}});
  EXPECT_EQ(writer_after(970ms), newer);
}

// With no stream in the slot, the frontier would pass all that the standby holds.
TEST_F(Takeover, NoStreamClosesWhileItsStandbyIsOutForLessThanItsOwnGrace) {
  config_.settings.kind = DatasetKind::live;
  const auto closes_at = [&](Duration now) {
    requests_.expire(Now{.steady = Uptime{now}});
    Config config = config_;
    requests_.apply(config, {.silent_for = [=](StreamId) { return now; }});
    return config.find(writer)->closed;
  };
  ask(older, 370ms, 375ms, 0ms);
  EXPECT_FALSE(closes_at(500ms));
  EXPECT_FALSE(closes_at(860ms));
  EXPECT_TRUE(closes_at(870ms));
  ask(older, 900ms, 375ms, 0ms);
  EXPECT_EQ(writer_after(900ms), older);
  requests_.add(Finish{.withdrawn = older}, Now{.steady = Uptime{901ms}});
  EXPECT_TRUE(closes_at(902ms));
}

}  // namespace
}  // namespace freezeframe::protocol
