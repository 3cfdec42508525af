// What a group learns of the times when a sensor had no gateway.
#include <gtest/gtest.h>

#include <tuple>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::restart_gaps_test {
namespace {

std::vector<Absence> absences_in(Rig& rig, std::uint32_t group) {
  const Seat& seat = rig.node(3 * group);
  const auto status = static_cast<Node&>(*seat.machine).status(seat.now());
  return status.at(GroupId{group}).config.value().absences;
}

// Whether the gateway is one of a pair, by how many seconds its clock is ahead on its return, and
// whether its stream opens before the nodes have told it the time.
using AfterAnOutageOfBoth = testing::TestWithParam<std::tuple<bool, int, bool>>;

TEST_P(AfterAnOutageOfBoth, TheSilenceEndsJustBeforeTheGatewayListenedAgain) {
  const auto [standby, ahead, opens_first] = GetParam();
  const GatewayOptions options{.slot = "north", .standby = standby};
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay}, options);
  rig.run_for(300ms);
  first.kill();
  rig.pause_group(0, true);
  const Instant gone = rig.now();
  rig.run_for(5s);

  const Instant back = rig.now();
  rig.gateway_clock_error = ahead * 1s;
  Station& second = rig.add_gateway({relay}, options, false);
  rig.run_for(4s);
  rig.pause_group(0, false);
  if (opens_first)
    rig.loses = [](const KeyMessage& each) { return std::holds_alternative<Frontier>(each); };
  rig.run_for(1s);
  rig.loses = nullptr;
  rig.run_for(3s);
  ASSERT_EQ(second.write({relay, 1}).verdict, Verdict::saved);

  const std::vector<Absence> absences = absences_in(rig, 0);
  ASSERT_FALSE(absences.empty());
  EXPECT_LE(absences.front().from, gone);
  for (std::size_t nth = 1; nth < absences.size(); ++nth)
    EXPECT_EQ(absences[nth].from, absences[nth - 1].to);
  EXPECT_LT(std::chrono::abs(absences.back().to - (back - 2s)) / 1ms, 150);
}

INSTANTIATE_TEST_SUITE_P(Gateways, AfterAnOutageOfBoth,
                         testing::Combine(testing::Bool(), testing::Values(0, -1, -30, 30),
                                          testing::Bool()));

// The next one's floor is beneath its records.
TEST(ScriptThatDiesWithItsGroup, LeavesASilenceThatNoneOfItsOwnRecordsEnds) {
  Rig rig({.lateness = 10s});
  const SensorId relay = rig.add_sensor(0);
  Station& first = rig.add_gateway({relay}, {});
  Instant last;
  for (std::uint64_t seq = 1; seq <= 3; ++seq)
    ASSERT_EQ(first.write({relay, seq, last = rig.now()}).verdict, Verdict::saved);
  first.kill();
  rig.pause_group(0, true);
  rig.run_for(3s);
  Station& second = rig.add_gateway({relay}, {}, false);
  const Instant next = rig.now();
  const std::uint64_t ticket = second.send({relay, 4, next});
  rig.pause_group(0, false);
  ASSERT_EQ(second.answer(ticket).verdict, Verdict::saved);

  const std::vector<Absence> absences = absences_in(rig, 0);
  ASSERT_FALSE(absences.empty());
  EXPECT_LT(absences.front().from, last);
  EXPECT_TRUE(absences.back().until_record);
  EXPECT_GE(absences.back().from, last);
  EXPECT_LT(absences.back().from, next);
}

// Whether the script ends. Otherwise it falls idle.
class ScriptWhileTheGatewayIsAway : public testing::TestWithParam<bool> {
 protected:
  Station& start_script() {
    rig.add_gateway({relay, other}).kill();
    rig.run_for(1s);
    return rig.add_gateway({relay, other}, {});
  }

  void let_go(Station& script) {
    if (GetParam()) script.core().finish();
    rig.run_for(2s);
  }

  std::vector<SensorId> absent_in(std::uint32_t group) {
    std::vector<SensorId> absent;
    for (const Absence& each : absences_in(rig, group)) {
      if (each.to == end_of_time && !each.until_record)
        absent.insert(absent.end(), each.sensors.begin(), each.sensors.end());
    }
    return absent;
  }

  Rig rig{{.groups = 2}};
  SensorId relay = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
};

TEST_P(ScriptWhileTheGatewayIsAway, EndsOnlyTheSilenceOfASensorThatItSaves) {
  Station& script = start_script();
  ASSERT_EQ(script.write({relay, 1, rig.now() - 500ms}).verdict, Verdict::late);
  ASSERT_EQ(script.write({other, 1, rig.now()}).verdict, Verdict::saved);
  let_go(script);
  EXPECT_EQ(absent_in(0), std::vector{relay});

  Station& next = GetParam() ? rig.add_gateway({relay}, {}) : script;
  ASSERT_EQ(next.write({relay, 2}).verdict, Verdict::saved);
  let_go(next);
  EXPECT_TRUE(absent_in(0).empty());
}

TEST_P(ScriptWhileTheGatewayIsAway, TakesTheSilenceAlongInAMove) {
  Station& script = start_script();
  ASSERT_EQ(script.write({other, 1}).verdict, Verdict::saved);
  for (const SensorId sensor : {relay, other}) rig.move_sensor(sensor, 1);
  rig.run_for(200ms);
  let_go(script);
  EXPECT_EQ(absent_in(1), std::vector{relay});
}

TEST_P(ScriptWhileTheGatewayIsAway, LeavesNoInstantAfterAMoveOutOfTheSilence) {
  Station& script = start_script();
  const Instant asked = rig.now();
  rig.move_sensor(relay, 1);
  rig.run_for(200ms);
  let_go(script);
  std::vector<Absence> absences = absences_in(rig, 1);
  std::ranges::sort(absences, {}, &Absence::from);
  ASSERT_FALSE(absences.empty());
  EXPECT_LT(absences.front().from, asked + 20ms);
  for (std::size_t nth = 1; nth < absences.size(); ++nth)
    EXPECT_LE(absences[nth].from, absences[nth - 1].to);
  EXPECT_EQ(absences.back().to, end_of_time);
}

TEST_P(ScriptWhileTheGatewayIsAway, DoesSoEvenIfItHearsNoAckOfTheMove) {
  Station& script = start_script();
  rig.move_sensor(relay, 1);
  bool is_noted = false;
  rig.node(0).hears = [&](Message& message) {
    const auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
    is_noted = is_noted || (append != nullptr && !append->batch.body.empty());
  };
  ASSERT_TRUE(rig.run_until([&] { return is_noted; }));
  rig.node(0).hears = nullptr;
  script.seat.cut_off_from = GroupId{0};
  let_go(script);
  script.seat.cut_off_from.reset();
  rig.run_for(3s);
  EXPECT_EQ(absent_in(1), std::vector{relay});
}

TEST_P(ScriptWhileTheGatewayIsAway, LeavesNoSilenceOfASavedSensorInTheGroupThatItReturnsTo) {
  Station& gateway = rig.add_gateway({relay, other});
  rig.move_sensor(relay, 1);
  rig.run_for(200ms);
  gateway.kill();
  rig.run_for(1s);
  ASSERT_EQ(absent_in(0), (std::vector{relay, other}));
  Station& first = rig.add_gateway({relay}, {});
  ASSERT_EQ(first.write({relay, 1}).verdict, Verdict::saved);
  let_go(first);

  Station& script = rig.add_gateway({relay}, {});
  ASSERT_EQ(script.write({relay, 2}).verdict, Verdict::saved);
  rig.move_sensor(relay, 0);
  rig.run_for(200ms);
  ASSERT_EQ(script.write({relay, 3}).verdict, Verdict::saved);
  let_go(script);
  EXPECT_EQ(absent_in(0), std::vector{other});
}

TEST(ScriptThatEndsAtOnce, LeavesTheSilenceOfAMovedSensorWheneverItEnds) {
  Rig rig({.groups = 2});
  const SensorId relay = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({relay});
  rig.move_sensor(relay, 1);
  rig.run_for(200ms);
  gateway.kill();
  rig.run_for(1s);
  for (int ticks = 0; ticks < 40; ++ticks) {
    Station& script = rig.add_gateway({relay}, {}, false);
    rig.run_for(ticks * Rig::tick);
    script.core().finish();
    ASSERT_TRUE(rig.run_until([&] { return script.core().finished(); })) << ticks;
    script.kill();
    rig.run_for(20ms);
    ASSERT_EQ(std::ranges::count(absences_in(rig, 1), end_of_time, &Absence::to), 1) << ticks;
  }
}

// Its claim may take effect just as the group closes the gateway's stream, and it then never learns
// that it has ended a silence.
TEST(ScriptThatSavesNothing, LeavesNoInstantOutOfTheSilenceThoughItSaysNothing) {
  Rig rig({.groups = 2});
  const SensorId relay = rig.add_sensor(0);
  rig.add_gateway({relay}).kill();
  rig.run_for(1s);
  for (std::uint32_t node = 0; node < 3; ++node) {
    rig.node(node).hears = [](Message& message) {
      if (auto* finish = std::get_if<Finish>(std::get_if<GroupMessage>(&message.body)))
        finish->still_absent.clear();
    };
  }
  rig.add_gateway({relay}, {}).core().finish();
  rig.run_for(1s);
  const std::vector<Absence> absences = absences_in(rig, 0);
  ASSERT_EQ(absences.size(), 2U);
  EXPECT_EQ(absences[1].from, absences[0].to);
  EXPECT_EQ(absences[1].to, end_of_time);
  EXPECT_TRUE(absences[1].until_record);

  Station& mover = rig.add_gateway({relay}, {});
  rig.move_sensor(relay, 1);
  rig.run_for(200ms);
  mover.core().finish();
  rig.run_for(1s);
  EXPECT_EQ(std::ranges::count(absences_in(rig, 1), end_of_time, &Absence::to), 1);
}

INSTANTIATE_TEST_SUITE_P(Endings, ScriptWhileTheGatewayIsAway, testing::Bool());

}  // namespace
}  // namespace freezeframe::gateway::restart_gaps_test
