#include "history/reading/page.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace freezeframe::storage {
namespace {

TEST(RangeOrder, IsAStableSortByPositionWhateverTheSpreadOfStampsAndSensors) {
  const Layout layout;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    const auto spread = [&](unsigned bits_max) {
      const unsigned shift = random() % bits_max;
      const unsigned bits = random() % (bits_max - shift + 1);
      return ((std::uint64_t{1} << bits) - 1) << shift;
    };
    const std::uint64_t stamps = spread(62);
    const std::uint64_t sensors = spread(32);
    const Instant first{-Duration(random() >> 3)};
    Records records;
    for (std::size_t left = random() % 2000; left > 0; --left) {
      const Key key{SensorId(random() & sensors), static_cast<std::uint32_t>(random() % 2),
                    random() % 3};
      const Stamp stamp{first + Duration(random() & stamps), random() % 8 == 0 ? 1U : 0U};
      records.push_back({key, stamp, {}, 0, &layout, {}});
    }
    std::vector<std::uint32_t> expected(records.size());
    std::iota(expected.begin(), expected.end(), 0);
    std::ranges::stable_sort(expected, {}, [&](auto row) { return position_of(records, row); });
    ASSERT_EQ(range_order(records), expected) << "seed " << seed;
  }
}

}  // namespace
}  // namespace freezeframe::storage
