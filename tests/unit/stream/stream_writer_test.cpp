#include "stream/stream_writer.h"

#include <gmock/gmock.h>

#include "wire/message.h"

namespace freezeframe {
namespace {

// A writer with ten batches that are unacked, and what it sends to one replica.
class Resending : public testing::Test, public Network {
 protected:
  static constexpr NodeId replica{0};
  static constexpr StreamId stream{1};

  Resending() {
    Config config{.roster = roster};
    config.streams.push_back({.id = stream});
    writer.on_message(replica, Committed{config}, now);
    for (int each = 0; each < 10; ++each) writer.send(now.wall, {}, now);
    batches.clear();
  }

  void send(Peer to, const Message& message) override {
    if (to != peer_of(replica)) return;
    const auto& body = std::get<GroupMessage>(message.body);
    if (const auto* append = std::get_if<Append>(&body)) batches.push_back(append->batch.number);
    if (const auto* append = std::get_if<Append>(&body)) ack_times = append->ack_times;
    opens += std::holds_alternative<Open>(body) ? 1 : 0;
    // A replica answers no idle poll with a Lacking.
    if (const auto* poll = std::get_if<Poll>(&body); poll != nullptr && !poll->idle)
      last_poll = *poll;
  }

  void run_for(Duration span, const std::function<GroupMessage()>& answer) {
    for (const Uptime end = now.steady + span; now.steady < end; now.steady += 1ms) {
      writer.on_message(replica, answer(), now);
      writer.on_turn(now);
    }
  }

  static GroupMessage no_progress() { return RowUpdate{Row{.from = replica}}; }

  const Nodes roster{replica, NodeId{1}, NodeId{2}};
  std::vector<std::uint64_t> batches;
  Poll last_poll;
  int opens = 0;
  AckTimes ack_times;
  Now now{Instant{1'800'000'000s}, Uptime(1h)};
  StreamWriter writer{*this, {.roster = roster}};
};

// Each would take longer to send, and to answer, than the usual time between two.
TEST_F(Resending, AVeryLongClaimGoesAgainSeldom) {
  std::vector<SensorId> sensors(1'000'000);
  for (std::uint32_t id = 0; id < sensors.size(); ++id) sensors[id] = SensorId{id};
  writer.claim(sensors);
  run_for(1s, no_progress);
  EXPECT_EQ(opens, 3);
}

// As a replica does that is behind a queue.
TEST_F(Resending, NothingGoesAgainToAReplicaThatOnlyMakesNoProgress) {
  run_for(1s, no_progress);
  EXPECT_THAT(batches, testing::IsEmpty());
  EXPECT_EQ(last_poll.sent, 10);
}

TEST_F(Resending, OnlyTheGapsGoAgainAndOnlyOnceForAllThePollsThatWereQueued) {
  run_for(100ms, no_progress);
  std::uint64_t serial = 0;
  const std::uint64_t queued = last_poll.serial;
  run_for(1s, [&] {
    return Lacking{stream, 1, serial = std::min(serial + 1, queued), {{2, 3}, {7, 7}}};
  });
  EXPECT_THAT(batches, testing::ElementsAre(2, 3, 7));
}

TEST_F(Resending, ABatchThatIsLostAgainGoesAgain) {
  run_for(100ms, [&] { return Lacking{stream, 9, last_poll.serial, {{10, 10}}}; });
  EXPECT_THAT(batches, testing::AllOf(testing::Each(10), testing::SizeIs(testing::Ge(5))));
}

TEST_F(Resending, AReplicaThatNamesNoGapsGetsAllThatItHasNotTaken) {
  run_for(20ms, no_progress);
  run_for(1ms, [&] { return Lacking{stream, 7, last_poll.serial}; });
  EXPECT_THAT(batches, testing::ElementsAre(8, 9, 10));
}

TEST_F(Resending, ABatchThatWasRefusedGoesAgainButNotAtEveryPoll) {
  writer.on_message(replica, Refused{stream, {ErrorCode::no_space, "full"}}, now);
  run_for(1s, [&] { return Lacking{stream, 0, last_poll.serial, {{1, 10}}}; });
  EXPECT_THAT(batches, testing::Each(1));
  EXPECT_GE(batches.size(), 5);
  EXPECT_LE(batches.size(), 8);
}

// Its replica would otherwise be taken for a straggler.
TEST_F(Resending, AnAckThatMayHaveLainUnreadIsNotTimed) {
  const auto times_after_ack = [&](std::uint64_t held) {
    now.steady += 1ms;
    run_for(1ms, [&] {
      return RowUpdate{Row{.from = replica, .entries = {{.stream = stream, .held = held}}}};
    });
    writer.send(now.wall, {}, now);
    return ack_times.size();
  };
  writer.stop_listening();
  EXPECT_EQ(times_after_ack(10), 0);
  EXPECT_EQ(times_after_ack(11), 1);
}

}  // namespace
}  // namespace freezeframe
