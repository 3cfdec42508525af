// Pictures by way of real collectors, and without them when they fail.
#include <gtest/gtest.h>

#include "fake_cluster.h"

namespace freezeframe::reads {
namespace {

// Six groups in three shares.
class Collectors : public testing::Test {
 protected:
  static constexpr std::uint32_t groups = 6;

  // Every sensor reports now, and every replica holds that.
  Instant report() {
    cluster.run(1ms);
    const Instant at = cluster.now().wall;
    ++reports;
    for (std::uint32_t group = 0; group < groups; ++group) cluster.add(group, group, reports, at);
    for (std::uint32_t id = 0; id < 3 * groups; ++id) cluster.node(id).held = at;
    return at;
  }

  // Gives how long it took.
  Duration expect_right_picture(Instant at) {
    const Duration began = cluster.elapsed();
    const auto picture = cluster.picture({at}, cluster.within(1s));
    EXPECT_EQ(picture ? encoded(**picture) : Bytes(), cluster.expected_picture({at}));
    return cluster.elapsed() - began;
  }

  FakeCluster cluster{groups, 3};
  std::uint64_t reports = 0;
};

TEST_F(Collectors, SpareTheReaderEveryMessageToAReplica) {
  EXPECT_LE(expect_right_picture(report()), 250us);
  EXPECT_EQ(cluster.requests_by_reader, 0);
}

TEST_F(Collectors, AChosenWaitIsKeptWhenEveryNodeFallsSilent) {
  expect_right_picture(report());
  for (std::uint32_t id = 0; id < 3 * groups; ++id) cluster.node(id).paused = true;
  ReadTerms terms = cluster.within(50ms);
  terms.wait = 50ms;
  const Duration began = cluster.elapsed();
  EXPECT_FALSE(cluster.picture({cluster.now().wall}, terms));
  EXPECT_LE(cluster.elapsed() - began, 251ms);
}

TEST_F(Collectors, ServeAllWhoWantOneInstantFromOneCopy) {
  expect_right_picture(report());
  const Instant at = report();
  std::size_t answered = 0;
  for (int reader = 0; reader < 10; ++reader) {
    cluster.reader().pictures().read({at}, cluster.within(1s),
                                     [&](auto picture) { answered += picture ? 1 : 0; });
  }
  cluster.run(5ms);
  expect_right_picture(at);
  EXPECT_EQ(answered, 10);
  EXPECT_EQ(cluster.node(0).answers + cluster.node(1).answers + cluster.node(2).answers, 2 + 2);
  EXPECT_EQ(cluster.collector(0).collector.counts().requests, 2 + 22);
}

TEST_F(Collectors, OneThatFailsCostsARoundTripOnce) {
  cluster.collector(1).paused = true;
  EXPECT_LE(expect_right_picture(report()), timing::twin_wait_min + 400us);
  EXPECT_LE(expect_right_picture(report()), 250us);
  cluster.collector(1).paused = false;
  cluster.collector(2).cut_off_from_nodes = true;
  EXPECT_LE(expect_right_picture(report()), 2 * timing::twin_wait_min + 400us);
  EXPECT_LE(expect_right_picture(report()), 250us);
  EXPECT_EQ(cluster.requests_by_reader, 0);
}

TEST_F(Collectors, ThatKeepStallingInTurnEachCostLittleMoreThanARoundTrip) {
  for (std::uint32_t stall = 0; stall < 30; ++stall) {
    cluster.collector(stall % 3).paused = true;
    EXPECT_LE(expect_right_picture(report()), 2 * timing::twin_wait_min + 400us) << stall;
    cluster.collector(stall % 3).paused = false;
    for (int calm = 0; calm < 4; ++calm) expect_right_picture(report());
  }
  EXPECT_EQ(cluster.requests_by_reader, 0);
}

TEST_F(Collectors, ATwinSendsItsCopyOnlyIfTheFirstIsLate) {
  std::size_t right = 0;
  const auto crowd_reads = [&] {
    const Instant at = report();
    right = 0;
    for (int reader = 0; reader < 10; ++reader) {
      cluster.reader().pictures().read({at}, cluster.within(1s), [&, at](auto picture) {
        right += picture && encoded(**picture) == cluster.expected_picture({at}) ? 1 : 0;
      });
    }
    cluster.run(timing::twin_wait_min + 400us);
    return right;
  };
  EXPECT_EQ(crowd_reads(), 10);
  EXPECT_EQ(cluster.shares_sent, 10 * 3);
  cluster.collector(1).paused = true;
  EXPECT_GE(crowd_reads(), 1);
  cluster.run(100us);  // The rest follow the first, by one round trip.
  EXPECT_EQ(right, 10);
  EXPECT_EQ(cluster.shares_sent, 2 * 10 * 3);
  EXPECT_EQ(cluster.requests_by_reader, 0);
}

TEST_F(Collectors, AreWaitedForOnceAndUsedAgainWhenTheyReturn) {
  for (std::uint32_t number = 0; number < 3; ++number) cluster.collector(number).paused = true;
  EXPECT_LE(expect_right_picture(report()), timing::collectors_overdue + 1ms);
  EXPECT_LE(expect_right_picture(report()), 250us);

  for (std::uint32_t number = 0; number < 3; ++number) cluster.collector(number).paused = false;
  expect_right_picture(report());
  const Instant at = report();
  const std::size_t direct = cluster.requests_by_reader;
  expect_right_picture(at);
  EXPECT_EQ(cluster.requests_by_reader, direct);
}

TEST_F(Collectors, AreNotPassedByWhileAGroupIsStalled) {
  expect_right_picture(report());
  std::size_t answered = 0;
  for (int picture = 0; picture < 50; ++picture, cluster.run(10ms)) {
    cluster.reader().pictures().read({cluster.now().wall}, cluster.within(1s),
                                     [&](auto picture) { answered += picture ? 1 : 0; });
  }
  report();
  cluster.run(20ms);
  EXPECT_EQ(answered, 50);
  EXPECT_EQ(cluster.requests_by_reader, 0);
}

TEST_F(Collectors, OnlyTheGroupThatKeepsRefusingIsAskedUntilItAnswers) {
  const Instant stuck = report();
  const auto report_but_for_one_group = [&] {
    const Instant at = report();
    for (std::uint32_t id = 3; id < 6; ++id) cluster.node(id).held = stuck;
    return at;
  };
  const auto built = [&] {
    return cluster.node(0).answers + cluster.node(1).answers + cluster.node(2).answers;
  };
  const auto expect_refusals = [&] {
    for (int read = 0; read < 10; ++read) {
      const Instant at = report_but_for_one_group();
      const auto picture = cluster.picture({at}, cluster.within(50ms));
      ASSERT_FALSE(picture);
      EXPECT_EQ(picture.error().code, ErrorCode::unstable);
    }
  };
  expect_refusals();
  const auto before = built();
  expect_refusals();
  EXPECT_EQ(built(), before);
  expect_right_picture(report());
  EXPECT_LE(expect_right_picture(report()), 1ms);
}

// The link passes a quarter more than the pictures need, and starts with a queue of 200 ms.
TEST_F(Collectors, AReaderWhoseLinkHasFilledCatchesUp) {
  cluster.share_takes = 8ms / 3;
  Duration lag{};
  std::size_t answered = 0;
  const auto read = [&] {
    const Instant at = report();
    cluster.reader().pictures().read({at}, cluster.within(1s), [&, at](auto picture) {
      answered += picture ? 1 : 0;
      lag = cluster.now().wall - at;
    });
  };
  for (int picture = 0; picture < 25; ++picture) read();
  for (int picture = 0; picture < 200; ++picture, cluster.run(9ms)) read();
  cluster.run(20ms);
  EXPECT_EQ(answered, 225);
  EXPECT_LT(lag, 15ms);
  EXPECT_EQ(cluster.requests_by_reader, 0);
  EXPECT_LT(cluster.shares_sent, 3 * 225 * 9 / 8);
}

// The same link passes nothing for a while, and then has that much of a queue.
TEST_F(Collectors, AReaderWhoseLinkStoodStillCatchesUp) {
  for (const Duration stood_for : {40ms, 300ms, 900ms}) {
    const std::size_t shares_before = cluster.shares_sent;
    const std::size_t requests_before = cluster.requests_by_reader;
    cluster.share_takes = 8ms / 3;
    cluster.data_takes = cluster.share_takes;
    cluster.link_stands_until = cluster.now().steady + stood_for;
    Duration lag{};
    std::size_t answered = 0;
    for (int picture = 0; picture < 600; ++picture, cluster.run(9ms)) {
      const Instant at = report();
      cluster.reader().pictures().read({at}, cluster.within(1s), [&, at](auto read) {
        answered += read ? 1 : 0;
        lag = cluster.now().wall - at;
      });
    }
    cluster.run(20ms);
    EXPECT_EQ(answered, 600);
    EXPECT_LT(lag, 15ms);
    EXPECT_LT(cluster.requests_by_reader - requests_before, 200);
    EXPECT_LT(cluster.shares_sent - shares_before, 3 * 600 * 17 / 16);
  }
}

// For six seconds it passes a third of what they need.
TEST_F(Collectors, NoReadOutstaysItsWaitBehindAFullLink) {
  Duration worst{};
  std::size_t ended = 0;
  std::size_t refused_after = 0;
  for (int picture = 0; picture < 1200; ++picture, cluster.run(9ms)) {
    cluster.share_takes = picture < 600 ? 10ms : 7ms / 3;
    cluster.data_takes = cluster.share_takes / 2;
    const Instant at = report();
    for (std::uint32_t id = 0; id < 3 * groups; ++id) cluster.node(id).frontier = at;
    cluster.reader().pictures().read({at}, cluster.within(1s), [&, at, picture](auto read) {
      ++ended;
      worst = std::max(worst, cluster.now().wall - at);
      refused_after += !read && picture >= 1000 ? 1 : 0;
    });
  }
  cluster.run(100ms);
  EXPECT_EQ(ended, 1200);
  EXPECT_LT(worst, 1500ms);
  EXPECT_EQ(refused_after, 0);
}

TEST_F(Collectors, ReadsThatWereAskedAheadMoveToTheTwinTogether) {
  cluster.collector(1).paused = true;
  Duration worst{};
  std::size_t answered = 0;
  for (int ahead = 1; ahead <= 10; ++ahead) {
    const Instant at = cluster.now().wall + ahead * 10ms;
    cluster.reader().pictures().read({at}, cluster.within(1s), [&, at](auto picture) {
      worst = std::max(worst, answered > 0 ? cluster.now().wall - at : 0ns);
      answered += picture ? 1 : 0;
    });
  }
  for (int tick = 0; tick < 101; ++tick) report();
  EXPECT_EQ(answered, 10);
  EXPECT_LE(worst, 250us);
}

TEST_F(Collectors, AreNotWaitedForOnceTheirConnectionsHaveDropped) {
  for (std::uint32_t number = 0; number < 3; ++number) cluster.collector(number).paused = true;
  std::optional<Result<std::shared_ptr<const Records>>> result;
  cluster.reader().pictures().read({report()}, cluster.within(1s),
                                   [&](auto picture) { result = picture; });
  cluster.run(100us);
  for (std::uint32_t number = 0; number < 3; ++number) {
    cluster.reader().on_disconnect(peer_of(collector_id(number)), cluster.now());
  }
  cluster.run(200us);
  EXPECT_TRUE(result && *result);
}

TEST_F(Collectors, GiveNothingWhileAMembersRowIsMissing) {
  const Instant at = report();
  cluster.node(4).held = at - 1ms;
  EXPECT_EQ(cluster.picture({at}, cluster.within(10ms)).error().code, ErrorCode::unstable);
  EXPECT_LE(cluster.elapsed(), 12ms);
}

TEST_F(Collectors, PassOnThatAGroupWasAdded) {
  expect_right_picture(report());
  cluster.add_group();
  const Instant at = report();
  cluster.add(groups, 99, 1, at);
  for (std::uint32_t id = 3 * groups; id < 3 * groups + 3; ++id) cluster.node(id).held = at;
  expect_right_picture(at);
  EXPECT_EQ(cluster.requests_by_reader, 0);
}

TEST_F(Collectors, AreNotAskedAboutThePast) {
  expect_right_picture(FakeCluster::start - 1s);
  EXPECT_EQ(cluster.collector(0).collector.counts().requests, 0);
}

}  // namespace
}  // namespace freezeframe::reads
