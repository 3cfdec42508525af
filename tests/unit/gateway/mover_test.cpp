// A command that takes sensors on only to move them is no rival to their writers.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(Mover, IsOutwaitedByASensorsWriter) {
  Rig rig{{}};
  const SensorId sensor = rig.add_sensor(0);
  Station& mover = rig.add_gateway({sensor}, {.adopts_retired = true});
  Station& script = rig.add_gateway({sensor}, {}, false);
  const std::uint64_t ticket =
      script.send({.sensor = sensor, .seq = automatic_seq_min + 1, .session = 0});
  rig.run_for(800ms);
  EXPECT_FALSE(script.core().denial({&sensor, 1}));
  mover.kill();
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST(Mover, GivesWayToASensorsWriterAtOnce) {
  Rig rig{{}};
  const SensorId sensor = rig.add_sensor(0);
  rig.add_gateway({sensor});
  Station& mover = rig.add_gateway({sensor}, {.adopts_retired = true}, false);
  EXPECT_TRUE(rig.run_until([&] { return mover.core().denial({&sensor, 1}).has_value(); }, 100ms));
}

}  // namespace
}  // namespace freezeframe::gateway
