// What summaries and events take from an index's totals, and when they must read the records.
#include <complex>

#include "unit/history/flawed_history.h"
#include "unit/history/plain_history.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

using flawed::start;

void feed(Rig& rig, std::int64_t last) { plain::feed(rig, last, flawed::batch); }

std::vector<SensorId> first_sensors(std::uint32_t count) {
  std::vector<SensorId> sensors;
  sensors.reserve(count);
  for (std::uint32_t id = 0; id < count; ++id) sensors.push_back(SensorId{id});
  return sensors;
}

SummaryQuery summary_through(Instant end, std::uint32_t sensors, AngleUnit unit) {
  return {.from = start,
          .to = end,
          .sensors = first_sensors(sensors),
          .channels = {{.picks = {{0}, {1, unit}}}}};
}

void check_summary(Rig& rig, std::int64_t tens, std::uint32_t sensors) {
  const auto summary_with = [&](AngleUnit unit) {
    const SummaryQuery query = summary_through(start + 10ms * tens, sensors, unit);
    return std::get<SummaryAnswer>(rig.ask(query).value().body).sensors.at(0);
  };
  const SensorSummary given = summary_with(AngleUnit::none);
  EXPECT_EQ(given.bad, std::vector<std::uint64_t>(1, tens));
  EXPECT_EQ(given.cells.at(0).count, 9 * tens);
  EXPECT_EQ(given.cells.at(0).min, 60);
  EXPECT_EQ(given.cells.at(0).mean(), 60);
  EXPECT_NEAR(summary_with(AngleUnit::radians).cells.at(1).mean_angle(AngleUnit::radians),
              std::arg(std::polar(6.0, 3.125) + std::polar(3.0, -3.125)), 1e-9);
}

// The milliseconds at which sensor 3 may have crossed 59.5 Hz.
std::vector<std::int64_t> changes_through(Rig& rig, Instant end) {
  const Threshold low{0, 0, ChannelType::float32, Threshold::Comparison::below, 59.5};
  RangeQuery query{.from = start,
                   .to = end,
                   .sensors = first_sensors(flawed::sensors),
                   .channels = {{.thresholds = {low}}}};
  const auto page = std::get<RangeAnswer>(rig.ask(query).value().body);
  EXPECT_FALSE(page.next);
  Records records;
  EXPECT_TRUE(decode_records(page.records.span(), records));
  std::vector<std::int64_t> changes;
  for (std::size_t row = 0; row < records.size(); ++row) {
    if (records.sensor[row] == SensorId{3}) changes.push_back((records.stamp[row] - start) / 1ms);
  }
  return changes;
}

// As OldFiles. In the first, the totals include the bad data and have no directions.
class StoredTotals : public testing::TestWithParam<const char*> {};

TEST_P(StoredTotals, GiveRightSummariesAndEventsAndAreBuiltUpon) {
  Rig rig;
  plain::restore(rig, GetParam());
  for (const std::int64_t tens : {15, 60}) {
    feed(rig, 10 * tens);
    check_summary(rig, tens, 1);
    check_summary(rig, tens, flawed::sensors);
    ASSERT_GT(rig->base(), start + 80ms);
    EXPECT_EQ(changes_through(rig, rig->base()), (std::vector<std::int64_t>{1, 71, 76}));
  }
}

INSTANTIATE_TEST_SUITE_P(Storage1, StoredTotals,
                         testing::Values("bad-data-in-totals", "bad-data-apart"));

TEST(Totals, SpareMostOfTheRecordsForEventsAndForAnglesInRadians) {
  HistoryShape shape = HistoryShape::tiny();
  shape.slice_records = 1000;
  shape.band_bytes = 1;
  Rig rig({}, shape);
  feed(rig, 3000);
  const auto bytes_read = [&](auto read) {
    const std::uint64_t before = rig.disk.bytes_read();
    read();
    return rig.disk.bytes_read() - before;
  };
  const auto summarize = [&](AngleUnit unit) {
    return bytes_read([&] { EXPECT_TRUE(rig.ask(summary_through(rig->base(), 20, unit))); });
  };
  const std::uint64_t every_record = summarize(AngleUnit::degrees);
  EXPECT_LT(10 * summarize(AngleUnit::radians), every_record);
  EXPECT_LT(5 * bytes_read([&] { changes_through(rig, rig->base()); }), every_record);
}

}  // namespace
}  // namespace freezeframe::storage
