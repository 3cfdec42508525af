// On-time records of which their group has had little warning, or none.
#include <gtest/gtest.h>

#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway::unforeseen_records_test {
namespace {

TEST(FirstRecord, IsSavedIfTwoNodesHaveJustFallenSilent) {
  for (std::uint32_t round = 0; round < 30; ++round) {
    Rig rig({});
    const SensorId relay = rig.add_sensor(0);
    rig.run_for(1s + round / 3 * 10ms);
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).paused = node != round % 3;
    Station& script = rig.add_gateway({relay}, {}, false);
    const std::uint64_t ticket = script.send({relay, 1, rig.now()});
    rig.run_for(200ms);
    rig.pause_group(0, false);
    EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved") << round;
  }
}

class BesideRisingSensors : public testing::Test {
 protected:
  void report_for(int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) { gateway.send({pmu, seq, rig.now()}); });
  }

  Rig rig{{.lateness = 1s}};
  SensorId pmu = rig.add_sensor(0, {.rate = 1000, .rising = true});
  SensorId meter = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({pmu});
};

TEST_F(BesideRisingSensors, ARecordFromBeforeItsScriptStartedHasItsLateness) {
  report_for(2000);
  const Answer answer = rig.add_gateway({meter}, {}).write({meter, 1, rig.now() - 200ms});
  const ExpectedToFail known("answer.verdict");
  EXPECT_EQ(name_of(answer.verdict), "saved");
}

TEST_F(BesideRisingSensors, SoDoesOneThatFollowsRecordsWithNoTime) {
  Station& script = rig.add_gateway({meter}, {});
  script.write({meter, 1});
  report_for(400);
  const Answer answer = script.write({meter, 2, rig.now() - 200ms});
  const ExpectedToFail known("answer.verdict");
  EXPECT_EQ(name_of(answer.verdict), "saved");
}

TEST(NearerOneOfAPair, SavesTheTrackedFramesThatWereOnTheirWayToTheOther) {
  const GatewayOptions paired{.slot = "north", .standby = true};
  Rig rig({.lateness = 400ms});
  const SensorId pmu =
      rig.add_sensor(0, {.rate = 1000, .clock = ClockKind::tracked, .rising = true});
  Station& far = rig.add_gateway({pmu}, paired);
  Station& near = rig.add_gateway({pmu}, paired);
  const auto send_near = [&](std::uint64_t seq) { near.send({pmu, seq + 30, rig.now()}); };
  rig.run_rounds(2000, [&](std::uint64_t seq) {
    far.send({pmu, seq, rig.now() - 30ms});
    send_near(seq);
  });
  far.kill();
  rig.run_rounds(2000, send_near);
  EXPECT_EQ(near.count(Verdict::late), 0U);
  for (std::uint64_t seq = 1900; seq < 2200; ++seq)
    EXPECT_EQ(rig.verdict_in_group({pmu, 1, seq}), Verdict::saved) << seq;
}

TEST(PairThatIsRestartedInAnOutage, SavesWhatEachHeardWhileTheOtherWasDown) {
  Rig rig({});
  const SensorId pmu = rig.add_sensor(0);
  std::array<MemoryDisk, 2> spools;
  std::array<Station*, 2> pair{};
  const auto start = [&](std::size_t which, bool wait) {
    rig.spool = &spools.at(which);
    pair.at(which) = &rig.add_gateway({pmu}, {.slot = "north", .standby = true}, wait);
  };
  for (const std::size_t which : {0, 1}) start(which, true);
  rig.run_for(200ms);
  rig.pause_group(0, true);
  for (const std::size_t which : {0, 1}) {
    pair.at(which)->stop();
    rig.run_rounds(100, [&](std::uint64_t seq) {
      pair.at(1 - which)->send({pmu, seq, rig.now()});
    });
    start(which, false);
  }
  rig.pause_group(0, false);
  rig.run_for(3s);
  const ExpectedToFail known("rig.stored()");
  EXPECT_EQ(rig.stored().size(), 200U);
}

TEST(FrameThatOneOfAPairHearsEarly, HasOneVerdict) {
  const GatewayOptions paired{
      .slot = "north", .standby = true, .session_of = [](auto&&...) { return 1U; }};
  Rig rig({.lateness = 50ms});
  const SensorId pmu = rig.add_sensor(0, {.rate = 10});
  Station& first = rig.add_gateway({pmu}, paired);
  Station& second = rig.add_gateway({pmu}, paired);
  const Instant time = rig.now() + 500ms;
  const Reading frame{pmu, static_cast<std::uint64_t>(time.time_since_epoch().count()), time};
  ASSERT_EQ(first.write(frame).verdict, Verdict::future);
  first.kill();
  rig.run_for(time - rig.now());
  second.send(frame);
  rig.run_for(1s);
  const ExpectedToFail known("rig.stored()");
  EXPECT_EQ(rig.stored().size(), 0U);
}

}  // namespace
}  // namespace freezeframe::gateway::unforeseen_records_test
