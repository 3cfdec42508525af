// A record is `future` by the clock as it came, however long it then waits.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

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

TEST_F(Future, AJumpWhoseVerdictsWereLostWithTheirStreamIsStillFuture) {
  const SensorId slow = rig.add_sensor(0);
  Station& laggard = rig.add_gateway({slow}, {.slot = "south"});
  laggard.per_poll = 0;  // So the next stream's floor is beneath all of these.
  laggard.send({slow, 1, rig.now()});
  rig.run_for(1ms);
  rig.pause_group(0, true);
  gateway.seat.cut_off_from = GroupId{0};
  gateway.seat.paused = true;
  rig.pause_group(0, false);
  rig.run_for(700ms);
  gateway.seat.paused = false;
  rig.run_for(4500ms);  // Its batches fill their window, and the rest waits in long parcels.
  run_with_a_jump(400, 150ms);
  gateway.seat.cut_off_from.reset();
  drain();
  EXPECT_EQ(gateway.count(Verdict::future), 10U);
  EXPECT_EQ(gateway.count(Verdict::saved), 390U);
}

TEST(FutureInASpool, IsStillFutureAfterARestart) {
  Rig rig({});
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  rig.pause_group(0, true);
  first.seat.cut_off_from = GroupId{0};
  rig.run_rounds(30, [&](std::uint64_t seq) {
    first.send({sensor, seq, rig.now() + (seq == 10 ? 200ms : 0ms)});
  });
  rig.run_for(400ms);
  first.kill();
  rig.pause_group(0, false);
  Station& second = rig.add_gateway({sensor});
  rig.run_for(100ms);
  ASSERT_EQ(second.recovered.size(), 30U);
  for (const auto& [key, verdict] : second.recovered) {
    EXPECT_EQ(verdict, key.seq == 10 ? Verdict::future : Verdict::saved) << key.seq;
  }
}

void expect_future_after_a_restart_with_a_slow_clock(Duration ahead) {
  Rig rig({});
  MemoryDisk spool;
  rig.spool = &spool;
  const SensorId sensor = rig.add_sensor(0);
  Station& first = rig.add_gateway({sensor});
  rig.pause_group(0, true);
  first.seat.cut_off_from = GroupId{0};
  rig.run_rounds(30, [&](std::uint64_t seq) {
    first.send({sensor, seq, rig.now() + (seq == 10 ? ahead : 0s)});
  });
  first.stop();
  rig.run_for(1500ms);
  rig.pause_group(0, false);
  rig.gateway_clock_error = -500ms;
  Station& second = rig.add_gateway({sensor});
  ASSERT_TRUE(rig.run_until([&] { return second.recovered.size() == 30; }));
  for (const auto& [key, verdict] : second.recovered)
    EXPECT_EQ(verdict == Verdict::future, key.seq == 10) << key.seq;
}

TEST(FutureInASpool, IsStillFutureAfterARestartWithASlowClock) {
  expect_future_after_a_restart_with_a_slow_clock(1s);
}

TEST(FutureInASpool, SoIsOneThatWasOnlyALittleAhead) {
  expect_future_after_a_restart_with_a_slow_clock(150ms);
}

TEST(FutureInASpool, IsStillFutureToAStandbyThatRestartsWithASlowClock) {
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions paired{.slot = "north", .standby = true};
  rig.add_gateway({sensor}, paired);
  MemoryDisk spool;
  rig.spool = &spool;
  Station& standby = rig.add_gateway({sensor}, paired);
  rig.run_for(100ms);
  standby.seat.cut_off_from = GroupId{0};
  standby.send({sensor, 1, rig.now() + 1s});
  rig.run_for(10ms);
  standby.stop();
  rig.run_for(1500ms);
  rig.gateway_clock_error = -500ms;
  rig.add_gateway({sensor}, paired);
  rig.run_for(2s);
  EXPECT_EQ(rig.verdict_in_group({sensor, 1, 1}), Verdict::future);
}

// The files are those that the first run of the test above left. Never remake them: when the format
// changes, add others.
TEST(FutureInASpool, IsReadFromTheFilesOfAnEarlierVersion) {
  MemoryDisk spool;
  const auto folder = std::filesystem::path(OLD_DATA) / "killed";
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    std::ifstream file(entry.path(), std::ios::binary);
    spool.put(entry.path().filename(), Bytes(std::istreambuf_iterator<char>(file), {}));
  }
  Rig rig({});
  const Instant first_began = rig.now();
  const SensorId sensor = rig.add_sensor(0);
  rig.run_for(150ms);
  rig.spool = &spool;
  Station& gateway = rig.add_gateway({sensor});
  rig.run_for(300ms);
  EXPECT_EQ(gateway.recovered.size(), 30U);
  EXPECT_EQ(gateway.recovered.at({sensor, 1, 10}), Verdict::future);
  EXPECT_EQ(gateway.core().status().lost_span.value().from, first_began);
}

TEST_F(Future, APauseAfterTheClockIsReadMakesNoRecordFuture) {
  const Now read = gateway.seat.now();
  gateway.seat.paused = true;
  rig.run_for(300ms);
  const double value = 0;
  const Offer offer{.key = {sensor, 1, 1},
                    .time = SensorTime{rig.now().time_since_epoch()},
                    .values = {reinterpret_cast<const std::uint8_t*>(&value), sizeof value},
                    .ticket = 1};
  gateway.core().offer({&offer, 1}, read);
  gateway.seat.paused = false;
  EXPECT_EQ(gateway.answer(1).verdict, Verdict::saved);
}

}  // namespace
}  // namespace freezeframe::gateway
