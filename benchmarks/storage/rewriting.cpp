#include "rewriting.h"

#include <fmt/core.h>

#include <cmath>
#include <ctime>
#include <random>

#include "base/check.h"
#include "history/blocks/block_writer.h"
#include "runtime/files/data_folder.h"

namespace freezeframe::storage_bench {
namespace {

using namespace storage;

constexpr Instant first_stamp{1'800'000'000s};
constexpr std::size_t records_wanted = 4'000'000;
constexpr int rounds = 7;

// Sensors that are alike.
struct Kind {
  std::uint32_t count = 0;
  double rate = 1000;
  std::size_t channels = 6;
  ChannelType type = ChannelType::float32;
  bool in_step = true;
  double loss = 0;
  Duration jitter{};      // Of stamps.
  Duration overtaking{};  // Arrivals are delayed by up to this.
  bool smooth = false;    // Slow curves and turning angles, in place of noise.
};

struct Traffic {
  std::string_view name;
  std::vector<Kind> kinds;
};

std::vector<Traffic> all_traffic() {
  return {
      {"fleet",
       {{.count = 300, .loss = 0.001},
        {.count = 15, .rate = 4000, .channels = 8},
        {.count = 38, .channels = 4, .in_step = false},
        {.count = 30, .rate = 50, .channels = 20},
        {.count = 16, .rate = 0.2, .channels = 1, .in_step = false}}},
      {"smooth", {{.count = 400, .smooth = true}}},
      {"rounded stamps", {{.count = 330, .rate = 1200}}},
      {"jittered stamps", {{.count = 400, .in_step = false, .jitter = 200us}}},
      {"overtaken", {{.count = 100, .rate = 4000, .channels = 8, .overtaking = 300us}}},
      {"reordered", {{.count = 400, .overtaking = 30ms}}},
      {"sampled values", {{.count = 80, .rate = 4800, .channels = 8, .type = ChannelType::int32}}},
      {"slow sensors", {{.count = 8000, .rate = 50, .in_step = false}}}};
}

class Sensor {
 public:
  Sensor(SensorId id, const Kind& kind, std::mt19937_64& random)
      : id_(id),
        kind_(kind),
        random_(random),
        layout_(kind.channels, field_of(kind.type)),
        phase_(kind.in_step ? 0 : chance()) {}

  // Adds its records to the batches in which they arrive.
  void report(Duration span, Duration period, std::vector<BatchContent>& batches) {
    for (std::uint64_t seq = 1;; ++seq) {
      const double seconds = (static_cast<double>(seq) - phase_) / kind_.rate;
      const Duration time = Duration(std::llround(seconds * 1e9)) + some_of(kind_.jitter);
      const Duration arrival = time + some_of(kind_.overtaking);
      if (arrival >= span) return;
      if (chance() < kind_.loss) continue;
      const Instant stamp = first_stamp + time;
      set_values(seconds + raw(id_));
      batches[arrival / period].saved.push_back(
          {{id_, 1, seq}, {stamp}, SensorTime{stamp.time_since_epoch()}, 0, &layout_, values_});
    }
  }

 private:
  double chance() { return std::uniform_real_distribution()(random_); }
  Duration some_of(Duration most) { return std::chrono::duration_cast<Duration>(most * chance()); }

  void set_values(double seconds) {
    values_.clear();
    codec::Writer out(values_);
    for (std::size_t i = 0; i < kind_.channels; ++i) {
      const auto nth = static_cast<double>(i);
      if (kind_.type == ChannelType::int32) {
        out.put(static_cast<std::int32_t>(1e6 * std::sin(377 * seconds + nth) + 200 * chance()));
      } else if (!kind_.smooth) {
        out.put(static_cast<float>(128 + 16 * (i % 8) + 4 * chance()));
      } else if (i % 2 == 0) {
        out.put(static_cast<float>(7000 + 90 * std::sin(3 * seconds + nth) + 0.05 * chance()));
      } else {
        out.put(static_cast<float>(std::remainder(0.3 * seconds + nth + 1e-5 * chance(), 6.283)));
      }
    }
  }

  SensorId id_;
  const Kind& kind_;
  std::mt19937_64& random_;
  Layout layout_;
  double phase_;
  Bytes values_;
};

struct LogOfTraffic {
  std::vector<BatchRef> batches;
  std::vector<std::shared_ptr<const Batch>> kept;  // As on a busy replica.
  DigestSum digest;
};

LogOfTraffic write_log(Disk& disk, const Traffic& traffic, Duration period) {
  double rate = 0;
  for (const Kind& kind : traffic.kinds) rate += kind.count * kind.rate;
  std::vector<BatchContent> contents(Duration(std::llround(1e9 * records_wanted / rate)) / period);
  std::mt19937_64 random(1);  // NOLINT(cert-msc*)
  std::uint32_t id = 0;
  for (const Kind& kind : traffic.kinds) {
    for (std::uint32_t i = 0; i < kind.count; ++i)
      Sensor(SensorId{id++}, kind, random).report(period * std::ssize(contents), period, contents);
  }
  const auto segment = std::make_shared<Segment>("log", disk.create("log").value());
  LogOfTraffic log;
  std::uint32_t offset = 0;
  for (BatchContent& content : contents) {
    const std::uint64_t number = log.batches.size() + 1;
    const Batch batch = encode_batch(StreamId{1}, number, first_stamp, std::exchange(content, {}));
    const auto view = BatchView::of(batch).value();
    log.digest += digest_of(*view, beginning_of_time, end_of_time);
    Bytes bytes;
    const SharedBytes body = frame_entry(entry_for(*view), number, 0, offset, bytes);
    bytes.insert(bytes.end(), body.span().begin(), body.span().end());
    CHECK(segment->file->write(offset, bytes), "the log cannot be written");
    const auto size = static_cast<std::uint32_t>(bytes.size());
    log.batches.push_back({.stamps = {batch.least, batch.greatest},
                           .checksum = batch.checksum,
                           .place = {segment, number, std::exchange(offset, offset + size), size},
                           .kept = log.kept.emplace_back(std::make_shared<Batch>(batch)),
                           .checked = true});
  }
  return log;
}

double cpu_ns() {
  timespec now{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return static_cast<double>(now.tv_sec) * 1e9 + static_cast<double>(now.tv_nsec);
}

// All its blocks, and then an index over them.
std::vector<FileRef> rewrite(Tree& tree, const std::vector<BatchRef>& batches) {
  Checkpoint checkpoint;
  FileCache<BlockTotals> totals;
  std::vector<FileRef> files;
  BatchReader reader;
  for (auto next = batches.begin(); next != batches.end();) {
    HistoryShape shape = HistoryShape().fitted_to(checkpoint.latest.rows());
    shape.format = BlockFormat::second;
    for (std::size_t weight = 0; next != batches.end() && weight < shape.block_bytes; ++next)
      weight += next->weight();
    BlockWriter block(shape, checkpoint);
    const Instant to = next == batches.end() ? end_of_time : next->stamps.least;
    CHECK(block.add_saved(to, batches, reader), "the log cannot be read");
    files.push_back(block.save(tree.folder()).value());
    totals.add(files.back().name, block.take_totals());
  }
  files.push_back(write_index(tree, files, HistoryShape().slice_records, &totals).value());
  return files;
}

DigestSum decode(const Folder& folder, std::span<const FileRef> blocks) {
  DigestSum digest;
  for (const FileRef& ref : blocks) {
    TreeFile file = TreeFile::open(folder, ref).value();
    const auto add = [&](const Records& records) {
      digest += digest_of(records, ref.from, ref.to);
      return true;
    };
    CHECK(Block(file).scan(ref.from, ref.to, {}, add), "a block cannot be read");
  }
  return digest;
}

void time_one(Disk& disk, const Traffic& traffic, Duration period) {
  const LogOfTraffic log = write_log(disk, traffic, period);
  const auto records = static_cast<double>(log.digest.records);
  Tree tree{{&disk, "."}, std::make_shared<Base>()};
  std::vector<double> times;
  std::vector<FileRef> files;
  while (times.size() < rounds) {
    const double start = cpu_ns();
    for (const FileRef& ref : files) std::ignore = disk.remove(file_name(ref.name));
    files = rewrite(tree, log.batches);
    times.push_back((cpu_ns() - start) / records);
  }
  CHECK(decode(tree.folder(), std::span(files).first(files.size() - 1)) == log.digest,
        "the blocks have other records than the log");
  double bytes = 0;
  for (const FileRef& ref : files) {
    bytes += static_cast<double>(ref.size);
    std::ignore = disk.remove(file_name(ref.name));
  }
  std::ranges::sort(times);
  fmt::print("{:<16} {:6.1f} ns of CPU a record ({:.1f} to {:.1f}), {:5.2f} bytes, index {}\n",
             traffic.name, times[rounds / 2], times.front(), times.back(), bytes / records,
             file_name(files.back().name));
}

}  // namespace

void time_rewriting(const std::filesystem::path& folder, Duration period, std::string_view only) {
  CHECK(!std::filesystem::exists(folder), "the folder must be new");
  const auto disk = open_disk(folder).value();
  for (const Traffic& traffic : all_traffic()) {
    if (traffic.name.find(only) != std::string_view::npos) time_one(*disk, traffic, period);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace freezeframe::storage_bench
