// The gateways of a pair are restarted in one long outage.
#include <gtest/gtest.h>

#include <array>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::restarted_pair_test {
namespace {

class RestartedPair : public testing::TestWithParam<bool> {};

TEST_P(RestartedPair, SavesAllAndHoldsTheFrontierForAFewGracesAtMost) {
  Rig rig({.lateness = 100ms});
  const SensorId pmu = rig.add_sensor(0, {.rate = 1000, .rising = true});
  std::array<MemoryDisk, 2> spools;
  std::array<Station*, 2> pair{};
  const auto start = [&](std::size_t which, bool wait) {
    rig.spool = &spools.at(which);
    pair.at(which) = &rig.add_gateway({pmu}, {.slot = "north", .standby = true}, wait);
  };
  std::size_t heard = 0;
  const auto report_for = [&](int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) {
      ++heard;
      for (Station* each : pair) {
        if (each != nullptr) each->send({pmu, seq, rig.now()});
      }
    });
  };
  for (const std::size_t which : {0, 1}) start(which, true);
  report_for(500);
  rig.pause_group(0, true);
  for (const std::size_t which : {0, 1}) {
    report_for(1500);
    std::exchange(pair.at(which), nullptr)->stop();
    report_for(500);
    start(which, false);
  }
  report_for(1500);
  const bool loses_one = GetParam();
  if (loses_one) std::exchange(pair[1], nullptr)->kill();
  report_for(1000);
  const Instant ended = rig.now();
  rig.pause_group(0, false);
  report_for(2500);
  EXPECT_GT(rig.frontier(), ended);
  rig.run_for(500ms);
  EXPECT_EQ(rig.stored().size(), heard - (loses_one ? 500 : 0));
}

INSTANTIATE_TEST_SUITE_P(OrOneOfIt, RestartedPair, testing::Bool());

}  // namespace
}  // namespace freezeframe::gateway::restarted_pair_test
