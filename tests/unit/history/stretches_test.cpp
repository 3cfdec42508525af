// What a node says of gaps, from its indexes, is what its records say.
#include "unit/history/plain_history.h"
#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// Each gap between two stretches, as far as both its ends are in the span.
std::vector<Stretch> holes_in(Rig& rig, RangeQuery query, bool from_records) {
  const StepPlan plan = from_records ? std::exchange(query.steps, {}) : query.steps;
  Stretches found(plan);
  Records records;
  for (bool more = true; more; more = query.after.has_value()) {
    const auto page = std::get<RangeAnswer>(rig.ask(query).value().body);
    EXPECT_TRUE(decode_records(page.records.span(), records));
    EXPECT_TRUE(from_records || records.empty());
    found.add(records, query.from, query.to, query.sensors.value_or(std::vector<SensorId>()));
    for (const Stretch& stretch : page.stretches) found.add(stretch);
    query.after = page.next;
  }
  const std::vector<Stretch> all = found.take();
  std::vector<Stretch> holes;
  for (std::size_t i = 1; i < all.size(); ++i) {
    const Stretch hole{all[i].sensor, all[i - 1].last, all[i].first};
    if (all[i - 1].sensor == hole.sensor && hole.first > query.from && hole.last <= query.to)
      holes.push_back(hole);
  }
  return holes;
}

TEST(Stretches, AreThoseOfTheRecordsInAnyTraffic) {
  std::size_t holes = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Traffic traffic(seed, DatasetKind::live);
    Rig rig;
    rig.configure(traffic.config);
    for (int step = 0; step < 30; ++step) {
      traffic.grow(10);
      traffic.feed(rig);
    }
    ASSERT_GT(rig->base(), Traffic::start + 50ms);
    const std::vector<SensorId> sensors = traffic.picture(rig->settled(), {}).sensor;
    for (int round = 0; round < 20; ++round) {
      RangeQuery query{.sensors = sensors};
      std::tie(query.from, query.to) = std::minmax({traffic.any_instant(), traffic.any_instant()});
      if (query.to > rig->settled()) continue;
      for (const SensorId sensor : sensors)
        query.steps.push_back({sensor, 100us * (1 << traffic.below(10))});
      const std::vector<Stretch> expected = holes_in(rig, query, true);
      ASSERT_EQ(holes_in(rig, query, false), expected) << "seed " << seed;
      holes += expected.size();
    }
  }
  EXPECT_GT(holes, 1000);
}

TEST(Stretches, OfSteadySensorsComeFromTheIndexes) {
  HistoryShape shape = HistoryShape::tiny();
  shape.log_bytes = shape.block_bytes = 256 << 10;
  shape.slice_records = 1000;
  Rig rig({}, shape);
  plain::feed(rig, 2400);
  const auto read = [&](SensorId sensor, Duration step_max) {
    const std::uint64_t before = rig.disk.bytes_read();
    const RangeQuery query{.from = plain::start + 1us,
                           .to = rig->base(),
                           .sensors = std::vector{sensor},
                           .steps = {{sensor, step_max}}};
    const std::size_t holes = holes_in(rig, query, false).size();
    return std::pair(holes, rig.disk.bytes_read() - before);
  };
  const auto [none, skipping] = read(plain::quiet, 37ms);
  const auto [many, reading] = read(plain::quiet, 37ms - 1ns);
  EXPECT_EQ(none, 0);
  EXPECT_EQ(many, (rig->base() - plain::start - 1ms) / 37ms);
  EXPECT_LT(2 * skipping, reading);
}

}  // namespace
}  // namespace freezeframe::storage
