#include "history/blocks/waveform.h"

#include <gtest/gtest.h>

#include <numbers>
#include <random>

#include "unit/history/runs.h"

namespace freezeframe::storage {
namespace {

using Counts = std::vector<std::uint32_t>;

Counts sine(std::size_t count, double height, double noise, std::mt19937_64& random) {
  Counts counts(count);
  std::normal_distribution<double> normal;
  for (double angle = 0; std::uint32_t & each : counts) {
    angle += std::numbers::pi / 40;
    each = std::llround(height * std::sin(angle) + noise * normal(random));
  }
  return counts;
}

Bytes column_of(const Counts& counts) {
  WaveformCodec codec;
  const ByteSpan bytes =
      codec.encode({reinterpret_cast<const std::uint8_t*>(counts.data()), 4, 4}, counts.size());
  return {bytes.begin(), bytes.end()};
}

TEST(Waveform, GivesBackAnyPrefixOfAnyCountsAndSurvivesAnyBytes) {
  std::mt19937_64 random(1);
  WaveformCodec codec;
  for (int round = 0; round < 3000; ++round) {
    const auto any_size = [&] {
      return static_cast<double>(std::uint64_t{1} << random() % 34) - 1;
    };
    const double height = any_size();
    Counts counts =
        sine(round % 50 == 0 ? run_records_max : 128 + random() % 200, height, any_size(), random);
    const std::uint32_t step = round % 3 == 0 ? random() >> random() % 64 : 1;
    for (std::uint32_t& each : counts) each *= step;
    for (const std::uint32_t spike : {0x7FFF'FFFFU, 0x8000'0000U})
      counts[random() % counts.size()] = round % 4 == 0 ? spike : spike >> 31;
    Bytes bytes = column_of(counts);
    codec::Reader in(bytes);
    Counts back(round % 2 == 0 ? counts.size() : random() % counts.size());
    codec.decode(in, back);
    ASSERT_TRUE(in.ok() && in.at_end());
    ASSERT_TRUE(std::equal(back.begin(), back.end(), counts.begin())) << round;

    for (int harm = 0; harm < 9; ++harm) bytes[random() % bytes.size()] = random();
    codec::Reader harmed(bytes);
    codec.decode(harmed, counts);
  }
}

// Normal noise of deviation 100 has 8.7 bits.
TEST(Waveform, ASineTakesLittleMoreThanItsNoiseWhateverItsStep) {
  std::mt19937_64 random(1);
  Counts counts = sine(1024, 1e6, 100, random);
  EXPECT_LT(column_of(counts).size() * 8, counts.size() * 11);
  for (std::uint32_t& each : counts) each = each * 125 + 7;
  EXPECT_LT(column_of(counts).size() * 8, counts.size() * 11);
}

TEST(Waveform, ARunHasThemBesideOtherColumns) {
  using enum ChannelType;
  const Layout layout{field_of(int16), field_of(uint16), field_of(int32)};
  std::mt19937_64 random(1);
  Records records;
  for (const std::uint64_t count : sine(600, 30'000, 3, random)) {
    const Bytes values = serialize(count << 32 | (count & 0xFFFF));
    records.push_back({{}, {Instant{Duration{records.size()}}}, {}, 0, &layout, values});
  }
  const Bytes bytes = run_of(records);
  EXPECT_LT(bytes.size() * 8, records.size() * 2 * 7);
  codec::Reader tile(bytes);
  const SensorRun run = RunCodec::next(tile).value();
  RunCodec codec;
  Records back{.layouts = {layout}};
  ASSERT_TRUE(codec.get_range(run, beginning_of_time, records.stamp[1], back));
  ASSERT_TRUE(codec.get_latest(run, records.stamp[2], back));
  ASSERT_TRUE(codec.get_range(run, records.stamp[2], end_of_time, back));
  EXPECT_EQ(back.values, records.values);
}

}  // namespace
}  // namespace freezeframe::storage
