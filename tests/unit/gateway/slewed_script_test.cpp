// A script's timed records, after every clock was slewed while neither it nor the nodes watched.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway::slewed_script_test {
namespace {

class SlewedScript : public testing::TestWithParam<int> {
 protected:
  SlewedScript() {
    script.write({sensor, ++seq, rig.now()});
    rig.run_for(1500ms);
  }

  void slew_in_an_outage(Duration of_nodes) {
    rig.pause_group(0, true);
    rig.run_for(2s);
    for (const std::uint32_t id : {0, 1, 2}) rig.node(id).clock_error = of_nodes;
    script.seat.clock_error = rig.gateway_clock_error = slew;
  }

  // For as long as the nodes take to follow, and more.
  void expect_all_saved_by(Station& writer, SensorId its_sensor) {
    const std::size_t before = writer.count(Verdict::saved);
    const int records = GetParam() / 5 + 20;
    for (int each = 0; each < records; ++each) {
      writer.send({its_sensor, ++seq, rig.now() + slew});
      rig.run_for(60ms);
    }
    rig.run_for(2s);
    EXPECT_EQ(writer.count(Verdict::saved) - before, records);
  }

  const Duration slew = GetParam() * 1ms;
  Rig rig{{.lateness = 1s}};
  SensorId sensor = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  std::uint64_t seq = 0;
};

TEST_P(SlewedScript, HasItsRecordsSavedAfterTheOutage) {
  slew_in_an_outage(slew);
  rig.pause_group(0, false);
  rig.run_for(100ms);
  expect_all_saved_by(script, sensor);
}

TEST_P(SlewedScript, AndThoseThatItWroteDuringIt) {
  slew_in_an_outage(slew);
  const std::uint64_t ticket = script.send({sensor, ++seq, rig.now() + slew});
  rig.run_for(500ms);
  rig.pause_group(0, false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "saved");
}

TEST_P(SlewedScript, SoDoesOneThatStartsJustThen) {
  slew_in_an_outage(slew);
  rig.pause_group(0, false);
  rig.run_for(100ms);
  expect_all_saved_by(rig.add_gateway({other}, {}, false), other);
}

TEST_P(SlewedScript, ButNotIfOnlyItsOwnClockWentForward) {
  slew_in_an_outage(0s);
  const std::uint64_t ticket = script.send({sensor, ++seq, rig.now() + slew});
  rig.run_for(500ms);
  rig.pause_group(0, false);
  EXPECT_EQ(name_of(script.answer(ticket).verdict), "future");
  const Instant sent = rig.now();
  EXPECT_EQ(name_of(script.write({sensor, ++seq, rig.now() + slew}).verdict), "future");
  EXPECT_LT(rig.now() - sent, 200ms);
}

INSTANTIATE_TEST_SUITE_P(ByMilliseconds, SlewedScript, testing::Values(104, 120, 400, 900));

}  // namespace
}  // namespace freezeframe::gateway::slewed_script_test
