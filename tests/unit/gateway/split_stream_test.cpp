// A writer whose batches reach the replicas with different contents (W1 to W5).
#include <gtest/gtest.h>

#include <random>

#include "base/codec.h"
#include "node/hosted_group.h"
#include "query/history.h"
#include "reader/asker.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

constexpr GroupId group{0};

class SplitStream : public testing::Test {
 protected:
  SplitStream() {
    for (std::uint32_t node = 0; node < 3; ++node) {
      rig.node(node).hears = [this, node](Message& message) { on_its_way(node, message); };
    }
    reading.kill();
    reading.hears_catalog = false;
    reading.seat.machine = std::make_unique<reads::Asker>(reading.seat, 1);
  }

  void on_its_way(std::uint32_t node, Message& message) const {
    auto* append = std::get_if<Append>(std::get_if<GroupMessage>(&message.body));
    if (append == nullptr) return;
    Batch& batch = append->batch;
    BatchContent content;
    if (version[node] == 0 || !decode_batch(batch, content) || content.saved.empty() ||
        content.saved.sensor[0] != sensor) {
      return;
    }
    content.saved.values[0] ^= version[node];
    batch = encode_batch(batch.stream, batch.number, batch.seal, content, batch.side);
  }

  HostedGroup& replica(std::uint32_t node) {
    return *static_cast<Node&>(*rig.node(node).machine).find(group);
  }
  Instant frontier(std::uint32_t node) { return replica(node).replica()->frontier(); }

  void note(Instant at, const Result<QueryAnswer>& answer) {
    if (!answer) return;
    const Bytes digest = serialize(answer->body);
    EXPECT_EQ(digests.try_emplace(at, digest).first->second, digest) << "P3";
  }

  // Each replica gives the digest of every instant that it calls final. So does a live reader.
  void check_answers() {
    for (std::uint32_t node = 0; node < 3; ++node) {
      if (rig.node(node).paused || !replica(node).replica()->verified()) continue;
      for (; asked[node] + 1ms <= frontier(node); asked[node] += 1ms) {
        const Instant at = asked[node] + 1ms;
        replica(node).history()->query(DigestQuery{at},
                                       [this, at](const auto& answer) { note(at, answer); });
      }
    }
    const Instant at = std::chrono::floor<std::chrono::milliseconds>(rig.now());
    static_cast<reads::Asker&>(*reading.seat.machine)
        .ask({{group, {NodeId{0}, NodeId{1}, NodeId{2}}, DigestQuery{at}},
              {.deadline = reading.seat.now().steady + 20ms, .live = true},
              [this, at](const auto& answer) {
                if (answer) note(at, answer->content);
                read_live += answer ? 1 : 0;
              }});
    reading.seat.due = long_ago;
  }

  void run(int milliseconds) {
    rig.run_rounds(milliseconds, [&](std::uint64_t seq) {
      faulty.send({sensor, seq, rig.now(), 1});
      sound.send({other, seq, rig.now(), 2});
      check_answers();
    });
  }

  void restart(std::uint32_t id) {
    Seat& seat = rig.node(id);
    seat.workers.clear();
    seat.machine.reset();
    seat.machine = *Node::open(NodeId{id}, seat, seat.disk, seat.workers, 10 + 2 * ++restarts,
                               {restarts}, seat.now());
    seat.due = long_ago;
    asked[id] = start;
  }

  void expect_the_group_to_go_on() {
    version = {};
    const Instant goal = rig.now();
    for (int round = 0; round < 100 && std::ranges::min(asked) <= goal; ++round) run(50);
    ASSERT_GT(std::ranges::min(asked), goal);
    run(100);
    const auto unsaved = std::ranges::count_if(
        sound.answers, [](const auto& each) { return each.second.verdict != Verdict::saved; });
    EXPECT_EQ(unsaved, 0);
    EXPECT_GT(read_live, 50);
  }

  Rig rig{{}};
  SensorId sensor = rig.add_sensor(0);
  SensorId other = rig.add_sensor(0);
  Station& faulty = rig.add_gateway({sensor}, {.slot = "north"});
  Station& sound = rig.add_gateway({other}, {.slot = "south"});
  Station& reading = rig.add_gateway({}, {.slot = "reader"}, false);
  const Instant start = std::chrono::floor<std::chrono::milliseconds>(rig.now());

  std::array<std::uint8_t, 3> version{};  // What each node's copy of a value is changed by.
  std::array<Instant, 3> asked{start, start, start};
  std::map<Instant, Bytes> digests;
  int read_live = 0;
  std::uint64_t restarts = 0;
};

TEST_F(SplitStream, WithThreeVersionsNoneIsAckedOrAnswered) {
  run(20);
  version = {1, 2, 3};
  run(3);
  expect_the_group_to_go_on();
  const Records stored = rig.stored();
  for (std::size_t row = 0; row < stored.size(); ++row) {
    if (stored.sensor[row] != sensor) continue;
    EXPECT_EQ(load<double>(stored[row].values.data()), 1);
  }
}

TEST_F(SplitStream, TheOddReplicaTakesTheOthersBatchesAndKeepsThemOverARestart) {
  for (std::uint32_t odd = 0; odd < 3; ++odd) {
    run(20);
    version[odd] = 1;
    run(10);
    expect_the_group_to_go_on();
    restart(odd);
    expect_the_group_to_go_on();
  }
}

TEST_F(SplitStream, TwoThatDifferWaitForTheThird) {
  run(20);
  rig.node(2).paused = true;
  run(50);
  version = {1, 0, 0};
  const Instant split_at = rig.now();
  run(300);
  EXPECT_LE(std::max(frontier(0), frontier(1)), split_at);
  rig.node(2).paused = false;
  expect_the_group_to_go_on();
}

TEST_F(SplitStream, TheOperatorCanChooseWithoutTheThird) {
  run(20);
  rig.node(2).paused = true;
  run(50);
  version = {1, 0, 0};
  run(50);
  version = {};
  const Instant goal = rig.now();
  for (int round = 0; round < 200 && std::min(frontier(0), frontier(1)) < goal; ++round) {
    for (const NodeId node : {NodeId{0}, NodeId{1}})
      rig.carry(client_peer(0), peer_of(node), {group, Amend{.trust_disks = true}});
    run(20);
  }
  EXPECT_GE(std::min(frontier(0), frontier(1)), goal);
}

struct SplitAmongFaults : SplitStream, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SplitAmongFaults,
                         testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 475));

TEST_P(SplitAmongFaults, NoTwoAnswersDiffer) {
  std::mt19937_64 dice(GetParam());
  dice.discard(1);  // The listed seeds were chosen for the draws after this one.
  run(20);
  for (int step = 0; step < 25; ++step) {
    const std::uint32_t node = dice() % 3;
    Seat& seat = rig.node(node);
    for (std::uint8_t& each : version) each = dice() % 3 == 0 ? 1 + dice() % 2 : 0;
    switch (dice() % 8) {
      case 0:
        seat.paused = true;
        break;
      case 1:
        seat.deaf = true;
        break;
      case 2:
        seat.stalled = true;
        break;
      case 3:
        seat.mute = true;
        break;
      case 4:
        restart(node);
        break;
      default:
        seat.hop = 100us * (dice() % 20);
    }
    run(1 + static_cast<int>(dice() % 12));
    seat.paused = seat.deaf = seat.stalled = seat.mute = false;
  }
  for (std::uint32_t node = 0; node < 3; ++node) rig.node(node).hop = {};
  expect_the_group_to_go_on();
}

}  // namespace
}  // namespace freezeframe::gateway
