// A time service has stepped a gateway's wall clock, and no sensor has yet borne that out. A record
// from between the two times then waits, and nothing that came after it may go as if it were lost.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class RecordInDoubt : public testing::Test {
 protected:
  static constexpr Duration step = 700ms;

  RecordInDoubt() {
    rig.run_rounds(50, [&](std::uint64_t round) {
      for (const SensorId each : {sensor, other, witness}) gateway.send({each, round, rig.now()});
    });
    gateway.seat.clock_error = step;
    rig.run_for(1ms);
  }

  Instant between() const { return rig.now() + step / 2 - 50ms; }

  void bear_the_step_out() {
    rig.run_for(60ms);
    gateway.send({witness, 51, rig.now() + step});
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).clock_error = step;
  }

  void expect_saved_in_order(std::uint64_t first, std::uint64_t second) {
    EXPECT_EQ(gateway.answer(first).verdict, Verdict::saved);
    EXPECT_EQ(gateway.answer(second).verdict, Verdict::saved);
    EXPECT_LT(gateway.answer(first).stamp, gateway.answer(second).stamp);
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
  SensorId witness = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor, other, witness});
};

TEST_F(RecordInDoubt, IsNotPassedByItsSensorsNext) {
  const std::uint64_t first = gateway.send({sensor, 51, between()});
  const std::uint64_t second = gateway.send({sensor, 52});
  bear_the_step_out();
  expect_saved_in_order(first, second);
}

TEST_F(RecordInDoubt, IsNotPassedWhereKeysShowNoGap) {
  const auto send = [&](std::optional<Instant> time) {
    const Key key = gateway.core().next_key(sensor, gateway.seat.now().steady);
    return gateway.send({.sensor = sensor, .seq = key.seq, .time = time, .session = key.session});
  };
  const std::uint64_t first = send(between());
  const std::uint64_t second = send({});
  bear_the_step_out();
  expect_saved_in_order(first, second);
}

TEST_F(RecordInDoubt, IsAwaitedByItsEffect) {
  const Reading cause{sensor, 51, between()};
  const std::uint64_t first = gateway.send(cause);
  const std::uint64_t second = gateway.send({other, 51, {}, 0, {rig.token(cause)}});
  bear_the_step_out();
  expect_saved_in_order(first, second);
}

TEST_F(RecordInDoubt, ThatProvesFutureMakesNoneBehindItLate) {
  const std::uint64_t wild = gateway.send({sensor, 51, between()});
  const Instant time = rig.now();
  const std::uint64_t sound = gateway.send({sensor, 52, time});
  EXPECT_EQ(gateway.answer(wild).verdict, Verdict::future);
  EXPECT_EQ(gateway.answer(sound).verdict, Verdict::saved);
  EXPECT_EQ(gateway.answer(sound).stamp, Stamp{time});
  EXPECT_TRUE(rig.run_until([&] { return rig.frontier() > rig.now() - 10ms; }, 10ms));
}

}  // namespace
}  // namespace freezeframe::gateway
