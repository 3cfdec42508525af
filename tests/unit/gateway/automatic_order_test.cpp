// With automatic keys, a sensor's timed records are in the order of their times.
#include <gtest/gtest.h>

#include <random>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class AutomaticOrder : public testing::Test {
 protected:
  AutomaticOrder() { rig.run_for(300ms); }

  // Its value is its time, in milliseconds after `start`.
  Reading at(int millis, std::vector<Token> causes = {}) {
    return {.sensor = breaker,
            .seq = automatic_seq_min + ++keys,
            .time = start + millis * 1ms,
            .value = static_cast<double>(millis),
            .causes = std::move(causes),
            .session = 0};
  }
  Token cause_at(int millis) {
    const Reading trip{relay, ++trips, start + millis * 1ms};
    gateway->write(trip);
    return rig.token(trip);
  }
  void expect_at_its_time(const Reading& reading) {
    const Answer answer = gateway->write(reading);
    EXPECT_EQ(name_of(answer.verdict), "saved");
    EXPECT_EQ(answer.stamp, Stamp{*reading.time});
    EXPECT_EQ(answer.flags & flag::lifted, 0U);
  }

  Rig rig{{.lateness = 1s}};
  SensorId breaker = rig.add_sensor(0);
  SensorId relay = rig.add_sensor(0);
  Station* gateway = &rig.add_gateway({breaker, relay});
  Instant start = rig.now() + 100ms;
  std::uint64_t keys = 0;
  std::uint64_t trips = 0;
};

TEST_F(AutomaticOrder, HoldsForShuffledAndRepeatedTimes) {
  std::mt19937 random(1);
  for (int nth = 0; nth < 300; ++nth) gateway->send(at(static_cast<int>(random() % 100)));
  rig.run_for(2s);
  const Records stored = rig.stored();
  ASSERT_EQ(stored.size(), 300U);
  for (std::size_t row = 0; row < stored.size(); ++row)
    EXPECT_EQ(stored[row].stamp, Stamp{instant_of(stored.time[row])});
}

TEST_F(AutomaticOrder, HoldsAcrossWriters) {
  expect_at_its_time(at(90));
  gateway->kill();
  gateway = &rig.add_gateway({breaker, relay});
  expect_at_its_time(at(10));
  expect_at_its_time(at(90));
}

TEST_F(AutomaticOrder, HoldsBesideCountedAndUntimedRecords) {
  expect_at_its_time({breaker, 1, start + 50ms});
  expect_at_its_time(at(40));
  expect_at_its_time(at(90));
  expect_at_its_time({breaker, 2, start + 60ms});
  Reading untimed = at(0);
  untimed.time.reset();
  const Stamp last = gateway->write(untimed).stamp;
  EXPECT_GT(last.instant, start + 90ms);
  expect_at_its_time(at(95));
}

TEST_F(AutomaticOrder, LeavesACountInTheOrderOfItsNumbers) {
  expect_at_its_time({breaker, 1, start + 50ms});
  expect_at_its_time(at(90));
  EXPECT_EQ(gateway->write({breaker, 2, start + 20ms}).stamp, (Stamp{start + 50ms, 1}));
}

TEST_F(AutomaticOrder, PutsALaterRecordAfterOneThatACauseHasLifted) {
  const Stamp effect = gateway->write(at(20, {cause_at(60)})).stamp;
  EXPECT_EQ(effect, (Stamp{start + 60ms, 1}));
  expect_at_its_time(at(10));
  EXPECT_EQ(gateway->write(at(40)).stamp, (Stamp{start + 60ms, 2}));
  gateway->kill();
  gateway = &rig.add_gateway({breaker, relay});
  expect_at_its_time(at(30));
  EXPECT_EQ(gateway->write(at(50)).stamp, (Stamp{start + 60ms, 3}));
  expect_at_its_time(at(70));
}

}  // namespace
}  // namespace freezeframe::gateway
