// P10 for a sensor that a new writer has to follow through its former groups.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// The sensor has gone from group 0 by way of group 1 to group 2, where another writer seals on.
// The last parameter says whether the note of its arrival can be read during the outage.
class FollowedSensor : public testing::TestWithParam<std::tuple<const char*, std::uint32_t, bool>> {
 protected:
  FollowedSensor() {
    rig.add_gateway({rig.add_sensor(2)}, {.slot = "south"});
    Station& former = rig.add_gateway({relay}, {});
    for (const std::uint32_t group : {1, 2}) {
      rig.move_sensor(relay, group);
      rig.run_for(100ms);
    }
    former.write({relay, 1, rig.now()});
    former.core().finish();
    rig.run_until([&] { return former.core().finished(); });
    former.kill();
    rig.pause_group(std::get<1>(GetParam()), true);
    rig.loses = [this](const KeyMessage& message) {
      const auto* tails = std::get_if<Tails>(&message);
      return !std::get<bool>(GetParam()) && rig.node(3 * std::get<1>(GetParam())).paused &&
             tails != nullptr && std::ranges::any_of(tails->tails, [&](const SensorTail& tail) {
               return tail.sensor == relay && !(tail.move && tail.move->group == GroupId{1});
             });
    };
  }

  void expect_a_record_to_outlast_the_outage(Station& writer) {
    rig.run_for(20ms);
    const std::uint64_t ticket = writer.send({relay, 2, rig.now()});
    rig.run_for(1500ms);
    EXPECT_EQ(writer.answers.contains(ticket), std::get<bool>(GetParam()));
    rig.pause_group(std::get<1>(GetParam()), false);
    EXPECT_EQ(name_of(writer.answer(ticket).verdict), "saved");
    rig.run_for(200ms);
    for (const std::uint32_t group : {0, 1, 2}) EXPECT_GT(rig.frontier(group), rig.now() - 150ms);
  }

  Rig rig{{.groups = 3, .lateness = 20ms}};
  SensorId relay = rig.add_sensor(0);
  GatewayOptions options{.slot = std::get<0>(GetParam())};
};

TEST_P(FollowedSensor, IsSavedByAWriterThatStartsInAnOutageOfAFormerGroup) {
  expect_a_record_to_outlast_the_outage(rig.add_gateway({relay}, options, false));
}

TEST_P(FollowedSensor, AndByOneThatTakesItOnThen) {
  Station& writer = rig.add_gateway({rig.add_sensor(2)}, options);
  rig.run_for(700ms);
  ASSERT_TRUE(writer.core().adopt({&relay, 1}, writer.seat.now()));
  expect_a_record_to_outlast_the_outage(writer);
}

TEST_P(FollowedSensor, AndByOneThatHasFallenIdleInItsGroup) {
  const SensorId other = rig.add_sensor(2);
  Station& writer = rig.add_gateway({other}, options);
  writer.write({other, 1});
  rig.run_for(2s);
  ASSERT_TRUE(writer.core().adopt({&relay, 1}, writer.seat.now()));
  expect_a_record_to_outlast_the_outage(writer);
}

INSTANTIATE_TEST_SUITE_P(Of, FollowedSensor,
                         testing::Combine(testing::Values("", "north"), testing::Values(0, 1),
                                          testing::Bool()));

}  // namespace
}  // namespace freezeframe::gateway
