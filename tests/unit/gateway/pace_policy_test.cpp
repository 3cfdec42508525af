#include "gateway/standby/pace_policy.h"

#include <gtest/gtest.h>

namespace freezeframe::gateway {
namespace {

class StallingWriter : public testing::Test {
 protected:
  StallingWriter() { policy.begin({}, start); }

  bool is_due_after(Duration time, Duration own_stalls = {}) {
    policy.on_writers_stalls(200ms, start + time);
    return policy.is_due_for_stalls(own_stalls, start + time);
  }

  static constexpr Uptime start{1h};
  static constexpr SensorId sensor{7};
  PacePolicy policy;
};

TEST_F(StallingWriter, IsReplacedByAFarSteadierStandbyThatHasListened) {
  EXPECT_FALSE(is_due_after(900ms));
  EXPECT_FALSE(is_due_after(1s, 51ms));
  EXPECT_TRUE(is_due_after(1s, 50ms));
  EXPECT_FALSE(policy.is_due_for_stalls({}, start + 2s)) << "its word is old";
}

TEST_F(StallingWriter, IsReplacedOnlyLaterByOneThatStalledAsAWriter) {
  policy.begin(200ms, start);
  EXPECT_FALSE(is_due_after(55s));
  EXPECT_TRUE(is_due_after(65s));
}

TEST_F(StallingWriter, ThatHasTakenTheGroupBackKeepsItForLong) {
  policy.on_asked(start);
  policy.end(start);
  policy.begin({}, start + 3s);
  EXPECT_FALSE(is_due_after(9min));
  EXPECT_TRUE(is_due_after(10min));
}

TEST_F(StallingWriter, IsReplacedDespiteALateRepeatButNotManyLateRecords) {
  policy.on_late_record(sensor, 1000, start + 2s);
  EXPECT_TRUE(is_due_after(2s));
  for (int record = 0; record < 50; ++record)
    policy.on_late_record(sensor, 1000, start + 3s + record * 20ms);
  EXPECT_FALSE(is_due_after(4s));
  EXPECT_TRUE(is_due_after(6s));
}

TEST_F(StallingWriter, StaysForLongAfterALateRecordOfASensorWithNoRate) {
  policy.on_late_record(sensor, 0, start);
  EXPECT_FALSE(is_due_after(9min));
  EXPECT_TRUE(is_due_after(10min));
}

class QueuedWriter : public testing::Test {
 protected:
  // Answers come every 20 ms for a second, in which the seal's age changes by so much.
  bool is_due_after(bool has_tried, Duration growth, int quick_one_in = 0) {
    Uptime now{1h};
    if (has_tried) policy.on_asked(now);
    policy.end(now);
    policy.begin({}, now);
    for (int answer = 1; answer <= 50; ++answer) {
      const bool is_quick = quick_one_in != 0 && answer % quick_one_in == 1;
      policy.on_writers_delay(is_quick ? 1ms : 60ms, 1s + growth * answer / 50, now += 20ms);
    }
    return policy.is_due_for_its_link(now);
  }

  PacePolicy policy;
};

TEST_F(QueuedWriter, IsReplacedOnlyIfItFallsFurtherBehind) {
  EXPECT_TRUE(is_due_after(false, 300ms));
  EXPECT_FALSE(is_due_after(false, 0ms));
  EXPECT_FALSE(is_due_after(false, -300ms));
}

TEST_F(QueuedWriter, StaysIfOneReplicaGetsItsBatchesInTime) {
  EXPECT_FALSE(is_due_after(false, 3s, 3));
}

TEST_F(QueuedWriter, StaysIfTheStandbyHasJustHadItsTurn) {
  EXPECT_FALSE(is_due_after(true, 300ms));
}

}  // namespace
}  // namespace freezeframe::gateway
