// What a node counts for a report of quality, from its indexes, is what its records say.
#include "unit/history/plain_history.h"
#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

// Records, unlocked and bad ones, the first and last stamps, and the longest gap.
using Figures = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t, Instant, Instant, Duration>;
using ByWindow = std::map<std::pair<SensorId, std::uint32_t>, Figures>;

ByWindow as_given(Rig& rig, SummaryQuery query) {
  ByWindow all;
  for (bool more = true; more; more = query.after.has_value()) {
    const auto page = std::get<SummaryAnswer>(rig.ask(query).value().body);
    for (const SensorSummary& summary : page.sensors) {
      for (std::size_t i = 0; i < summary.windows.size(); ++i) {
        const WindowCounts& own = summary.counts.at(i);
        const bool is_gap = own.longest_step > step_max_for(query.steps, summary.sensor);
        all[{summary.sensor, summary.windows[i]}] = {
            own.records, own.unlocked, summary.bad[i],
            own.first,   own.last,     is_gap ? own.longest_step : Duration()};
      }
    }
    query.after = page.next;
  }
  return all;
}

ByWindow from_records(Rig& rig, const SummaryQuery& query) {
  ByWindow all;
  RangeQuery range{.from = query.from, .to = query.to, .sensors = query.sensors};
  Records page;
  for (bool more = true; more; more = range.after.has_value()) {
    const auto answer = std::get<RangeAnswer>(rig.ask(range).value().body);
    EXPECT_TRUE(decode_records(answer.records.span(), page));
    for (std::size_t row = 0; row < page.size(); ++row) {
      const Instant stamp = page.stamp[row];
      auto& [records, unlocked, bad, first, last, gap] =
          all[{page.sensor[row], query.window_of(stamp)}];
      if (records++ == 0) first = last = stamp;
      unlocked += (page.flags[row] & flag::unlocked) != 0 ? 1 : 0;
      bad += (page.flags[row] & flag::bad_data) != 0 ? 1 : 0;
      if (stamp - last > step_max_for(query.steps, page.sensor[row]))
        gap = std::max(gap, stamp - last);
      last = stamp;
    }
    range.after = answer.next;
  }
  return all;
}

// It leaves out the sensor that changes its channels, which no summary takes.
SummaryQuery of_plain_history(Rig& rig) {
  return {.from = plain::start,
          .to = rig->base(),
          .sensors = std::vector{SensorId{0}, SensorId{3}, plain::busy, plain::quiet},
          .steps = {{SensorId{}, 1ns}}};
}

TEST(WindowCounts, AreThoseOfTheRecordsInAnyTraffic) {
  std::uint64_t unlocked = 0;
  std::size_t gaps = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Traffic traffic(seed, DatasetKind::live);
    traffic.with_channel_plans = traffic.with_unlocked = true;
    Rig rig;
    rig.configure(traffic.config);
    for (int step = 0; step < 30; ++step) {
      traffic.grow(10);
      traffic.feed(rig);
    }
    ASSERT_GT(rig->base(), Traffic::start + 50ms);
    for (int round = 0; round < 20; ++round) {
      SummaryQuery query{.points = static_cast<std::uint32_t>(1 + traffic.below(4)),
                         .sensors = traffic.any_selection()};
      std::tie(query.from, query.to) = std::minmax({traffic.any_instant(), traffic.any_instant()});
      query.steps = {{SensorId{}, 100us * (1 << traffic.below(8))}};
      // The traffic has sensors that change their channels, which no summary takes.
      if (query.to > rig->settled() || !rig.ask(query)) continue;
      const ByWindow truth = from_records(rig, query);
      ASSERT_EQ(as_given(rig, query), truth) << "seed " << seed;
      for (const auto& [window, figures] : truth) {
        unlocked += std::get<1>(figures);
        gaps += std::get<Duration>(figures) > Duration() ? 1 : 0;
      }
    }
  }
  EXPECT_GT(unlocked, 100);
  EXPECT_GT(gaps, 100);
}

TEST(WindowCounts, ComeFromTheIndexes) {
  HistoryShape shape = HistoryShape::tiny();
  shape.log_bytes = shape.block_bytes = 256 << 10;
  shape.slice_records = 1000;
  Rig rig({}, shape);
  plain::feed(rig, 2400);
  SummaryQuery query = of_plain_history(rig);
  const auto bytes_read = [&] {
    const std::uint64_t before = rig.disk.bytes_read();
    as_given(rig, query);
    return rig.disk.bytes_read() - before;
  };
  const std::uint64_t counting = bytes_read();
  EXPECT_EQ(as_given(rig, query), from_records(rig, query));
  query.points = 64;  // Every block is cut, and so is read.
  EXPECT_LT(2 * counting, bytes_read());
}

TEST(WindowCounts, ComeFromTheRecordsBeneathAnEarlierIndex) {
  Rig rig;
  plain::restore(rig, "with-coverage");
  plain::feed(rig, 600);
  const SummaryQuery query = of_plain_history(rig);
  const ByWindow truth = from_records(rig, query);
  EXPECT_FALSE(truth.empty());
  EXPECT_EQ(as_given(rig, query), truth);
}

}  // namespace
}  // namespace freezeframe::storage
