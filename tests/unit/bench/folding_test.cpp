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
  VerdictRuns folded;
  VerdictFolder folder;
  std::vector<SensorId> ids(203);
  for (std::uint32_t id = 0; id < ids.size(); ++id) ids[id] = SensorId{id};
  const Layout no_channels;
  for (Number tick = 0; tick < 300; ++tick) {
    Records records;
    std::vector<Verdict> verdicts;
    const auto add = [&](SensorIndex sensor, Number number, Verdict verdict, Lift lift = {}) {
      records.push_back({{ids[sensor], 1, number},
                         {Instant{lift.span()}, lift.logical()},
                         {},
                         lift.flags(),
                         &no_channels});
      verdicts.push_back(verdict);
      verdict == Verdict::saved ? runs.add_saved(sensor, number, lift)
                                : runs.add(sensor, number, outcome_of(verdict));
    };
    for (SensorIndex sensor = 5; sensor < 105; ++sensor) {
      add(sensor, tick + (sensor == 50 ? 100'000 : sensor * 7 % 11),
          tick == 20 && sensor % 10 == 0 ? Verdict::late : Verdict::saved,
          tick == 30 && sensor == 7 ? Lift(1ms, 1) : Lift{});
    }
    for (const SensorIndex sensor : {200, 201, 202}) {  // Each of these comes twice.
      records.push_back({{ids[sensor], 1, tick / 2}, {Instant{}, 0}, {}, 0, &no_channels});
      verdicts.push_back(Verdict::saved);
    }
    runs.add(200, tick / 2, outcome_of(Verdict::saved), 3);
    folder.add({records, verdicts}, IdTable(ids), folded);
  }
  folder.flush(folded);
  EXPECT_TRUE(folded.well_formed());
  EXPECT_EQ(contents_of(folded), contents_of(runs));
  EXPECT_LT(serialize(folded).size(), serialize(runs).size() / 20);
}

}  // namespace
}  // namespace freezeframe::bench
