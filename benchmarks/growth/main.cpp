// Whether a replica's memory, start and work grow with its history. Each second of a few records
// makes two blocks and a file of the late log, so that minutes give a long history's count of
// files.
//
//   growth-bench FOLDER SECONDS [SENSORS [FEATURE_LEVEL]]
//
// It starts the replica in FOLDER, and goes on to that count. So run it with rising counts.
#include <sys/resource.h>

#include <fstream>

#include "readings.h"
#include "wire/records_encoding.h"

// They would take nearly all the time, and it does not depend on the history.
extern "C" int fsync(int /*file*/) { return 0; }
extern "C" int fdatasync(int /*file*/) { return 0; }

namespace freezeframe::storage_bench {
namespace {

constexpr Instant start = Readings::start;
constexpr std::uint64_t seconds_timed = 512;

struct Spent {
  double cpu_ms = 0;
  double read_kb = 0;
  double peak_mb = 0;

  static Spent so_far() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    std::string label;
    double bytes = 0;
    std::ifstream("/proc/self/io") >> label >> bytes;
    return {static_cast<double>(std::clock()) * 1e3 / CLOCKS_PER_SEC, bytes / 1e3,
            static_cast<double>(usage.ru_maxrss) / 1e3};
  }
};

void report(std::string_view what, std::uint64_t times, const std::function<void()>& work) {
  const Spent before = Spent::so_far();
  for (std::uint64_t done = 0; done < times; ++done) work();
  const Spent after = Spent::so_far();
  const auto count = static_cast<double>(times);
  fmt::print("  {:<24} {:9.3f} ms of CPU {:10.1f} kB read {:7.1f} MB at the peak\n", what,
             (after.cpu_ms - before.cpu_ms) / count, (after.read_kb - before.read_kb) / count,
             after.peak_mb);
}

class Growth {
 public:
  Growth(const std::string& folder, std::uint32_t sensors, FeatureLevel level) : sensors_(sensors) {
    const HistoryShape shape{.log_bytes = 1,
                             .block_bytes = 1,
                             .block_bytes_max = 1,
                             .late_file_weight = 1,
                             .scrub_rest = 24h};
    report("the start, and 3 seconds", 1, [&] {
      replica_.emplace(folder, Settings(), shape, true);
      (*replica_)->configure({.revisions_from = beginning_of_time, .level = level});
      for (int second = 0; second < 3; ++second) take_a_second();
    });
  }

  std::uint64_t seconds() const { return (*replica_)->held(LoneReplica::stream).count; }

  // One sensor is on time, and each of the others has a late record.
  void take_a_second() {
    const std::uint64_t number = seconds() + 1;
    BatchContent content{.reasons = std::vector(sensors_ - 1, Verdict::late)};
    for (std::uint32_t id = 0; id < sensors_; ++id) {
      const auto floats = Readings::values(id, number);
      const ByteSpan values(reinterpret_cast<const std::uint8_t*>(&floats), sizeof floats);
      (id == 0 ? content.saved : content.rejected)
          .push_back({{SensorId{id}, 1, number}, {end_of(number) - 50ms}, {}, 0, &layout_, values});
    }
    replica_->take(encode_batch(LoneReplica::stream, number, end_of(number), content));
    if (number > 2) replica_->await_base(end_of(number - 2));
  }

  void check_a_picture_with_late_records() {
    const std::uint64_t number = 1 + random_() % (seconds() - 2);
    const QueryAnswer answer =
        replica_->ask(PictureQuery{.at = end_of(number), .revision = end_of(seconds() - 1)});
    Records rows;
    CHECK(decode_records(std::get<PictureAnswer>(answer.body).records.span(), rows) &&
              std::ranges::count(rows.seq, number) == sensors_,
          "a picture is wrong");
  }

 private:
  static Instant end_of(std::uint64_t number) {
    return start + 1s * static_cast<std::int64_t>(number);
  }

  const std::uint32_t sensors_;
  const Layout layout_ = Layout(Readings::channels, field_of(ChannelType::float32));
  std::mt19937_64 random_{1};
  std::optional<LoneReplica> replica_;
};

int run(std::span<char*> words) {
  if (words.size() < 3) {
    fmt::print(stderr, "usage: growth-bench FOLDER SECONDS [SENSORS [FEATURE_LEVEL]]\n");
    return 2;
  }
  const std::filesystem::path folder = words[1];
  Growth growth(folder, words.size() > 3 ? std::stoul(words[3]) : 400,
                words.size() > 4 ? static_cast<FeatureLevel>(std::stoi(words[4])) : own_level);
  const std::uint64_t first = growth.seconds();
  report("each second after that", seconds_timed, [&] { growth.take_a_second(); });
  report("a late-view picture", 200, [&] { growth.check_a_picture_with_late_records(); });
  fmt::print("That was at {} seconds, with a base of {} bytes.\n", first,
             std::filesystem::file_size(folder / "group/base"));
  std::fflush(stdout);
  while (growth.seconds() < std::stoull(words[2])) growth.take_a_second();
  return 0;
}

}  // namespace
}  // namespace freezeframe::storage_bench

int main(int count, char** words) {
  return freezeframe::storage_bench::run({words, static_cast<std::size_t>(count)});
}
