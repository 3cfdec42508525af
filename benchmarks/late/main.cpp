// How fast a running cluster takes in late records, and what pictures with them then cost.
//
//   freezeframe simulate scenarios/tidewater.toml --groups 1 --seconds 20
//   late-bench "$FREEZEFRAME_CLUSTER" SENSORS SECONDS
//
// The first SENSORS each get 1,000 late records a second, for the SECONDS up to their last saved
// record. Every answer is checked.
#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/check.h"
#include "base/fail.h"
#include "freezeframe/reader.h"
#include "import/amend.h"
#include "runtime/clock.h"

namespace freezeframe {
namespace {

constexpr int pictures = 2000;
constexpr Duration period = 1ms;

// The rows' times lie between those of the saved records.
formats::Recording recording_of(const Sensor& sensor, Instant last, std::size_t rows) {
  formats::Recording recording{{sensor.name, sensor.schema->channels}};
  const std::size_t size = recording.row_size();
  recording.values.resize(rows * size);
  std::minstd_rand random(raw(sensor.id) + 1);
  for (std::size_t row = 0; row < rows; ++row) {
    const Instant time = last - period / 2 - period * static_cast<std::int64_t>(rows - 1 - row);
    recording.times.emplace_back(time.time_since_epoch());
    for (std::size_t at = 0; at + 4 <= size; at += 4) {
      store(&recording.values[row * size + at], 100 + static_cast<float>(random() % 4096) / 4096);
    }
  }
  return recording;
}

double micros_at(std::vector<Duration>& times, double share) {
  std::ranges::sort(times);
  const auto place = static_cast<std::size_t>(share * static_cast<double>(times.size() - 1));
  return std::chrono::duration<double, std::micro>(times[place]).count();
}

// In turn, so that both meet the same noise and the same caches. Each instant follows a late row.
Result<> time_pictures(Reader& reader, Instant last, Duration span, std::size_t amended) {
  std::mt19937_64 random(std::random_device{}());
  const ReadOptions newest{.wait = 10s, .with_late = true};
  const std::array<std::pair<const char*, ReadOptions>, 3> kinds{
      {{"final", {}},
       {"at a revision", TRY(reader.with_revision(last, newest))},
       {"newest", newest}}};
  std::array<std::vector<Duration>, kinds.size()> times;
  for (int round = 0; round < pictures; ++round) {
    for (std::size_t kind = 0; kind < kinds.size(); ++kind) {
      const Instant at =
          last - period / 4 - period * static_cast<std::int64_t>(random() % (span / period));
      const Uptime began = steady_now();
      const Picture picture = TRY(reader.at(at, kinds.at(kind).second));
      times.at(kind).push_back(steady_now() - began);
      std::size_t late = 0;
      for (std::size_t row = 0; row < picture.records->size(); ++row) {
        const Record record = (*picture.records)[row];
        if ((record.flags & flag::late) != 0 && record.stamp.instant == at - period / 4) ++late;
      }
      CHECK(late == (kind == 0 ? 0 : amended), "a picture has the wrong late records");
    }
  }
  for (std::size_t kind = 0; kind < kinds.size(); ++kind) {
    const double median = micros_at(times.at(kind), 0.5);
    fmt::print("{:>14}: median {:5.0f} us, p99 {:5.0f} us, {:.2f} times the final one\n",
               kinds.at(kind).first, median, micros_at(times.at(kind), 0.99),
               median / micros_at(times[0], 0.5));
  }
  return {};
}

Result<> run(const std::string& cluster, std::size_t sensors, std::size_t seconds) {
  const auto reader = TRY(Reader::connect(cluster));
  const auto dataset = reader->dataset();
  const Picture end = TRY(reader->at(TRY(reader->stable())));
  if (end.records->size() < sensors) return fail(ErrorCode::usage, "run `simulate` first");
  const Instant last = std::ranges::min(end.records->stamp);
  std::vector<ImportSource> sources;
  sources.reserve(sensors);
  for (std::size_t i = 0; i < sensors; ++i) {
    sources.emplace_back([&, i] {
      const Sensor& sensor = *dataset->find(end.records->sensor[i]);
      return formats::Contents{{recording_of(sensor, last, seconds * (1s / period))}};
    });
  }
  std::optional<Uptime> began;
  const auto note_start = [&](auto...) { began = began.value_or(steady_now()); };
  const ImportReport report =
      TRY(amend_dataset(cluster, sources, {.dataset = "live", .on_progress = note_start}));
  const std::chrono::duration<double> took = steady_now() - began.value_or(long_ago);
  const auto logged = static_cast<double>(report.rows - report.already_saved);
  fmt::print("logged {:.1f} M records at {:.1f} M a second\n", logged / 1e6,
             logged / took.count() / 1e6);
  if (began) std::this_thread::sleep_for(took / 2);  // For the nodes to rewrite their logs.
  return time_pictures(*reader, last, std::min<Duration>(1s * seconds, 15s), sensors);
}

}  // namespace
}  // namespace freezeframe

int main(int count, char** arguments) {
  if (count != 4) return fmt::print(stderr, "usage: late-bench CLUSTER SENSORS SECONDS\n"), 2;
  const auto done =
      freezeframe::run(arguments[1], std::stoul(arguments[2]), std::stoul(arguments[3]));
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
