#include "bench/fleet.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "bench/feed.h"
#include "bench/histogram.h"
#include "bench/true_clock.h"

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
  Feed feed(fleet, fleet.sensors_of(0), 0s, 1s);
  std::map<std::pair<SensorIndex, Number>, int> copies;
  std::vector<Arrival> lost;
  for (Elapsed now = 0s; feed.next() != forever; now += 170us) {
    std::vector<Arrival> arrived;
    while (feed.next() <= now) feed.take(now, arrived, lost);
    for (const Arrival& record : arrived) {
      ASSERT_TRUE(record.arrival <= now && record.arrival > now - 170us);
      ++copies[{record.sensor, record.number}];
    }
  }
  std::size_t taken = 0;
  for (SensorIndex sensor = 0; sensor < fleet.size(); ++sensor)
    taken += fleet[sensor].count_before(1s);
  EXPECT_EQ(copies.size() + lost.size(), taken);
  EXPECT_NEAR(lost.size(), 590, 80);
  EXPECT_NEAR(std::ranges::count_if(copies, [](const auto& each) { return each.second == 2; }), 880,
              100);
}

TEST(Feed, GivesSensorsThatAreInStepTogether) {
  const Fleet fleet(scenario_of(R"(
    sensors = [{count = 5}]
    events = [{at = "1s", do = "burst", target = "*2"}]
  )"));
  std::vector<Arrival> arrived;
  std::vector<Arrival> lost;
  Feed(fleet, fleet.sensors_of(0), 0s, 1s).take(0s, arrived, lost);
  std::vector<std::uint32_t> lengths(arrived.size());
  std::ranges::transform(arrived, lengths.begin(), &Arrival::sensors);
  EXPECT_EQ(lengths, (std::vector<std::uint32_t>{2, 1, 2}));
}

TEST(Histogram, QuantilesAreWithinOnePercentAndFailuresAreSlowest) {
  Histogram histogram;
  for (int value = 1; value <= 980; ++value) histogram.add(value * 10us);
  for (int failure = 0; failure < 20; ++failure) histogram.add_failure(1ns);
  EXPECT_GE(histogram.quantile(0.5), 5000us);
  EXPECT_LE(histogram.quantile(0.5), 5050us);
  EXPECT_EQ(histogram.quantile(0.99), 9800us);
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
