// A group that is down holds up no other through a sensor that has been in both.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

using Groups = std::vector<std::uint32_t>;

// The parameters are the groups that the sensors have been in, and whether group 1 is of a slow
// class.
class FormerClass : public testing::TestWithParam<std::tuple<Groups, bool>> {
 protected:
  static const Groups& path() { return std::get<Groups>(GetParam()); }

  void SetUp() override {
    for (int each = 0; each < 600; ++each) sensors.push_back(rig.add_sensor(path().front()));
    Station& first = rig.add_gateway(sensors);
    ASSERT_EQ(first.write(oldest()).verdict, Verdict::saved);
    for (const std::uint32_t group : std::span(path()).subspan(1)) {
      for (const SensorId sensor : sensors) rig.move_sensor(sensor, group);
      rig.run_for(500ms);
    }
    first.kill();
    rig.run_for(1s);
    rig.pause_group(1, true);
  }

  Reading oldest() const { return {.sensor = sensors.back(), .seq = 1, .session = 5}; }

  Rig rig{{.groups = 2,
           .lateness = 20ms,
           .slow = std::get<bool>(GetParam()) ? std::optional<Duration>(100ms) : std::nullopt}};
  std::vector<SensorId> sensors;
};

TEST_P(FormerClass, ANewWriterHoldsNoOtherClassAndLosesNothing) {
  Station& next = rig.add_gateway(sensors, {.slot = "north"}, false);
  const std::uint64_t timed =
      next.send({.sensor = sensors.back(), .seq = 2, .time = rig.now(), .session = 5});
  rig.run_for(1s);
  EXPECT_GT(rig.frontier(0), rig.now() - 200ms);
  EXPECT_EQ(next.answers.contains(timed), path().back() == 0);
  const std::uint64_t retry = next.send(oldest());
  rig.run_for(500ms);
  EXPECT_GT(rig.frontier(0), rig.now() - 200ms);
  rig.pause_group(1, false);
  EXPECT_EQ(next.answer(timed).verdict, Verdict::saved);
  EXPECT_EQ(next.answer(retry).verdict, Verdict::saved);
  EXPECT_TRUE(next.answer(retry).repeat);
}

INSTANTIATE_TEST_SUITE_P(Moves, FormerClass,
                         testing::Combine(testing::Values(Groups{1, 0}, Groups{0, 1},
                                                          Groups{0, 1, 0}, Groups{1, 0, 1},
                                                          Groups{0, 1, 0, 1}),
                                          testing::Bool()));

}  // namespace
}  // namespace freezeframe::gateway
