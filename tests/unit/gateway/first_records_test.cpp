// D11. A script's first record comes while its group is out, and another writer goes on sealing.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::first_records_test {
namespace {

class BesideAnotherWriter : public testing::TestWithParam<int> {
 protected:
  // The outage lasts for the parameter, in milliseconds.
  Station& begin_script(Duration hop = {}) {
    rig.run_for(1ms);
    Station& script = rig.add_gateway({relay}, {}, false);
    script.seat.hop = hop;
    ticket = script.send({relay, 1, rig.now()});
    rig.run_for(GetParam() * 1ms);
    return script;
  }

  void stall_disks(bool stalled) {
    for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).stalled = stalled;
  }

  void SetUp() override { rig.run_for(1s); }

  Rig rig{{.lateness = 10ms}};
  SensorId relay = rig.add_sensor(0);
  Station& other = rig.add_gateway({rig.add_sensor(0)});
  std::uint64_t ticket = 0;
};

TEST_P(BesideAnotherWriter, ItIsSavedIfAllNodesWerePaused) {
  rig.pause_group(0, true);
  Station& script = begin_script();
  rig.pause_group(0, false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST_P(BesideAnotherWriter, ItIsSavedIfTwoNodesHadJustFallenSilent) {
  rig.node(0).paused = rig.node(1).paused = true;
  Station& script = begin_script();
  rig.pause_group(0, false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST_P(BesideAnotherWriter, ItIsSavedHoweverLongItsTermTakes) {
  rig.pause_group(0, true);
  Station& script = begin_script();
  stall_disks(true);
  rig.pause_group(0, false);
  rig.run_for(200ms);
  stall_disks(false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST_P(BesideAnotherWriter, ItIsSavedIfItsWriterIsFarAway) {
  rig.pause_group(0, true);
  Station& script = begin_script(35ms);
  rig.pause_group(0, false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST_P(BesideAnotherWriter, AWriterThatCannotHearIsNotAwaitedForLong) {
  rig.pause_group(0, true);
  begin_script().seat.deaf = true;
  rig.pause_group(0, false);
  rig.run_for(400ms);
  EXPECT_GT(rig.frontier(), rig.now() - 30ms);
}

TEST_P(BesideAnotherWriter, NorIsOneThatHasDied) {
  rig.node(0).paused = rig.node(1).paused = true;
  begin_script().kill();
  rig.pause_group(0, false);
  rig.run_for(400ms);
  EXPECT_GT(rig.frontier(), rig.now() - 30ms);
}

INSTANTIATE_TEST_SUITE_P(ForMilliseconds, BesideAnotherWriter, testing::Values(60, 200, 1500));

TEST(ScriptsThatKeepComing, DoNotKeepAnotherWritersRecordWaiting) {
  Rig rig({});
  const SensorId pmu = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({pmu});
  rig.hop = 3ms;
  rig.pause_group(0, true);
  rig.run_for(300ms);
  const std::uint64_t ticket = gateway.send({pmu, 1, rig.now()});
  rig.pause_group(0, false);
  for (int count = 0; count < 80; ++count, rig.run_for(2ms))
    rig.add_gateway({rig.add_sensor(0)}, {}, false);
  EXPECT_TRUE(gateway.answers.contains(ticket));
}

}  // namespace
}  // namespace freezeframe::gateway::first_records_test
