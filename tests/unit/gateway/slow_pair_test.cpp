// A pair on machines that stall now and then, or whose group does.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

// Stopped for so many milliseconds at the start of each period.
struct Stutter {
  Seat* seat = nullptr;
  int stop = 0;
  int period = 47;
  int offset = 0;
};

class SlowPair : public testing::Test {
 protected:
  SlowPair() {
    writer.tells_waits = standby.tells_waits = true;
    run(1500);
  }

  void run(int milliseconds, const std::vector<Stutter>& stutters = {}) {
    rig.run_rounds(milliseconds, [&](std::uint64_t) {
      ++sent;
      for (const Stutter& each : stutters)
        each.seat->paused = (static_cast<int>(sent) + each.offset) % each.period < each.stop;
      writer.send({sensor, sent, rig.now()});
      if (sent > standby_trails && sent % standby_misses_one_in != 0)
        standby.send({sensor, sent - standby_trails, rig.now() - standby_trails * 1ms});
    });
    for (const Stutter& each : stutters) each.seat->paused = false;
  }

  std::uint64_t term() {
    Seat& seat = rig.node(0);
    return static_cast<Node&>(*seat.machine).status(seat.now()).at(GroupId{0}).config->term.counter;
  }

  static bool writes(Station& station) { return station.core().status().groups_writing == 1; }

  // Each stalls as much as the other, a little more at first than an ordinary gap between batches.
  void stall_both() {
    run(200, {{&writer.seat, 8}, {&standby.seat, 8, 47, 20}});
    run(2000, {{&writer.seat, 15}, {&standby.seat, 15, 47, 20}});
  }

  // The first stalls are too short for a takeover, and teach the replicas to wait out the rest.
  void stall(Station& station, int milliseconds) {
    run(100, {{&station.seat, 8}});
    run(milliseconds, {{&station.seat, 15}});
  }

  void expect_all_saved() {
    run(200);
    rig.run_for(100ms);
    for (std::uint64_t seq = 1; seq <= sent - standby_trails; ++seq)
      ASSERT_EQ(rig.verdict_in_group({sensor, 1, seq}), Verdict::saved) << seq;
  }

  const GatewayOptions pair{.slot = "north", .standby = true};
  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& writer = rig.add_gateway({sensor}, pair);
  Station& standby = rig.add_gateway({sensor}, pair);
  std::uint64_t sent = 0;
  std::uint64_t standby_trails = 0;  // In milliseconds.
  std::uint64_t standby_misses_one_in = UINT64_MAX;
};

TEST_F(SlowPair, BeginsNoTermForStallsThatBothHave) {
  const std::uint64_t before = term();
  stall_both();
  EXPECT_EQ(term(), before);
  expect_all_saved();
}

TEST_F(SlowPair, BeginsNoTermForItsReplicasStalls) {
  const std::uint64_t before = term();
  run(3000, {{&rig.node(0), 20, 53}, {&rig.node(1), 20, 59}});
  EXPECT_EQ(term(), before);
  expect_all_saved();
}

TEST_F(SlowPair, TakesOverAtOnceFromAWriterThatHasNeverStalled) {
  writer.seat.paused = true;
  run(13);
  EXPECT_TRUE(writes(standby));
}

TEST_F(SlowPair, TakesOverAsSoonAfterStallsIfTheWritersConnectionsEnd) {
  stall_both();
  run(5);
  writer.seat.paused = true;
  run(1);
  for (const std::uint32_t id : {0U, 1U, 2U}) {
    rig.node(id).machine->on_disconnect(writer.seat.peer, rig.node(id).now());
    rig.node(id).due = long_ago;
  }
  run(12);
  EXPECT_TRUE(writes(standby));
}

TEST_F(SlowPair, TakesOverAsSoonAfterStallsIfTheWriterMakesWay) {
  stall_both();
  run(5);
  writer.core().expect_successor();
  rig.run_for(15ms);
  EXPECT_TRUE(writes(standby));
}

TEST_F(SlowPair, StillTakesOverFromASilentWriterAfterStalls) {
  stall_both();
  writer.seat.paused = true;
  run(130);
  EXPECT_TRUE(writes(standby));
  expect_all_saved();
}

TEST_F(SlowPair, HandsTheGroupOnceToTheSteadierGateway) {
  const std::uint64_t before = term();
  stall(writer, 2000);
  EXPECT_TRUE(writes(standby));

  // Nor does the first get it back for being steady lately, since it may stall whenever it writes.
  stall(standby, 4000);
  EXPECT_TRUE(writes(standby));
  EXPECT_EQ(term(), before + 1);
  expect_all_saved();
}

TEST_F(SlowPair, HandsTheGroupOverIfTheWritersLinkFallsBehind) {
  for (int milliseconds = 0; milliseconds < 600; ++milliseconds) {
    writer.seat.hop += 300us;
    run(1);
  }
  EXPECT_TRUE(writes(standby));
  writer.seat.hop = {};
  expect_all_saved();
}

TEST_F(SlowPair, HandsNothingOverIfItIsTheNodesThatFallBehind) {
  for (int milliseconds = 0; milliseconds < 600; ++milliseconds) {
    rig.hop += 100us;
    run(1);
  }
  EXPECT_TRUE(writes(writer));
}

TEST_F(SlowPair, HandsNothingOverForOneStallOrForShortOnes) {
  stall(writer, 47);
  run(3000, {{&writer.seat, 8}});
  EXPECT_TRUE(writes(writer));
}

TEST_F(SlowPair, HandsNothingToAStandbyThatMissesRecords) {
  standby_misses_one_in = 20;
  stall(writer, 3000);
  EXPECT_TRUE(writes(writer));
  expect_all_saved();
}

TEST_F(SlowPair, HandsNothingToAStandbyWhoseRecordsComeLate) {
  standby_trails = 5;
  stall(writer, 3000);
  EXPECT_TRUE(writes(writer));
  expect_all_saved();
}

}  // namespace
}  // namespace freezeframe::gateway
