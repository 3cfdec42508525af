#include "wire/aggregate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <random>

#include "base/codec.h"
#include "wire/float_rows.h"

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

TEST(Aggregate, ChannelsSideBySideComeToTheSameAsEachAlone) {
  std::mt19937 random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<Aggregate> together(1 + random() % 20);
    const std::size_t records = random() % (round % 2 == 0 ? 20 : 1200);
    std::vector<std::uint32_t> bits(records * together.size() + 8);
    // Every third channel has any bits at all, and so NaNs and numbers of every size.
    for (std::size_t i = 0; i < bits.size(); ++i)
      bits[i] = i % together.size() % 3 == 2 ? random() : 0x42000000 ^ (random() & 0x81FFFFFF);
    const auto* first = reinterpret_cast<const std::uint8_t*>(bits.data());
    add_float_rows(together, first, 4 * together.size(), records);
    for (std::size_t i = 0; i < together.size(); ++i) {
      Aggregate alone;
      alone.add(ChannelType::float32, first + 4 * i, 4 * together.size(), records);
      ASSERT_EQ(serialize(together[i]), serialize(alone));
    }
  }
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

template <class T>
void check_many_at_once(ChannelType type) {
  using Limits = std::numeric_limits<T>;
  const std::array odd{T{0}, -T{0}, Limits::quiet_NaN(), Limits::infinity(), Limits::denorm_min()};
  std::mt19937_64 random(1);
  for (int round = 0; round < 10'000; ++round) {
    std::vector<T> values(1 + random() % (round % 16 == 0 ? 1200 : 200));
    const int spread = static_cast<int>(random() % 60);
    const int least =
        Limits::min_exponent - 20 + static_cast<int>(random() % (2 * Limits::max_exponent - 40));
    // Most are alike and at the top of the spread, so that their sum needs the most bits.
    const auto draw = [&] { return std::uniform_real_distribution<T>(1, 2)(random); };
    const T usual = std::ldexp(draw(), least + spread);
    for (T& value : values) {
      value = random() % 20 == 0 ? std::ldexp(draw(), least) : usual;
      if (round % 3 == 0 && random() % 2 == 0) value = -value * draw() / 2;
      if (random() % 300 == 0) value = odd.at(random() % odd.size());
    }
    Aggregate at_once = aggregate_of(type, values);
    Aggregate singly;
    for (const T value : values) singly.merge(of_doubles({value}));
    ASSERT_EQ(std::tuple(at_once.count, at_once.min, at_once.max),
              std::tuple(singly.count, singly.min, singly.max));
    for (const T value : values) at_once.merge(of_doubles({-value}));
    ASSERT_TRUE(at_once.sum.empty() && at_once.huge_sum.empty()) << "a bit of the sum was lost";
  }
}

TEST(Aggregate, TakesManyValuesAsItDoesOneAtATime) {
  check_many_at_once<float>(ChannelType::float32);
  check_many_at_once<double>(ChannelType::float64);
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

double mean_angle(AngleUnit unit, const std::vector<double>& values) {
  Aggregate all = of_doubles(values);
  all.direction.emplace().add(unit, ChannelType::float64,
                              reinterpret_cast<const std::uint8_t*>(values.data()), sizeof(double),
                              values.size());
  return all.mean_angle(unit);
}

TEST(Aggregate, AnglesAreAveragedAsAnglesInTheirOwnRange) {
  EXPECT_EQ(mean_angle(AngleUnit::degrees, {179, -177, NAN}), -179);
  EXPECT_EQ(mean_angle(AngleUnit::degrees, {350, 4}), 357);
  EXPECT_EQ(mean_angle(AngleUnit::degrees, {7210, 7230}), 7220);
  EXPECT_EQ(mean_angle(AngleUnit::radians, {0.1234567890123}), 0.1234567890123);
  EXPECT_TRUE(std::isnan(mean_angle(AngleUnit::degrees, {0, 120, -120})));
  EXPECT_TRUE(std::isnan(mean_angle(AngleUnit::degrees, {})));
}

TEST(Aggregate, TheMeanAngleIsThatOfTheLibrarysSines) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 500; ++round) {
    std::normal_distribution<double> around(static_cast<double>(round), 0.7);
    std::vector<double> values(2 + random() % 200);
    std::complex<double> sum;
    for (double& value : values) {
      value = std::remainder(around(random), full_turn(AngleUnit::radians));
      sum += std::polar(1.0, value);
    }
    const double error = mean_angle(AngleUnit::radians, values) - std::arg(sum);
    ASSERT_NEAR(std::remainder(error, full_turn(AngleUnit::radians)), 0, 1e-9);
  }
}

}  // namespace
}  // namespace freezeframe
