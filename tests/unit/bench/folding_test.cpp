#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "bench/check/verdict_runs.h"

namespace freezeframe::bench {
namespace {

auto contents_of(const VerdictRuns& runs) {
  std::multiset<std::tuple<SensorIndex, Number, Outcome, std::int64_t>> contents;
  runs.for_each([&](SensorIndex sensor, Number number, Outcome outcome, Lift lift) {
    contents.emplace(sensor, number, outcome, lift.bits());
  });
  return contents;
}

TEST(Folding, KeepsEveryVerdictInFarFewerBytes) {
  VerdictRuns runs;
  for (Number tick = 0; tick < 300; ++tick) {
    for (SensorIndex sensor = 5; sensor < 105; ++sensor) {
      const Number number = tick + (sensor == 50 ? 100'000 : sensor * 7 % 11);
      if (tick == 20 && sensor % 10 == 0) {
        runs.add(sensor, number, outcome_of(Verdict::late));
      } else {
        runs.add_saved(sensor, number, tick == 30 && sensor == 7 ? Lift(1ms, 1) : Lift{});
      }
    }
    runs.add(200, tick / 2, outcome_of(Verdict::saved), 3);  // Each of these comes twice.
  }
  VerdictRuns folded = runs;
  folded.fold();
  EXPECT_TRUE(folded.well_formed());
  EXPECT_EQ(contents_of(folded), contents_of(runs));
  EXPECT_LT(serialize(folded).size(), serialize(runs).size() / 20);
}

}  // namespace
}  // namespace freezeframe::bench
