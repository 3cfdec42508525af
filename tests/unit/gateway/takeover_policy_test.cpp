// One of a pair stops hearing some of the sensors that both have taken on.
#include <gtest/gtest.h>

#include <set>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class Deafness : public testing::Test {
 protected:
  using Deaf = std::set<std::size_t>;  // Places among the sensors.

  // Gives the number of takeovers.
  int run(Duration span, const Deaf& writers, const Deaf& standbys) {
    int takeovers = 0;
    rig.run_rounds(static_cast<int>(span / 1ms), [&](std::uint64_t round) {
      const bool writes = standby.core().status().groups_writing > 0;
      takeovers += std::exchange(standby_writes, writes) != writes ? 1 : 0;
      for (std::size_t place = 0; round % 20 == 0 && place < sensors.size(); ++place) {
        const Reading reading{sensors[place], round / 20, rig.now()};
        if (!writers.contains(place)) writer.send(reading);
        if (!standbys.contains(place)) standby.send(reading);
        if (!delay_of_the_unheard) continue;
        sent[place].push_back(reading);
        if (sent[place].size() <= *delay_of_the_unheard) continue;
        const Reading& old = sent[place][sent[place].size() - 1 - *delay_of_the_unheard];
        if (writers.contains(place)) writer.send(old);
        if (standbys.contains(place)) standby.send(old);
      }
    });
    return takeovers;
  }

  explicit Deafness(ClockKind clock = ClockKind::trusted,
                    std::optional<Duration> correction_max = {})
      : timing{.rate = 50, .clock = clock, .rising = true},
        paired{.slot = "north", .standby = true, .correction_max = correction_max} {}

  const Timing timing;
  const GatewayOptions paired;
  Rig rig{{.lateness = 50ms}};
  std::vector<SensorId> sensors{rig.add_sensor(0, timing), rig.add_sensor(0, timing),
                                rig.add_sensor(0, timing)};
  Station& writer = rig.add_gateway(sensors, paired);
  Station& standby = rig.add_gateway(sensors, paired);
  bool standby_writes = false;
  std::optional<std::size_t> delay_of_the_unheard;  // In reports. With none, they never come.
  std::array<std::vector<Reading>, 3> sent;
};

TEST_F(Deafness, AStandbyTakesOverEvenIfAnotherSensorIsSilentForBoth) {
  EXPECT_EQ(run(1s, {}, {}), 0);
  EXPECT_EQ(run(3s, {0, 1}, {1}), 1);
  const std::size_t late = standby.count(Verdict::late);
  EXPECT_EQ(run(3s, {0, 1}, {1}), 0);
  EXPECT_EQ(standby.count(Verdict::late), late);
}

// Their records are put off, and so are logged out of order.
struct DeafnessToTrackedClocks : Deafness {
  DeafnessToTrackedClocks() : Deafness(ClockKind::tracked) {}
};

TEST_F(DeafnessToTrackedClocks, IsRelievedToo) {
  EXPECT_EQ(run(3s, {}, {}), 0);
  EXPECT_EQ(run(3s, {0}, {}), 1);
  const std::size_t late = standby.count(Verdict::late);
  EXPECT_EQ(run(3s, {0}, {}), 0);
  EXPECT_EQ(standby.count(Verdict::late), late);
}

TEST_F(DeafnessToTrackedClocks, MovesNothingIfItIsShort) {
  EXPECT_EQ(run(3s, {}, {}), 0);
  for (int round = 0; round < 4; ++round) EXPECT_EQ(run(700ms, {0}, {}) + run(100ms, {}, {}), 0);
}

struct DeafnessWithLargeCorrections : Deafness {
  DeafnessWithLargeCorrections() : Deafness(ClockKind::tracked, 700ms) {}
};

TEST_F(DeafnessWithLargeCorrections, IsRelievedToo) {
  EXPECT_EQ(run(3s, {}, {}), 0);
  EXPECT_EQ(run(5s, {0}, {}), 1);
}

TEST_F(Deafness, IfEachHearsOneSensorTooLateTheyDoNotTakeTurnsForEver) {
  delay_of_the_unheard = 10;
  EXPECT_EQ(run(1s, {}, {}), 0);
  EXPECT_LE(run(9s, {0}, {1}), 3);
  EXPECT_EQ(run(6s, {0}, {1}), 0);
}

TEST_F(Deafness, TheOneThatWasReplacedDoesNotComeBackAtAShortStall) {
  EXPECT_EQ(run(1s, {}, {}) + run(3s, {0}, {}), 1);
  run(2s, {0}, {});
  standby.seat.paused = true;
  run(100ms, {0}, {});
  standby.seat.paused = false;
  EXPECT_EQ(run(500ms, {0}, {}), 0);
  EXPECT_TRUE(standby_writes);
}

TEST_F(Deafness, AStandbyThatHasLostASensorDoesNotTakeOverAtAShortStall) {
  EXPECT_EQ(run(1s, {}, {}) + run(400ms, {}, {0}), 0);
  writer.seat.paused = true;
  EXPECT_EQ(run(100ms, {}, {0}), 0);
  writer.seat.paused = false;
  EXPECT_EQ(run(500ms, {}, {0}), 0);
  EXPECT_EQ(writer.count(Verdict::late), 0U);
}

TEST_F(Deafness, AStandbyThatHearsAllAgainTakesOverAtOnce) {
  EXPECT_EQ(run(1s, {}, {0}) + run(200ms, {}, {}), 0);
  writer.kill();
  EXPECT_EQ(run(50ms, {}, {}), 1);
}

TEST_F(Deafness, AStandbyThatLacksASensorStillReplacesADeadWriter) {
  EXPECT_EQ(run(1s, {}, {0}), 0);
  writer.kill();
  EXPECT_EQ(run(600ms, {}, {0}), 1);
  EXPECT_EQ(standby.count(Verdict::late), 0U);
}

TEST_F(Deafness, AShortLossMovesNothing) {
  for (int round = 0; round < 4; ++round) EXPECT_EQ(run(700ms, {0}, {}) + run(100ms, {}, {}), 0);
}

TEST_F(Deafness, IfEachLacksSomeTheOneThatHearsMoreKeepsTheGroup) {
  EXPECT_LE(run(6s, {0}, {1, 2}), 2);
  EXPECT_EQ(run(6s, {0}, {1, 2}), 0);
  EXPECT_FALSE(standby_writes);
}

// Whole records would flood a slow link, and keep it from taking over.
TEST(Standby, OfADeviceAsksOnlyForKeysThoughItHasBeenCutOff) {
  Rig rig({.lateness = 20ms});
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions paired{
      .slot = "north", .grace = 100ms, .standby = true, .session_of = [](auto&&...) { return 1U; }};
  Station& writer = rig.add_gateway({sensor}, paired);
  Station& standby = rig.add_gateway({sensor}, paired);
  rig.run_rounds(600, [&](std::uint64_t seq) {
    standby.seat.deaf = standby.seat.mute = seq >= 200 && seq < 400;
    for (Station* each : {&writer, &standby}) each->send({sensor, seq, rig.now()});
  });
  rig.run_for(500ms);
  EXPECT_EQ(standby.core().status().pending, 0U);
  EXPECT_EQ(rig.lookups(), 0U);
}

// The writer logs them, and is killed before it can tell that no entry of the other's stands.
TEST(LateRecordsOfAPair, GetTheirVerdictsFromASuccessorThatStandsBy) {
  MemoryDisk disk;
  Rig rig({.lateness = 50ms});
  const SensorId sensor = rig.add_sensor(0);
  const GatewayOptions paired{.slot = "north", .standby = true};
  rig.spool = &disk;
  Station& writer = rig.add_gateway({sensor}, paired);
  rig.spool = nullptr;
  Station& other = rig.add_gateway({sensor}, paired);
  rig.run_for(200ms);
  rig.loses = [](const KeyMessage& message) {
    return std::holds_alternative<FoundVerdicts>(message);
  };
  for (std::uint64_t seq = 1; seq <= 5; ++seq) {
    for (Station* each : {&writer, &other}) each->send({sensor, seq, rig.now() - 150ms});
  }
  rig.run_for(300ms);
  ASSERT_EQ(writer.answers.size() + other.answers.size(), 0U);
  writer.kill();
  rig.loses = {};
  ASSERT_TRUE(rig.run_until([&] { return other.core().status().groups_writing == 1; }));
  rig.spool = &disk;
  Station& successor = rig.add_gateway({sensor}, paired);
  rig.run_for(1s);
  ASSERT_EQ(successor.core().status().groups_standing_by, 1U);
  EXPECT_EQ(successor.recovered.size(), 5U);
  for (const auto& [key, verdict] : successor.recovered) EXPECT_EQ(verdict, Verdict::late);
  EXPECT_EQ(successor.core().status().pending, 0U);
}

}  // namespace
}  // namespace freezeframe::gateway
