// Outages, the late lane and the spool: nothing that was heard vanishes (P11), and only on-time
// records hold the frontier (P12).
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class Outage : public testing::Test {
 protected:
  Outage() {
    for (int each = 0; each < 20; ++each)
      sensors.push_back(rig.add_sensor(0, {.rate = 1000, .rising = true}));
    rig.spool = &disk;
  }

  void start(GatewayOptions options = {.slot = "north"}) {
    gateway = &rig.add_gateway(sensors, std::move(options), false);
  }

  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (const SensorId sensor : sensors) gateway->send({sensor, seq, rig.now()});
      last = seq;
      stall = std::max(stall, rig.now() - rig.frontier());
      most_buffered = std::max(most_buffered, status().buffered_bytes);
    });
  }

  GatewayStatus status() const { return gateway->core().status(); }
  void drain() {
    ASSERT_TRUE(rig.run_until([&] { return status().pending == 0; }));
  }

  // The last round of which the group has every key, with all the rounds before it.
  std::uint64_t rounds_kept() {
    std::uint64_t seq = 0;
    while (seq < last && rig.verdict_in_group({sensors.back(), 1, seq + 1})) ++seq;
    return seq;
  }

  MemoryDisk disk;
  Rig rig{{}};
  std::vector<SensorId> sensors;
  Station* gateway = nullptr;
  std::uint64_t last = 0;
  Duration stall{};
  std::size_t most_buffered = 0;
};

TEST_F(Outage, AQuietRunSpoolsNothing) {
  start();
  run(500);
  EXPECT_EQ(disk.list("").value(), (std::vector<std::string>{"running", "witness"}));
  EXPECT_FALSE(status().lost_span);
}

TEST_F(Outage, AGatewayThatReturnsLogsItsBacklogBehindThePresent) {
  start();
  run(100);
  gateway->seat.cut_off_from = GroupId{0};
  run(3000);
  gateway->seat.cut_off_from.reset();
  run(30);
  const std::uint64_t back = last;
  stall = {};
  run(600);
  EXPECT_LT(stall, 10ms);
  EXPECT_EQ(status().late_backlog, 0U);
  EXPECT_EQ(rig.lookups(), 0U);
  drain();
  EXPECT_EQ(gateway->count(Verdict::saved) + gateway->count(Verdict::late), last * sensors.size());
  EXPECT_LE(gateway->count(Verdict::late), (back - 100) * sensors.size());
  rig.run_for(100ms);
  EXPECT_EQ(status().spooled_bytes, 0U);
}

TEST_F(Outage, AStorageOutageMakesNothingLateAndTakesLittleMemory) {
  start();
  run(100);
  rig.pause_group(0, true);
  run(8000);
  const std::size_t level = std::exchange(most_buffered, 0);
  run(2000);
  EXPECT_LT(most_buffered, level + level / 8);
  rig.pause_group(0, false);
  run(1000);
  EXPECT_GT(rig.frontier(), rig.now() - 10ms);
  drain();
  EXPECT_EQ(gateway->count(Verdict::saved), last * sensors.size());
}

TEST_F(Outage, AStopLosesNothing) {
  start();
  run(100);
  rig.pause_group(0, true);
  run(700);
  gateway->core().spool_all();
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().spooled_all(); }));
  gateway->kill();
  disk.lose_power();
  start();
  EXPECT_FALSE(status().lost_span);
  rig.pause_group(0, false);
  drain();
  EXPECT_EQ(rig.stored().size(), last * sensors.size());
}

TEST_F(Outage, AStopWritesAgainWhatTheSpoolFailedToTake) {
  start();
  run(100);
  rig.pause_group(0, true);
  disk.fail_after(0);
  run(300);
  disk.heal();
  gateway->core().spool_all();
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().spooled_all(); }));
  EXPECT_FALSE(status().spool_trouble);
  gateway->kill();
  start();
  rig.pause_group(0, false);
  drain();
  EXPECT_EQ(rig.stored().size(), last * sensors.size());
}

TEST_F(Outage, AStopAfterAFailedSyncSaysWhatMayBeLost) {
  start();
  run(100);
  rig.pause_group(0, true);
  const Instant paused = rig.now();
  run(400);
  disk.fail_after(1);  // The next write succeeds, and its sync fails.
  run(60);
  disk.heal();
  gateway->core().spool_all();
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().spooled_all(); }));
  EXPECT_TRUE(status().spool_trouble);
  gateway->kill();
  start();
  ASSERT_TRUE(status().lost_span);
  EXPECT_LE(status().lost_span->from, paused);
}

TEST_F(Outage, ASpoolIsInTroubleUntilItsMarkerIsWritten) {
  disk.fail_after(0);
  start();
  run(100);
  disk.heal();
  gateway->seat.stalled = true;
  run(1500);
  EXPECT_TRUE(status().spool_trouble);
  gateway->seat.stalled = false;
  run(100);
  EXPECT_FALSE(status().spool_trouble);
  EXPECT_TRUE(disk.files().contains("running"));
}

TEST_F(Outage, AKillLosesOnlyItsLastMomentsAndSaysWhich) {
  start();
  run(100);
  gateway->seat.cut_off_from = GroupId{0};
  run(1000);
  const Instant killed_at = rig.now();
  gateway->kill();
  rig.run_for(1s);
  start();
  drain();
  const std::uint64_t kept = rounds_kept();
  EXPECT_GE(kept, last - 200);
  ASSERT_TRUE(status().lost_span);
  EXPECT_LE(status().lost_span->from, killed_at - 1ms * static_cast<int>(last - kept));
  EXPECT_GE(status().lost_span->from, killed_at - 300ms);
}

TEST_F(Outage, ALostSpanOutlivesASecondKillUnlessItWasTold) {
  for (const bool told : {false, true}) {
    start();
    run(100);
    const Instant killed_at = rig.now();
    gateway->kill();
    rig.run_for(1s);
    start();
    if (told) gateway->core().on_lost_span_told();
    run(500);
    gateway->kill();
    start();
    run(100);
    EXPECT_EQ(status().lost_span.value().from < killed_at, !told);
    gateway->kill();
  }
}

TEST_F(Outage, ARestartInTheMiddleOfTheDrainGoesOnWithIt) {
  start();
  run(100);
  gateway->seat.cut_off_from = GroupId{0};
  run(6000);
  gateway->seat.cut_off_from.reset();
  ASSERT_TRUE(rig.run_until([&] { return status().rejected > 0; }));
  run(2);
  gateway->core().spool_all();
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().spooled_all(); }));
  ASSERT_GT(status().pending, 10'000U);
  gateway->kill();
  start();
  drain();
  EXPECT_EQ(rounds_kept(), last);
}

TEST_F(Outage, WhatAGatewayThatCouldNotHearHadStoredGetsItsVerdictFromTheNextRun) {
  start();
  run(50);
  gateway->seat.deaf = true;
  run(300);
  const std::size_t unanswered = status().pending;
  rig.run_for(200ms);
  gateway->kill();
  start();
  drain();
  EXPECT_GE(unanswered, 300U);
  EXPECT_EQ(gateway->recovered.size(), unanswered);
}

TEST_F(Outage, ASpoolWaitsForACatalogueThatHasItsSensors) {
  const CatalogPtr old = rig.catalog();
  sensors.push_back(rig.add_sensor(0));
  start();
  run(50);
  gateway->seat.cut_off_from = GroupId{0};
  run(100);
  rig.run_for(200ms);
  gateway->kill();
  rig.first_catalog = old;
  gateway = &rig.add_gateway({sensors.front()}, {.slot = "north"}, false);
  gateway->hears_catalog = false;
  rig.run_for(1s);
  gateway->core().set_catalog(rig.catalog());
  drain();
  EXPECT_EQ(rounds_kept(), last);
}

TEST_F(Outage, AFullOrFailingSpoolIsReportedAndStopsNoRecord) {
  for (const bool failing : {false, true}) {
    start({.slot = "north", .spool_bytes = failing ? 1U << 30 : 20'000U});
    const std::uint64_t before = last;
    run(100);
    if (failing) disk.fail_after(2);
    rig.pause_group(0, true);
    run(1000);
    EXPECT_TRUE(status().spool_trouble);
    EXPECT_EQ(status().spool_failures, 1U);
    rig.pause_group(0, false);
    run(100);
    drain();
    EXPECT_EQ(gateway->count(Verdict::saved), (last - before) * sensors.size());
    disk.heal();
    run(1200);
    EXPECT_FALSE(status().spool_trouble);
    drain();
    gateway->kill();
  }
}

TEST_F(Outage, DamageAnywhereInTheSpoolIsNeverTakenForRecords) {
  sensors.resize(2);
  start();
  gateway->seat.cut_off_from = GroupId{0};
  run(6);
  gateway->core().spool_all();
  ASSERT_TRUE(rig.run_until([&] { return gateway->core().spooled_all(); }));
  gateway->kill();
  const auto [path, whole] = *disk.files().begin();
  for (std::size_t at = 0; at < whole.size(); at += 7) {
    for (const bool cut : {false, true}) {
      Bytes bytes = whole;
      cut ? bytes.resize(at) : void(bytes[at] ^= 0x10);
      disk.put(path, bytes);
      // As after a clean stop, when nothing is torn.
      for (const char* name : {"running", "witness"}) std::ignore = disk.remove(name);
      start();
      drain();
      EXPECT_TRUE(cut || status().spool_failures > 0) << at;
      EXPECT_EQ(gateway->count(Verdict::conflict), 0U);
      for (const auto& [key, verdict] : gateway->recovered) EXPECT_LE(key.seq, last);
      gateway->kill();
    }
  }
}

TEST_F(Outage, ABurstOfLateRecordsAndDuplicatesDelaysNoOther) {
  const SensorId radio = rig.add_sensor(0);
  sensors.push_back(radio);
  start();
  sensors.pop_back();
  run(100);
  stall = {};
  const Instant taken = rig.now() - 1s;
  for (int copy = 0; copy < 2; ++copy) {
    for (std::uint64_t seq = 1; seq <= 20'000; ++seq)
      gateway->send({radio, seq, taken + 1us * seq});
  }
  rig.loses = [](const KeyMessage& each) { return std::holds_alternative<AskVerdicts>(each); };
  run(200);
  rig.loses = {};
  run(600);
  EXPECT_LT(stall, 10ms);
  drain();
  EXPECT_EQ(gateway->count(Verdict::late), 20'000U);
}

TEST(FarGateway, KeepsItsStreamThoughARoundTripNearlyOutlastsItsUsualGrace) {
  Rig rig({.lateness = 2s});
  Station& gateway = rig.add_gateway({rig.add_sensor(0)}, {.slot = "north"}, false);
  gateway.seat.hop = 260ms;
  for (std::uint64_t seq = 1; seq <= 20; ++seq, rig.run_for(30ms)) gateway.send({SensorId{0}, seq});
  EXPECT_TRUE(rig.run_until([&] { return gateway.count(Verdict::saved) == 20; }));
  EXPECT_EQ(gateway.core().status().streams_opened, 1U);
}

// A file's rows may have filled the gap, and give way only to records in their own group.
TEST(ABacklog, IsLoggedInTheGroupThatItsSensorWasIn) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north", .grace = 50ms});
  // As if it were long, it is not logged at once.
  rig.loses = [](const KeyMessage& message) { return std::holds_alternative<Frontier>(message); };
  rig.run_rounds(600, [&](std::uint64_t seq) {
    gateway.seat.deaf = gateway.seat.mute = seq >= 50 && seq < 250;
    if (seq == 200) rig.move_sensor(sensor, 1);
    if (seq == 450) rig.loses = {};
    gateway.send({sensor, seq, rig.now()});
  });
  rig.run_for(200ms);
  for (std::uint64_t seq = 110; seq < 190; ++seq)
    ASSERT_EQ(rig.verdict_in_group({sensor, 1, seq}, 0), Verdict::late) << seq;
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 600}, 1), Verdict::saved);
}

TEST(ABacklog, ThatWaitsOutALargeCorrectionHoldsNoMoveUp) {
  Rig rig({.groups = 2});
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .clock = ClockKind::tracked});
  Station& gateway =
      rig.add_gateway({sensor}, {.slot = "north", .grace = 50ms, .correction_max = 10min});
  rig.run_rounds(600, [&](std::uint64_t seq) {
    gateway.seat.deaf = gateway.seat.mute = seq >= 50 && seq < 250;
    if (seq == 450) rig.move_sensor(sensor, 1);
    gateway.send({sensor, seq, rig.now()});
  });
  rig.run_for(200ms);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 600}, 1), Verdict::saved);
}

}  // namespace
}  // namespace freezeframe::gateway
