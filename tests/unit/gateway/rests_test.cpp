// A gateway rests between pictures, and says so in its batches.
#include <gtest/gtest.h>

#include <set>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration slow_hop = 1600us;

// One sensor at 1,000 Hz, heard by a lone gateway or by a pair.
class Rests : public testing::TestWithParam<bool> {
 protected:
  Rests() {
    rig.on_demand = true;
    for (int each = 0; each < (GetParam() ? 2 : 1); ++each)
      gateways.push_back(&rig.add_gateway({sensor}, {.slot = "north", .standby = GetParam()}));
    reader.seat.hears = [this](Message& message) {
      const auto* read = std::get_if<ReadMessage>(&message.body);
      const auto* reply = read != nullptr ? std::get_if<ReadReply>(read) : nullptr;
      if (reply != nullptr) replies[reply->id].push_back({rig.now(), reply->outcome});
    };
    rig.node(1).hears = [this](Message& message) {
      const auto* body = std::get_if<GroupMessage>(&message.body);
      rows_from_peers += body != nullptr && std::holds_alternative<RowUpdate>(*body) ? 1 : 0;
    };
    run(300, true);
  }

  ReadId ask(Instant at, Duration wait, bool provisional) {
    const Read read{ReadId(++reads), PictureQuery{at}, wait, provisional, true};
    for (std::uint32_t node = 0; node < (provisional ? 3 : 1); ++node)
      rig.carry(reader.seat.peer, peer_of(NodeId{node}), {GroupId{}, ReadMessage(read)});
    return read.id;
  }

  // With pictures, one is asked for every 10 ms, and 3 ms ahead. Gives how many batches were cut.
  double run(int milliseconds, bool pictures) {
    const std::uint64_t before = gateways.front()->core().status().batches;
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) {
      for (Station* gateway : gateways) {
        if (gateway->seat.machine) gateway->send({sensor, seq, rig.now()});
      }
      if (pictures && seq % 10 == 0) instants[ask(rig.now() + 3ms, 1s, true)] = rig.now() + 3ms;
    });
    return static_cast<double>(gateways.front()->core().status().batches - before);
  }

  // As when the cores are full.
  void slow_down_acks() {
    for (Station* gateway : gateways) gateway->seat.hop = slow_hop;
    run(300, true);
    instants.clear();
  }

  Duration worst_lag() const {
    Duration worst{};
    for (const auto& [id, at] : instants) {
      const auto found = replies.find(id);
      worst =
          std::max(worst, (found != replies.end() ? found->second.back().first : rig.now()) - at);
    }
    return worst;
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& reader = rig.add_gateway({}, {.slot = "only a seat"});
  std::vector<Station*> gateways;
  std::uint64_t reads = 0;
  std::map<ReadId, Instant> instants;
  std::map<ReadId, std::vector<std::pair<Instant, ReadReply::Outcome>>> replies;
  int rows_from_peers = 0;
};

TEST_P(Rests, WithRoomOneBatchComesBetweenPictures) {
  EXPECT_NEAR(run(1000, true), 200, 2);
  EXPECT_LE(worst_lag(), 1ms);
}

TEST_P(Rests, NoneDoesWhileMostReplicasSayThatTheyAreBusy) {
  std::set<NodeId> busy;
  for (Station* gateway : gateways) {
    gateway->seat.hears = [&busy](Message& message) {
      auto* update = std::get_if<RowUpdate>(std::get_if<GroupMessage>(&message.body));
      if (update != nullptr) update->busy = busy.contains(update->row.from);
    };
  }
  busy = {NodeId{0}};
  EXPECT_NEAR(run(1000, true), 200, 2);
  busy = {NodeId{0}, NodeId{2}};
  EXPECT_NEAR(run(1000, true), 100, 3);
  busy = {};
  EXPECT_NEAR(run(1000, true), 200, 3);
  EXPECT_LE(worst_lag(), 1ms);
}

TEST_P(Rests, WithNoneEachPictureCostsOneBatchAndNoTradeOfRows) {
  slow_down_acks();
  rows_from_peers = 0;
  EXPECT_NEAR(run(1000, true), 100, 2);
  EXPECT_LE(rows_from_peers, 2 * 12);  // The heartbeats.
  EXPECT_LE(worst_lag(), 2 * slow_hop + 1ms);
}

TEST_P(Rests, ACrowdCostsOneRowFromEachPeerForEachSealHoweverManyWrite) {
  const SensorId other = rig.add_sensor(0, {.rate = 1000, .rising = true});
  Station& second = rig.add_gateway({other}, {.slot = "south"});
  second.seat.hop = 200us;
  const std::uint64_t first_seq = 1'000'000;
  const auto read_as_a_crowd = [&](int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t) {
      const std::uint64_t seq = first_seq + reads / 3;
      for (Station* gateway : gateways) gateway->send({sensor, seq, rig.now()});
      second.send({other, seq, rig.now()});
      for (std::uint32_t node = 0; node < 3; ++node) {
        const Instant at = rig.now() + 3ms + node * 300us;
        const Read read{
            .id = ReadId(++reads), .query = PictureQuery{at}, .wait = 1s, .alone = true};
        rig.carry(reader.seat.peer, peer_of(NodeId{node}), {GroupId{}, ReadMessage(read)});
        instants[read.id] = at;
      }
    });
  };
  read_as_a_crowd(300);
  rows_from_peers = 0;
  instants.clear();
  read_as_a_crowd(900);
  EXPECT_LE(rows_from_peers, 2 * (300 + 11));
  EXPECT_LE(worst_lag(), 4ms);
}

TEST_P(Rests, AReplicaThatDoesNotServeTheCrowdGetsOnlyHeartbeatsFromItsPeers) {
  const auto read_at_the_front = [&](std::uint64_t seq) {
    for (Station* gateway : gateways) gateway->send({sensor, seq, rig.now()});
    const Instant at = rig.now() + 3ms;
    const Read read{.id = ReadId(++reads), .query = PictureQuery{at}, .wait = 1s, .alone = true};
    rig.carry(reader.seat.peer, peer_of(NodeId{0}), {GroupId{}, ReadMessage(read)});
    instants[read.id] = at;
  };
  rig.run_rounds(100, read_at_the_front);  // It asks after each batch at first.
  rows_from_peers = 0;
  instants.clear();
  rig.run_rounds(900, read_at_the_front);
  EXPECT_LE(rows_from_peers, 2 * 12);
  EXPECT_LE(worst_lag(), 4ms);
}

TEST_P(Rests, TheyEndSoonAfterThePicturesAndAreNotTakenForADeath) {
  run(50, false);
  EXPECT_GT(run(400, false), 100);
  EXPECT_EQ(gateways.back()->core().status().streams_opened, GetParam() ? 0U : 1U);
}

TEST_P(Rests, AReadWithNoWaitOfAnInstantTenMillisecondsOldIsAnswered) {
  slow_down_acks();
  for (int phase = 0; phase < 10; ++phase) {
    const ReadId id = ask(rig.now() - 10ms, 0ns, false);
    run(31, true);
    EXPECT_EQ(replies.at(id).back().second, ReadReply::Outcome::final) << phase;
  }
}

TEST_P(Rests, AReadWithNoWaitOfThePresentIsRefusedAtOnce) {
  const ReadId id = ask(rig.now(), 0ns, false);
  run(1, true);
  EXPECT_EQ(replies.at(id).back().second, ReadReply::Outcome::refused);
}

INSTANTIATE_TEST_SUITE_P(AloneOrInAPair, Rests, testing::Bool());

using RestsOfAPair = Rests;

TEST_P(RestsOfAPair, ADeathInOneHoldsNoPictureForLongerThanATakeover) {
  slow_down_acks();
  run(1005, true);
  gateways.front()->kill();
  gateways.erase(gateways.begin());
  run(100, true);
  EXPECT_EQ(gateways.front()->core().status().streams_opened, 1U);
  EXPECT_LE(worst_lag(), 13ms + 8 * slow_hop);  // Four round trips follow the silence.
}

INSTANTIATE_TEST_SUITE_P(InAPair, RestsOfAPair, testing::Values(true));

// Batches a second, with no reader. The seal waits out the lateness unless the sensor is rising.
double batches_behind_a_long_lateness(bool rising) {
  Rig rig{{.lateness = 60ms}};
  rig.on_demand = true;
  const SensorId sensor = rig.add_sensor(0, {.rate = 1000, .rising = rising});
  Station& gateway = rig.add_gateway({sensor}, {.slot = "north"});
  const auto send = [&](std::uint64_t seq) { gateway.send({sensor, seq, rig.now()}); };
  rig.run_rounds(200, send);
  const std::uint64_t before = gateway.core().status().batches;
  rig.run_rounds(1000, send);
  return static_cast<double>(gateway.core().status().batches - before);
}

TEST(LongLateness, MakesBatchesFewerOnlyIfTheSealWaitsItOut) {
  EXPECT_LT(batches_behind_a_long_lateness(false), 90);
  EXPECT_GE(batches_behind_a_long_lateness(true), 250);
}

}  // namespace
}  // namespace freezeframe::gateway
