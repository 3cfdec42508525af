// The messages that a live read costs, alone and in a crowd.
#include <gtest/gtest.h>

#include "fake_cluster.h"

namespace freezeframe::reads {
namespace {

class LiveReads : public testing::Test {
 protected:
  LiveReads() { cluster.add(0, 0, 1, FakeCluster::start); }

  void read_in(Duration ahead, Duration wait = 1s) {
    cluster.reader().pictures().read({cluster.now().wall + ahead}, cluster.within(wait),
                                     [this](auto picture) {
                                       answered += picture ? 1 : 0;
                                       if (!picture) refused.push_back(picture.error().code);
                                     });
  }

  void keep_up_for(Duration span) {
    for (; span > 0ns; span -= 100us, cluster.run(100us)) {
      for (const std::uint32_t id : {0, 1, 2})
        cluster.node(id).held = cluster.node(id).frontier = cluster.now().wall;
    }
  }

  // Gives the replica that the reader then asks.
  FakeCluster::Replica& join_a_crowd() {
    for (const std::uint32_t id : {0, 1, 2}) cluster.node(id).crowded = true;
    read_in(1ms);
    keep_up_for(3ms);
    std::uint32_t source = 0;
    for (const std::uint32_t id : {0, 1, 2}) {
      cluster.node(id).requests = 0;
      if (cluster.node(id).answers > 0) source = id;
    }
    answered = 0;
    return cluster.node(source);
  }

  std::size_t requests() {
    return cluster.node(0).requests + cluster.node(1).requests + cluster.node(2).requests;
  }

  int answered = 0;
  std::vector<ErrorCode> refused;
  FakeCluster cluster{1};
};

TEST_F(LiveReads, TwoOfTheThreeReplicasHurryTheWriters) {
  read_in(3ms);
  cluster.run(1ms);
  int hurrying = 0;
  for (const std::uint32_t id : {0, 1, 2})
    hurrying += std::get<Read>(cluster.node(id).parked.at(0)).others_hurry ? 0 : 1;
  EXPECT_EQ(hurrying, 2);
}

TEST_F(LiveReads, InstantsThatAreWellAheadShareAPacket) {
  for (int nth = 1; nth <= 10; ++nth) read_in(nth * 20ms);
  keep_up_for(202ms);
  EXPECT_EQ(answered, 10);
  for (const std::uint32_t id : {0, 1, 2}) EXPECT_EQ(cluster.node(id).bursts, 1U);
}

TEST_F(LiveReads, InACrowdEachTakesOneRequest) {
  join_a_crowd();
  for (int nth = 0; nth < 100; ++nth) {
    read_in(3ms);
    keep_up_for(10ms);
  }
  EXPECT_EQ(answered, 100);
  EXPECT_EQ(requests(), 100U);
}

TEST_F(LiveReads, InACrowdAPausedReplicaCostsAFewMilliseconds) {
  join_a_crowd().paused = true;
  read_in(3ms);
  keep_up_for(6ms);
  EXPECT_EQ(answered, 1);
  read_in(3ms);
  keep_up_for(3500us);
  EXPECT_EQ(answered, 2) << "the next goes to another";
}

class LiveReadsOfASmallCrowd : public LiveReads {
 protected:
  LiveReadsOfASmallCrowd() {
    set_room(true);
    EXPECT_NE(&join_a_crowd(), &cluster.node(0)) << "its own favourite is not the front";
  }

  void set_room(bool has_room) {
    for (const std::uint32_t id : {0, 1, 2}) cluster.node(id).has_room = has_room;
  }

  // A hundred a second. Gives how many went to the front.
  std::size_t read(int count) {
    const std::size_t before = cluster.node(0).requests;
    for (; count > 0; --count) {
      read_in(3ms);
      keep_up_for(10ms);
    }
    return cluster.node(0).requests - before;
  }
};

TEST_F(LiveReadsOfASmallCrowd, GoToTheFrontWhileItHasRoom) {
  EXPECT_EQ(read(50), 50U);
  set_room(false);
  EXPECT_EQ(read(50), 1U);
  set_room(true);
  read(100);
  EXPECT_EQ(read(50), 50U);
  EXPECT_EQ(requests(), 250U);
}

TEST_F(LiveReadsOfASmallCrowd, SeldomTryAFrontThatDoesNotAnswerAndReturnOnceItDoes) {
  cluster.node(0).paused = true;
  EXPECT_LE(read(300), 10U);
  EXPECT_EQ(answered, 300);
  cluster.node(0).paused = false;
  read(100);
  EXPECT_EQ(read(50), 50U);
}

TEST_F(LiveReads, InACrowdAnUnstableInstantIsRefusedAtItsDeadline) {
  join_a_crowd();
  read_in(1ms, 30ms);
  cluster.run(29ms);
  EXPECT_TRUE(refused.empty());
  cluster.run(3ms);
  EXPECT_EQ(refused, std::vector{ErrorCode::unstable});
}

TEST_F(LiveReads, OnceTheCrowdHasGoneAllThreeAreAskedAgain) {
  join_a_crowd();
  keep_up_for(1s);
  read_in(3ms);
  cluster.run(1ms);
  EXPECT_EQ(requests(), 3U);
}

// Three groups of one node each, all crowded. Group g is node g.
class LastAwaited : public testing::Test, private Network {
 protected:
  LastAwaited() {
    ask(1ms, {0, 1, 2});
    for (const std::uint32_t group : {0, 2, 1}) answer(group);
  }

  void ask(Duration ahead, std::initializer_list<std::uint32_t> groups) {
    for (const std::uint32_t group : groups) {
      asker.ask({{.group = GroupId{group},
                  .roster = {NodeId{group}},
                  .query = PictureQuery{now.wall + ahead}},
                 {.deadline = now.steady + 1s},
                 [](const Result<Answer>& /*answer*/) {}});
    }
    asker.on_turn(now);
  }

  // The oldest request.
  void answer(std::uint32_t group) {
    ReadReply reply{requests_.at(group).front(), ReadReply::Outcome::final};
    std::erase(requests_.at(group), reply.id);
    reply.answer = QueryAnswer{.body = PictureAnswer{}};
    reply.crowded = true;
    asker.on_message(peer_of(NodeId{group}), {GroupId{group}, ReadMessage(std::move(reply))}, now);
    asker.on_turn(now);
  }

  Now now{FakeCluster::start, Uptime(1h)};
  Asker asker{*this, 1};

 private:
  void send(Peer /*to*/, const Message& message) override {
    requests_.at(raw(message.group))
        .push_back(std::get<Read>(std::get<ReadMessage>(message.body)).id);
  }

  std::array<std::deque<ReadId>, 3> requests_;
};

TEST_F(LastAwaited, IsTheNodeThatCameLastBefore) {
  ask(2ms, {0, 1, 2});
  EXPECT_EQ(asker.last_awaited(), NodeId{1});
  answer(1);
  EXPECT_EQ(asker.last_awaited(), NodeId{2});
}

TEST_F(LastAwaited, IsOneThatEveryPictureLacks) {
  ask(2ms, {0, 1, 2});
  ask(3ms, {0});
  EXPECT_EQ(asker.last_awaited(), NodeId{0});
  ask(4ms, {2});
  EXPECT_EQ(asker.last_awaited(), std::nullopt);
}

TEST_F(LastAwaited, IsNoneWhileThePastIsBeingRead) {
  ask(2ms, {0, 1, 2});
  ask(-1min, {0});
  EXPECT_EQ(asker.last_awaited(), std::nullopt);
}

}  // namespace
}  // namespace freezeframe::reads
