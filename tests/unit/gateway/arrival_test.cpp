// A record is judged by when it came, however long it has waited since.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class Waited : public testing::Test {
 protected:
  // Each came 1.5 s ahead of its time, and has waited in its source until that time.
  void offer(std::vector<SensorId> sensors, std::uint64_t seq, Duration waited) {
    const double value = 0;
    std::vector<Offer> offers;
    for (const SensorId sensor : sensors) {
      offers.push_back({.key = {sensor, 1, seq},
                        .time = SensorTime{rig.now().time_since_epoch()},
                        .values = {reinterpret_cast<const std::uint8_t*>(&value), sizeof value},
                        .ticket = 1,
                        .waited = waited});
    }
    gateway.shares_tickets = true;
    gateway.core().offer(offers, gateway.seat.now());
    rig.run_for(1ms);
  }
  Verdict verdict(SensorId sensor, std::uint64_t seq) {
    rig.run_for(50ms);
    return gateway.by_key.at({sensor, 1, seq}).at(0).first;
  }

  Rig rig{{}};
  SensorId one = rig.add_sensor(0);
  SensorId two = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({one, two});
};

TEST_F(Waited, AsItsSensorsFirstRecord) {
  const ExpectedToFail known_fault;
  offer({one}, 1, 1500ms);
  EXPECT_EQ(verdict(one, 1), Verdict::future);
}

TEST_F(Waited, AsAPlainRecord) {
  const ExpectedToFail known_fault;
  offer({one}, 1, 0ms);
  offer({one}, 2, 1500ms);
  EXPECT_EQ(verdict(one, 2), Verdict::future);
}

TEST_F(Waited, InAFrame) {
  const ExpectedToFail known_fault;
  offer({one, two}, 1, 0ms);
  offer({one, two}, 2, 1500ms);
  EXPECT_EQ(verdict(two, 2), Verdict::future);
}

TEST_F(Waited, AfterAGap) {
  const ExpectedToFail known_fault;
  offer({one}, 1, 0ms);
  offer({one}, 75, 1500ms);
  EXPECT_EQ(verdict(one, 75), Verdict::future);
}

// A source times arrivals by the gateway's clock, so its waits are too long once that is raised.
TEST(WaitedAcrossAMoveOfTheClock, IsNotFuture) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  rig.gateway_clock_error = -1s;
  Station& gateway = rig.add_gateway({sensor});
  ASSERT_TRUE(rig.run_until([&] { return gateway.core().clock() > rig.now() - 10ms; }));
  const double value = 0;
  const Offer offer{.key = {sensor, 1, 1},
                    .time = SensorTime{rig.now().time_since_epoch()},
                    .values = {reinterpret_cast<const std::uint8_t*>(&value), sizeof value},
                    .ticket = 1,
                    .waited = 1s};
  gateway.core().offer({&offer, 1}, gateway.seat.now());
  EXPECT_EQ(gateway.answer(1).verdict, Verdict::saved);
}

// `flush` returns once `oldest_pending` is later than the turn in which the record was offered.
TEST(Flush, WaitsForAnEarlyRecordWithNoStream) {
  const ExpectedToFail known_fault;
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  rig.run_for(1500ms);  // It lets go of its stream.
  const std::uint64_t ticket = script.send({sensor, 1, rig.now() + 1s});
  const Uptime offered_at = script.seat.now().steady;
  ASSERT_TRUE(rig.run_until([&] { return script.core().status().offered == 1; }));
  ASSERT_TRUE(rig.run_until([&] { return script.core().oldest_pending() > offered_at; }));
  EXPECT_TRUE(script.answers.contains(ticket));
}

}  // namespace
}  // namespace freezeframe::gateway
