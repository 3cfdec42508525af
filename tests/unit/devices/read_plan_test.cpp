#include "devices/read_plan.h"

#include <gmock/gmock.h>

#include "base/host.h"

namespace freezeframe::devices {
namespace {

constexpr GroupId first{0};
constexpr GroupId second{1};

TEST(ReadPlan, FramesGatherOnlyWhileASlowerDeviceOfTheirGroupIsAwaited) {
  const std::vector<Pace> devices{{{first}, 20ms, 1ms},           {{first}, 80ms, 1ms},
                                  {{second}, 20ms, 1ms},          {{first, second}, 20ms, 1ms},
                                  {{first}, 20ms, 20ms},          {{second}, 5s, 1ms},
                                  {{first}, Duration::max(), 1ms}};
  const std::vector<Duration> plan = plan_reads(devices, 180ms);
  EXPECT_THAT(std::vector(plan.begin() + 1, plan.end()), testing::Each(0s));
  EXPECT_EQ(std::chrono::floor<std::chrono::milliseconds>(plan[0]), 30ms);
}

TEST(ReadPlan, EvenTheSlowestGatherAtAMillionFramesASecondButNeverUntilTheyAreLate) {
  const std::vector<Pace> devices(1000, {{first}, 20ms, 1ms});
  EXPECT_THAT(plan_reads(devices, 120ms), testing::Each(4ms));
  EXPECT_THAT(plan_reads(devices, 22ms), testing::Each(0s));
}

}  // namespace
}  // namespace freezeframe::devices
