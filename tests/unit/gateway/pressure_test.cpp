// On-time records come first, whatever else a gateway has to keep or do.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// A hundred sensors at a thousand records a second, which fill 8 MB of drafts in about a second.
class Pressure : public testing::Test {
 protected:
  void start(GatewayOptions options) {
    for (int each = 0; each < 100; ++each)
      sensors.push_back(rig.add_sensor(0, {.rate = 1000, .rising = true}));
    gateway = &rig.add_gateway(sensors, std::move(options));
  }

  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (const SensorId sensor : sensors) gateway->send({sensor, seq, rig.now()});
      sent += sensors.size();
      stall = std::max(stall, rig.now() - rig.frontier());
    });
  }

  Rig rig{{}};
  std::vector<SensorId> sensors;
  Station* gateway = nullptr;
  std::size_t sent = 0;
  Duration stall{};
};

TEST_F(Pressure, ADeafGatewayGoesOnWritingPastItsUsualLimit) {
  start({.slot = "north", .grace = 100ms});
  run(20);
  gateway->seat.deaf = true;
  run(2000);
  gateway->seat.deaf = false;
  run(100);
  rig.run_for(20ms);
  EXPECT_EQ(gateway->count(Verdict::saved), sent);
  EXPECT_EQ(gateway->core().status().streams_opened, 1U);
  EXPECT_LT(stall, 100ms);
}

TEST_F(Pressure, AGatewayThatIsDeafForManySecondsHasNothingRejected) {
  start({.slot = "north", .grace = 100ms});
  run(20);
  gateway->seat.deaf = true;
  run(6000);
  gateway->seat.deaf = false;
  ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() == sent; }));
  EXPECT_EQ(gateway->count(Verdict::saved), sent);
}

TEST_F(Pressure, ABusyGatewayWithASpoolThatIsDeafForManySecondsHasNothingRejected) {
  MemoryDisk spool;
  rig.spool = &spool;
  start({.slot = "north", .grace = 100ms});
  run(20);
  gateway->seat.deaf = true;
  run(6000);
  gateway->seat.deaf = false;
  ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() == sent; }));
  EXPECT_EQ(gateway->count(Verdict::saved), sent);
  EXPECT_LT(stall, 100ms);
}

// Its first batches of the outage are delivered, and the rest are lost on their way.
TEST_F(Pressure, BatchesThatHaveLeftMemoryAreSavedOnceWhetherOrNotTheyArrived) {
  MemoryDisk spool;
  rig.spool = &spool;
  start({.slot = "north", .grace = 100ms});
  run(20);
  rig.pause_group(0, true);
  run(2000);
  gateway->seat.mute = true;
  run(3000);
  EXPECT_LT(gateway->core().status().buffered_bytes, 4U << 20);
  gateway->seat.mute = false;
  rig.pause_group(0, false);
  run(100);
  ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() == sent; }));
  EXPECT_EQ(gateway->count(Verdict::saved), sent);
  EXPECT_EQ(gateway->core().status().saved, sent);
}

TEST_F(Pressure, AGatewayThatIsDeafForMinutesHoldsTheFrontierForLessThanItsGrace) {
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0, {.rate = 50, .rising = true});
  Station& station = rig.add_gateway({sensor});
  station.seat.deaf = true;
  for (; sent < 6000; rig.run_for(20ms)) {
    station.send({sensor, ++sent, rig.now()});
    stall = std::max(stall, rig.now() - rig.frontier());
  }
  station.seat.deaf = false;
  ASSERT_TRUE(rig.run_until([&] { return station.answers.size() == sent; }));
  EXPECT_EQ(station.count(Verdict::saved), sent);
  EXPECT_LT(stall, 300ms);
}

TEST_F(Pressure, ADeafGatewayLeavesMostOfItsBufferToWhatCanBeSpooled) {
  MemoryDisk spool;
  rig.spool = &spool;
  start({.slot = "north", .buffer_bytes = 20 << 20});
  rig.pause_group(0, true);
  run(3000);
  EXPECT_LT(gateway->core().status().buffered_bytes, 16U << 20);
}

TEST_F(Pressure, AStandbyThatHasJustStartedWaitsOutAPauseOfTheOther) {
  const GatewayOptions paired{.slot = "north", .standby = true};
  start(paired);
  run(50);
  gateway->seat.paused = true;
  run(30);
  rig.add_gateway(sensors, paired, false);
  run(120);
  gateway->seat.paused = false;
  run(50);
  rig.run_for(50ms);
  EXPECT_EQ(gateway->count(Verdict::saved), sent);
}

TEST_F(Pressure, ABurstOfLateRecordsIsLoggedOnlyOnceTheSourceHasBeenRead) {
  constexpr std::uint64_t burst = 20'000;
  const SensorId slow = rig.add_sensor(0);
  const SensorId prompt = rig.add_sensor(0);
  Station& station = rig.add_gateway({slow, prompt});
  rig.run_for(100ms);
  station.per_poll = 100;
  for (std::uint64_t seq = 1; seq <= burst; ++seq) station.send({slow, seq, rig.now() - 50ms});
  station.send({prompt, 1, rig.now()});
  ASSERT_TRUE(rig.run_until([&] { return station.core().status().offered > burst; }));
  EXPECT_GT(station.core().status().late_backlog, burst / 3);
  ASSERT_TRUE(rig.run_until([&] { return station.count(Verdict::late) == burst; }));
  EXPECT_EQ(station.count(Verdict::saved), 1U);
}

TEST_F(Pressure, ABurstOfLateRecordsThatIsSlowToReadHoldsNoSeal) {
  const SensorId slow = rig.add_sensor(0);
  Station& station = rig.add_gateway({slow});
  rig.run_for(100ms);
  station.per_poll = 100;
  for (std::uint64_t seq = 1; seq <= 60'000; ++seq) station.send({slow, seq, rig.now() - 50ms});
  rig.run_for(25ms);
  const ExpectedToFail known("rig.frontier()");
  EXPECT_GT(rig.frontier(), rig.now() - 20ms);
}

TEST_F(Pressure, AnOnTimeRecordBehindABurstOfLateOnesIsSaved) {
  const SensorId slow = rig.add_sensor(0);
  const SensorId prompt = rig.add_sensor(0);
  Station& station = rig.add_gateway({slow, prompt});
  rig.run_for(100ms);
  station.per_poll = 100;
  for (std::uint64_t seq = 1; seq <= 60'000; ++seq) station.send({slow, seq, rig.now() - 50ms});
  EXPECT_EQ(station.write({prompt, 1, rig.now()}).verdict, Verdict::saved);
  rig.run_for(5ms);
  EXPECT_GT(rig.frontier(), rig.now() - 10ms);
}

TEST_F(Pressure, AGatewayThatWakesReadsItsSourceBeforeItLogsWhatIsLate) {
  rig.on_demand = true;
  start({.slot = "north"});
  run(20);
  gateway->seat.paused = true;
  run(3000);
  gateway->per_poll = 40;
  gateway->seat.paused = false;
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().status().offered == sent; }));
  EXPECT_GT(gateway->core().status().late_backlog, sent * 3 / 4);
  ASSERT_TRUE(rig.run_until([&] { return gateway->answers.size() == sent; }));
}

TEST_F(Pressure, AGatewayThatWakesDoesNotStopTheFrontierAgain) {
  start({.slot = "north"});
  run(20);
  gateway->seat.paused = true;
  run(3000);
  ASSERT_GT(rig.frontier(), rig.now() - 50ms);
  gateway->per_poll = 40;
  gateway->seat.paused = false;
  stall = {};
  run(300);
  const ExpectedToFail known("stall");
  EXPECT_LT(stall, 50ms);
}

TEST_F(Pressure, ASourceThatIsAlwaysBehindDoesNotStopTheLateLane) {
  const SensorId slow = rig.add_sensor(0);
  Station& station = rig.add_gateway({slow});
  rig.run_for(100ms);
  station.per_poll = 10;
  for (std::uint64_t seq = 1; seq <= 100'000; ++seq) station.send({slow, seq, rig.now() - 50ms});
  rig.run_for(300ms);
  const GatewayStatus status = station.core().status();
  EXPECT_LT(status.offered, 100'000U);
  EXPECT_LT(status.late_backlog, status.offered / 4);
}

}  // namespace
}  // namespace freezeframe::gateway
