// A sensor's move between classes. Group 0 is of the quick class, and group 1 of the slow one.
#include <gtest/gtest.h>

#include "node/hosted_group.h"
#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class ClassChange : public testing::TestWithParam<std::tuple<std::uint32_t, std::string>> {
 protected:
  Station& add_writer() {
    const std::string& slot = std::get<1>(GetParam());
    return rig.add_gateway({sensor}, {.slot = slot, .standby = slot == "paired"}, false);
  }

  Rig rig{{.groups = 2, .lateness = 10ms, .slow = 300ms}};
  std::uint32_t from = std::get<0>(GetParam());
  std::uint32_t to = 1 - from;
  SensorId sensor = rig.add_sensor(from);
};

TEST_P(ClassChange, TheNextWritersFirstRecordsAreInTheNewClass) {
  rig.move_sensor(sensor, to);
  Station& writer = add_writer();
  writer.send({sensor, 1, rig.now()});
  EXPECT_EQ(writer.write({sensor, 2}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored(from).size(), 0U);
  EXPECT_EQ(rig.stored(to).size(), 2U);
}

TEST_P(ClassChange, ANewClassThatIsDownLosesNoRecord) {
  rig.move_sensor(sensor, to);
  rig.pause_group(to, true);
  EXPECT_EQ(add_writer().write({sensor, 1, rig.now()}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored(from).size(), 1U);
}

TEST_P(ClassChange, FirstRecordsAreInTheNewClassThoughItWasDown) {
  rig.move_sensor(sensor, to);
  rig.pause_group(to, true);
  Station& writer = add_writer();
  const std::uint64_t ticket = writer.send({sensor, 1, rig.now()});
  rig.run_for(3s);
  rig.pause_group(to, false);
  ASSERT_EQ(writer.answer(ticket).verdict, Verdict::saved);
  const ExpectedToFail known("rig.stored(from)");
  EXPECT_EQ(rig.stored(from).size(), 0U);
}

TEST_P(ClassChange, ARecordFromBeforeTheMoveIsJudgedByTheOldClass) {
  rig.run_for(500ms);
  rig.move_sensor(sensor, to);
  const Instant began = rig.now();
  EXPECT_EQ(add_writer().write({sensor, 1, began - 200ms}).verdict,
            from == 1 ? Verdict::saved : Verdict::late);
  EXPECT_LT(rig.now() - began, 500ms);
}

// No writer marks this in the move itself, and one of 0.6.0 could not.
TEST_P(ClassChange, TheOldGroupKnowsTheLastStampThatItWasGiven) {
  Station& writer = add_writer();
  rig.run_rounds(800, [&](std::uint64_t seq) {
    writer.send({sensor, seq, rig.now()});
    if (seq == 100) rig.move_sensor(sensor, to);
  });
  const History& history =
      *static_cast<Node&>(*rig.node(3 * from).machine).find(GroupId{from})->history();
  const std::vector<MovedSensor> moves = history.moves(beginning_of_time, end_of_time);
  ASSERT_EQ(moves.size(), 1U);
  EXPECT_GT(moves[0].last, moves[0].after);
  EXPECT_EQ(moves[0].last, rig.stored(from).stamp.back());
}

TEST(MoveToASlowerClass, GivesItsLatenessToARecordFromJustBefore) {
  Rig rig({.groups = 2, .lateness = 10ms, .slow = 1s});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor});
  rig.run_for(2s);
  rig.move_sensor(sensor, 1);
  rig.run_for(100ms);
  const Answer answer = writer.write({sensor, 1, rig.now() - 500ms});
  const ExpectedToFail known("answer.verdict");
  EXPECT_EQ(name_of(answer.verdict), "saved");
}

TEST(PairThatStartsTogether, HasItsFirstRecordsInTheNewClass) {
  for (const std::uint32_t from : {0U, 1U}) {
    Rig rig({.groups = 2, .lateness = 10ms, .slow = 300ms});
    const SensorId sensor = rig.add_sensor(from, {.rate = 1000});
    rig.move_sensor(sensor, 1 - from);
    Station& one = rig.add_gateway({sensor}, {.slot = "north", .standby = true}, false);
    Station& other = rig.add_gateway({sensor}, {.slot = "north", .standby = true}, false);
    rig.run_rounds(500, [&](std::uint64_t seq) {
      for (Station* each : {&one, &other}) each->send({sensor, seq, rig.now()});
    });
    rig.run_for(500ms);
    EXPECT_EQ(rig.stored(from).size(), 0U);
    EXPECT_EQ(rig.stored(1 - from).size(), 500U);
  }
}

INSTANTIATE_TEST_SUITE_P(EachWayAndWriter, ClassChange,
                         testing::Combine(testing::Values(0U, 1U),
                                          testing::Values("", "north", "paired")));

// The script asks for the sensor in its new group, and has let go in the old one by the answer.
// Another writer takes it there. Each then has the claim that the other needs.
TEST(AScriptThatFallsIdleInAMove, LeavesItToTheNextWriter) {
  for (Duration quiet = 950ms; quiet <= 1s; quiet += 10ms) {
    Rig rig{{.groups = 2, .lateness = 10ms, .slow = 50ms}};
    const SensorId sensor = rig.add_sensor(0);
    Station& script = rig.add_gateway({sensor}, {});
    ASSERT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
    script.seat.hop = 10ms;
    rig.run_for(quiet);
    rig.move_sensor(sensor, 1);
    for (int tries = 0; tries < 4; ++tries) {  // As `sensors` does.
      Station& next = rig.add_gateway({sensor}, {}, false);
      rig.run_for(50ms);
      next.core().finish();
      rig.run_for(510ms);
    }
    EXPECT_EQ(rig.add_gateway({sensor}, {}, false).write({sensor, 2}).verdict, Verdict::saved);
    EXPECT_EQ(rig.stored(1).size(), 1U) << quiet / 1ms;
  }
}

// It is denied the sensor in the new group before the script lets go, and does not ask again.
TEST(AScriptThatFallsIdleInAMove, LeavesItToAGatewayWithNoSpool) {
  Rig rig{{.groups = 2, .lateness = 10ms, .slow = 50ms}};
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  ASSERT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
  script.seat.hop = 10ms;
  rig.run_for(980ms);
  rig.move_sensor(sensor, 1);
  Station& next = rig.add_gateway({sensor}, {.slot = "north"}, false);
  rig.run_rounds(3000, [&](std::uint64_t round) { next.send({sensor, round + 2}); });
  const ExpectedToFail known("rig.stored(1)");
  EXPECT_FALSE(rig.stored(1).empty());
}

}  // namespace
}  // namespace freezeframe::gateway
