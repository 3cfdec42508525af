#include "bench/load/scenario.h"

#include <gmock/gmock.h>

#include "bench/faults/fault_plan.h"

namespace freezeframe::bench {
namespace {

using testing::HasSubstr;

TEST(Scenario, AnEmptyFileIsTidewater) {
  const Scenario scenario = parse_scenario("", "empty").value();
  EXPECT_EQ(scenario.cluster.nodes(), 300);
  EXPECT_EQ(scenario.records_per_second(), 4e7);
  EXPECT_EQ(scenario.sensors.at(0).record_size(), 38);
  EXPECT_EQ(scenario.readers.size(), 1);
  EXPECT_TRUE(scenario.events.empty());
}

TEST(Scenario, ErrorsNameTheLineAndTheKey) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"sede = 1", "f:1: sede: unknown key"},
      {"[cluster]\ngroups = 0", "f:2: groups: expected a whole number from 1"},
      {"[cluster]\ngroups = 1.5", "f:2: groups: expected a whole number"},
      {"warmup = 3", "f:1: warmup: expected a duration in quotes"},
      {"[sensors]\ncount = 1", "write it as [[sensors]]"},
      {"[[sensors]]\nloss = nan", "f:2: loss: expected a value from 0 to 1"},
      {"[[sensors]]\ndelay = ['3ms', '1ms']", "f:2: delay: the lesser value"},
      {"[[sensors]]\n[[sensors]]", "two classes have the name \"pmu\""},
      {"[[events]]\ndo = 'nap'", "f:2: do: expected \"pause\""},
      {"[[events]]\ndo = 'wipe'\ntarget = 'gateway'", "f:3: target: wipe is for replicas"},
      {"[[events]]\ndo = 'kill'\nfactor = 2.0", "f:3: factor: unknown key"},
      {"[[!", "f:1: "},
      {"seed = ", "f:1: "}};
  for (const auto& [text, message] : cases) {
    const Result<Scenario> scenario = parse_scenario(text, "f");
    ASSERT_FALSE(scenario) << text;
    EXPECT_THAT(scenario.error().message, HasSubstr(message));
  }
}

TEST(Scenario, ScalingKeepsTheLoadOfAGroup) {
  Scenario scenario;
  scenario.scale_to(2);
  EXPECT_EQ(scenario.sensors[0].count, 800);
  EXPECT_EQ(scenario.cluster.gateways, 1);
}

TEST(FaultPlan, NeverDrawsFaultyDisksForTwoReplicasOfAGroup) {
  Scenario scenario = parse_scenario(R"(
    cluster.groups = 3
    events = [{at = "0s", for = "2s", every = "700ms", do = "wipe", count = 2},
              {at = "1s", for = "1s", every = "9s", do = "corrupt", target = "rack"}]
  )",
                                     "test")
                          .value();
  for (scenario.seed = 0; scenario.seed < 50; ++scenario.seed) {
    std::vector<std::pair<Seat, Elapsed>> earlier;
    for (const Strike& strike : plan_faults(scenario, 1)) {
      for (const Seat& seat : strike.seats) {
        for (const auto& [other, until] : earlier) {
          ASSERT_FALSE(until > strike.when.from && other.group == seat.group && other != seat);
        }
        earlier.emplace_back(seat, strike.when.until);
      }
    }
    EXPECT_GT(earlier.size(), 80);
  }
}

}  // namespace
}  // namespace freezeframe::bench
