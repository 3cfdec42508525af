#include "base/sensor_search.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace freezeframe {
namespace {

TEST(SensorSearch, AgreesWithTheStandardOneForEveryListAndGuess) {
  constexpr std::uint32_t ids = 10;
  for (std::uint32_t members = 0; members < 1U << ids; ++members) {
    std::vector<SensorId> sensors;
    for (std::uint32_t id = 0; id < ids; ++id) {
      if ((members >> id & 1) != 0) sensors.push_back(SensorId{id + 1});
    }
    for (std::uint32_t id = 0; id < ids + 2; ++id) {
      const SensorId sensor{id};
      const std::size_t expected = std::ranges::lower_bound(sensors, sensor) - sensors.begin();
      for (const std::size_t guess : {std::size_t{0}, expected, expected + 1, SIZE_MAX}) {
        ASSERT_EQ(place_of(sensors, sensor, guess), expected);
      }
      ASSERT_EQ(is_among(sensors, sensor), std::ranges::binary_search(sensors, sensor));
    }
  }
}

}  // namespace
}  // namespace freezeframe
