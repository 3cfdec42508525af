#include "wire/aggregate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

namespace freezeframe {
namespace {

template <class T>
Aggregate aggregate_of(ChannelType type, const std::vector<T>& values) {
  Aggregate aggregate;
  aggregate.add(type, reinterpret_cast<const std::uint8_t*>(values.data()), sizeof(T),
                values.size());
  return aggregate;
}

Aggregate of_doubles(const std::vector<double>& values) {
  return aggregate_of(ChannelType::float64, values);
}

TEST(Aggregate, SumsExactly) {
  EXPECT_EQ(of_doubles({1e100, 1, -1e100, 3}).mean(), 1);
  EXPECT_EQ(of_doubles({1.5e308, 1.5e308}).mean(), 1.5e308);
  EXPECT_EQ(of_doubles({1, 0x1p-53, 0x1p-106, 0}).mean(), (1 + 0x1p-52) / 4);
  const std::vector<std::int64_t> integers{INT64_MAX, INT64_MIN + 4, 0};
  EXPECT_EQ(aggregate_of(ChannelType::int64, integers).mean(), 1);
}

TEST(Aggregate, SkipsWhatIsMissingAndKeepsInfinities) {
  const Aggregate some = of_doubles({NAN, 2, -0.0, NAN});
  EXPECT_EQ(std::tuple(some.count, some.min, some.mean(), some.max), std::tuple(2, 0, 1, 2));
  EXPECT_FALSE(std::signbit(some.min));
  EXPECT_TRUE(std::isnan(of_doubles({NAN}).mean()));
  EXPECT_EQ(of_doubles({1, INFINITY}).mean(), INFINITY);
  EXPECT_TRUE(std::isnan(of_doubles({-INFINITY, INFINITY}).mean()));
}

TEST(Aggregate, TakesManyFloatsAsItDoesTheSameDoubles) {
  std::mt19937_64 random(1);
  constexpr std::array odd{0.0F, -0.0F, NAN, INFINITY, -INFINITY, 1e-44F};
  for (int round = 0; round < 5000; ++round) {
    std::vector<float> values(1 + random() % 200);
    const auto spread = 1 + random() % 40;
    const int least = static_cast<int>(random() % 230) - 170;
    for (float& value : values) {
      // Mostly at either end of the spread, where a sum needs the most bits.
      const int exponent = least + static_cast<int>(random() % 9 == 0 ? 0 : spread);
      value = std::ldexp(static_cast<float>(0xFFFFFF - random() % 999), exponent);
      if (round % 2 == 0 && random() % 2 == 0) value = -value;
      if (random() % 300 == 0) value = odd.at(random() % odd.size());
    }
    Aggregate floats = aggregate_of(ChannelType::float32, values);
    const Aggregate doubles = of_doubles({values.begin(), values.end()});
    ASSERT_EQ(std::tuple(floats.count, floats.min, floats.max),
              std::tuple(doubles.count, doubles.min, doubles.max));
    std::vector<double> opposite(values.size());
    std::ranges::transform(values, opposite.begin(), std::negate());
    floats.merge(of_doubles(opposite));
    ASSERT_TRUE(floats.sum.empty()) << "a bit of the sum was lost";
  }
}

TEST(Aggregate, IsTheSameInAnyOrderAndGrouping) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<double> values(2 + random() % 30);
    for (double& value : values) {
      const int exponent = static_cast<int>(random() % (round % 2 == 0 ? 120 : 2000)) - 1000;
      value = std::ldexp(static_cast<double>(random() % 15) - 7, exponent);
    }
    const double mean = of_doubles(values).mean();
    std::ranges::shuffle(values, random);
    const auto middle = values.begin() + static_cast<std::ptrdiff_t>(random() % values.size());
    Aggregate merged = of_doubles({middle, values.end()});
    merged.merge(of_doubles({values.begin(), middle}));
    ASSERT_EQ(merged.mean(), mean);
  }
}

}  // namespace
}  // namespace freezeframe
