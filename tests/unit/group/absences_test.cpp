#include "group/absences.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "log/spans.h"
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

std::vector<Stretch> absences_in(const Config& config, std::vector<SensorId> sensors,
                                 Instant from = beginning_of_time, Instant to = end_of_time) {
  return absences_for(config, {.from = from,
                               .to = to,
                               .sensors = std::move(sensors),
                               .steps = {{.first = SensorId{0}, .step_max = any_step}}});
}

// From each even second to the next.
void fall_silent(Config& config, const std::vector<SensorId>& sensors, int times) {
  for (int second = 0; second < 2 * times; second += 2) {
    begin_absence(config, stream_of(sensors, second));
    end_absences(config, stream_of(sensors, second + 1));
  }
}

TEST(Absences, EndForEachSensorWhenItIsClaimedAgain) {
  Config config;
  begin_absence(config, stream_of({north, south}, 10));
  end_absences(config, stream_of({north}, 20));
  end_absences(config, stream_of({north}, 30));
  EXPECT_THAT(
      absences_in(config, {north, south}),
      UnorderedElementsAre(Stretch{north, at(10), at(20)}, Stretch{south, at(10), end_of_time}));
  end_absences(config, stream_of({south}, 10));
  EXPECT_THAT(absences_in(config, {south}), testing::IsEmpty());
}

TEST(Absences, PastTheFloorAreKeptApartFromWhatWasFinal) {
  Config config;
  begin_absence(config, stream_of({north}, 10));
  end_absences(config, stream_of({north}, 20), at(30));
  EXPECT_THAT(absences_in(config, {north}),
              UnorderedElementsAre(Stretch{north, at(10), at(20)}, Stretch{north, at(20), at(30)}));
}

TEST(Absences, AreAllRememberedThoughTheyHaveManySensors) {
  std::vector<SensorId> many;
  for (std::uint32_t id = 2; id < 5000; ++id) many.push_back(SensorId{id});
  Config config;
  begin_absence(config, stream_of({north}, 0));
  fall_silent(config, many, 200);
  EXPECT_EQ(absences_in(config, {south}).size(), 200);
  EXPECT_THAT(absences_in(config, {north}),
              UnorderedElementsAre(Stretch{north, at(0), end_of_time}));
}

TEST(Absences, KeepAConfigSmallAndSayWhatIsForgotten) {
  Config config;
  config.settings.holds = {{at(100), at(101)}};
  fall_silent(config, {north}, 12'000);
  EXPECT_THAT(config.absences.size(), testing::AllOf(testing::Gt(100), testing::Lt(1000)));
  EXPECT_EQ(config.absences.back().to, at(23'999));
  EXPECT_LT(serialize(config).size(), 150 << 10);
  const std::vector<Stretch> known = absences_in(config, {north});
  EXPECT_GT(known.size(), 6000);
  EXPECT_THAT(known, testing::Contains(Stretch{north, at(100), at(101)}));
  std::size_t unknown = 0;
  for (int second = 0; second < 24'000; second += 2)
    unknown += storage::covers(config.absences_unknown, {at(second), at(second + 1)}) ? 1 : 0;
  EXPECT_EQ(known.size() + unknown, 12'000);
}

}  // namespace
}  // namespace freezeframe::protocol
