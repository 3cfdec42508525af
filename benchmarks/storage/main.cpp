// Times one replica's storage alone, checking every answer. docs/benchmarks.md says how to run it.
#include <fmt/core.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "history/blocks/planes.h"
#include "history/blocks/run.h"
#include "readings.h"
#include "real_files.h"
#include "rewriting.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage_bench {
namespace {

struct Options {
  std::filesystem::path folder;
  std::uint32_t sensors = 400;
  std::uint64_t seconds = 30;
  std::size_t replicas = 10;
  std::uint32_t spread_ms = 0;
  std::uint64_t period_ms = 1;
  std::uint32_t page = page_records_max;
  bool phases = false;
  bool keep_log = false;
  bool keep = false;
  std::string only;
  HistoryShape shape;
};

double in_us(Duration time) { return static_cast<double>(time.count()) / 1e3; }

void report(std::string_view what, std::vector<Duration> times) {
  std::ranges::sort(times);
  const Duration mean = std::reduce(times.begin(), times.end()) / std::ssize(times);
  fmt::print(
      "{:<30} mean {:>9.1f} us   p50 {:>9.1f} us   p99 {:>9.1f} us   max {:>9.1f} us   ({} runs)\n",
      what, in_us(mean), in_us(times[times.size() / 2]), in_us(times[times.size() * 99 / 100]),
      in_us(times.back()), times.size());
}

// Each sensor has six channels, and one record a second, which fills every rollup of a second.
void rollups(const Options& options) {
  constexpr Instant first{std::chrono::days(20'000)};
  constexpr std::uint32_t points = 1000;
  LoneReplica replica(options.folder, {.retention = 1s, .rollup = 1s}, options.shape);
  const Layout layout(6, field_of(ChannelType::float32));
  const auto value_in = [](std::uint64_t second) {
    return 1000.25F + static_cast<float>(second % 4099);
  };
  const Instant last = first + 1s * static_cast<std::int64_t>(options.seconds / points * points);
  for (std::int64_t minute = 0; replica->horizon() < last; ++minute) {
    BatchContent content;
    for (std::uint32_t sensor = 0; sensor < options.sensors; ++sensor) {
      for (std::int64_t second = 60 * minute + 1; second <= 60 * minute + 60; ++second) {
        Bytes values;
        while (values.size() < size_of(layout)) codec::Writer(values).put(value_in(second));
        const Key key{SensorId{sensor}, 0, static_cast<std::uint64_t>(second)};
        content.saved.push_back({key, {first + 1s * second}, {}, 0, &layout, values});
      }
    }
    replica.take(
        encode_batch(LoneReplica::stream, minute + 1, first + 1min * (minute + 1), content));
  }
  fmt::print("{} MB of files\n", replica.bytes_in("history") >> 20);
  const std::uint64_t window = options.seconds / points;
  for (const bool cold : {false, true}) {
    std::vector<Duration> times;
    QueryAnswer answer;
    while (times.size() < 3) {
      if (cold) replica.make_cold();
      times.push_back(timed([&] {
        answer = replica.ask(SummaryQuery{first, last, points, std::vector{SensorId{}}});
      }));
    }
    const std::vector<Aggregate>& cells = std::get<SummaryAnswer>(answer.body).sensors.at(0).cells;
    for (std::uint64_t point = 0; point < points; ++point) {
      double sum = 0;
      for (std::uint64_t second = 1; second <= window; ++second)
        sum += value_in(point * window + second);
      CHECK(cells.at(point * layout.size()).mean() == sum / static_cast<double>(window),
            "a mean is wrong");
    }
    report(cold ? "1,000 windows, cold" : "1,000 windows, warm", times);
  }
}

void report_memory() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM") || line.starts_with("VmRSS")) fmt::print("{}\n", line);
  }
}

Duration time_picture(LoneReplica& replica, const Readings& readings, Instant at) {
  QueryAnswer answer;
  const Duration time = timed([&] { answer = replica.ask(PictureQuery{at}); });
  Records picture;
  CHECK(decode_records(std::get<PictureAnswer>(answer.body).records.span(), picture), "no table");
  CHECK(picture.size() == readings.sensors(), "a sensor is missing");
  for (std::uint32_t row = 0; row < picture.size(); ++row) {
    CHECK(picture.seq[row] == readings.count_by(row, at), "not the latest record");
  }
  readings.check(picture);
  return time;
}

Duration time_digest(LoneReplica& replica, const Readings& readings, Instant at) {
  QueryAnswer answer;
  const Duration time = timed([&] { answer = replica.ask(DigestQuery{at}); });
  std::uint64_t records = 0;
  for (std::uint32_t id = 0; id < readings.sensors(); ++id) records += readings.count_by(id, at);
  CHECK(std::get<DigestSum>(answer.body).records == records, "a wrong digest");
  return time;
}

// Only the replica's work is timed. Each page is checked, and then given to `take`.
template <class Take>
Duration time_pages(LoneReplica& replica, const Readings& readings, RangeQuery query, Take take) {
  Duration time{};
  Records page;
  for (bool more = true; more; more = query.after.has_value()) {
    QueryAnswer answer;
    time += timed([&] { answer = replica.ask(query); });
    CHECK(decode_records(std::get<RangeAnswer>(answer.body).records.span(), page), "no table");
    readings.check(page);
    take(page);
    query.after = std::get<RangeAnswer>(answer.body).next;
  }
  return time;
}

Duration time_range(LoneReplica& replica, const Readings& readings, const RangeQuery& query) {
  const std::uint64_t sensors = query.sensors ? query.sensors->size() : readings.sensors();
  std::uint64_t expected = sensors * ((query.to - query.from) / 1ms);
  const Duration time =
      time_pages(replica, readings, query, [&](const Records& page) { expected -= page.size(); });
  CHECK(expected == 0, "a range has too many records, or too few");
  return time;
}

void check_summary(const Readings& readings, const SummaryQuery& query,
                   const SensorSummary& summary) {
  const std::uint32_t sensor = raw(summary.sensor);
  CHECK(summary.windows.size() == query.points, "a window is missing");
  for (std::uint32_t window = 0; window < query.points; ++window) {
    const std::uint64_t first = readings.count_by(sensor, query.edge(window)) + 1;
    const std::uint64_t last = readings.count_by(sensor, query.edge(window + 1));
    double sum = 0;  // Exact, for so few floats of one size.
    for (auto number = first; number <= last; ++number) sum += Readings::values(sensor, number)[0];
    const Aggregate& cell = summary.cells[window * Readings::channels];
    CHECK(cell.count == last + 1 - first && cell.mean() == sum / cell.count, "a wrong summary");
  }
}

Duration time_summary(LoneReplica& replica, const Readings& readings, SummaryQuery query) {
  Duration time{};
  std::size_t missing = query.sensors ? query.sensors->size() : readings.sensors();
  for (bool more = true; more; more = query.after.has_value()) {
    QueryAnswer answer;
    time += timed([&] { answer = replica.ask(query); });
    const auto& page = std::get<SummaryAnswer>(answer.body);
    for (const SensorSummary& summary : page.sensors) check_summary(readings, query, summary);
    missing -= page.sensors.size();
    query.after = page.next;
  }
  CHECK(missing == 0, "a sensor is missing");
  return time;
}

Duration time_events(LoneReplica& replica, const Readings& readings, Instant end) {
  const std::vector<Threshold> low{
      {1, sizeof(float), ChannelType::float32, Threshold::Comparison::below, 100}};
  RangeQuery query{.from = Readings::start,
                   .to = end,
                   .sensors = std::vector<SensorId>(),
                   .records_max = page_records_max,
                   .channels = {{.thresholds = low}}};
  for (std::uint32_t id = 0; id < readings.sensors(); ++id) query.sensors->push_back(SensorId{id});
  std::vector states(readings.sensors(), ThresholdStates(low));
  std::int64_t expected = 0;
  for (std::uint32_t id = 7; id < readings.sensors(); id += 100) {
    for (std::uint64_t number = 2; number <= readings.count_by(id, end); ++number) {
      expected += Readings::sags(id, number) != Readings::sags(id, number - 1) ? 1 : 0;
    }
  }
  const Duration time = time_pages(replica, readings, query, [&](const Records& page) {
    for (std::size_t row = 0; row < page.size(); ++row) {
      const std::uint32_t id = raw(page.sensor[row]);
      states[id].take(page, row, [&](std::size_t, std::optional<bool> before, double) {
        if (!before) return;
        CHECK(Readings::sags(id, page.seq[row] - 1) == *before, "an event is given late");
        --expected;
      });
    }
  });
  CHECK(expected == 0, "there are too many events, or too few");
  return time;
}

// Replicas take turns, as they do on a crowded core, so each finds the caches cold.
void live(const Options& options) {
  Settings settings;
  settings.retention = 2s;
  std::deque<LoneReplica> replicas;
  for (std::size_t i = 0; i < options.replicas; ++i) {
    replicas.emplace_back(options.folder / std::to_string(i), settings, options.shape);
  }
  Readings readings(options.sensors, !options.phases, options.spread_ms);
  std::map<std::string, std::vector<Duration>> times;
  for (std::uint64_t number = 1; number <= options.seconds * 1000 / options.period_ms; ++number) {
    const Batch batch = readings.batch(number, options.period_ms);
    const bool warming_up = batch.seal < Readings::start + 3s;  // Until segments are recycled.
    for (LoneReplica& replica : replicas) {
      Batch received = batch;
      received.body = SharedBytes(batch.body.span());
      replica.take(received);
      const Duration time = std::exchange(replica.live_time, {});
      if (warming_up) {
        replica.upkeep_time = {};
        continue;
      }
      times["each batch, with its write"].push_back(time);
      for (const Duration age : {0ms, 5ms, 1000ms}) {
        if (number % 100 != static_cast<std::uint64_t>(age / 1ms % 97)) continue;
        times[fmt::format("picture {} ms back", age / 1ms)].push_back(
            time_picture(replica, readings, batch.seal - age));
      }
    }
  }
  for (const auto& [what, list] : times) report(what, list);
  fmt::print("other lanes {:.2f} us a millisecond; {} MB stored\n",
             in_us(replicas[0].upkeep_time) / (options.seconds - 3) / 1000,
             replicas[0].bytes_in("") >> 20);
  report_memory();
  replicas.clear();
  std::filesystem::remove(options.folder);
}

// What compressing each batch on the live path would gain, and cost.
void squeeze(const Options& options) {
  Readings readings(options.sensors, !options.phases, options.spread_ms);
  std::vector<Duration> packing;
  std::vector<Duration> expanding;
  double plain_bytes = 0;
  double packed_bytes = 0;
  BatchContent content;
  for (std::uint64_t number = 1; number <= 2000; ++number) {
    const Batch batch = readings.batch(number, options.period_ms);
    CHECK(decode_batch(batch, content), "no batch");
    const Records& records = content.saved;
    storage::RunColumns run{.layout = records.layouts.data(), .count = records.size()};
    run.set_values(records.values.data());
    Bytes packed;
    Bytes values;
    packing.push_back(
        timed([&] { packed = storage::compress_values(run.values, *run.layout, run.count); }));
    expanding.push_back(
        timed([&] { values = must(storage::expand_values(packed, *run.layout, run.count)); }));
    CHECK(values == run.values, "the values changed");
    plain_bytes += static_cast<double>(batch.body.size());
    packed_bytes += static_cast<double>(batch.body.size() - values.size() + packed.size());
  }
  report("compress", packing);
  report("expand", expanding);
  fmt::print("{:.2f} of the size\n", packed_bytes / plain_bytes);
}

void time_reads(LoneReplica& replica, const Readings& readings, const Options& options, bool cold) {
  const Duration span = 1s * static_cast<std::int64_t>(options.seconds);
  std::mt19937_64 random(std::random_device{}());
  const auto any_instant = [&] {
    return Readings::start + 2ms + Duration(random() % (span - 2ms).count());
  };
  const auto any_sensor = [&] { return std::vector{SensorId(random() % readings.sensors())}; };
  const auto measure = [&](std::string_view what, int runs, auto run) {
    const std::string name = fmt::format("{} {}", cold ? "cold" : "warm", what);
    if (name.find(options.only) == std::string::npos) return;
    // The same reads are made twice, since the kernel may have dropped what was only written.
    const std::mt19937_64 start = random;
    for (int i = 0; i < runs && !cold; ++i) run();
    random = start;
    std::vector<Duration> times;
    for (int i = 0; i < runs; ++i) {
      if (cold) replica.make_cold();
      times.push_back(run());
    }
    report(name, times);
  };
  const Instant end = Readings::start + span;
  measure("picture", cold ? 200 : 2000,
          [&] { return time_picture(replica, readings, any_instant()); });
  measure("digest", 100, [&] { return time_digest(replica, readings, any_instant()); });
  measure("all sensors over 1 s", 30, [&] {
    const Instant from = std::min(any_instant(), end - 1s);
    return time_range(replica, readings, {from, from + 1s, {}, {}, options.page});
  });
  measure("one sensor over all", 5, [&] {
    return time_range(replica, readings, {Readings::start, end, any_sensor(), {}, options.page});
  });
  measure("events of all sensors", 5, [&] { return time_events(replica, readings, end); });
  measure("summary of all", 5, [&] {
    return time_summary(replica, readings, {Readings::start, end, 1000, any_sensor()});
  });
  measure("every sensor's summary", 5, [&] {
    return time_summary(replica, readings, {Readings::start, end, 100});
  });
  measure("summary of any span", 50, [&] {
    // From a second to all, with each order of magnitude as likely.
    const double seconds = std::pow(options.seconds, std::uniform_real_distribution()(random));
    const Duration length = std::min(span, Duration(static_cast<std::int64_t>(seconds * 1e9)));
    const Instant from = Readings::start + Duration(random() % ((span - length).count() + 1));
    return time_summary(replica, readings, {from, from + length, 1000, any_sensor()});
  });
  measure("restart", 3, [&] { return timed([&] { replica.restart(); }); });
}

void past(Options options) {
  if (options.keep_log) options.shape.log_bytes = SIZE_MAX / 4;
  options.shape.scrub_rest = 24h;
  LoneReplica replica(options.folder, {}, options.shape, options.keep);
  Readings readings(options.sensors, !options.phases, options.spread_ms);
  const std::uint64_t batches = options.seconds * 1000 / options.period_ms;
  for (auto number = replica->held(LoneReplica::stream).count + 1; number <= batches; ++number) {
    replica.take(readings.batch(number, options.period_ms));
  }
  const auto records = static_cast<double>(options.seconds * 1000 * options.sensors);
  fmt::print("{:.0f} records in {} MB, {:.2f} bytes each; compactor {:.1f} ns each\n", records,
             replica.bytes_in("") >> 20, static_cast<double>(replica.bytes_in("")) / records,
             static_cast<double>(replica.upkeep_time.count()) / records);
  report_memory();
  for (const bool cold : {false, true}) time_reads(replica, readings, options, cold);
}

}  // namespace
}  // namespace freezeframe::storage_bench

int main(int argc, char** argv) {
  using namespace freezeframe::storage_bench;
  // As in a node.
  mallopt(M_MMAP_THRESHOLD, 8 << 20);
  mallopt(M_TRIM_THRESHOLD, 16 << 20);
  Options options;
  CLI::App app("Times one replica's storage");
  app.fallthrough()->require_subcommand(1);
  app.add_option("--dir", options.folder, "A new folder, deleted afterwards")->required();
  app.add_flag("--keep", options.keep, "With `past`: keep the folder, and use what is there");
  app.add_option("--only", options.only, "With `past` or `rewrite`: time what has this name");
  app.add_option("--sensors", options.sensors);
  app.add_option("--seconds", options.seconds, "Of history")->check(CLI::Range(4, 1 << 25));
  app.add_flag("--phases", options.phases, "Sensors do not report in step");
  app.add_option("--spread", options.spread_ms, "Milliseconds by which paths differ in delay");
  app.add_option("--band-bytes", options.shape.band_bytes);
  app.add_option("--page", options.page, "Records in a page of a range");
  app.add_option("--period", options.period_ms, "Milliseconds in a batch");
  std::vector<std::string> paths;
  app.add_subcommand("files", "The stored size of real recordings")
      ->callback([&] { compare_sizes(options.folder, paths); })
      ->add_option("paths", paths);
  app.add_subcommand("squeeze", "Compression of a live batch")->callback([&] { squeeze(options); });
  app.add_subcommand("rewrite", "The cost of rewriting a log into blocks")->callback([&] {
    time_rewriting(options.folder, std::chrono::milliseconds(options.period_ms), options.only);
  });
  app.add_subcommand("rollups", "One sensor's summary, once its records have expired")
      ->callback([&] { rollups(options); });
  app.add_subcommand("live", "The cost of a batch and of a recent picture")
      ->callback([&] { live(options); })
      ->add_option("--replicas", options.replicas);
  // `--keep-log` makes pictures 15 times faster. Off, as in the product, since records then take 28
  // bytes for 15 and one sensor's minute 580 ms for 14. Turn it on to compare the two layouts. See
  // journal/history-layout.md.
  app.add_subcommand("past", "Reads of history, its size, and a restart")
      ->callback([&] { past(options); })
      ->add_flag("--keep-log", options.keep_log, "Never rewrite the log into blocks");
  CLI11_PARSE(app, argc, argv);
}
