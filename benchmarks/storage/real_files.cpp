#include "real_files.h"

#include <fmt/core.h>
#include <zstd.h>

#include <algorithm>

#include "formats/files.h"
#include "lone_replica.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage_bench {
namespace {

constexpr std::size_t batch_records = 400;

Records records_of(std::vector<formats::Recording> recordings) {
  Records records;
  for (std::uint32_t id = 0; id < recordings.size(); ++id) {
    formats::Recording& recording = recordings[id];
    formats::sort_by_time(recording);
    const Layout layout = layout_of(recording.sensor.channels);
    for (std::size_t row = 0, size = size_of(layout); row < recording.size(); ++row) {
      records.push_back({{SensorId{id}, 0, row},
                         {Instant{recording.times[row].time_since_epoch()}, 0},
                         recording.times[row],
                         recording.flags.empty() ? 0 : recording.flags[row],
                         &layout,
                         ByteSpan(recording.values).subspan(row * size, size)});
    }
  }
  return records;
}

// Appends each value's difference from the one before: all the first bytes, then all the second.
void put_planes(Bytes& out, const std::uint8_t* first, std::size_t size, std::size_t stride,
                std::size_t count) {
  out.resize(out.size() + size * count);
  std::uint8_t* planes = out.data() + out.size() - size * count;
  for (std::uint64_t row = 0, previous = 0; row < count; ++row) {
    std::uint64_t value = 0;
    std::memcpy(&value, first + row * stride, std::min(size, sizeof value));
    const std::uint64_t delta = value - std::exchange(previous, value);
    for (std::size_t byte = 0; byte < std::min(size, sizeof value); ++byte) {
      planes[byte * count + row] = delta >> 8 * byte;
    }
  }
}

// Delta, byte shuffle and zstd over each sensor's whole columns, with no index and no checksum.
std::size_t recipe_size(const Records& records) {
  Bytes planes;
  for (std::size_t first = 0, count = 0; first < records.size(); first += count) {
    count = std::ranges::count(records.sensor, records.sensor[first]);
    put_planes(planes, reinterpret_cast<const std::uint8_t*>(&records.time[first]), 8, 8, count);
    put_planes(planes, reinterpret_cast<const std::uint8_t*>(&records.flags[first]), 4, 4, count);
    const ByteSpan values = records.values_of(first);
    const std::uint8_t* channel = values.data();
    for (const Field& field : *records[first].layout) {
      put_planes(planes, channel, field.size, values.size(), count);
      channel += field.size;
    }
  }
  Bytes out(ZSTD_compressBound(planes.size()));
  return ZSTD_compress(out.data(), out.size(), planes.data(), planes.size(), ZSTD_CLEVEL_DEFAULT);
}

struct Reads {
  Duration picture;
  Duration range;
  std::uint64_t checksum = 0;
};

Reads time_reads(LoneReplica& replica, const Records& records) {
  constexpr int runs = 50;
  Reads reads{};
  const auto note = [&](const SharedBytes& bytes) {
    reads.checksum = checksum(bytes.span(), reads.checksum);
  };
  for (int run = 0; run < runs; ++run) {
    const PictureQuery picture{records.stamp[records.size() * run / runs]};
    const RangeQuery range{beginning_of_time, end_of_time, {{SensorId{0}}}, {}, page_records_max};
    QueryAnswer answer;
    reads.picture += timed([&] { answer = replica.ask(picture); }) / runs;
    note(std::get<PictureAnswer>(answer.body).records);
    reads.range += timed([&] { answer = replica.ask(range); }) / runs;
    note(std::get<RangeAnswer>(answer.body).records);
  }
  return reads;
}

}  // namespace

void compare_sizes(const std::filesystem::path& folder, const std::vector<std::string>& paths) {
  fmt::print("{:<28}{:>9}{:>9}{:>9}{:>9}{:>7}   picture us: log, blocks; range us: log, blocks\n",
             "file", "raw", "log", "blocks", "recipe", "ratio");
  for (const std::filesystem::path& path : formats::distinct_inputs(paths)) {
    const Records records = records_of(must(formats::read_file(path, {})).recordings);
    // The log is read before the archive is finished, which a replica would otherwise wait for.
    LoneReplica replica(folder, {.kind = DatasetKind::archive}, {.backlog_bytes = SIZE_MAX});
    BatchContent content;
    for (std::size_t first = 0; first < records.size(); first += batch_records) {
      content.clear();
      content.saved.append(records, first, std::min(first + batch_records, records.size()));
      replica.take(
          encode_batch(LoneReplica::stream, first / batch_records + 1, beginning_of_time, content));
    }
    replica.restart();
    const std::uint64_t log = replica.bytes_in("");
    const Reads from_log = time_reads(replica, records);
    replica.finish();
    const Reads from_blocks = time_reads(replica, records);
    CHECK(from_log.checksum == from_blocks.checksum, "rewriting changed an answer");
    const std::uint64_t blocks = replica.bytes_in("history");
    const std::size_t recipe = recipe_size(records);
    fmt::print("{:<28}{:>9}{:>9}{:>9}{:>9}{:>7.2f}{:>10}{:>8}{:>10}{:>8}\n",
               path.filename().string(), records.values.size() + 12 * records.size(), log, blocks,
               recipe, static_cast<double>(blocks) / static_cast<double>(recipe),
               from_log.picture / 1us, from_blocks.picture / 1us, from_log.range / 1us,
               from_blocks.range / 1us);
  }
}

}  // namespace freezeframe::storage_bench
