#include "devices/publish/idcodes.h"

#include <gmock/gmock.h>

namespace freezeframe::devices {
namespace {

using testing::ElementsAre;

TEST(Idcodes, ThoseThatOnlyUnselectedSensorsHaveTakenAreFree) {
  const std::vector<PmuIdentity> selected{{idcode_max, SensorId{0}},
                                          {40, SensorId{1}, 2000},
                                          {std::nullopt, SensorId{2}},
                                          {std::nullopt, SensorId{3}, 1},
                                          {std::nullopt, SensorId{4}, idcode_max}};
  EXPECT_THAT(idcodes_among(selected),
              ElementsAre(idcode_max, 2000, idcode_max - 1, 1, idcode_max - 2));
}

}  // namespace
}  // namespace freezeframe::devices
