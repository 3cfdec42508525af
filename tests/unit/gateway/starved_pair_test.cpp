// A pair whose machines keep both of its gateways waiting.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

class StarvedPair : public testing::Test {
 protected:
  StarvedPair() {
    for (std::size_t each = 0; each < pair.size(); ++each) {
      rig.spool = &spools.at(each);
      pair.at(each) = &rig.add_gateway({sensor}, {.slot = "north", .standby = true});
    }
    run(100);
  }

  void run(int milliseconds) {
    rig.run_rounds(milliseconds, [this](std::uint64_t) {
      ++sent;
      for (Station* each : pair) each->send({sensor, sent, rig.now()});
    });
  }

  void pause_the_writer(int milliseconds) {
    Station& writer = *pair.at(pair[0]->core().status().groups_writing > 0 ? 0 : 1);
    writer.seat.paused = true;
    run(milliseconds);
    writer.seat.paused = false;
  }

  std::uint64_t streams_opened() {
    return pair[0]->core().status().streams_opened + pair[1]->core().status().streams_opened;
  }

  std::uint64_t counted_as_saved() {
    return pair[0]->core().status().saved + pair[1]->core().status().saved;
  }

  void expect_each_is_told() {
    rig.run_for(2s);
    EXPECT_EQ(pair[0]->core().status().pending + pair[1]->core().status().pending, 0U);
    for (std::uint64_t seq = 1; seq <= sent; ++seq) {
      const Key key{sensor, 1, seq};
      ASSERT_EQ(rig.verdict_in_group(key), Verdict::saved) << seq;
      ASSERT_TRUE(pair[0]->by_key.contains(key) || pair[1]->by_key.contains(key)) << seq;
    }
    EXPECT_LE(counted_as_saved(), sent);
  }

  std::array<MemoryDisk, 2> spools;
  Rig rig{{.shape = HistoryShape::tiny()}};
  SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  std::array<Station*, 2> pair{};
  std::uint64_t sent = 0;
};

TEST_F(StarvedPair, TellsOfSpooledBatchesThatWereDeliveredBeforeATakeover) {
  rig.pause_group(0, true);
  run(2000);
  pair[0]->seat.deaf = true;
  rig.pause_group(0, false);
  pause_the_writer(450);
  pair[0]->seat.deaf = false;
  run(300);
  EXPECT_EQ(pair[1]->core().status().groups_writing, 1U);
  expect_each_is_told();
  EXPECT_EQ(counted_as_saved(), sent);
}

TEST_F(StarvedPair, TellsOfBatchesWhoseStreamTheGroupHasForgotten) {
  pair[0]->seat.deaf = true;
  run(10);
  rig.run_for(2ms);
  pair[0]->seat.paused = true;
  for (int streams = 0; streams < 20; ++streams) {
    const SensorId other = rig.add_sensor(0);
    Station& script = rig.add_gateway({other}, {});
    script.write({other, 1});
    script.core().finish();
    run(50);
  }
  pair[0]->seat.paused = pair[0]->seat.deaf = false;
  run(300);
  expect_each_is_told();
}

TEST_F(StarvedPair, StopsTakingOverFromEachOtherAndIsPromptAgainLater) {
  const std::uint64_t before = streams_opened();
  for (int stall = 0; stall < 20; ++stall) {
    pause_the_writer(60);
    run(40);
  }
  EXPECT_LE(streams_opened() - before,
            8U);  // Each outwaits a stall after three losses, for a second.

  run(4000);
  const std::uint64_t calm = streams_opened();
  pause_the_writer(30);
  EXPECT_EQ(streams_opened(), calm + 1);
  expect_each_is_told();
}

}  // namespace
}  // namespace freezeframe::gateway
