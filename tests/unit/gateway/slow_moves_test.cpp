// A move is carried out over a long link, and not into a group that would make records late.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::slow_moves_test {
namespace {

bool has_moved_a_sensor(const Station& writer) {
  return std::ranges::count(writer.events, Event::Kind::sensor_moved, &Event::kind) > 0;
}

TEST(FarWriter, CarriesOutAMoveWhileItKeepsWriting) {
  for (const GatewayOptions& options : {GatewayOptions{}, {.slot = "north", .standby = true}}) {
    Rig rig({.groups = 2});
    const SensorId sensor = rig.add_sensor(0);
    Station& writer = rig.add_gateway({sensor}, options, false);
    writer.seat.hop = 40ms;
    const auto send = [&](std::uint64_t seq) { writer.send({sensor, seq}); };
    rig.run_rounds(1000, send);
    rig.move_sensor(sensor, 1);
    rig.run_rounds(2000, send);
    EXPECT_TRUE(has_moved_a_sensor(writer)) << options.slot;
  }
}

TEST(IdleScript, FinishesAMoveThatItHasBegun) {
  for (Duration quiet = 970ms; quiet < 1010ms; quiet += 2ms) {
    Rig rig({.groups = 2});
    const SensorId sensor = rig.add_sensor(0);
    Station& script = rig.add_gateway({sensor}, {});
    script.write({sensor, 1});
    script.seat.hop = 5ms;
    rig.run_for(quiet);
    rig.move_sensor(sensor, 1);
    rig.run_for(2500ms);
    Station& next = rig.add_gateway({sensor}, {}, false);
    EXPECT_EQ(name_of(next.write({sensor, 2}).verdict), "saved") << quiet.count();
  }
}

TEST(EndingScript, LeavesItsSensorWhileTheNewGroupIsSealedWithinTheLateness) {
  Rig rig({.groups = 2, .lateness = 3s});
  const SensorId meter = rig.add_sensor(0);
  const SensorId quick = rig.add_sensor(1, {.rate = 1000, .rising = true});
  const auto run_script = [&](SensorId sensor, std::uint64_t seq, Duration age) -> Station& {
    Station& script = rig.add_gateway({sensor}, {});
    EXPECT_EQ(name_of(script.write({sensor, seq, rig.now() - age}).verdict), "saved") << seq;
    rig.run_for(100ms);
    script.core().finish();
    EXPECT_TRUE(rig.run_until([&] { return script.core().finished(); }));
    return script;
  };
  Station& former = rig.add_gateway({quick});
  rig.run_rounds(4000, [&](std::uint64_t seq) { former.send({quick, seq, rig.now()}); });
  former.core().finish();
  rig.run_for(20ms);
  ASSERT_GT(rig.frontier(1), rig.now() - 100ms);
  rig.move_sensor(meter, 1);
  run_script(meter, 1, 2s);
  run_script(meter, 2, 2s);
  rig.run_for(3s);
  EXPECT_TRUE(has_moved_a_sensor(run_script(meter, 3, 2s)));
}

}  // namespace
}  // namespace freezeframe::gateway::slow_moves_test
