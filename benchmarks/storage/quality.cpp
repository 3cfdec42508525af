#include "quality.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "lone_replica.h"

namespace freezeframe::storage_bench {
namespace {

constexpr std::int64_t rate = 30;
constexpr std::size_t channels = 6;
constexpr std::int64_t seconds_in_a_batch = 4;
constexpr Instant first{std::chrono::days(20'000)};

// Every sensor has each flaw every few minutes, so that no file is free of them.
bool is_lost(std::int64_t sensor, std::int64_t report) { return (report + 77 * sensor) % 9001 < 2; }

std::uint32_t flags_of(std::int64_t sensor, std::int64_t report) {
  const std::int64_t turn = (report + 131 * sensor) % 20'011;
  return turn < 5 ? flag::bad_data : turn < 35 ? flag::unlocked : 0;
}

Instant stamp_of(std::int64_t report) { return first + Duration(report * 1'000'000'000 / rate); }

// The values hardly change, so that a day fits a small disk. The indexes are as large with any.
void fill(LoneReplica& replica, std::uint32_t sensors, std::int64_t seconds) {
  const Layout layout(channels, field_of(ChannelType::float32));
  BatchContent content;
  for (std::int64_t batch = 0; batch * seconds_in_a_batch < seconds; ++batch) {
    Bytes values;
    while (values.size() < size_of(layout))
      codec::Writer(values).put(static_cast<float>(60 + batch / 1000 % 7));
    const std::int64_t last = (batch + 1) * seconds_in_a_batch * rate;
    content.saved.clear();
    for (std::uint32_t sensor = 0; sensor < sensors; ++sensor) {
      for (std::int64_t report = last - seconds_in_a_batch * rate + 1; report <= last; ++report) {
        if (is_lost(sensor, report)) continue;
        const Key key{SensorId{sensor}, 0, static_cast<std::uint64_t>(report)};
        const Instant stamp = stamp_of(report);
        content.saved.push_back({key,
                                 {stamp},
                                 SensorTime(stamp.time_since_epoch()),
                                 flags_of(sensor, report),
                                 &layout,
                                 values});
      }
    }
    replica.take(encode_batch(LoneReplica::stream, batch + 1, stamp_of(last), content));
  }
}

void check(const SensorSummary& summary, const SummaryQuery& query) {
  const std::int64_t sensor = raw(summary.sensor);
  CHECK(summary.counts.size() == query.points, "a window is missing");
  for (std::int64_t report = 1; const std::uint32_t window : summary.windows) {
    WindowCounts truth;
    std::uint64_t bad = 0;
    for (; stamp_of(report) <= query.edge(window + 1); ++report) {
      if (is_lost(sensor, report) || stamp_of(report) <= query.from) continue;
      bad += flags_of(sensor, report) == flag::bad_data ? 1 : 0;
      truth.merge({1, flags_of(sensor, report) == flag::unlocked ? 1U : 0U, stamp_of(report),
                   stamp_of(report)});
    }
    const WindowCounts& given = summary.counts[window];
    CHECK(given.records == truth.records && given.unlocked == truth.unlocked &&
              summary.bad[window] == bad && given.longest_step == truth.longest_step,
          "a count is wrong");
  }
}

}  // namespace

void time_quality(const std::filesystem::path& folder, std::uint32_t sensors, std::uint64_t seconds,
                  const HistoryShape& shape, bool keep) {
  constexpr std::uint32_t checked_every = 97;
  const bool is_filled = keep && std::filesystem::exists(folder);
  LoneReplica replica(folder, {}, shape, keep);
  const Instant last = first + 1s * static_cast<std::int64_t>(seconds);
  if (is_filled) {
    replica->deliver(LoneReplica::stream, replica->held(LoneReplica::stream).count);
    replica->settle(replica->held(LoneReplica::stream).seal);
  } else {
    fill(replica, sensors, static_cast<std::int64_t>(seconds));
  }
  fmt::print("{} MB of files\n", replica.bytes_in("history") >> 20);
  for (const std::uint32_t points : {1, 24}) {
    SummaryQuery query{.from = first + 1500ms, .to = last, .points = points, .steps = {{{}, 50ms}}};
    for (const bool cold : {true, false, false, false}) {
      if (cold) replica.make_cold();
      std::vector<SensorSummary> all;
      const Duration time = timed([&] {
        do {
          auto page = std::get<SummaryAnswer>(replica.ask(query).body);
          std::ranges::move(page.sensors, std::back_inserter(all));
          query.after = page.next;
        } while (query.after);
      });
      CHECK(all.size() == sensors, "a sensor is missing");
      for (std::uint32_t i = 0; cold && i < sensors; i += checked_every) check(all[i], query);
      fmt::print("{:>2} windows, {}: {} ms\n", points, cold ? "cold" : "warm", time / 1ms);
    }
  }
}

}  // namespace freezeframe::storage_bench
