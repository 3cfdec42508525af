// A gateway goes on cutting batches whatever its group does, so catching up is only sending them.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class LongOutbox : public testing::Test {
 protected:
  void start(std::size_t count, GatewayOptions options = {.slot = "north"}) {
    rig.spool = &spool;
    rig.on_demand = true;
    while (sensors.size() < count) sensors.push_back(rig.add_sensor(0, {.rate = 1000}));
    gateway = &rig.add_gateway(sensors, std::move(options));
    run(20);
  }

  // In no order, and each at a time of its own, so that a verdict shows whose it is.
  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      last = seq;
      std::ranges::shuffle(sensors, random);
      for (const SensorId sensor : sensors) {
        const Instant time = rig.now() - 1ns * raw(sensor);
        times.emplace_back(gateway->send({sensor, seq, time}), time);
      }
      lag = std::max(lag, rig.now() - rig.frontier());
    });
  }

  // Nothing that is sent meanwhile arrives.
  void set_outage(bool out) {
    rig.pause_group(0, out);
    gateway->seat.mute = out;
  }

  GatewayStatus status() const { return gateway->core().status(); }

  void expect_each_saved_at_its_time() {
    ASSERT_TRUE(rig.run_until([&] { return status().pending == 0; }));
    for (const auto& [ticket, time] : times) {
      const Answer& answer = gateway->answers.at(ticket);
      ASSERT_EQ(name_of(answer.verdict), "saved") << ticket;
      ASSERT_EQ(answer.stamp.instant, time) << ticket;
      ASSERT_FALSE(answer.repeat) << ticket;
    }
  }

  MemoryDisk spool;
  Rig rig{{}};
  std::mt19937 random{1};
  std::vector<SensorId> sensors;
  Station* gateway = nullptr;
  std::vector<std::pair<std::uint64_t, Instant>> times;  // By ticket.
  std::uint64_t last = 0;
  Duration lag{};
};

TEST_F(LongOutbox, ASlowLinkAddsOnlyItsOwnDelay) {
  start(300);
  gateway->seat.hop = 400ms;
  rig.run_for(1ms);
  run(2500);
  EXPECT_LT(lag, 2 * 400ms + 100ms);
  expect_each_saved_at_its_time();
}

TEST_F(LongOutbox, AnOutageEndsInTheSameStreamWithNoLookUp) {
  start(50);
  set_outage(true);
  run(4000);
  EXPECT_LT(status().buffered_bytes, 2U << 20);
  set_outage(false);
  run(200);
  EXPECT_LT(rig.now() - rig.frontier(), 50ms);
  expect_each_saved_at_its_time();
  EXPECT_EQ(status().streams_opened, 1U);
  EXPECT_EQ(rig.lookups(), 0U);
  rig.run_for(200ms);
  EXPECT_EQ(status().spooled_bytes, 0U);
}

TEST_F(LongOutbox, RejectionsAndRetriesComeBackFromTheSpoolWithTheirVerdicts) {
  start(2);
  set_outage(true);
  run(100);
  const Reading again{sensors.back(), last, times.back().second};
  Reading other = again;
  other.value = 1;
  const std::uint64_t retry = gateway->send(again);
  const std::uint64_t conflict = gateway->send(other);
  const std::uint64_t lifted = gateway->send({again.sensor, last + 1, again.time});
  rig.run_for(300ms);
  const std::uint64_t future = gateway->send({sensors[0], last + 1, rig.now() + 1s});
  const std::uint64_t late = gateway->send({sensors[1], last + 2, rig.now() - 1s});
  rig.run_for(3s);
  ASSERT_LT(status().buffered_bytes, 100U);
  set_outage(false);
  expect_each_saved_at_its_time();
  EXPECT_EQ(gateway->answer(lifted).stamp.logical, 1U);
  EXPECT_TRUE(gateway->answer(retry).repeat);
  EXPECT_EQ(name_of(gateway->answer(retry).verdict), "saved");
  EXPECT_EQ(name_of(gateway->answer(conflict).verdict), "conflict");
  EXPECT_EQ(name_of(gateway->answer(future).verdict), "future");
  EXPECT_EQ(name_of(gateway->answer(late).verdict), "late");
}

TEST_F(LongOutbox, ASpoolThatIsSlowToReadMakesNoRecordLate) {
  start(10);
  set_outage(true);
  run(2000);
  gateway->seat.stalled = true;
  set_outage(false);
  run(7000);
  gateway->seat.stalled = false;
  expect_each_saved_at_its_time();
  EXPECT_EQ(status().streams_opened, 1U);
}

TEST_F(LongOutbox, DamageCostsOnlyItsBatchAndThatIsCounted) {
  start(10);
  set_outage(true);
  run(3000);
  const std::shared_ptr<File> file = spool.open("0-0.spool").value();
  ASSERT_TRUE(file->write(file->size().value() / 2, Bytes(4, 0x5A)));
  set_outage(false);
  run(300);
  ASSERT_TRUE(rig.run_until([&] { return status().pending == 0; }));
  EXPECT_GT(status().lost, 0U);
  EXPECT_LT(status().lost, times.size() / 10);
  EXPECT_EQ(gateway->count(Verdict::saved) + status().lost, times.size());
}

class KilledWhileCatchingUp : public LongOutbox, public testing::WithParamInterface<int> {};

TEST_P(KilledWhileCatchingUp, AGatewayLosesNothingAndHasNothingLate) {
  start(10, {.slot = "north", .buffer_bytes = 1 << 20});
  set_outage(true);
  run(2000);
  rig.run_for(300ms);
  rig.hop = 2ms;
  set_outage(false);
  rig.run_for(1ms * GetParam());
  gateway->kill();
  if (GetParam() % 2 == 1) spool.lose_power();
  gateway = &rig.add_gateway(sensors);
  ASSERT_TRUE(rig.run_until([&] { return status().pending == 0; }));
  rig.run_for(50ms);
  EXPECT_EQ(rig.stored().size(), times.size());
  EXPECT_EQ(status().rejected, 0U);
}

INSTANTIATE_TEST_SUITE_P(AtEachStep, KilledWhileCatchingUp, testing::Range(0, 100, 7));

}  // namespace
}  // namespace freezeframe::gateway
