// A time is good only if an independent clock bears it out. Otherwise its span is in doubt.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::clock_doubts_test {
namespace {

class Doubts : public testing::Test {
 protected:
  Doubts() { rig.run_for(300ms); }

  Station& start(Duration error) {
    rig.gateway_clock_error = error;
    gateway = &rig.add_gateway({sensor}, {.slot = "north"}, false);
    gateway->shares_tickets = true;
    return *gateway;
  }

  void set_nodes(Duration error) {
    for (const std::uint32_t id : {0, 1, 2}) rig.node(id).clock_error = error;
  }

  // A unit with a true clock, whose samples get the second that is nearest to the gateway's clock.
  void hear_samples(int count) {
    rig.run_rounds(count, [&](std::uint64_t seq) {
      Core& core = gateway->core();
      const Instant time =
          rig.now() + std::chrono::round<std::chrono::seconds>(core.clock() - rig.now());
      const std::array<std::uint8_t, sizeof(double)> values{};
      const Offer offer{.key = {sensor, 1, seq},
                        .time = SensorTime{time.time_since_epoch()},
                        .values = values,
                        .ticket = second_is_the_gateways};
      core.offer({&offer, 1}, gateway->seat.now());
      gateway->seat.due = long_ago;
      if (time != rig.now()) misplaced.push_back(time);
    });
  }

  bool is_in_doubt(Instant stamp) {
    if (gateway->seat.machine)
      std::ranges::copy(gateway->core().doubts()->take(), std::back_inserter(doubts));
    return std::ranges::any_of(doubts, [&](const ClockDoubt& each) {
      return each.sensor == sensor && each.from <= stamp && stamp <= each.to;
    });
  }

  void expect_all_misplaced_in_doubt() {
    EXPECT_TRUE(std::ranges::all_of(misplaced, [&](Instant each) { return is_in_doubt(each); }));
  }

  Duration clock_error() { return gateway->core().clock() - rig.now(); }

  Rig rig{{.lateness = 250ms}};
  SensorId sensor = rig.add_sensor(0);
  Station* gateway = nullptr;
  std::vector<ClockDoubt> doubts;
  std::vector<Instant> misplaced;
};

TEST_F(Doubts, AFastGatewayWithOneFastDeviceSavesNoFrameAtItsFalseTimeUnmarked) {
  start(300ms);
  // Its span is renewed before it runs out, so readers are told all along.
  for (int seconds = 0; seconds < 10; ++seconds) {
    rig.run_rounds(1000, [&](std::uint64_t seq) {
      gateway->send({sensor, seq, rig.now() + 300ms});
    });
    EXPECT_TRUE(is_in_doubt(rig.now() + 300ms + 500ms));
  }
  rig.run_for(1s);
  const Records stored = rig.stored();
  EXPECT_GT(stored.size(), 9000U);
  EXPECT_TRUE(std::ranges::all_of(stored.stamp, [&](Instant each) { return is_in_doubt(each); }));
  EXPECT_LT(doubts.size(), 8U);
}

TEST_F(Doubts, AScriptWhoseClockDriftsAheadSavesNoRecordAtItsFalseTimeUnmarked) {
  gateway = &rig.add_gateway({sensor}, {});
  Duration& error = gateway->seat.clock_error;
  std::map<std::uint64_t, Duration> errors;
  rig.run_rounds(6000, [&](std::uint64_t seq) {
    error += 50us;
    errors[seq] = error;
    gateway->send({sensor, seq, rig.now() + error});
  });
  rig.run_for(1s);
  const Records stored = rig.stored();
  std::size_t false_times = 0;
  for (std::size_t row = 0; row < stored.size(); ++row) {
    if (errors.at(stored.seq[row]) <= 150ms) continue;
    ++false_times;
    ASSERT_TRUE(is_in_doubt(stored.stamp[row])) << row;
  }
  EXPECT_GT(false_times, 0U);
}

TEST_F(Doubts, NoRecordIsStoredBeforeItsSpanIsKept) {
  ClockDoubts& found = *start(300ms).core().doubts();
  bool is_called = false;
  found.set_keeper([&] { is_called = true; });
  const auto run = [&](int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) {
      gateway->send({sensor, seq, rig.now() + 300ms});
    });
  };
  const auto saved = [&] { return gateway->by_key.size(); };
  run(500);
  EXPECT_TRUE(is_called);
  doubts = found.take();
  ASSERT_FALSE(doubts.empty());
  run(100);
  EXPECT_EQ(saved(), 0U);

  for (int turns = 0; turns < 100; ++turns) {
    std::ranges::copy(found.take(), std::back_inserter(doubts));
    found.on_kept();
    run(10);
  }

  // The span's renewal is never kept, so records go on only up to its end.
  run(5000);
  EXPECT_GT(saved(), 3000U);
  EXPECT_LT(saved(), 6000U);
  const Records stored = rig.stored();
  EXPECT_LE(std::ranges::max(stored.stamp), doubts.back().to);

  doubts = found.take();
  found.on_kept();
  rig.run_for(1s);
  EXPECT_EQ(rig.stored().size(), 6600U);
}

TEST_F(Doubts, AScriptWithARightClockHasNone) {
  gateway = &rig.add_gateway({sensor}, {});
  rig.run_rounds(2000, [&](std::uint64_t seq) { gateway->send({sensor, seq, rig.now()}); });
  EXPECT_TRUE(gateway->core().doubts()->take().empty());
}

TEST_F(Doubts, AGatewayThatTheNodesSetRightAtItsStartHasNone) {
  start(300ms);
  rig.run_rounds(2000, [&](std::uint64_t seq) { gateway->send({sensor, seq, rig.now()}); });
  EXPECT_TRUE(gateway->core().doubts()->take().empty());
}

TEST_F(Doubts, TheyLastOnlyWhileTheNodesDisagree) {
  start(0s);
  const auto run = [&](int rounds) {
    rig.run_rounds(rounds, [&](std::uint64_t seq) { gateway->send({sensor, seq, rig.now()}); });
  };
  const Instant first = rig.now();
  run(3000);
  set_nodes(-150ms);
  const Instant parted = rig.now();
  run(1500);
  set_nodes(0s);
  run(7000);
  EXPECT_FALSE(is_in_doubt(first));
  EXPECT_TRUE(is_in_doubt(parted));
  EXPECT_TRUE(is_in_doubt(parted + 1500ms));
  EXPECT_FALSE(is_in_doubt(rig.now()));
}

class WrongClock : public Doubts, public testing::WithParamInterface<int> {};

TEST_P(WrongClock, IsNotKeptBySamplesThatTookTheirSecondFromIt) {
  start(GetParam() * 1ms);
  hear_samples(1500);
  EXPECT_LT(std::chrono::abs(clock_error()), 5ms);
  EXPECT_LT(misplaced.size(), 600U);
  expect_all_misplaced_in_doubt();
}

TEST_P(WrongClock, PutsInDoubtTheSamplesThatAnEarlierRunSpooled) {
  MemoryDisk spool;
  rig.spool = &spool;
  start(GetParam() * 1ms).seat.cut_off_from = GroupId{0};
  hear_samples(300);
  gateway->stop();
  start(0s);
  rig.run_for(1s);
  EXPECT_EQ(misplaced.size(), 300U);
  expect_all_misplaced_in_doubt();
  gateway->kill();
}

INSTANTIATE_TEST_SUITE_P(ByMilliseconds, WrongClock,
                         testing::Values(-5000, -1300, -1000, -700, 1000, 1040, 37'000));

TEST_F(Doubts, SamplesThatCameBeforeARightClockWasConfirmedHaveNone) {
  start(0s).seat.cut_off_from = GroupId{0};
  hear_samples(300);
  gateway->seat.cut_off_from.reset();
  hear_samples(1000);
  EXPECT_TRUE(gateway->core().doubts()->take().empty());
}

// Their fractions show that the nodes are wrong.
TEST_F(Doubts, SamplesKeepTheirSecondThoughTheNodesStepBack) {
  start(0s);
  hear_samples(3000);
  set_nodes(-700ms);
  hear_samples(3000);
  EXPECT_TRUE(misplaced.empty());
  EXPECT_TRUE(is_in_doubt(rig.now()));
}

}  // namespace
}  // namespace freezeframe::gateway::clock_doubts_test
