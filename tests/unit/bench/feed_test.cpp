#include "bench/load/feed.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

namespace freezeframe::bench {
namespace {

using Arrivals = std::vector<std::tuple<SensorIndex, Number, Elapsed, Elapsed>>;

constexpr Elapsed until = 150ms;

// Each sensor by itself, as the checker sees it.
Arrivals expected_of(const Fleet& fleet, Elapsed from) {
  Arrivals all;
  for (SensorIndex index = 0; index < fleet.size(); ++index) {
    const SimulatedSensor& sensor = fleet[index];
    for (Number number = 0; sensor.taken(number) < until; ++number) {
      const Elapsed taken = sensor.taken(number);
      const Elapsed arrival = sensor.arrival(number, taken);
      if (arrival < from || (sensor.lost(number) && sensor.hop(number) == nullptr)) continue;
      all.emplace_back(index, number, taken, arrival);
      if (sensor.repeated(number))
        all.emplace_back(index, number, taken, arrival + sensor.echo(number));
    }
  }
  return all;
}

Arrivals fed_by(const Fleet& fleet, Elapsed from, Duration period) {
  Feed feed(fleet, fleet.sensors_of(0), from, until);
  Arrivals all;
  for (Elapsed now = from; feed.next() != forever; now += period) {
    const auto note = [&](std::span<const Arrival> arrived) {
      for (const Arrival& each : arrived) {
        ASSERT_TRUE(each.arrival <= now && each.arrival > now - period);
        all.emplace_back(each.sensor, each.number, each.taken, each.arrival);
      }
    };
    while (feed.next() <= now) feed.take(now, note);
  }
  std::ranges::sort(all);
  return all;
}

TEST(Feed, SensorsThatSetOutTogetherGiveWhatEachWouldAloneFromAnyStart) {
  for (const std::string timing : {"aligned", "offset", "poisson"}) {
    for (const std::string path :
         {"", ", delay = ['100us', '3ms']",
          ", delay = ['0s', '1ms'], jitter = ['0s', '2ms'], loss = 0.1, duplicates = 0.1"}) {
      std::string text = R"(
        warmup = "0s"
        duration = "150ms"
        cluster.gateways = 1
        chains = [{rate = 200.0}]
        events = [{at = "60ms", for = "20ms", do = "hold", target = "*1"}]
        sensors = [{count = 200, rate = 1200.0, timing = ")";
      const Fleet fleet(
          parse_scenario(text.append(timing).append("\"").append(path).append("}]"), "test")
              .value());
      for (const Elapsed from : {0us, 70'300us, 120'050us}) {
        for (const Duration period : {170us, 4100us})
          ASSERT_TRUE(fed_by(fleet, from, period) == expected_of(fleet, from))
              << text << from.count();
      }
    }
  }
}

TEST(Feed, SilentSensorsSendNothingThatTheyTakeMeanwhile) {
  const Fleet fleet(parse_scenario(R"(
      warmup = "0s"
      duration = "100ms"
      cluster.gateways = 1
      events = [{at = "20ms", for = "30ms", do = "silence", target = "*1"}]
      sensors = [{count = 10, rate = 1000.0}])",
                                   "test")
                        .value());
  Feed feed(fleet, fleet.sensors_of(0), 0s, 100ms);
  std::size_t arrived = 0;
  while (feed.next() != forever)
    feed.take(feed.next(), [&](std::span<const Arrival> some) { arrived += some.size(); });
  const std::vector<Arrival> lost = feed.take_lost();
  EXPECT_EQ(arrived, 970U);
  ASSERT_EQ(lost.size(), 30U);
  EXPECT_EQ(lost.front().taken, 20ms);
  EXPECT_EQ(lost.back().sensor, 1U);
}

}  // namespace
}  // namespace freezeframe::bench
