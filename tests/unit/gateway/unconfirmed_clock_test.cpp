// What a gateway did before the nodes had confirmed its clock.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(UnconfirmedClock, DoesNotDateAnUntimedRejection) {
  for (const Duration error : {Duration{24h}, Duration{-24h}}) {
    Rig rig({});
    const SensorId cause = rig.add_sensor(0);
    const SensorId effect = rig.add_sensor(0);
    rig.gateway_clock_error = error;
    Station& script = rig.add_gateway({effect}, {}, false);
    const Instant sent = rig.now();
    const Answer answer = script.write({effect, 1, std::nullopt, 0, {rig.token({cause, 1})}});
    EXPECT_EQ(name_of(answer.verdict), "cause_rejected");
    EXPECT_GE(answer.stamp.instant, sent - 5ms);
    EXPECT_LE(answer.stamp.instant, rig.now());
  }
}

// The nodes restart, and a slow client keeps them from the time for longer than any grace. Until
// they have it, a killed script's successor has a stream, but claims no sensor.
TEST(UnconfirmedClock, KeepsNoCauseFromAnothersEffect) {
  Rig rig({});
  const SensorId cause = rig.add_sensor(0);
  const SensorId effect = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({effect}, {.slot = "north", .grace = 300ms});
  Station& killed = rig.add_gateway({cause}, {.grace = 300ms});
  killed.write({cause, 1, rig.now()});
  killed.kill();
  for (std::uint32_t id = 0; id < 3; ++id) {
    rig.node(id).machine.reset();
    rig.node(id).workers.clear();
  }
  rig.run_for(200ms);
  for (std::uint32_t id = 0; id < 3; ++id) {
    Seat& seat = rig.node(id);
    seat.machine = *Node::open(NodeId{id}, seat, seat.disk, seat.workers, id + 11, {id + 10},
                               seat.now(), HistoryShape{});
    seat.due = long_ago;
    rig.carry(client_peer(0), seat.peer, {GroupId{0}, AskStatus{.clock = rig.now() - 150ms}});
  }
  Station& script = rig.add_gateway({cause}, {.grace = 300ms}, false);
  script.seat.hop = 10ms;
  rig.run_for(500ms);
  const std::uint64_t first = script.send({cause, 2, rig.now()});
  const std::uint64_t second = gateway.send({effect, 1, rig.now(), 0, {rig.token({cause, 2})}});
  rig.run_for(500ms);
  ASSERT_EQ(script.core().status().streams_opened, 1U);
  ASSERT_FALSE(script.answers.contains(first));
  EXPECT_EQ(name_of(script.answer(first).verdict), "saved");
  EXPECT_EQ(name_of(gateway.answer(second).verdict), "saved");
}

class SpoolOfAnUnconfirmedRun : public testing::Test {
 protected:
  // The gateway never reaches its group. Its machine then restarts, with a right clock.
  Station& spool_and_reboot(Duration error, const std::function<Duration(std::uint64_t)>& lead) {
    rig.spool = &spool;
    rig.pause_group(0, true);
    rig.gateway_clock_error = error;
    Station& first = rig.add_gateway({sensor}, {.slot = "north"}, false);
    first.seat.cut_off_from = GroupId{0};
    rig.run_rounds(30, [&](std::uint64_t seq) {
      first.send({sensor, seq, rig.now() + lead(seq)});
    });
    rig.run_for(400ms);
    first.stop();
    rig.gateway_clock_error = 0ns;
    rig.gateway_uptime_offset = -1h;
    Station& second = rig.add_gateway({sensor}, {.slot = "north"}, false);
    rig.pause_group(0, false);
    EXPECT_TRUE(rig.run_until([&] { return second.recovered.size() == 30; }));
    return second;
  }

  Rig rig{{.lateness = 5s}};
  MemoryDisk spool;
  SensorId sensor = rig.add_sensor(0);
};

TEST_F(SpoolOfAnUnconfirmedRun, IsJudgedAgainIfMostOfItSeemedEarly) {
  for (const auto& [key, verdict] : spool_and_reboot(-24h, [](auto) { return 0ms; }).recovered)
    EXPECT_EQ(name_of(verdict), "saved") << key.seq;
}

TEST_F(SpoolOfAnUnconfirmedRun, KeepsTheMarksOfAGlitch) {
  const auto lead = [](std::uint64_t seq) { return seq == 10 ? 200ms : 0ms; };
  for (const auto& [key, verdict] : spool_and_reboot(0h, lead).recovered)
    EXPECT_EQ(name_of(verdict), key.seq == 10 ? "future" : "saved") << key.seq;
}

TEST(AutomaticKey, IsNotSharedByBurstsThatCountTheSameNanoseconds) {
  std::set<Key> keys;
  for (std::uint64_t run = 1; run <= 4; ++run) {
    KeyMaker maker({Instant{1'500'000'000s}, Uptime{1s}}, run * 0x9E3779B97F4A7C15);
    for (int nth = 0; nth < 20'000; ++nth)
      keys.insert(maker.next(SensorId{0}, Uptime{1s} + nth * 100ns + nth % 7 * 9ns));
  }
  EXPECT_EQ(keys.size(), 80'000U);
}

}  // namespace
}  // namespace freezeframe::gateway
