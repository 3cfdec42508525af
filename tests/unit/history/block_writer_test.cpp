// A block, and its index, depend only on the records, and give exactly those back.
#include "history/blocks/block_writer.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "history/reading/page.h"
#include "support/memory_disk.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

using enum ChannelType;
using Rows = std::vector<std::uint32_t>;

constexpr Instant block_start{1'800'000'000s};

Records in_range_order(const Records& records) {
  Records sorted;
  sorted.append(records, range_order(records));
  return sorted;
}

// Steady sensors, and ones that lose records, wobble, stick at one stamp, restart or are refitted.
Records untidy_fleet(std::mt19937_64& random) {
  const std::array layouts{Layout{field_of(float32), field_of(float32)},
                           Layout{field_of(float64), field_of(uint16), field_of(blob, 3)},
                           Layout{}};
  Records records;
  for (std::uint32_t id = 0, sensors = 1 + random() % 12; id < sensors; ++id) {
    const auto rarely = [&, odds = 2 + random() % 300] { return random() % odds == 0; };
    const Duration period = random() % 4 * 250us;
    Record next{{SensorId{id * 7 % 13}, 5, random()}, {block_start + 1ms * (1 + random() % 20)}};
    next.layout = &layouts.at(random() % 3);
    for (std::size_t left = random() % 400; left > 0; --left) {
      next.key.seq += rarely() ? 2 : 1;
      next.stamp.instant += period + (rarely() ? 1ns : 0ns);
      next.time = SensorTime{next.stamp.instant.time_since_epoch() - (rarely() ? 9us : 0us)};
      next.stamp.logical = rarely() ? 1 : 0;
      next.flags = rarely() ? flag::bad_data : 0;
      if (rarely()) next.key.session = random() % 9;
      if (rarely() && random() % 8 == 0) next.layout = &layouts.at(random() % 3);
      Bytes values(size_of(*next.layout), 0x3F);
      if (!values.empty()) values[rarely() ? random() % values.size() : 0] = random();
      next.values = values;
      records.push_back(next);
    }
  }
  return in_range_order(records);
}

std::vector<BatchRef> batches_of(const Records& records, std::span<const std::uint32_t> order,
                                 std::size_t size) {
  std::vector<BatchRef> batches;
  for (; !order.empty(); order = order.subspan(size)) {
    size = std::min(size, order.size());
    BatchContent content;
    content.saved.append(records, order.first(size));
    BatchRef& batch = batches.emplace_back(BatchRef{StreamId{1}, batches.size() + 1});
    batch.recent =
        BatchView::of(encode_batch(batch.stream, batch.number, block_start, content)).value();
    batch.stamps = {batch.recent->batch().least, batch.recent->batch().greatest};
    batch.seal = block_start;
  }
  return batches;
}

// Blocks up to each of these instants, under one index.
struct Rewritten {
  Rewritten(const HistoryShape& shape, const std::vector<BatchRef>& batches,
            const std::vector<Instant>& ends) {
    BatchReader reader;
    FileCache<BlockTotals> known;
    for (const Instant end : ends) {
      while (checkpoint.at < end) {
        BlockWriter writer(shape, checkpoint);
        EXPECT_TRUE(writer.add_saved(end, batches, reader));
        blocks.push_back(writer.save(tree.folder()).value());
        known.add(blocks.back().name, writer.take_totals());
      }
    }
    index = write_index(tree, blocks, shape.slice_records, &known).value().name;
    EXPECT_EQ(index, write_index(tree, blocks, shape.slice_records).value().name);
  }

  void expect_just(const Records& sorted) {
    Records found;
    for (const FileRef& ref : blocks) {
      TreeFile file = TreeFile::open(tree.folder(), ref).value();
      EXPECT_TRUE(Block(file).scan(ref.from, ref.to, {}, [&](const Records& some) {
        found.append(some, 0, some.size());
        return true;
      }));
      const std::vector<Instant>& starts = file.contents().slice_starts;
      const Instant at = starts[starts.size() / 2];
      Latest latest;
      latest.offer(sorted, at);
      EXPECT_EQ(encoded(Block(file).picture(at, {}).value()), encoded(latest.rows()));
      EXPECT_EQ(Block(file).digest(at).value(), digest_of(sorted, beginning_of_time, at));
    }
    EXPECT_TRUE(encoded(in_range_order(found)) == encoded(sorted));
    EXPECT_EQ(checkpoint.digest, digest_of(sorted, beginning_of_time, end_of_time));
  }

  MemoryDisk disk;
  Tree tree{{&disk, "tree"}, std::make_shared<Base>()};
  Checkpoint checkpoint;
  std::vector<FileRef> blocks;
  FileName index{};
};

Rows all_rows_of(const Records& records) {
  Rows rows(records.size());
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

TEST(BlockWriter, GivesTheSameFilesHoweverTheRecordsWereBatched) {
  for (int seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    HistoryShape shape = HistoryShape::tiny();
    shape.slice_records = 1 + random() % (seed % 2 == 0 ? 30 : 900);
    shape.format = seed % 4 < 2 ? BlockFormat::first : BlockFormat::second;
    const Records records = untidy_fleet(random);
    const std::vector<Instant> ends{block_start + 1ms * (random() % 50), block_start + 1s};
    Rows order = all_rows_of(records);
    Rewritten in_order(shape, batches_of(records, order, 1 + random() % 40), ends);
    in_order.expect_just(records);

    std::ranges::stable_sort(order, {}, [&](std::uint32_t row) { return records.sensor[row]; });
    ASSERT_EQ(in_order.index, Rewritten(shape, batches_of(records, order, 300), ends).index);
    order = all_rows_of(records);
    for (std::size_t row = 0; row + 40 < order.size(); row += 1 + random() % 200)
      std::swap(order[row], order[row + random() % 40]);
    ASSERT_EQ(in_order.index, Rewritten(shape, batches_of(records, order, 90), ends).index);
    std::ranges::shuffle(order, random);
    ASSERT_EQ(in_order.index, Rewritten(shape, batches_of(records, order, 70), ends).index);
  }
}

TEST(BlockWriter, EndsEarlyIfOverlappingBatchesHaveMoreThanItMayHold) {
  const Layout layout{field_of(blob, 64 << 10)};
  Records by_sensor;
  for (std::uint32_t id = 0; id < 12; ++id) {
    for (std::uint32_t seq = 1; seq <= 100; ++seq) {
      const Bytes values(size_of(layout), id + seq);
      by_sensor.push_back(
          {{SensorId{id}, 1, seq}, {block_start + 1ms * seq}, {}, 0, &layout, values});
    }
  }
  const Records sorted = in_range_order(by_sensor);
  const HistoryShape shape{.block_bytes = 8 << 20};
  const Rows order = all_rows_of(sorted);
  Rewritten overlapping(shape, batches_of(by_sensor, order, 50), {end_of_time});
  overlapping.expect_just(sorted);
  EXPECT_GE(overlapping.blocks.size(), 3);
  EXPECT_EQ(overlapping.index,
            Rewritten(shape, batches_of(sorted, order, 50), {end_of_time}).index);
}

// How many of so many runs are tried, if their planes all have that size.
std::size_t tries(PlanesTrial& trial, const PlanesTrial::Run& run, std::size_t planes_size,
                  std::size_t runs) {
  std::size_t tried = 0;
  for (; runs > 0; --runs) {
    if (!trial.is_due(run)) continue;
    trial.note(run, planes_size);
    ++tried;
  }
  return tried;
}

TEST(PlanesTrial, RestsAfterALossUntilTheValuesChange) {
  PlanesTrial trial;
  EXPECT_EQ(tries(trial, {SensorId{1}, 0, 100, 4000}, 3000, 5), 0);
  EXPECT_EQ(tries(trial, {SensorId{1}, 0, 1000, 4000}, 4100, 1), 1);
  EXPECT_EQ(tries(trial, {SensorId{1}, 0, 1000, 4050}, 4100, 15), 0);
  EXPECT_EQ(tries(trial, {SensorId{1}, 0, 1000, 6000}, 3000, 5), 5);
}

TEST(PlanesTrial, SharesALossAmongAlikeRunsButGoesOnWithASensorThatWins) {
  PlanesTrial trial;
  const PlanesTrial::Run winner{SensorId{1}, 0, 1000, 4000};
  EXPECT_EQ(tries(trial, winner, 3000, 1), 1);
  EXPECT_EQ(tries(trial, {SensorId{2}, 0, 1000, 4000}, 4100, 1), 1);
  EXPECT_EQ(tries(trial, {SensorId{3}, 0, 1000, 4000}, 4100, 15), 0);
  EXPECT_EQ(tries(trial, {SensorId{3}, 0, 1000, 4000}, 4100, 64 + 3 * 256), 4);
  EXPECT_EQ(tries(trial, {SensorId{4}, 1, 1000, 4000}, 4100, 1), 1);
  EXPECT_EQ(tries(trial, winner, 3000, 5), 5);
}

}  // namespace
}  // namespace freezeframe::storage
