// What a run leaves in its spool keeps its order and its times, wherever its sensors have been.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::left_records_test {
namespace {

using Values = std::vector<double>;

class LeftRecords : public testing::Test {
 protected:
  LeftRecords() { rig.spool = &disk; }

  Station& start(const std::vector<SensorId>& sensors) {
    return rig.add_gateway(sensors, {.slot = "north"}, false);
  }

  // As a caller does, with no time.
  void send(Station& gateway, SensorId sensor, double value) {
    const Key key = gateway.core().next_key(sensor, gateway.seat.now().steady);
    gateway.send({.sensor = sensor, .seq = key.seq, .value = value, .session = key.session});
    sent_at[value] = rig.now();
    rig.run_for(20ms);
  }

  void move(SensorId sensor, std::initializer_list<std::uint32_t> groups) {
    for (const std::uint32_t group : groups) {
      rig.move_sensor(sensor, group);
      rig.run_for(200ms);
    }
  }

  void settle(Station& gateway) {
    ASSERT_TRUE(rig.run_until([&] { return gateway.core().status().pending == 0; }));
    rig.run_for(200ms);
  }

  Values values_in(std::uint32_t group) {
    const Records records = rig.stored(group);
    Values values;
    for (std::size_t row = 0; row < records.size(); ++row)
      values.push_back(load<double>(records[row].values.data()));
    return values;
  }

  // Each has the time at which it was sent. Gives how many are stamped later than that.
  std::size_t count_lifted(std::uint32_t group) {
    const Records records = rig.stored(group);
    std::size_t lifted = 0;
    for (std::size_t row = 0; row < records.size(); ++row) {
      const Record record = records[row];
      const double value = load<double>(record.values.data());
      EXPECT_LT(std::chrono::abs(instant_of(record.time) - sent_at.at(value)), 2ms) << value;
      EXPECT_EQ((record.flags & flag::lifted) != 0, record.stamp > Stamp{instant_of(record.time)});
      lifted += (record.flags & flag::lifted) != 0 ? 1 : 0;
    }
    return lifted;
  }

  // As if they were of a run that has ended since this one started.
  void hand_files_to(Station& gateway, const MemoryDisk& from) {
    Spool& spool = *gateway.core().spool();
    for (const auto& [name, bytes] : from.files()) {
      if (!name.ends_with(".spool")) continue;
      const auto own = fmt::format("{}{}", spool.reserve_serials(1), name.substr(name.find('-')));
      disk.put(own, bytes);
      spool.look_at(own, std::nullopt);
    }
    spool.inherit(end_of_time);
    gateway.core().take_remains();
  }

  std::size_t files_of(std::uint32_t group) const {
    return std::ranges::count_if(disk.files(), [&](const auto& file) {
      return file.first.ends_with(fmt::format("-{}.spool", group));
    });
  }

  MemoryDisk disk;
  Rig rig{{.groups = 3}};
  SensorId breaker = rig.add_sensor(0);
  std::map<double, Instant> sent_at;
};

// Which groups are down at the restarts, by bit.
class OfAMovedSensor : public LeftRecords, public testing::WithParamInterface<int> {};

TEST_P(OfAMovedSensor, AreSavedBeforeNewerOnesAtTheirTimes) {
  Station* gateway = &rig.add_gateway({breaker});
  move(breaker, {2, 1});
  send(*gateway, breaker, 0);
  for (std::uint32_t group = 0; group < 3; ++group)
    rig.pause_group(group, (GetParam() >> group & 1) != 0);
  Values values{0};
  for (int run = 0; run < 3; ++run) {
    for (int nth = 0; nth < 30; ++nth)
      send(*gateway, breaker, values.emplace_back(values.back() + 1));
    gateway->stop();
    gateway = &start({breaker});
  }
  send(*gateway, breaker, values.emplace_back(values.back() + 1));
  rig.pause_group(1, false);
  settle(*gateway);
  EXPECT_EQ(values_in(1), values);
  EXPECT_EQ(count_lifted(1), 0U);
  EXPECT_EQ(files_of(1), 0U);
}

INSTANTIATE_TEST_SUITE_P(Down, OfAMovedSensor, testing::Values(2, 3, 6, 7));

TEST_F(LeftRecords, KeepTheirTimesAndOrderThoughTheirInstantsAreFinal) {
  Station& first = rig.add_gateway({breaker});
  first.seat.mute = first.seat.deaf = true;
  for (const double value : {1, 2, 3}) send(first, breaker, value);
  first.stop();
  rig.run_for(2s);
  Station& second = start({breaker});
  settle(second);
  send(second, breaker, 4);
  settle(second);
  EXPECT_EQ(values_in(0), (Values{1, 2, 3, 4}));
  EXPECT_EQ(count_lifted(0), 3U);
}

TEST_F(LeftRecords, GetTrueTimesThoughTheirRunsClockWasWrong) {
  rig.pause_group(0, true);
  Station* gateway = nullptr;
  double value = 0;
  for (const Duration error : {Duration(1h), Duration(-1h), Duration()}) {
    if (gateway != nullptr) gateway->stop();
    rig.gateway_clock_error = error;
    gateway = &start({breaker});
    send(*gateway, breaker, ++value);
    send(*gateway, breaker, ++value);
  }
  rig.pause_group(0, false);
  settle(*gateway);
  EXPECT_EQ(values_in(0), (Values{1, 2, 3, 4, 5, 6}));
  count_lifted(0);
}

TEST_F(LeftRecords, OfOverlappingRunsAreMergedWhicheverEndsFirst) {
  rig.pause_group(0, true);
  std::array<MemoryDisk, 2> disks;
  for (double value = 0; MemoryDisk & own : disks) {
    rig.spool = &own;
    Station& gateway = start({breaker});
    send(gateway, breaker, ++value);
    send(gateway, breaker, ++value);
    gateway.stop();
  }
  rig.spool = &disk;
  Station& last = start({breaker});
  send(last, breaker, 5);
  for (const MemoryDisk& own : disks) hand_files_to(last, own);
  rig.pause_group(0, false);
  settle(last);
  EXPECT_EQ(values_in(0), (Values{1, 2, 3, 4, 5}));
}

TEST_F(LeftRecords, ThatTurnUpAfterNewerOnesAreFinalGoToTheLateLog) {
  MemoryDisk hidden;
  rig.spool = &hidden;
  Station& first = rig.add_gateway({breaker});
  first.seat.mute = first.seat.deaf = true;
  send(first, breaker, 1);
  first.stop();
  rig.spool = &disk;
  Station& second = rig.add_gateway({breaker});
  send(second, breaker, 2);
  settle(second);
  hand_files_to(second, hidden);
  settle(second);
  EXPECT_EQ(values_in(0), Values{2});
  ASSERT_EQ(second.recovered.size(), 1U);
  EXPECT_EQ(rig.verdict_in_group(second.recovered.begin()->first), Verdict::late);
}

TEST_F(LeftRecords, AreLoggedIfAnotherWriterHasTakenTheirSensor) {
  Station& first = rig.add_gateway({breaker});
  first.seat.mute = first.seat.deaf = true;
  send(first, breaker, 1);
  first.stop();
  rig.spool = nullptr;
  rig.add_gateway({breaker}, {.slot = "south"});
  rig.spool = &disk;
  Station& second = start({breaker});
  settle(second);
  ASSERT_EQ(second.recovered.size(), 1U);
  EXPECT_EQ(rig.verdict_in_group(second.recovered.begin()->first), Verdict::late);
}

TEST_F(LeftRecords, OfAHealthyGroupLeaveTheSpoolBesideAStuckOne) {
  const SensorId stuck = rig.add_sensor(1);
  Station& first = rig.add_gateway({breaker, stuck});
  rig.pause_group(0, true);
  rig.pause_group(1, true);
  send(first, stuck, 1);
  rig.run_for(300ms);
  send(first, breaker, 2);
  first.stop();
  ASSERT_GT(files_of(0), 0U);
  rig.pause_group(0, false);
  start({breaker, stuck});
  rig.run_for(1s);
  EXPECT_EQ(values_in(0), Values{2});
  EXPECT_EQ(files_of(0), 0U);
  EXPECT_GT(files_of(1), 0U);
}

TEST_F(LeftRecords, ThatAreSavedAlreadyWaitForNoFormerGroup) {
  Station& first = rig.add_gateway({breaker});
  move(breaker, {1});
  rig.pause_group(0, true);
  first.seat.deaf = true;
  send(first, breaker, 1);
  first.stop();
  Station& second = start({breaker});
  send(second, breaker, 2);
  settle(second);
  EXPECT_EQ(values_in(1), (Values{1, 2}));
}

// The sensor has come to the stuck group so many times.
class StuckAgain : public LeftRecords, public testing::WithParamInterface<int> {};

TEST_P(StuckAgain, HoldsNoGroupThatTheSensorHasLeft) {
  const SensorId healthy = rig.add_sensor(0);
  Station& first = rig.add_gateway({breaker, healthy});
  move(breaker, {1});
  for (int stay = 1; stay < GetParam(); ++stay) move(breaker, {0, 1});
  rig.pause_group(1, true);
  first.stop();
  start({breaker, healthy});
  rig.run_for(1s);
  EXPECT_GT(rig.frontier(0), rig.now() - 20ms);
}

INSTANTIATE_TEST_SUITE_P(Times, StuckAgain, testing::Values(1, 2, 3, 5));

}  // namespace
}  // namespace freezeframe::gateway::left_records_test
