#include "group/absences.h"

#include <gmock/gmock.h>

#include "wire/stretches.h"

namespace freezeframe::protocol {
namespace {

using testing::UnorderedElementsAre;

constexpr SensorId north{1};
constexpr SensorId south{2};

Instant at(int second) { return Instant(std::chrono::seconds(second)); }

Stream stream_of(std::vector<SensorId> claims, int sealed) {
  return {.cut = {0, at(sealed)}, .claims = std::move(claims)};
}

TEST(Absences, EndForEachSensorWhenItIsClaimedAgain) {
  Config config;
  begin_absence(config, stream_of({north, south}, 10));
  end_absences(config, stream_of({north}, 20));
  end_absences(config, stream_of({north}, 30));
  EXPECT_THAT(
      absences_in(config, std::array{north, south}),
      UnorderedElementsAre(Stretch{north, at(10), at(20)}, Stretch{south, at(10), end_of_time}));
  end_absences(config, stream_of({south}, 10));
  EXPECT_THAT(absences_in(config, std::array{south}), testing::IsEmpty());
}

TEST(Absences, KeepAConfigSmallButNeverLoseTheLatest) {
  Config config;
  for (int second = 0; second < 10'000; second += 2) {
    begin_absence(config, stream_of({north}, second));
    end_absences(config, stream_of({north}, second + 1));
  }
  EXPECT_THAT(config.absences.size(), testing::AllOf(testing::Gt(100), testing::Lt(1000)));
  EXPECT_EQ(config.absences.back().to, at(9999));
  begin_absence(config, stream_of(std::vector<SensorId>(40'000), 10'000));
  EXPECT_EQ(config.absences.size(), 1);
}

}  // namespace
}  // namespace freezeframe::protocol
