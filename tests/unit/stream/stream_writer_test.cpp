// When a writer sends a batch again, and when it asks again.
#include "stream/stream_writer.h"

#include <gtest/gtest.h>

#include "wire/message.h"

namespace freezeframe {
namespace {

constexpr NodeId a{0};
constexpr NodeId b{1};
constexpr NodeId c{2};
constexpr StreamId stream{1};
constexpr Slot slot{1};
constexpr Nonce nonce{7};
const Nodes roster{a, b, c};

using Numbers = std::vector<std::uint64_t>;

class Writing : public testing::Test, private Network {
 protected:
  // What one replica has been sent.
  struct Received {
    Numbers batches;
    int polls = 0;
    int opens = 0;
  };

  // The slot has an open stream with this nonce.
  void start(Nonce open, std::optional<Duration> after_silence = {}) {
    Network& network = *this;
    writer.emplace(
        network,
        StreamWriter::Options{
            .roster = roster, .slot = slot, .nonce = nonce, .after_silence = after_silence});
    config.streams = {{.id = stream, .slot = slot, .nonce = open}};
    writer->on_message(a, Committed{config}, now);
    wait(1ms);
    received.clear();
  }

  void send_batches(int count, std::size_t bytes = 0) {
    BatchContent content;
    content.edits.resize(bytes);
    for (; count > 0; --count) writer->send(writer->sent().seal + 1ms, content, now);
    received.clear();
  }

  void hear(NodeId from, std::uint64_t held) {
    writer->on_message(from, RowUpdate{{from, {config.term, {0, roster}}, {{stream, 0, held}}}},
                       now);
  }

  void wait(Duration span) {
    for (const Uptime end = now.steady + span; now.steady < end;) {
      now.steady += 1ms;
      writer->on_turn(now);
    }
  }

  void send(Peer to, const Message& message) override {
    const auto& body = std::get<GroupMessage>(message.body);
    Received& got = received[node_of(to)];
    if (const auto* append = std::get_if<Append>(&body))
      got.batches.push_back(append->batch.number);
    got.polls += std::holds_alternative<Poll>(body) ? 1 : 0;
    got.opens += std::holds_alternative<Open>(body) ? 1 : 0;
  }

  Now now;
  Config config{.term = {1}, .roster = roster};
  std::optional<StreamWriter> writer;
  std::map<NodeId, Received> received;
};

// A and B hold three batches, and C has acked the first.
class Resend : public Writing {
 protected:
  void SetUp() override {
    start(nonce);
    send_batches(3);
    hear(a, 3);
    hear(b, 3);
    hear(c, 1);
  }
};

TEST_F(Resend, AReplicaThatIsSilentIsPolledButSentNoBytes) {
  wait(100ms);
  EXPECT_GE(received[c].polls, 5);
  EXPECT_EQ(received[c].batches, Numbers{});
}

TEST_F(Resend, AReplicaThatAnswersWithNoProgressGetsWhatItLacks) {
  wait(16ms);
  hear(c, 1);
  wait(16ms);
  EXPECT_EQ(received[c].batches, (Numbers{2, 3}));
  wait(500ms);
  EXPECT_EQ(received[c].batches, (Numbers{2, 3})) << "one answer earns one resend";
}

TEST_F(Resend, AReplicaThatIsSlowButMovingGetsNoSecondCopy) {
  send_batches(20);
  for (std::uint64_t held = 2; held <= 23; ++held) {
    wait(20ms);
    hear(c, held);
  }
  EXPECT_GT(received[c].polls, 0);
  EXPECT_EQ(received[c].batches, Numbers{});
}

TEST_F(Resend, AckedBatchesAreLeftForTheReplicaToFetch) {
  wait(16ms);
  hear(c, 0);
  wait(16ms);
  EXPECT_EQ(received[c].batches, (Numbers{2, 3}));
}

TEST_F(Resend, AReplicaBetweenTermsAnswersWithItsConfig) {
  wait(16ms);
  writer->on_message(c, Committed{config}, now);
  wait(16ms);
  EXPECT_EQ(received[c].batches, (Numbers{2, 3}));
}

TEST_F(Resend, OneResendIsBounded) {
  send_batches(10, 1 << 20);
  wait(16ms);
  hear(c, 1);
  wait(16ms);
  EXPECT_EQ(received[c].batches, (Numbers{2, 3, 4, 5}));
}

TEST_F(Resend, NothingIsSentOnceAllIsAcked) {
  hear(c, 3);
  wait(100ms);
  EXPECT_TRUE(received.empty());
  for (const std::uint64_t number : {1, 2, 3}) EXPECT_EQ(writer->take_acked()->number, number);
}

TEST_F(Writing, AStandbyRenewsItsRequestSeldomUnlessItsPatienceChanges) {
  start(Nonce{8}, 10ms);
  wait(550ms);
  EXPECT_EQ(std::exchange(received[a].opens, 0), 5);
  writer->take_over_after(50ms);
  wait(1ms);
  EXPECT_EQ(received[a].opens, 1);
}

}  // namespace
}  // namespace freezeframe
