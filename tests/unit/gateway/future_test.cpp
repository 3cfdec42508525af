// A record is `future` by the clock as it came, however long it then waits.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class Future : public testing::Test {
 protected:
  // The sensor's clock is ahead for ten rounds. By the end that time has passed, or nearly.
  void run_with_a_jump(int rounds, Duration jump) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      gateway.send({sensor, seq, rig.now() + (seq > 10 && seq <= 20 ? jump : 0ms)});
    });
  }
  void drain() {
    rig.run_for(1ms);
    ASSERT_TRUE(rig.run_until([&] { return gateway.core().status().pending == 0; }));
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
};

TEST_F(Future, AJumpDuringACutPutsNoLaterRecordOutOfOrder) {
  gateway.seat.cut_off_from = GroupId{0};
  rig.run_for(1500ms);
  run_with_a_jump(400, 450ms);
  gateway.seat.cut_off_from.reset();
  rig.run_rounds(300, [&](std::uint64_t seq) { gateway.send({sensor, seq, rig.now()}); });
  drain();
  EXPECT_EQ(gateway.count(Verdict::out_of_order), 0U);
  EXPECT_EQ(gateway.count(Verdict::future), 10U);
}

TEST_F(Future, AJumpBehindAnEffectPutsNoLaterRecordOutOfOrder) {
  const SensorId far = rig.add_sensor(0);
  Station& other = rig.add_gateway({far}, {.slot = "south"});
  other.seat.paused = true;
  other.send({far, 1, rig.now()});
  rig.run_rounds(300, [&](std::uint64_t seq) {
    Reading reading{sensor, seq, rig.now() + (seq == 5 ? 200ms : 0ms)};
    if (seq == 1) reading.causes = {rig.token({far, 1})};
    gateway.send(reading);
  });
  other.seat.paused = false;
  drain();
  EXPECT_EQ(gateway.count(Verdict::future), 1U);
  EXPECT_EQ(gateway.count(Verdict::saved), 299U);
}

TEST(ArrivalTimes, APauseOrAStepBackNeverMakesAnArrivalSeemEarly) {
  const Uptime start{1h};
  const Instant noon{12h};
  ArrivalTimes times;
  times.on_reading(start, noon, 0);
  times.on_reading(start + 1s, noon + 1s, 1);
  times.on_reading(start + 1001ms, noon + 1001ms, 2);
  times.on_reading(start + 5s, noon + 5s, 2);
  for (const Uptime noted : {start, start + 1s}) {
    EXPECT_GE(times.clock_by(noted), noon + 1s);
    EXPECT_LT(times.clock_by(noted), noon + 1020ms);
  }
  times.on_reading(start + 6s, noon + 5s, 2);
  EXPECT_GE(times.clock_by(start + 1s), noon + 1001ms);
}

}  // namespace
}  // namespace freezeframe::gateway
