// Nothing holds the frontier once its reason has gone.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The question reaches it between its two streams, and is answered in the one that has no sensor.
TEST(Stall, AScriptThatIsAskedForACauseAsItLetsGoHoldsNoEffect) {
  for (Duration lead = 0ms; lead < 8ms; lead += 250us) {
    Rig rig({.lateness = 20ms});
    const SensorId relay = rig.add_sensor(0);
    const SensorId breaker = rig.add_sensor(0);
    Station& gateway = rig.add_gateway({breaker});
    Station& script = rig.add_gateway({relay}, {});
    const Instant lets_go_at = rig.now() + 1s;
    ASSERT_EQ(script.write({relay, 1, rig.now()}).verdict, Verdict::saved);
    rig.run_for(lets_go_at - lead - rig.now());
    const std::uint64_t effect = gateway.send({breaker, 1, rig.now(), 0, {rig.token({relay, 9})}});
    rig.run_for(100ms);
    ASSERT_TRUE(gateway.answers.contains(effect)) << lead.count();
    EXPECT_EQ(gateway.answers.at(effect).verdict, Verdict::cause_rejected);
  }
}

}  // namespace
}  // namespace freezeframe::gateway
