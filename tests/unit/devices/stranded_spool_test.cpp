#include "import/stranded_spool.h"

#include <gtest/gtest.h>

#include "wire/frame_keys.h"

namespace freezeframe {
namespace {

constexpr SensorId sensor{3};
constexpr SensorTime time{std::chrono::seconds(1'900'000'000)};
constexpr Key usual{sensor, 2, 7};
constexpr std::array<std::uint8_t, 8> values{1};

// Of rows that have one time and the same values.
std::size_t rows_kept(const std::vector<std::pair<Key, std::uint32_t>>& keys_and_flags) {
  formats::Recording all{.sensor = {"pmu", {Channel{.field = Field{}}}}};
  std::vector<SpooledRow> heard;
  for (const auto& [key, flags] : keys_and_flags) {
    heard.push_back({key, {}});
    all.times.push_back(time);
    all.flags.push_back(flags);
    all.values.insert(all.values.end(), values.begin(), values.end());
  }
  return in_order_without_repeats(all, heard).size();
}

TEST(StrandedSpool, HasAFrameOnceThoughItWasGivenAnotherKey) {
  const auto [first, second] = spare_keys(sensor, time);
  for (const Key& other : {usual, first, second, content_key(sensor, time, 0, values)}) {
    EXPECT_EQ(rows_kept({{usual, 0}, {other, 0}}), 1U);
    EXPECT_EQ(rows_kept({{other, 0}, {first, 0}, {usual, 0}}), 1U);
  }
}

TEST(StrandedSpool, KeepsRecordsThatDifferOnlyInTheirNumberOrStatus) {
  EXPECT_EQ(rows_kept({{usual, 0}, {{sensor, 2, 8}, 0}}), 2U);
  EXPECT_EQ(rows_kept({{usual, 0}, {usual, 1U << flag::device_shift}}), 2U);
}

}  // namespace
}  // namespace freezeframe
