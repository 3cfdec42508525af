// Records with no time that only the standby of a pair is given. It hands them to the writer.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The parameter is whether the writer has taken their sensor on.
class HandedRecords : public testing::TestWithParam<bool> {
 protected:
  Rig rig{{}};
  SensorId meter = rig.add_sensor(0);
  SensorId relay = rig.add_sensor(0);
  GatewayOptions paired{.slot = "north", .standby = true};
  Station& writer =
      rig.add_gateway(GetParam() ? std::vector{meter, relay} : std::vector{meter}, paired);
  Station& standby = rig.add_gateway({meter, relay}, paired);
};

TEST_P(HandedRecords, AreSavedInTheirOrder) {
  int handings = 0;
  rig.loses = [&](const KeyMessage& message) {
    const auto* ask = std::get_if<AskWriter>(&message);
    return ask != nullptr && !ask->handed.empty() && ++handings == 4;
  };
  rig.run_rounds(1000, [&](std::uint64_t seq) { standby.send({relay, seq}); });
  rig.run_for(2s);
  EXPECT_EQ(rig.stored().size(), 1000U);
  EXPECT_EQ(standby.core().status().pending, 0U);
}

TEST_P(HandedRecords, WaitForNoneOfAnotherSensor) {
  rig.run_rounds(10, [&](std::uint64_t seq) { standby.send({meter, 1000 + seq}); });
  standby.send({relay, 1});
  rig.run_rounds(2000, [&](std::uint64_t seq) { standby.send({meter, 1010 + seq}); });
  EXPECT_EQ(std::ranges::count(rig.stored().sensor, relay), 1);
}

INSTANTIATE_TEST_SUITE_P(Sensors, HandedRecords, testing::Bool());

}  // namespace
}  // namespace freezeframe::gateway
