#include <gtest/gtest.h>

#include <set>

#include "base/codec.h"
#include "bench/check/verdict_runs.h"

namespace freezeframe::bench {
namespace {

auto contents_of(const VerdictRuns& fates) {
  std::multiset<std::tuple<SensorIndex, Number, Fate, std::int64_t>> contents;
  fates.for_each([&](SensorIndex sensor, Number number, Fate fate, Lift lift) {
    contents.emplace(sensor, number, fate, lift.bits());
  });
  return contents;
}

TEST(Folding, KeepsEveryVerdictInFarFewerBytes) {
  VerdictRuns fates;
  for (Number tick = 0; tick < 300; ++tick) {
    for (SensorIndex sensor = 5; sensor < 105; ++sensor) {
      const Number number = tick + (sensor == 50 ? 100'000 : sensor * 7 % 11);
      if (tick == 20 && sensor % 10 == 0) {
        fates.add(sensor, number, fate_of(Verdict::late));
      } else {
        fates.add_saved(sensor, number, tick == 30 && sensor == 7 ? Lift(1ms, 1) : Lift{});
      }
    }
    fates.add(200, tick / 2, fate_of(Verdict::saved), 3);  // Each of these comes twice.
  }
  VerdictRuns folded = fates;
  folded.fold();
  EXPECT_TRUE(folded.well_formed());
  EXPECT_EQ(contents_of(folded), contents_of(fates));
  EXPECT_LT(serialize(folded).size(), serialize(fates).size() / 20);
}

}  // namespace
}  // namespace freezeframe::bench
