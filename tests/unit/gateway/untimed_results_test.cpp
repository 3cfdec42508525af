// A script that writes records with no times, beside a gateway whose `lateness` is long.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class UntimedResults : public testing::Test {
 protected:
  void start(bool rising) {
    pmu = rig.add_sensor(0, {.rate = 1000, .rising = rising});
    gateway = &rig.add_gateway({pmu});
    script = &rig.add_gateway({result}, {});
  }

  // Gives the frontier's lag at the end.
  Duration run(bool timed) {
    rig.run_rounds(400, [&](std::uint64_t round) {
      gateway->send({pmu, round, rig.now()});
      if (round % 20 != 0) return;
      script->send({result, ++seq, timed ? std::optional(rig.now() - 10ms) : std::nullopt});
    });
    return rig.now() - rig.frontier();
  }

  Rig rig{{.lateness = 120ms}};
  SensorId result = rig.add_sensor(0, {.rate = 50});
  SensorId pmu{};
  Station* gateway = nullptr;
  Station* script = nullptr;
  std::uint64_t seq = 0;
};

TEST_F(UntimedResults, DoNotDelayRisingSensors) {
  start(true);
  EXPECT_LT(run(false), 10ms);
}

TEST_F(UntimedResults, TheirWriterIsWaitedForOnceItGivesATime) {
  start(true);
  run(false);
  EXPECT_GE(run(true), 120ms);
  EXPECT_EQ(script->count(Verdict::late), 1U);
}

TEST_F(UntimedResults, TheirWriterKeepsItsLatenessWhereReadersWaitAnyway) {
  start(false);
  run(false);
  EXPECT_EQ(script->write({result, ++seq, rig.now() - 100ms}).verdict, Verdict::saved);
}

TEST_F(UntimedResults, TheirWriterIsWaitedForWhileASensorWithARateHasGivenNothing) {
  pmu = rig.add_sensor(0, {.rate = 1000, .rising = true});
  const SensorId meter = rig.add_sensor(0, {.rate = 1});
  gateway = &rig.add_gateway({pmu});
  script = &rig.add_gateway({result, meter}, {});
  run(false);
  EXPECT_EQ(script->write({meter, 1, rig.now() - 100ms}).verdict, Verdict::saved);
}

}  // namespace
}  // namespace freezeframe::gateway
