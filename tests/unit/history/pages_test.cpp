// Runs of the second format, as they are stored and as a node would send them.
#include "history/blocks/pages.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/history/runs.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage {
namespace {

using enum ChannelType;

const Layout mixed_layout{field_of(float32), field_of(blob, 3), field_of(int32), field_of(float64)};

// Noise, bytes, a curve and a value that wanders.
Records mixed_records(std::mt19937_64& random, std::size_t count) {
  Records records;
  std::uint64_t wandering = random();
  for (std::uint32_t row = 0; row < count; ++row) {
    Bytes values(size_of(mixed_layout));
    store<std::uint64_t>(values.data(), random() & ~std::uint64_t{0xFFFF0000});
    store<std::uint32_t>(&values[7], 50 * row * row + random() % 9);
    store<std::uint64_t>(&values[11], wandering += random() % 9999);
    records.push_back(
        {{SensorId{4}, 1, row}, {Instant{1ms * row + 1ns}}, {}, 0, &mixed_layout, values});
  }
  return records;
}

SensorRun only_run_in(const Bytes& bytes) {
  codec::Reader tile(bytes);
  const SensorRun run = RunCodec::next(tile).value();
  EXPECT_TRUE(tile.at_end());
  return run;
}

Bytes sent_of(const Bytes& stored, const ChannelPlan& plan) {
  Bytes sent;
  const SensorRun run = only_run_in(stored);
  append_sent_run(run, mixed_layout, plan[0].picks, sent);
  return sent;
}

TEST(Pages, GiveBackAnyRowAndAnySpan) {
  std::mt19937_64 random(1);
  int in_pages = 0;
  for (int round = 0; round < 500; ++round) {
    const Records records = mixed_records(random, 1 + random() % 300);
    const Bytes bytes = run_of(records, BlockFormat::second);
    const SensorRun run = only_run_in(bytes);
    in_pages += run.pages.empty() ? 0 : 1;
    const Instant at = records.stamp[random() % records.size()];
    RunCodec codec;
    Records back{.layouts = {mixed_layout}};
    ASSERT_TRUE(codec.get_range(run, beginning_of_time, at - 1ns, back));
    ASSERT_TRUE(codec.get_latest(run, at, back));
    ASSERT_TRUE(codec.get_range(run, at, end_of_time, back));
    ASSERT_EQ(encoded(back), encoded(records));
  }
  EXPECT_GT(in_pages, 100);
  EXPECT_LT(in_pages, 500);
}

TEST(Pages, OfOneChannelAreSentCheckedAndDecodedAlone) {
  std::mt19937_64 random(1);
  const Records records = mixed_records(random, 120);
  const Bytes stored = run_of(records, BlockFormat::second);
  EXPECT_EQ(sent_of(stored, {{}}), stored);
  RunColumns expected{.layout = &mixed_layout, .count = records.size()};
  expected.set_values(records.values.data());
  for (std::uint32_t channel = 0, offset = 0; channel < mixed_layout.size(); ++channel) {
    const ChannelPlan plan{{.picks = {{channel}}}};
    const Bytes sent = sent_of(stored, plan);
    EXPECT_LT(sent.size(), stored.size() / 2);
    codec::Reader in(sent);
    const SensorRun run = next_sent_run(in, plan).value();
    EXPECT_TRUE(in.at_end());
    RunColumns columns;
    ASSERT_TRUE(RunCodec().get_columns(run, {&mixed_layout, 1}, columns, {.picks = plan[0].picks}));
    const auto own = [&](const RunColumns& all) {
      return ByteSpan(all.values)
          .subspan(offset * all.count, mixed_layout[channel].size * all.count);
    };
    EXPECT_TRUE(std::ranges::equal(own(columns), own(expected)));
    offset += mixed_layout[channel].size;
  }
}

TEST(Pages, AreRefusedWithAnyBitWrongOrAnyEndMissing) {
  std::mt19937_64 random(1);
  const ChannelPlan plan{{.picks = {{1}, {3}}}};
  for (const std::size_t count : {3, 120}) {
    Bytes sent = sent_of(run_of(mixed_records(random, count), BlockFormat::second), plan);
    for (std::size_t bit = 0; bit < 8 * sent.size(); ++bit) {
      codec::Reader cut_short(ByteSpan(sent).first(bit / 8));
      ASSERT_FALSE(next_sent_run(cut_short, plan));
      sent[bit / 8] ^= 1 << bit % 8;
      codec::Reader damaged(sent);
      ASSERT_FALSE(next_sent_run(damaged, plan));
      sent[bit / 8] ^= 1 << bit % 8;
    }
  }
}

TEST(Pages, HaveTheDocumentedBytes) {
  const Layout layout{field_of(uint16), field_of(blob, 100)};
  Records records;
  for (std::uint8_t row = 0; row < 2; ++row) {
    Bytes values(102, 0xAB);
    store<std::uint16_t>(values.data(), 5 + 2 * row);
    records.push_back({{SensorId{9}, 0, row}, {Instant{1ns * row}}, {}, 0, &layout, values});
  }
  Bytes expected{
      9,    0,    0,    2 * 4, 11,   0xCB, 1, 18,                      // The sizes.
      3,    0x89, 0x8C, 0xF3,  0x09, 0xC8, 1, 0x89, 0x15, 0x9E, 0x4F,  // The list of pages.
      0,    0,    2,    0,     0,    1,    0, 0,    0,  // Stamps, leads and logical counts.
      0,    0,    0,    0,     0,    2,    0, 0,    0,  // Sessions, sequence numbers and flags.
      0xA7, 0x5E, 0x15, 0xBE,                           // The checksum of all that.
      0,    10,   4};                                   // The first page.
  expected.resize(expected.size() + 200, 0xAB);
  EXPECT_EQ(run_of(records, BlockFormat::second), expected);
}

}  // namespace
}  // namespace freezeframe::storage
