#include "bench/load/fleet.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <bitset>
#include <cmath>
#include <map>

#include "base/codec.h"
#include "bench/check/verdict_runs.h"
#include "bench/load/feed.h"
#include "bench/load/true_clock.h"
#include "bench/report/histogram.h"
#include "bench/run/kept_hops.h"

namespace freezeframe::bench {
namespace {

Scenario scenario_of(const std::string& text) {
  return parse_scenario("warmup = '0s'\nduration = '2s'\ncluster.gateways = 1\n" + text, "test")
      .value();
}

TEST(Fleet, EachTimingKeepsItsRateAndItsTimesRise) {
  for (const std::string timing : {"aligned", "offset", "poisson"}) {
    const Fleet fleet(scenario_of("sensors = [{count = 3, timing = '" + timing +
                                  "'}]\nchains = [{rate = 500.0, gap = '0s'}]"));
    const SimulatedSensor& sensor = fleet[1];
    EXPECT_GT(sensor.hops().size(), 500);
    EXPECT_NEAR(sensor.count_before(10s) - sensor.hops().size(), 10'000, 30) << timing;
    for (Number number = 0; number < 10'000; ++number) {
      ASSERT_LT(sensor.taken(number), sensor.taken(number + 1)) << timing << number;
    }
  }
}

TEST(Fleet, ARestartedGatewayFindsTheHopsThatItKept) {
  const Fleet fleet(
      scenario_of("sensors = [{count = 12}]\nchains = [{rate = 50.0, sensors = '*1'}]"));
  const Hops hops = fleet.hops_of(0);
  ASSERT_TRUE(hops[0].empty() && !hops[1].empty());
  const std::filesystem::path file = testing::TempDir() + fmt::format("hops-{}", getpid());
  EXPECT_FALSE(kept_hops(file));
  ASSERT_TRUE(keep_hops(file, hops));
  EXPECT_EQ(serialize(kept_hops(file).value()), serialize(hops));
  std::filesystem::remove(file);
}

TEST(Fleet, PoissonGapsAreExponential) {
  const Fleet fleet(scenario_of("sensors = [{count = 1, timing = 'poisson'}]"));
  constexpr Number gaps = 100'000;
  double long_gaps = 0;
  for (Number number = 0; number < gaps; ++number) {
    long_gaps += fleet[0].taken(number + 1) - fleet[0].taken(number) > 2ms ? 1 : 0;
  }
  EXPECT_NEAR(long_gaps / gaps, std::exp(-2), 0.01);
}

TEST(Fleet, EventsChangeOnlyTheirSensorsAndAreUndone) {
  const Fleet fleet(scenario_of(R"(
    sensors = [{count = 2}]
    events = [{at = "100ms", for = "100ms", do = "burst", target = "*0"},
              {at = "300ms", for = "100ms", do = "clock_step", by = "-5ms", target = "*0"},
              {at = "500ms", for = "200ms", do = "clock_unlock", target = "*0"},
              {at = "800ms", for = "50ms", do = "hold", target = "*0"}]
  )"));
  const SimulatedSensor& struck = fleet[0];
  EXPECT_NEAR(struck.count_before(1s), 1900, 1);
  EXPECT_EQ(struck.clock_at(350ms), 345ms);
  EXPECT_NEAR((struck.clock_at(600ms) - 600ms).count(), 10'000, 1);
  EXPECT_FALSE(struck.locked_at(600ms));
  EXPECT_EQ(struck.earliest_arrival(810ms), 850ms);
  EXPECT_TRUE(struck.locked_at(900ms));
  EXPECT_EQ(struck.clock_at(900ms), 900ms);
  EXPECT_FALSE(struck.times_rise());
  EXPECT_EQ(fleet[1].count_before(1s), 1000);
}

TEST(Fleet, SkewGivesTheFirstGatewayTheMost) {
  Scenario scenario;
  scenario.cluster.gateway_skew = 1;
  const Fleet fleet(scenario);
  EXPECT_NEAR(fleet.sensors_of(0).size(), 20 * fleet.sensors_of(19).size(), 20);
}

struct Fed {
  std::vector<Arrival> arrived;
  std::vector<Arrival> lost;
};

// Polls every 170 us, and expects each record in the first poll at or after its arrival.
Fed feed_all(const Fleet& fleet, Elapsed from, Elapsed until) {
  Feed feed(fleet, fleet.sensors_of(0), from, until);
  Fed fed;
  for (Elapsed now = from; feed.next() != forever; now += 170us) {
    const auto note = [&](std::span<const Arrival> arrived) {
      for (const Arrival& record : arrived) {
        const SimulatedSensor& sensor = fleet[record.sensor];
        ASSERT_TRUE(record.arrival <= now && record.arrival > now - 170us);
        ASSERT_EQ(record.taken, sensor.taken(record.number));
        ASSERT_EQ(record.draw, sensor.draw(record.number));
        ASSERT_EQ(record.hops == 1, sensor.hop(record.number) != nullptr);
        const Duration after = record.arrival - sensor.arrival(record.number, record.taken);
        ASSERT_TRUE(after == 0ns || after == sensor.echo(record.number));
        fed.arrived.push_back(record);
      }
    };
    while (feed.next() <= now) feed.take(now, note);
  }
  fed.lost = feed.take_lost();
  return fed;
}

TEST(Feed, GivesEachRecordWhenItArrivesAndNeverBefore) {
  const Fleet fleet(scenario_of(R"(
    events = [{at = "500ms", for = "200ms", do = "hold", target = "*1"},
              {at = "900ms", do = "hold", target = "*2"}]
    [[sensors]]
    count = 5
    timing = "poisson"
    delay = ["1ms", "5ms"]
    jitter = ["0ms", "3ms"]
    loss = 0.1
    duplicates = 0.2
  )"));
  const auto [arrived, lost] = feed_all(fleet, 0s, 1s);
  std::map<std::pair<SensorIndex, Number>, int> copies;
  for (const Arrival& record : arrived) ++copies[{record.sensor, record.number}];
  std::size_t taken = 0;
  for (SensorIndex sensor = 0; sensor < fleet.size(); ++sensor)
    taken += fleet[sensor].count_before(1s);
  EXPECT_EQ(copies.size() + lost.size(), taken);
  EXPECT_NEAR(lost.size(), 590, 80);
  EXPECT_NEAR(std::ranges::count_if(copies, [](const auto& each) { return each.second == 2; }), 880,
              100);
}

TEST(Feed, AJitterLongerThanItsSlotsSpanDelaysNothingFurther) {
  const Fleet fleet(scenario_of("sensors = [{count = 300, rate = 50.0, jitter = ['0s', '1s']}]"));
  EXPECT_EQ(feed_all(fleet, 0s, 1s).arrived.size(), 300 * 50);
}

TEST(Feed, SensorsInStepKeepTheirOwnCountsThroughHopsAndHoldsFromAnyStart) {
  const Fleet fleet(scenario_of(R"(
    sensors = [{count = 300}]
    chains = [{rate = 3000.0}]
    events = [{at = "400ms", for = "50ms", do = "hold", target = "pmu-001*"}]
  )"));
  const Elapsed from = 300'500us;
  std::vector<Number> next(fleet.size());
  for (SensorIndex sensor = 0; sensor < fleet.size(); ++sensor) {
    next[sensor] = fleet[sensor].count_before(from);
  }
  for (const Arrival& record : feed_all(fleet, from, 600ms).arrived) {
    ASSERT_EQ(record.number, next[record.sensor]++);
  }
  for (SensorIndex sensor = 0; sensor < fleet.size(); ++sensor) {
    ASSERT_EQ(next[sensor], fleet[sensor].count_before(600ms));
  }
}

TEST(Feed, OneThatStartsDuringAHoldGivesAllThatWasHeld) {
  const Fleet fleet(scenario_of(R"(
    sensors = [{count = 3}]
    events = [{at = "200ms", for = "200ms", do = "hold", target = "*"}]
  )"));
  const std::size_t held_and_later = fleet[0].count_before(600ms) - fleet[0].count_before(200ms);
  EXPECT_EQ(feed_all(fleet, 300ms, 600ms).arrived.size(), 3 * held_and_later);
}

// Every bit of noise is as often set as clear, whatever any other bit of the record is.
TEST(Values, HaveEighteenIndependentBitsOfNoiseInEachChannel) {
  constexpr std::size_t records = 4096;
  const SensorClass kind{.channels = 14};
  std::vector<std::bitset<records>> bits(8 * kind.values_size());
  Bytes values(kind.values_size());
  for (std::size_t row = 0; row < records; ++row) {
    fill_values(kind, nth(1, row), values.data());
    for (std::size_t bit = 0; bit < bits.size(); ++bit)
      bits[bit][row] = (values[bit / 8] >> bit % 8 & 1) != 0;
  }
  for (std::size_t bit = 0; bit < bits.size(); ++bit) {
    if (bit % 32 >= 18) {
      EXPECT_TRUE(bits[bit].all() || bits[bit].none());
      continue;
    }
    EXPECT_NEAR(bits[bit].count(), records / 2.0, 180);
    for (std::size_t other = 0; other < bit; ++other)
      ASSERT_NEAR((bits[bit] ^ bits[other]).count(), records / 2.0, 180) << bit << " " << other;
  }
}

TEST(Fleet, LossesRepeatsAndJitterComeAtTheirRatesAndIndependently) {
  const Fleet fleet(scenario_of(
      "sensors = [{count = 1, jitter = ['1ms', '3ms'], loss = 0.1, duplicates = 0.2}]"));
  const SimulatedSensor& sensor = fleet[0];
  constexpr Number records = 200'000;
  std::map<std::tuple<bool, bool, std::int64_t>, int> counts;
  for (Number number = 0; number < records; ++number)
    ++counts[{sensor.lost(number), sensor.repeated(number), sensor.arrival(number, 0s) / 500us}];
  ASSERT_EQ(counts.size(), 16);
  for (const auto& [what, count] : counts) {
    const auto [lost, repeated, quarter] = what;
    const double expected = records * (lost ? 0.1 : 0.9) * (repeated ? 0.2 : 0.8) / 4;
    EXPECT_NEAR(count, expected, 5 * std::sqrt(expected));
    EXPECT_TRUE(quarter >= 2 && quarter < 6);
  }
}

// Long runs, in which one row at a time is given each thing that must end a run.
TEST(VerdictRuns, TellEveryRowOfTheVerdictsAsItWas) {
  using Told = std::tuple<SensorIndex, Number, Outcome, std::int64_t>;
  std::vector<SensorId> ids;
  ids.reserve(50);
  for (std::uint32_t id = 0; id < 50; ++id) ids.push_back(SensorId{id + id / 40 * 7});
  const IdTable fleet_ids(ids);
  const Layout layout;
  Dice dice(1);
  for (int round = 0; round < 400; ++round) {
    Records records;
    for (const SensorId id : ids) {
      const bool tracked = round % 2 == 0;
      const Stamp stamp{Instant{tracked ? -3ms + 1us * raw(id) : 0ns}};
      records.push_back({{id, 0, 100'000}, stamp, {}, tracked ? flag::corrected : 0, &layout});
    }
    std::vector verdicts(ids.size(), round % 5 == 0 ? Verdict::late : Verdict::saved);
    const auto row = [&] { return dice.below(3) == 0 ? dice.below(ids.size()) : 0; };
    records.sensor[row()] = ids[dice.below(ids.size())];
    records.seq[row()] -= dice.below(2) == 0 ? 1 : 70'000;
    records.stamp[row()] += dice.below(2) == 0 ? 1ns : 3s;
    records.logical[row()] = 1;
    records.flags[row()] |= flag::lifted;
    verdicts[row()] = Verdict::future;

    std::vector<Told> expected;
    expected.reserve(records.size());
    for (std::size_t each = 0; each < records.size(); ++each) {
      expected.emplace_back(fleet_ids.index_of(records.sensor[each]), records.seq[each],
                            outcome_of(verdicts[each]),
                            verdicts[each] == Verdict::saved ? Lift(records, each).bits() : 0);
    }
    VerdictRuns runs;
    VerdictFolder folder;
    folder.add(Verdicts{records, verdicts}, fleet_ids, runs);
    folder.flush(runs);
    ASSERT_TRUE(runs.well_formed());
    std::vector<Told> told;
    runs.for_each([&](SensorIndex sensor, Number number, Outcome outcome, Lift lift) {
      told.emplace_back(sensor, number, outcome, lift.bits());
    });
    std::ranges::sort(told);
    std::ranges::sort(expected);
    ASSERT_EQ(told, expected);
  }
}

TEST(Histogram, QuantilesAreWithinOnePercentAndFailuresAreSlowest) {
  Histogram histogram;
  for (int value = 1; value <= 980; ++value) histogram.add(value * 10us);
  for (int failure = 0; failure < 20; ++failure) histogram.add_failure(1ns);
  EXPECT_GE(histogram.quantile(0.5), 5000us);
  EXPECT_LE(histogram.quantile(0.5), 5050us);
  EXPECT_EQ(histogram.quantile(0.99), 9800us);
}

TEST(TrueClock, IsNotLedAstrayByALinkThatIsFullOneWay) {
  TrueClock clock;
  const Uptime start = steady_now();
  const Instant truth = wall_now();
  clock.observe(start, truth + 1ms, start + 2ms);
  for (Duration sent = 50ms; sent < 1min; sent += 50ms) {
    clock.observe(start + sent, truth + sent + 49ms, start + sent + 50ms);
  }
  EXPECT_LT(clock.error_bound(), 4ms);
}

TEST(TrueClock, TakesItsOffsetFromTheQuickestRoundTrip) {
  TrueClock clock;
  const Uptime start = steady_now();
  const Instant truth = wall_now() + 1h;
  clock.observe(start, truth + 59s, start + 60s);
  clock.observe(start, truth + 1ms, start + 2ms);
  clock.settle();
  EXPECT_EQ(clock.error_bound(), 1ms);
  const Duration earliest = steady_now() - start;
  const Duration shown = clock.now() - truth;
  EXPECT_TRUE(earliest <= shown && shown <= steady_now() - start);
}

}  // namespace
}  // namespace freezeframe::bench
