// A group that is stuck takes only its share of its gateway's spool and buffer.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// A sensor fills its group's share of the spool in 2 s, and then of the buffer in 2 s more.
constexpr std::size_t spool_bytes = 96 << 10;
constexpr std::size_t buffer_bytes = 256 << 10;

class StuckGroup : public testing::Test {
 protected:
  static GatewayOptions options_for(bool hears_devices, bool standby = false) {
    GatewayOptions options{.slot = "north",
                           .standby = standby,
                           .buffer_bytes = buffer_bytes,
                           .spool_bytes = spool_bytes};
    if (hears_devices) options.session_of = [](auto&&...) { return 1U; };
    return options;
  }

  Station& start(bool hears_devices, bool standby = false) {
    rig.spool = &disks.emplace_back();
    return *gateways.emplace_back(
        &rig.add_gateway({healthy, stuck}, options_for(hears_devices, standby)));
  }

  void send_for(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      for (Station* gateway : gateways) {
        for (const SensorId sensor : {healthy, stuck}) gateway->send({sensor, seq, rig.now()});
      }
      times.push_back(rig.now());
    });
  }

  std::deque<MemoryDisk> disks;
  Rig rig{{.groups = 2}};
  SensorId healthy = rig.add_sensor(0);
  SensorId stuck = rig.add_sensor(1);
  std::vector<Station*> gateways;
  std::vector<Instant> times;  // By round.
};

TEST_F(StuckGroup, LosesOnlyItsOwnNewestFramesAndSaysWhich) {
  Station& gateway = start(true);
  rig.pause_group(1, true);
  send_for(6000);
  EXPECT_GT(rig.frontier(0), rig.now() - 20ms);
  rig.pause_group(1, false);
  send_for(2000);
  rig.run_for(100ms);

  const GatewayStatus status = gateway.core().status();
  EXPECT_EQ(rig.stored(0).size(), times.size());
  EXPECT_GT(status.shed, 0U);
  EXPECT_EQ(status.lost, status.shed);
  EXPECT_EQ(rig.stored(1).size() + status.shed, times.size());
  EXPECT_EQ(gateway.core().take_shed().value().frames, status.shed);
  const auto [from, to] = status.shed_span.value();
  EXPECT_GT(from, times.front() + 200ms);
  EXPECT_LT(to, times.back() - 1s);
  for (const auto& [key, verdicts] : gateway.by_key) {
    const Instant time = times.at(key.seq - 1);
    EXPECT_TRUE(verdicts.front().first == Verdict::saved || (from <= time && time <= to));
  }
}

TEST_F(StuckGroup, LeavesRoomForEachShortOutageOfAnother) {
  Station& gateway = start(true);
  rig.pause_group(1, true);
  send_for(3000);
  const std::uint64_t spooled = gateway.core().status().spooled_bytes;
  for (int outage = 0; outage < 8; ++outage) {
    rig.pause_group(0, true);
    send_for(300);
    EXPECT_GT(gateway.core().status().spooled_bytes, spooled + 2000);
    rig.pause_group(0, false);
    send_for(200);
    EXPECT_LT(gateway.core().status().spooled_bytes, spooled + 1000);
  }
  rig.run_for(50ms);
  EXPECT_EQ(rig.stored(0).size(), times.size());
}

TEST_F(StuckGroup, LeavesAStandbyAbleToTakeAnotherOver) {
  Station& writer = start(true, true);
  start(true, true);
  rig.pause_group(1, true);
  send_for(12'000);
  writer.kill();
  gateways.erase(gateways.begin());
  send_for(500);
  rig.run_for(50ms);
  EXPECT_EQ(rig.stored(0).size(), times.size());
}

TEST_F(StuckGroup, ShedsNoFrameThatItsSourceHasKept) {
  Station& gateway = start(true);
  rig.pause_group(1, true);
  send_for(6000);
  const Bytes values(sizeof(double));
  const Offer kept{.key = {stuck, 2, 1},
                   .time = SensorTime{rig.now().time_since_epoch()},
                   .values = values,
                   .ticket = kept_frame_bit};
  gateway.core().offer({&kept, 1}, gateway.seat.now());
  rig.pause_group(1, false);
  EXPECT_EQ(name_of(gateway.answer(kept.ticket).verdict), "saved");
}

TEST_F(StuckGroup, TakesNoRoomFromAnotherForFramesThatItsSourceHasKept) {
  Station& gateway = start(true);
  rig.pause_group(1, true);
  send_for(6000);
  const Bytes values(sizeof(double));
  for (std::uint64_t seq = 1; seq <= buffer_bytes / sizeof(Offer) * 4; ++seq) {
    const Offer kept{.key = {stuck, 2, seq},
                     .time = SensorTime{rig.now().time_since_epoch()},
                     .values = values,
                     .ticket = kept_frame_bit + seq};
    gateway.core().offer({&kept, 1}, gateway.seat.now());
  }
  send_for(500);
  rig.run_for(50ms);
  EXPECT_EQ(rig.stored(0).size(), times.size());
  EXPECT_EQ(gateway.core().status().lost, gateway.core().status().shed);
}

TEST_F(StuckGroup, LeavesAnothersReserveThroughCleanStops) {
  start(true);
  rig.pause_group(1, true);
  const auto restart = [&] {
    gateways.front()->stop();
    gateways = {&rig.add_gateway({healthy, stuck}, options_for(true), false)};
  };
  for (int run = 0; run < 2; ++run) {
    send_for(4000);
    restart();
  }
  send_for(1000);
  rig.pause_group(0, true);
  send_for(300);
  restart();
  EXPECT_LE(gateways.front()->core().status().spooled_bytes, spool_bytes);
  rig.pause_group(0, false);
  rig.run_for(1s);
  EXPECT_EQ(rig.stored(0).size(), times.size());
}

TEST_F(StuckGroup, CountsAShedFrameOnceAndWithItsTime) {
  Station& gateway = start(true);
  rig.pause_group(1, true);
  send_for(6000);
  gateway.core().take_shed();
  const Instant time = rig.now() - 2s;
  EXPECT_EQ(name_of(gateway.write({stuck, 1 << 20, time}).verdict), "overloaded");
  EXPECT_LE(gateway.core().take_shed().value().span.from, time);
  EXPECT_EQ(gateway.core().status().rejected, 0U);
}

// Each sensor began in the other's group.
class StuckFormerGroup : public StuckGroup, public testing::WithParamInterface<bool> {};

TEST_P(StuckFormerGroup, TakesNothingFromAnotherThroughARestart) {
  Station& first = start(true);
  std::swap(healthy, stuck);
  rig.move_sensor(healthy, 0);
  rig.move_sensor(stuck, 1);
  rig.run_for(200ms);
  rig.pause_group(1, true);
  const bool has_leftovers = GetParam();
  rig.pause_group(0, has_leftovers);
  send_for(300);
  first.stop();
  rig.pause_group(0, false);
  gateways = {&rig.add_gateway({healthy, stuck}, options_for(true), false)};
  send_for(200);
  EXPECT_GT(rig.verdict_in_group({healthy, 1, 400}), std::nullopt);
  send_for(6000);
  EXPECT_GT(rig.frontier(0), rig.now() - 20ms);
  rig.run_for(50ms);
  for (std::uint64_t seq = 1; seq <= times.size(); seq += 97)
    EXPECT_GT(rig.verdict_in_group({healthy, 1, seq}), std::nullopt) << seq;
  for (const auto& [key, verdicts] : gateways.front()->by_key)
    EXPECT_TRUE(key.sensor == stuck || verdicts.front().first == Verdict::saved) << key.seq;
  EXPECT_GT(gateways.front()->core().status().shed, 0U);
}

INSTANTIATE_TEST_SUITE_P(Leftovers, StuckFormerGroup, testing::Bool());

TEST_F(StuckGroup, PushesBackAWriterThatCanWait) {
  Station& gateway = start(false);
  rig.pause_group(1, true);
  send_for(9000);
  EXPECT_TRUE(gateway.core().full());
  rig.pause_group(1, false);
  ASSERT_TRUE(rig.run_until([&] { return gateway.count(Verdict::saved) == 2 * times.size(); }));
  EXPECT_EQ(gateway.core().status().lost, 0U);
}

TEST_F(StuckGroup, IsForetoldToFillItsShare) {
  rig.spool = &disks.emplace_back();
  Station& gateway = *gateways.emplace_back(
      &rig.add_gateway({healthy, stuck}, {.slot = "north", .spool_bytes = 4 * spool_bytes}));
  send_for(1500);
  EXPECT_FALSE(gateway.core().status().spool_full_in);
  rig.pause_group(1, true);
  send_for(2600);
  const Instant foretold = rig.now() + gateway.core().status().spool_full_in.value();
  while (!gateway.core().status().spool_trouble && rig.now() < foretold + 2s) send_for(50);
  EXPECT_LT(std::chrono::abs(rig.now() - foretold), 1500ms);
}

TEST(Shares, LeaveEachGroupItsReserveAndNeverPassTheWhole) {
  constexpr std::uint64_t whole = 1'000'000;
  for (const std::uint64_t groups : {1, 2, 3, 100}) {
    std::vector<std::uint64_t> used(groups);
    std::uint64_t total = 0;
    for (std::uint64_t& next : used) {
      Shares shares(whole, groups);
      for (const std::uint64_t each : used) shares.count(each);
      total += next = shares.room(0);
      EXPECT_GE(next, whole / (2 * groups));
    }
    EXPECT_GE(used.front(), groups == 1 ? whole : whole * 2 / 5);
    EXPECT_LE(total, whole);
  }
}

}  // namespace
}  // namespace freezeframe::gateway
