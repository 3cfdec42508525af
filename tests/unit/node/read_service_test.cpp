#include "node/read_service.h"

#include <gtest/gtest.h>

#include "query/history.h"
#include "support/manual_workers.h"
#include "support/memory_disk.h"
#include "wire/message.h"

namespace freezeframe::read_service_test {
namespace {

using Outcome = ReadReply::Outcome;
using Outcomes = std::vector<Outcome>;

constexpr Instant start{1'800'000'000s};
constexpr Peer reader = client_peer(1);

class ReadServiceTest : public testing::Test, Standing, Network, Store::Listener {
 protected:
  void ask(Read read, Peer from = reader) {
    read.id = read.id == ReadId{} ? ReadId{++ids} : read.id;
    service.on_message(from, std::move(read), now);
  }

  // Gives what was sent since the last call.
  Outcomes turn() {
    due = service.on_turn(now);
    Outcomes outcomes;
    for (; seen < replies.size(); ++seen) outcomes.push_back(replies[seen].outcome);
    return outcomes;
  }

  bool verified() const override { return is_verified; }
  const Config* current() const override { return &config; }
  Instant frontier() const override { return stable; }
  std::uint64_t delivered(StreamId /*stream*/) const override { return 0; }
  Duration delay_of(StreamId /*stream*/) const override { return {}; }
  Instant delivered_seal(StreamId /*stream*/) const override { return stable; }
  std::optional<Peer> writer_of(StreamId /*stream*/) const override { return {}; }
  std::optional<Row> provisional_row(Instant at) const override {
    return at <= held ? std::optional(Row{.sealed = held}) : std::nullopt;
  }
  const Row* row() const override { return own_row ? &*own_row : nullptr; }
  bool epoch_in_force() const override { return true; }
  Result<> check_has_expired(const std::vector<Hold>& /*missing*/, Uptime /*now*/) const override {
    return {};
  }
  bool has_heard_writers(Now /*now*/) const override { return true; }
  bool is_alone(Now /*now*/) const override { return false; }
  bool has_a_peer_with_history(Now /*now*/) const override { return true; }
  void on_writer_asked(StreamId /*stream*/, Duration /*age*/) override {}
  void move_to(const Epoch& /*wanted*/) override {}
  bool follows_askers() const override { return true; }
  Instant late_frontier() const override { return frontier(); }
  Instant sides_sealed() const override { return end_of_time; }
  void await_revision(Instant /*revision*/) override {}
  void hurry(Instant at) override { hurried = at; }
  void expect(Instant at) override { expected = at; }
  void send(Peer /*to*/, const Message& message) override {
    replies.push_back(std::get<ReadReply>(std::get<ReadMessage>(message.body)));
  }
  void on_synced() override {}
  void on_failed(const Error& error) override { FAIL() << error.message; }

  bool is_verified = true;
  Config config;
  std::optional<Row> own_row;
  Instant stable = start;
  Instant held = start;
  std::optional<Instant> hurried;
  std::optional<Instant> expected;
  Now now{start, Uptime(1h)};
  Uptime due;
  std::uint64_t ids = 0;
  std::vector<ReadReply> replies;
  std::size_t seen = 0;

  MemoryDisk disk;
  ManualWorkers workers;
  std::unique_ptr<History> history =
      History::open(disk, workers, *this, GroupId{}, "group-0", *this).value();
  ReadService service{{NodeId{}, GroupId{}, *this, *this, *history, 0}};
};

TEST_F(ReadServiceTest, APlainReadWaitsForTheFrontierNotForWhatIsHeld) {
  held = start + 1s;
  ask({.query = PictureQuery{start + 1ms}, .wait = 1s});
  EXPECT_EQ(turn(), Outcomes{Outcome::parked});
  EXPECT_EQ(hurried, start + 1ms);
  stable = start + 1ms - 1ns;
  EXPECT_EQ(turn(), Outcomes{});
  stable += 1ns;
  EXPECT_EQ(turn(), Outcomes{Outcome::final});
  EXPECT_TRUE(replies.back().answer);
  EXPECT_EQ(due, never);
}

TEST_F(ReadServiceTest, AProvisionalReadGetsOneReplyWithTheRow) {
  ask({.query = PictureQuery{start + 1ms}, .wait = 1s, .provisional = true, .notice_only = true});
  EXPECT_EQ(turn(), Outcomes{});
  held = start + 1ms;
  EXPECT_EQ(turn(), Outcomes{Outcome::provisional});
  EXPECT_TRUE(replies.back().row && !replies.back().answer && !hurried);
}

// The undefined-behaviour sanitizer sees a step back from it.
TEST_F(ReadServiceTest, AReadOfTheLeastInstantIsAnswered) {
  ask({.query = PictureQuery{Instant::min()}, .provisional = true, .notice_only = true});
  EXPECT_EQ(turn(), Outcomes{Outcome::final});
}

TEST_F(ReadServiceTest, ManyLiveReadersAreACrowdUntilTheyStop) {
  for (std::uint64_t peer = 1; peer <= Crowd::readers_min; ++peer) {
    for (int repeat = 0; repeat < 10; ++repeat)
      ask({.query = PictureQuery{start}, .provisional = true, .notice_only = true},
          client_peer(peer));
    EXPECT_EQ(replies.back().crowded, peer == Crowd::readers_min);
  }
  now.steady += 1s;
  ask({.query = PictureQuery{start}, .provisional = true, .notice_only = true});
  EXPECT_FALSE(replies.back().crowded);
}

TEST_F(ReadServiceTest, ACrowdOfTooManyReadersSpreadsUntilItHasShrunk) {
  const auto has_room_for = [&](std::uint64_t readers) {
    for (int round = 0; round < 12; ++round, now.steady += timing::crowd_counted_over) {
      for (std::uint64_t peer = 1; peer <= readers; ++peer)
        ask({.query = PictureQuery{start}, .alone = true}, client_peer(peer));
    }
    EXPECT_TRUE(replies.back().crowded);
    return replies.back().has_room;
  };
  EXPECT_TRUE(has_room_for(Crowd::readers_max));
  EXPECT_FALSE(has_room_for(Crowd::readers_max + 1));
  EXPECT_FALSE(has_room_for(Crowd::readers_max / 3 + 1)) << "the other replicas have as many";
  EXPECT_TRUE(has_room_for(Crowd::readers_max / 3));
}

TEST_F(ReadServiceTest, SoDoesOneThatReadsTooMuch) {
  for (std::size_t nth = 0; nth < Crowd::bytes_max / Crowd::read_bytes + 2; ++nth)
    ask({.query = PictureQuery{start}, .alone = true});
  EXPECT_TRUE(replies.front().has_room);
  EXPECT_FALSE(replies.back().has_room);
}

TEST_F(ReadServiceTest, WhileACrowdDoesNotAskAheadItsNextBatchIsAskedForAnyway) {
  constexpr Duration period = timing::crowd_batch_period;
  now.wall = start - start.time_since_epoch() % period + period + 1ms;
  own_row = Row{.sealed = stable = held = now.wall - 1ms};
  ask({.query = PictureQuery{stable}, .alone = true});
  turn();
  EXPECT_FALSE(expected);
  ask({.query = PictureQuery{stable}, .alone = true});
  turn();
  EXPECT_EQ(expected, stable + period);
}

TEST_F(ReadServiceTest, AReadAskedAloneGetsOneReplyOnceItIsFinal) {
  own_row = Row{.sealed = held};
  ask({.query = PictureQuery{start + 1ms}, .wait = 1s, .alone = true});
  EXPECT_EQ(turn(), Outcomes{});
  EXPECT_FALSE(hurried);
  own_row->sealed = held = start + 1ms;
  EXPECT_EQ(turn(), Outcomes{});
  EXPECT_EQ(hurried, held);
  stable = held;
  EXPECT_EQ(turn(), Outcomes{Outcome::final});
  EXPECT_TRUE(replies.back().answer);
  EXPECT_TRUE(replies.back().sums) << "with none, it would be taken to agree with any";
}

TEST_F(ReadServiceTest, ACrowdsInstantsShareBatchesUnlessSeveralWantOne) {
  own_row = Row{.sealed = held};
  constexpr Duration period = timing::crowd_batch_period;
  const Instant multiple = start - start.time_since_epoch() % period + 2 * period;
  for (const Instant at : {multiple, multiple - 1ms, multiple - period + 1ns}) {
    ask({.query = PictureQuery{at}, .wait = 1s, .alone = true});
    turn();
    EXPECT_EQ(expected, multiple);
  }
  ask({.query = PictureQuery{multiple - period + 1ns}, .wait = 1s, .alone = true}, client_peer(2));
  turn();
  EXPECT_EQ(expected, multiple - period + 1ns);
}

TEST_F(ReadServiceTest, OneReadersSlackDoesNotSlowAnother) {
  ask({.query = PictureQuery{start + 1ms}, .wait = 1s, .provisional = true, .slack = 2ms});
  turn();
  EXPECT_EQ(expected, start + 3ms);
  ask({.query = PictureQuery{start + 2ms}, .wait = 1s, .provisional = true}, client_peer(2));
  turn();
  EXPECT_EQ(expected, start + 2ms);
}

TEST_F(ReadServiceTest, ASubscriberGetsEachNewSealOnceUntilItsTimeIsUp) {
  ask({.query = PictureQuery{start}, .notice_only = true, .slack = 3ms, .subscription = 100ms});
  EXPECT_EQ(turn(), (Outcomes{Outcome::final, Outcome::news}));
  EXPECT_EQ(turn(), Outcomes{});
  held += 4ms;
  EXPECT_EQ(turn(), Outcomes{Outcome::news});
  EXPECT_EQ(replies.back().row->sealed, held);
  EXPECT_EQ(expected, held + 3ms);
  held += 4ms;
  now.steady += 100ms;
  EXPECT_EQ(turn(), Outcomes{});
}

TEST_F(ReadServiceTest, SubscribersAreBoundedAndForgottenWithTheirConnections) {
  const Read read{.query = PictureQuery{start}, .notice_only = true, .subscription = 100ms};
  for (std::uint32_t peer = 1; peer <= 100; ++peer) ask(read, client_peer(peer));
  turn();
  service.on_disconnect(reader, now);
  held += 1ms;
  EXPECT_EQ(turn().size(), ReadService::subscribers_max - 1);
}

TEST_F(ReadServiceTest, ARequestForMoreStandsWhicheverComesFirst) {
  const Read plain{ReadId{7}, DigestQuery{start + 1ms}, 1s};
  const Read notice{ReadId{7}, PictureQuery{start + 1ms}, 1s, true, true};
  ask(plain);
  ask(notice);
  turn();
  held = start + 1ms;
  EXPECT_EQ(turn(), Outcomes{});
  stable = held;
  EXPECT_EQ(turn(), Outcomes{Outcome::final});
  EXPECT_TRUE(std::holds_alternative<DigestSum>(replies.back().answer.value().body));
}

TEST_F(ReadServiceTest, AReadIsRefusedWhenItsWaitEnds) {
  ask({.query = PictureQuery{start + 1ms}, .wait = 5ms});
  turn();
  EXPECT_EQ(due, now.steady + 5ms);
  now.steady = due;
  EXPECT_EQ(turn(), Outcomes{Outcome::refused});
  EXPECT_EQ(replies.back().error->code, ErrorCode::unstable);
}

TEST_F(ReadServiceTest, AReplicaThatIsNotVerifiedAnswersNothing) {
  is_verified = false;
  ask({.query = PictureQuery{start - 1s}, .wait = 1s});
  EXPECT_EQ(turn(), Outcomes{Outcome::refused});
  EXPECT_EQ(replies.back().error->code, ErrorCode::unavailable);
}

TEST_F(ReadServiceTest, OneReaderCannotFillTheQueueForOthers) {
  const Read large{.query = PictureQuery{start + 1ms, std::vector<SensorId>(40'000)}, .wait = 1s};
  for (int i = 0; i < 100; ++i) ask(large);
  EXPECT_EQ(turn().back(), Outcome::refused);
  EXPECT_EQ(replies.back().error->code, ErrorCode::overloaded);
  ask(large, client_peer(2));
  EXPECT_EQ(turn(), Outcomes{Outcome::parked});
  service.on_disconnect(reader, now);
  ask(large);
  EXPECT_EQ(turn(), Outcomes{Outcome::parked});
}

TEST_F(ReadServiceTest, ReadsThatPiledUpInAStallLeaveTurnsForBatches) {
  for (int i = 0; i < 100; ++i) ask({.query = PictureQuery{start + 1ms}, .wait = 1s});
  turn();
  stable = start + 1ms;
  std::size_t answered = turn().size();
  EXPECT_EQ(answered, ReadService::releases_per_turn_max);
  while (due == now.steady) answered += turn().size();
  EXPECT_EQ(answered, 100);
}

TEST_F(ReadServiceTest, AReminderOfALongAnswerBringsOnlyAReceipt) {
  const Layout layout{{ChannelType::blob, 20 << 10}};
  const Bytes values(layout[0].size);
  BatchContent content;
  content.saved.push_back({{}, {start}, {}, 0, &layout, values});
  ASSERT_TRUE(history->append(encode_batch(StreamId{1}, 1, start, content)));
  const auto last_reply_to = [&](std::uint32_t reminder) {
    ask({.id = ReadId{7}, .query = PictureQuery{start}, .reminder = reminder});
    workers.run_all();
    return replies.back();
  };
  EXPECT_TRUE(last_reply_to(2).answer);  // The first request was lost.
  EXPECT_FALSE(last_reply_to(3).answer);
  EXPECT_EQ(replies.back().answered_before, 3);
  EXPECT_TRUE(last_reply_to(0).answer);
}

}  // namespace
}  // namespace freezeframe::read_service_test
