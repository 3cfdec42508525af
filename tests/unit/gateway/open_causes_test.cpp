// Bugs that are still open, of records that depend on something out of reach.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Group 1 is of the slow class.
class ClassThatIsDown : public testing::Test {
 protected:
  void expect_the_other_to_go_on() {
    rig.run_for(3s);
    const Duration lag = rig.now() - rig.frontier(0);
    const ExpectedToFail known("(lag) <");
    EXPECT_LT(lag, 1s);
  }

  Rig rig{{.groups = 2, .lateness = 20ms, .slow = 100ms}};
  SensorId relay = rig.add_sensor(1);
  SensorId breaker = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({relay, breaker});
};

TEST_F(ClassThatIsDown, HoldsNoOtherThroughATokenFromBeforeTheVerdict) {
  ASSERT_EQ(gateway.write({relay, 1}).verdict, Verdict::saved);
  rig.pause_group(1, true);
  gateway.send({breaker, 1, rig.now(), 0, {rig.token({relay, 1})}});
  expect_the_other_to_go_on();
}

TEST_F(ClassThatIsDown, HoldsNoOtherThroughAMoveThatIsUnderWay) {
  rig.node(3).hears = [&](const Message& message) {
    const auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
    if (append != nullptr && !append->batch.body.empty()) rig.pause_group(1, true);
  };
  rig.move_sensor(relay, 0);
  expect_the_other_to_go_on();
}

TEST_F(ClassThatIsDown, HoldsNoOtherThroughAKeyThatMayBeARetry) {
  ASSERT_EQ(gateway.write({.sensor = relay, .seq = 1, .session = 2}).verdict, Verdict::saved);
  rig.move_sensor(relay, 0);
  rig.run_for(500ms);
  rig.pause_group(1, true);
  gateway.send({relay, 1, rig.now()});
  expect_the_other_to_go_on();
}

TEST(SavedCauses, OneThatHasExpiredStillHasItsEffectSaved) {
  Rig rig({.groups = 2, .retention = 100ms, .shape = HistoryShape::tiny()});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(1);
  Station& gateway = rig.add_gateway({relay, breaker});
  rig.run_rounds(2000, [&](std::uint64_t seq) { gateway.send({relay, seq, rig.now()}); });
  const Verdict effect = gateway.write({breaker, 1, {}, 0, {rig.token({relay, 1})}}).verdict;
  const ExpectedToFail known("effect");
  EXPECT_EQ(effect, Verdict::saved);
}

TEST(SavedCauses, OneThatOnlyTheStandbyHadHasItsEffectInTheSameGroupSaved) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(0);
  const GatewayOptions paired{.slot = "north", .standby = true};
  Station& writer = rig.add_gateway({relay, breaker}, paired);
  rig.add_gateway({relay, breaker}, paired).send({relay, 1});
  const Verdict effect = writer.write({breaker, 1, {}, 0, {rig.token({relay, 1})}}).verdict;
  rig.run_for(1s);
  ASSERT_EQ(rig.verdict_in_group({relay, 1, 1}), Verdict::saved);
  const ExpectedToFail known("effect");
  EXPECT_EQ(effect, Verdict::saved);
}

TEST(MissingCauses, OneWithNoTimeStopsNoPictureOfAPair) {
  Rig rig({});
  const SensorId relay = rig.add_sensor(0);
  const SensorId breaker = rig.add_sensor(0);
  Station& writer = rig.add_gateway({relay, breaker}, {.slot = "north", .standby = true});
  Token cause = rig.token({relay, 1});
  cause.content = Token::content_of({}, flag::untimed, {});
  writer.send({breaker, 1, rig.now(), 0, {cause}});
  rig.run_for(200ms);
  const Duration lag = rig.now() - rig.frontier(0);
  const ExpectedToFail known("(lag) <");
  EXPECT_LT(lag, 100ms);
}

}  // namespace
}  // namespace freezeframe::gateway
