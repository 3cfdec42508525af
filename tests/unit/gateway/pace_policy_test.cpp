#include "gateway/standby/pace_policy.h"

#include <gtest/gtest.h>

namespace freezeframe::gateway {
namespace {

class StallingWriter : public testing::Test {
 protected:
  StallingWriter() { policy.begin({}, start); }

  bool is_due_after(Duration time, Duration own_stalls = {}) {
    policy.on_writers_stalls(200ms, start + time);
    return policy.is_due(own_stalls, start + time);
  }

  static constexpr Uptime start{1h};
  static constexpr SensorId sensor{7};
  PacePolicy policy;
};

TEST_F(StallingWriter, IsReplacedByAFarSteadierStandbyThatHasListened) {
  EXPECT_FALSE(is_due_after(900ms));
  EXPECT_FALSE(is_due_after(1s, 51ms));
  EXPECT_TRUE(is_due_after(1s, 50ms));
  EXPECT_FALSE(policy.is_due({}, start + 2s)) << "its word is old";
}

TEST_F(StallingWriter, IsReplacedOnlyLaterByOneThatStalledAsAWriter) {
  policy.begin(200ms, start);
  EXPECT_FALSE(is_due_after(55s));
  EXPECT_TRUE(is_due_after(65s));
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

}  // namespace
}  // namespace freezeframe::gateway
