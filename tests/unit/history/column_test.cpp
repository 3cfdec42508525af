#include "history/blocks/column.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/host.h"
#include "history/digest.h"
#include "unit/history/runs.h"

namespace freezeframe::storage {
namespace {

using Values = std::vector<std::uint64_t>;

Bytes packed(const ColumnPacker& packer, std::size_t column, std::size_t count) {
  Bytes bytes(packing_room(count));
  bytes.resize(packer.put(bytes.data(), column) - bytes.data());
  return bytes;
}

Strided column_of(const Values& values) {
  return {reinterpret_cast<const std::uint8_t*>(values.data()), 8, 8};
}

Bytes packed(Strided column, std::size_t count) {
  ColumnPacker packer;
  packer.pack({&column, 1}, count);
  return packed(packer, 0, count);
}

Bytes packed(const Values& values) { return packed(column_of(values), values.size()); }

// Noise, a wandering value, a curve or a line.
Values drawn_column(std::mt19937_64& random, std::size_t count, std::uint64_t kind) {
  Values values(count);
  const auto noise = [&, bits = random() % 64] { return random() >> bits; };
  const std::uint64_t shift = random() % 40;
  std::uint64_t level = random();
  std::uint64_t slope = random() % 2 * noise();
  for (std::uint64_t& value : values) {
    if (kind == 1) level += noise();
    if (kind == 2) slope += noise();
    value = ((level += slope) + (kind == 0 ? noise() : 0)) << shift;
  }
  return values;
}

TEST(Column, HasTheSameBytesBesideAnyOthersAndOnAnyProcessor) {
  std::mt19937_64 random(1);
  std::array packers{ColumnPacker(2), ColumnPacker(4), ColumnPacker(8)};
  for (int round = 0; round < 15000; ++round) {
    ColumnPacker& packer = packers.at(round % 3);
    const std::size_t count = 1 + random() % 70;
    std::vector<Values> all(1 + random() % ColumnPacker::columns_max);
    std::vector<Strided> columns;
    columns.reserve(all.size());
    for (Values& values : all)
      columns.push_back(column_of(values = drawn_column(random, count, random() % 4)));
    packer.pack(columns, count);
    for (std::size_t i = 0; i < all.size(); ++i)
      ASSERT_EQ(packed(packer, i, count), packed(all[i]));
  }
}

TEST(Column, GivesBackAnyPrefixOfAnyValues) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20000; ++round) {
    Values values = drawn_column(random, 1 + random() % 70, round % 4);
    const Bytes bytes = packed(values);
    codec::Reader in(bytes);
    Values prefix(random() % (values.size() + 1));
    get_packed(in, values.size(), prefix);
    ASSERT_TRUE(in.ok() && in.at_end());
    values.resize(prefix.size());
    ASSERT_EQ(prefix, values);
  }
}

TEST(Column, HasTheSameBytesInAFieldOfAnySize) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 20000; ++round) {
    const Field field{ChannelType::int64, 1U << random() % 4};
    const std::uint64_t level = random();
    const std::uint64_t noise = UINT64_MAX >> (63 - random() % (std::size_t{8} * field.size));
    Values values(1 + random() % 70);
    Bytes stored(values.size() * field.size + row_slack);
    for (std::size_t i = 0; i < values.size(); ++i) {
      values[i] = (level + (random() & noise)) & UINT64_MAX >> (64 - 8 * field.size);
      std::memcpy(&stored[i * field.size], &values[i], field.size);
    }
    const Bytes bytes = packed({stored.data(), field.size, field.size}, values.size());
    // Only the changes of values that lie so far apart can wrap round.
    if (std::ranges::max(values) - std::ranges::min(values) < 1U << 30) {
      ASSERT_EQ(bytes, packed(values));
    }
    codec::Reader in(bytes);
    std::vector<std::uint32_t> back(random() % (values.size() + 1));
    const std::size_t first = random() % 2 * random() % (back.size() + 1);
    get_packed(in, values.size(), back, first);
    ASSERT_TRUE(in.ok() && in.at_end());
    for (std::size_t i = first; i < back.size() && field.size < 8; ++i)
      ASSERT_EQ(back[i], values[i]);
  }
}

TEST(Column, OfFourBytesComesBackUnderEveryPredictorAndWidth) {
  std::mt19937_64 random(1);
  std::array packers{ColumnPacker(2), ColumnPacker(4), ColumnPacker(8)};
  std::set<unsigned> predictors;
  for (int round = 0; round < 6000; ++round) {
    const std::size_t count = 1 + random() % 150;
    std::vector<Values> all(1 + random() % ColumnPacker::columns_max);
    const std::size_t stride = 4 * all.size();
    Bytes rows(count * stride + row_slack, 0xA5);
    std::vector<Strided> columns;
    for (std::size_t i = 0; i < all.size(); ++i) {
      all[i] = drawn_column(random, count, random() % 4);
      for (std::size_t row = 0; row < count; ++row)
        store<std::uint32_t>(&rows[row * stride + 4 * i], all[i][row] &= UINT32_MAX);
      columns.push_back({&rows[4 * i], stride, 4});
    }
    packers.at(round % 3).pack(columns, count);
    for (std::size_t i = 0; i < all.size(); ++i) {
      const Bytes bytes = packed(packers.at(round % 3), i, count);
      ASSERT_EQ(bytes, packed(columns[i], count));
      if (std::ranges::max(all[i]) - std::ranges::min(all[i]) < 1U << 30) {
        ASSERT_EQ(bytes, packed(all[i]));
      }
      predictors.insert(bytes[0] % 4);
      codec::Reader in(bytes);
      std::vector<std::uint32_t> back(count);
      get_packed(in, count, back);
      ASSERT_TRUE(in.ok() && in.at_end() && std::ranges::equal(back, all[i]));
      codec::Reader cut_short(ByteSpan(bytes).first(random() % bytes.size()));
      get_packed(cut_short, count, back);
      ASSERT_FALSE(cut_short.ok());
    }
  }
  EXPECT_EQ(predictors.size(), 4);
}

TEST(Column, OfFourBytesCrossesZeroInFewBits) {
  std::vector<std::int32_t> samples(128 + row_slack);
  for (std::size_t i = 0; i < 128; ++i) samples[i] = i % 2 == 0 ? 3 : -4;
  EXPECT_LT(packed({reinterpret_cast<const std::uint8_t*>(samples.data()), 4, 4}, 128).size(), 90);
}

TEST(Column, HasTheDocumentedBytes) {
  EXPECT_EQ(packed({5, 7, 9, 11}), (Bytes{0x00, 10, 4}));
  EXPECT_EQ(packed({8, 20, 12, 16}), (Bytes{2 << 2 | 1, 16, 2, 0b10'01'11'00}));
}

TEST(Run, ALongOneOfFewDistinctValuesGoesIntoPlanesAndComesBack) {
  using enum ChannelType;
  const Layout layout{field_of(float64), field_of(blob, 4), field_of(text, 3),
                      field_of(uint16),  field_of(boolean), field_of(float32)};
  std::mt19937_64 random(1);
  std::array<Bytes, 3> choices;
  for (Bytes& values : choices) std::generate_n(std::back_inserter(values), 22, std::ref(random));
  Records records;
  for (std::uint32_t row = 0; row < 1000; ++row) {
    records.push_back({{}, {Instant{1ns * row}}, {}, 0, &layout, choices.at(random() % 3)});
  }
  RunCodec codec;
  const Bytes bytes = run_of(records);
  codec::Reader tile(bytes);
  const SensorRun run = RunCodec::next(tile).value();
  EXPECT_TRUE(run.in_planes);
  Records back{.layouts = {layout}};
  ASSERT_TRUE(codec.get_range(run, beginning_of_time, Instant{499ns}, back));
  ASSERT_TRUE(codec.get_latest(run, Instant{500ns}, back));
  ASSERT_TRUE(codec.get_range(run, Instant{500ns}, end_of_time, back));
  EXPECT_EQ(back.values, records.values);
}

TEST(Run, SurvivesAnyBytes) {
  Records records;
  const Layout layout{field_of(ChannelType::float32), field_of(ChannelType::blob, 3)};
  std::mt19937_64 random(1);
  for (std::uint32_t row = 0; row < 40; ++row) {
    const Bytes values(7, random());
    records.push_back({{SensorId{1}, 0, row}, {Instant{1ns * row * row}}, {}, 0, &layout, values});
  }
  RunCodec codec;
  const Bytes whole = run_of(records);
  int refused = 0;
  for (int round = 0; round < 50000; ++round) {
    Bytes bytes = whole;
    for (int i = 0; i < 3; ++i) bytes[random() % bytes.size()] = random();
    codec::Reader tile(bytes);
    const Result<SensorRun> run = RunCodec::next(tile);
    records.clear();
    if (!run || !codec.get_range(*run, beginning_of_time, end_of_time, records)) ++refused;
    ASSERT_EQ(records.values.size(), 7 * records.size());
  }
  EXPECT_GT(refused, 0);
}

// The figures come from the definition in docs/stored-formats.md, worked out in Python.
TEST(Digest, IsAsDocumented) {
  const Layout layout{field_of(ChannelType::uint16)};
  const Bytes values{8, 9};
  Records records;
  for (int i = 0; i < 100; ++i) {
    const Instant stamp{i == 0 || i == 99 ? 4ns : 9ns};
    records.push_back({{SensorId{1}, 2, 3}, {stamp, 5}, SensorTime{6ns}, 7, &layout, values});
  }
  const DigestSum one{1, 0x72C5DC0F59C7FF71, 0xEED49905D9944C05};
  DigestSum two = one;
  EXPECT_EQ(digest_of(records, Instant{3ns}, Instant{4ns}), two += one);
}

TEST(Digest, DependsOnEveryFieldOfARecord) {
  const Layout layout{field_of(ChannelType::float64)};
  const Layout other_layout{field_of(ChannelType::int64)};
  const Bytes values(8);
  const Bytes other_values{0, 0, 0, 0, 0, 0, 0, 1};
  std::vector<Record> all(10, Record{.layout = &layout, .values = values});
  all[1].key.sensor = SensorId{1};
  all[2].key.session = 1;
  all[3].key.seq = 1;
  all[4].stamp.instant += 1ns;
  all[5].stamp.logical = 1;
  all[6].time += 1ns;
  all[7].flags = 1;
  all[8].layout = &other_layout;
  all[9].values = other_values;
  std::set<std::uint64_t> hashes;
  for (const Record& record : all) {
    Records records;
    records.push_back(record);
    hashes.insert(digest_of(records, beginning_of_time, end_of_time).low);
  }
  EXPECT_EQ(hashes.size(), all.size());
}

}  // namespace
}  // namespace freezeframe::storage
