#include "stream/stream_writer.h"

#include <gtest/gtest.h>

#include "wire/message.h"

namespace freezeframe {
namespace {

struct CountingNetwork final : Network {
  void send(Peer to, const Message& message) override {
    const bool is_batch = std::holds_alternative<Append>(std::get<GroupMessage>(message.body));
    if (is_batch && to == peer_of(NodeId{0})) ++batches;
  }

  std::size_t batches = 0;
};

// As a replica does that is behind a queue, or that keeps losing the batch.
TEST(StreamWriter, AReplicaThatAnswersButLacksABatchGetsItAgainButNotAtEveryPoll) {
  const Nodes roster{NodeId{0}, NodeId{1}, NodeId{2}};
  CountingNetwork network;
  StreamWriter writer(network, {.roster = roster});
  Config config{.roster = roster};
  config.streams.push_back({.id = StreamId{1}});
  Now now{Instant{1'800'000'000s}, Uptime(1h)};
  writer.on_message(NodeId{0}, Committed{config}, now);
  writer.send(now.wall, {}, now);

  for (const Uptime end = now.steady + 1s; now.steady < end; now.steady += 1ms) {
    writer.on_message(NodeId{0}, RowUpdate{Row{.from = NodeId{0}}}, now);
    writer.on_turn(now);
  }
  EXPECT_GE(network.batches, 5);
  EXPECT_LE(network.batches, 8);
}

}  // namespace
}  // namespace freezeframe
