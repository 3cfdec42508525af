// A backlog behind causes must shrink under any load that its gateway bore before the fault.
#include <gtest/gtest.h>

#include <random>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

struct ChainLoad {
  std::uint32_t groups = 0;
  std::uint32_t gateways = 0;
  std::uint32_t records_per_effect = 0;
};

// Every sensor reports in each round. Effects name any other sensor.
class BacklogBehindCauses : public testing::TestWithParam<ChainLoad> {
 protected:
  static constexpr std::uint32_t sensors_per_group = 100;

  void SetUp() override {
    const auto [groups, count, records_per_effect] = GetParam();
    std::vector<std::vector<SensorId>> shares(count);
    for (std::uint32_t nth = 0; nth < groups * sensors_per_group; ++nth) {
      sensors.push_back(rig.add_sensor(nth % groups, {.rate = 1000, .rising = true}));
      shares[nth % groups % count].push_back(sensors.back());
    }
    for (const std::vector<SensorId>& share : shares) {
      rig.spool = &spools.emplace_back();
      gateways.push_back(
          &rig.add_gateway(share, {.slot = fmt::format("site-{}", gateways.size()), .grace = 5s}));
    }
    run(10);
  }

  void run(int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      last = seq;
      for (std::size_t nth = 0; nth < sensors.size(); ++nth) {
        Reading reading{sensors[nth], seq, rig.now()};
        if (has_effects && seq > 1 && random() % GetParam().records_per_effect == 0) {
          reading.causes = {rig.token({sensors[random() % sensors.size()], seq - 1})};
        }
        gateways[nth % GetParam().groups % gateways.size()]->send(std::move(reading));
      }
    });
  }

  void run_through_a_pause(int rounds) {
    rig.pause_group(0, true);
    run(rounds);
    rig.pause_group(0, false);
  }

  Duration lag() { return rig.now() - rig.frontier(1); }

  void expect_all_saved() {
    const auto saved = [&] {
      std::uint64_t sum = 0;
      for (Station* gateway : gateways) sum += gateway->core().status().saved;
      return sum;
    };
    EXPECT_TRUE(rig.run_until([&] { return saved() == last * sensors.size(); }));
    std::size_t tickets = 0;
    for (const Station* gateway : gateways) tickets += gateway->answers.size();
    EXPECT_EQ(tickets, saved());
  }

  std::deque<MemoryDisk> spools;
  Rig rig{{.groups = GetParam().groups}};
  std::vector<SensorId> sensors;
  std::vector<Station*> gateways;
  std::mt19937 random{1};  // NOLINT(cert-*)
  std::uint64_t last = 0;
  bool has_effects = true;
};

// A record that is judged singly costs several times as much as one that is judged as it comes.
TEST_P(BacklogBehindCauses, IsJudgedAsWholeRuns) {
  run_through_a_pause(2000);
  run(500);
  EXPECT_LT(lag(), 20ms);
  Replayed replayed;
  for (Station* gateway : gateways) {
    replayed.records += gateway->core().replayed().records;
    replayed.steps += gateway->core().replayed().steps;
  }
  EXPECT_GT(replayed.records, 500 * sensors.size());
  EXPECT_LT(replayed.steps, replayed.records / 4);
  expect_all_saved();
}

// The busier a gateway is, the more records come in each of its turns.
TEST_P(BacklogBehindCauses, ShrinksHoweverLongTheTurnsAre) {
  run_through_a_pause(2000);
  has_effects = false;  // Each link would take two of these turns.
  for (int turn = 0; turn < 30; ++turn) {
    for (Station* gateway : gateways) gateway->seat.paused = true;
    run(160);
    for (Station* gateway : gateways) gateway->seat.paused = false;
    rig.run_for(Rig::tick);
  }
  EXPECT_LT(lag(), 1800ms);
  expect_all_saved();
}

INSTANTIATE_TEST_SUITE_P(Loads, BacklogBehindCauses,
                         testing::Values(ChainLoad{2, 1, 1000}, ChainLoad{3, 3, 500}));

// The first line takes several entries of the spool, and the last of them has an older record too.
TEST(LinesInTheSpool, KeepTheirOrderThroughARestart) {
  constexpr std::uint64_t count = 6000;
  MemoryDisk spool;
  Rig rig({.groups = 2, .lateness = 1s});
  rig.spool = &spool;
  const std::vector sensors{rig.add_sensor(0), rig.add_sensor(0), rig.add_sensor(1)};
  Station& first = rig.add_gateway(sensors);
  rig.pause_group(1, true);
  first.send({sensors[2], 1, rig.now()});
  for (const SensorId effect : {sensors[0], sensors[1]})
    first.send({effect, 1, rig.now(), 0, {rig.token({sensors[2], 1})}});
  rig.run_for(1ms);
  const Instant time = rig.now();
  for (std::uint64_t seq = 2; seq <= count; ++seq) {
    for (const double value : {1, 2, 2}) first.send({sensors[0], seq, time + Duration(seq), value});
  }
  rig.run_for(1ms);
  first.stop();
  rig.pause_group(1, false);
  Station& next = rig.add_gateway(sensors);
  ASSERT_TRUE(rig.run_until([&] { return next.core().status().pending == 0; }));
  rig.run_for(1100ms);
  const Records stored = rig.stored();
  ASSERT_EQ(stored.size(), count + 1);
  for (std::size_t row = 0; row < stored.size(); ++row)
    ASSERT_LT(load<double>(stored[row].values.data()), 2) << stored.seq[row];
}

// An effect waits from before a key's first record, and then shares an entry with its second.
class BatchesInTheSpool : public testing::TestWithParam<int> {};

TEST_P(BatchesInTheSpool, KeepTheirOrderThroughARestart) {
  MemoryDisk spool;
  Rig rig({.groups = 2, .lateness = 1s});
  rig.spool = &spool;
  const std::vector sensors{rig.add_sensor(0), rig.add_sensor(0), rig.add_sensor(1)};
  const Token cause = rig.token({sensors[2], 1});
  Station& first = rig.add_gateway(sensors);
  rig.run_for(200ms);
  first.seat.cut_off_from = GroupId{0};
  first.send({sensors[1], 1, rig.now(), 0, {cause}});
  rig.run_for(10ms);
  const Instant time = rig.now();
  first.send({sensors[0], 1, time, 1});
  rig.run_for(GetParam() * 1ms);
  first.send({sensors[2], 1, rig.now()});
  for (int tick = 0; tick < 60; ++tick) {
    first.send({sensors[0], 1, time, 2});
    rig.run_for(Rig::tick);
  }
  first.stop();
  rig.add_gateway(sensors);
  rig.run_for(1500ms);
  const Records stored = rig.stored();
  ASSERT_EQ(stored.size(), 2U);
  const auto row = std::ranges::find(stored.sensor, sensors[0]);
  ASSERT_NE(row, stored.sensor.end());
  EXPECT_EQ(load<double>(stored[row - stored.sensor.begin()].values.data()), 1);
}

INSTANTIATE_TEST_SUITE_P(Delays, BatchesInTheSpool, testing::Values(10, 90, 200));

// The second waits in a line, and shares an entry with an effect from before the first.
TEST(LinesInTheSpool, PassNoBatchInARestart) {
  MemoryDisk spool;
  Rig rig({.groups = 2, .lateness = 1s});
  rig.spool = &spool;
  const std::vector sensors{rig.add_sensor(0), rig.add_sensor(0), rig.add_sensor(1)};
  const Token cause = rig.token({sensors[2], 1});
  Station& first = rig.add_gateway(sensors);
  first.seat.cut_off_from = GroupId{0};
  first.send({sensors[1], 1, rig.now(), 0, {cause}});
  rig.run_for(10ms);
  first.send({.sensor = sensors[0], .seq = 1, .value = 1, .session = 1});
  rig.run_for(10ms);
  first.send({.sensor = sensors[0], .seq = 1, .value = 2, .causes = {cause}, .session = 2});
  rig.run_for(10ms);
  first.stop();
  rig.add_gateway(sensors).send({sensors[2], 1});
  rig.run_for(1500ms);
  const Records stored = rig.stored();
  std::vector<double> values;
  for (std::size_t row = 0; row < stored.size(); ++row) {
    if (stored.sensor[row] == sensors[0]) values.push_back(load<double>(stored[row].values.data()));
  }
  EXPECT_EQ(values, (std::vector<double>{1, 2}));
}

// An effect waits from before a sensor's first record, and all are written again after a failure.
class FailedSpool : public testing::Test {
 protected:
  void SetUp() override {
    rig.spool = &spool;
    first = &rig.add_gateway(sensors);
    rig.run_for(200ms);
    first->seat.cut_off_from = GroupId{0};
    spool.fail_after(0);
    first->send({sensors[1], 1, rig.now(), 0, {cause}});
    rig.run_for(10ms);
  }

  std::vector<double> values_after_a_restart() {
    rig.run_for(250ms);
    EXPECT_GT(first->core().status().spool_failures, 0U);
    spool.heal();
    first->stop();
    rig.add_gateway(sensors).send({sensors[2], 1});
    rig.run_for(2500ms);
    const Records stored = rig.stored();
    std::vector<double> values;
    for (std::size_t row = 0; row < stored.size(); ++row) {
      if (stored.sensor[row] == sensors[0])
        values.push_back(load<double>(stored[row].values.data()));
    }
    return values;
  }

  MemoryDisk spool;
  Rig rig{{.groups = 2, .lateness = 2s}};
  std::vector<SensorId> sensors{rig.add_sensor(0), rig.add_sensor(0), rig.add_sensor(1)};
  Token cause = rig.token({sensors[2], 1});
  Station* first = nullptr;
};

TEST_F(FailedSpool, KeepsItsBatchesInOrder) {
  const Instant time = rig.now();
  first->send({sensors[0], 1, time, 1});
  rig.run_for(20ms);
  first->send({sensors[2], 1});
  for (int tick = 0; tick < 60; ++tick) {
    first->send({sensors[0], 1, time, 2});
    rig.run_for(Rig::tick);
  }
  EXPECT_EQ(values_after_a_restart(), std::vector<double>{1});
}

TEST_F(FailedSpool, KeepsItsLinesBehindItsBatches) {
  first->send({.sensor = sensors[0], .seq = 1, .value = 1, .session = 1});
  rig.run_for(10ms);
  first->send({.sensor = sensors[0], .seq = 1, .value = 2, .causes = {cause}, .session = 2});
  EXPECT_EQ(values_after_a_restart(), (std::vector<double>{1, 2}));
}

}  // namespace
}  // namespace freezeframe::gateway
