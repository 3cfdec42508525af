// Which replicas a read asks, and when it believes them.
#include <gmock/gmock.h>

#include "fake_cluster.h"
#include "reader/late.h"

namespace freezeframe::reads {
namespace {

using testing::HasSubstr;

constexpr Instant past = FakeCluster::start - 1s;
constexpr Instant live = FakeCluster::start + 1ms;

class OneGroup : public testing::Test {
 protected:
  OneGroup() { cluster.add(0, 0, 1, past); }

  void start_live_read() {
    cluster.reader().pictures().read({live}, cluster.within(1s),
                                     [this](auto picture) { result = picture; });
  }

  void for_nodes(std::initializer_list<std::uint32_t> ids, auto change) {
    for (const std::uint32_t id : ids) change(cluster.node(id));
  }

  std::size_t total(std::size_t FakeCluster::Replica::*counter) {
    return cluster.node(0).*counter + cluster.node(1).*counter + cluster.node(2).*counter;
  }

  ErrorCode failure(Instant at, const ReadTerms& terms) {
    const auto picture = cluster.picture({at}, terms);
    EXPECT_FALSE(picture);
    return picture ? ErrorCode::failed : picture.error().code;
  }

  FakeCluster cluster{1};
  std::optional<Result<std::shared_ptr<const Records>>> result;
};

TEST(Asker, IsUrgentForPastPicturesUntilItIsAskedForARange) {
  FakeCluster cluster(1);
  Asker asker(cluster, 1);
  Now now{FakeCluster::start, Uptime(1h)};
  const auto urgent_after = [&](Query query) {
    asker.ask({{GroupId{0}, cluster.group(0).roster, std::move(query)}, {}, [](const auto&) {}});
    asker.on_turn(now);
    return asker.is_urgent(now);
  };
  EXPECT_FALSE(urgent_after(DigestQuery{past}));
  EXPECT_TRUE(urgent_after(PictureQuery{past}));
  EXPECT_FALSE(urgent_after(RangeQuery{past, past}));
  EXPECT_FALSE(urgent_after(PictureQuery{past}));
}

TEST_F(OneGroup, NoReplicaAloneChoosesTheNewestRevision) {
  const auto newest = [&] {
    std::optional<Result<Instant>> revision;
    find_revision(cluster.reader().gatherer(), past, {}, cluster.within(1s),
                  [&](Result<Instant> found) { revision = std::move(found); });
    return cluster.await(revision);
  };
  for (const std::uint32_t behind : {0U, 1U, 2U}) {
    for_nodes({0, 1, 2}, [](auto& replica) { replica.last_logged = live; });
    cluster.node(behind).last_logged = past;
    EXPECT_EQ(newest().value(), live);
  }
  cluster.node(0).paused = true;
  EXPECT_EQ(newest().value(), live);
  cluster.node(1).paused = true;
  EXPECT_THAT(newest().error().message, HasSubstr("it takes two"));
}

TEST_F(OneGroup, TheLateLogIsNotListedByAReplicaThatIsBehind) {
  for (const std::uint32_t behind : {0U, 1U, 2U}) {
    for_nodes({0, 1, 2}, [](auto& replica) { replica.frontier = FakeCluster::start; });
    cluster.node(behind).frontier = past;
    std::optional<Result<Parts>> parts;
    cluster.reader().gatherer().gather(LateQuery{{past, live}}, cluster.within(1s),
                                       [&](Result<Parts> given) { parts = std::move(given); });
    EXPECT_NE(cluster.await(parts).value()[0].answer.from, NodeId{behind});
  }
}

TEST_F(OneGroup, ANoticeNamesWhatAnyTwoReplicasHoldOrIsRefused) {
  const auto notice = [&](LateQuery::Want want) {
    std::optional<Result<Parts>> parts;
    cluster.reader().gatherer().gather(LateQuery{{past, past}, want}, cluster.within(10s),
                                       [&](Result<Parts> given) { parts = std::move(given); });
    return cluster.await(parts).map(late_sensors_in);
  };
  // Each replica lacks another sensor's record.
  const std::vector all{SensorId{0}, SensorId{1}, SensorId{2}};
  for (const std::uint32_t id : {0U, 1U, 2U}) {
    cluster.node(id).late_sensors = all;
    std::erase(cluster.node(id).late_sensors, SensorId{id});
  }
  for (const std::uint32_t paused : {0U, 1U, 2U}) {
    cluster.node(paused).paused = true;
    EXPECT_EQ(notice(LateQuery::Want::sensors_in_span).value(), all);
    EXPECT_EQ(notice(LateQuery::Want::sensors_in_picture).value(), all);
    cluster.node(paused).paused = false;
  }
  for_nodes({0, 1}, [](auto& replica) { replica.refusal = ErrorCode::unavailable; });
  const Duration began = cluster.elapsed();
  const auto refused = notice(LateQuery::Want::sensors_in_span);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("it takes two"));
  EXPECT_LT(cluster.elapsed() - began, 10ms);
}

TEST_F(OneGroup, ALiveReadTakesOneMessageEachWayAndOneCopyOfTheData) {
  start_live_read();
  cluster.run(3ms);
  for_nodes({0, 1, 2}, [](auto& replica) { replica.held = live; });
  cluster.run(100us);
  ASSERT_TRUE(result);
  EXPECT_EQ(encoded(*result->value()), cluster.expected_picture({live}));
  EXPECT_EQ(total(&FakeCluster::Replica::requests), 3);
  EXPECT_EQ(total(&FakeCluster::Replica::answers), 1);
}

TEST_F(OneGroup, ProvisionalDataIsNotBelievedWithoutEveryMembersRow) {
  for_nodes({0, 1}, [](auto& replica) { replica.held = live; });
  start_live_read();
  EXPECT_EQ(cluster.await(result).error().code, ErrorCode::unstable);
}

TEST_F(OneGroup, RowsOfDifferentEpochsAreNotCombined) {
  for_nodes({0, 1, 2}, [](auto& replica) { replica.held = live; });
  cluster.node(2).epoch.view.number = 1;
  start_live_read();
  EXPECT_EQ(cluster.await(result).error().code, ErrorCode::unstable);
}

TEST_F(OneGroup, WithAMajorityFrontierALearnerStandsInForAStalledMember) {
  for_nodes({0, 1, 2}, [](auto& replica) {
    replica.epoch.view = {1, {NodeId{0}, NodeId{1}}};
    replica.any_two = true;
    replica.held = live;
  });
  ASSERT_TRUE(cluster.picture({live}, cluster.within(1s)));
  cluster.node(cluster.node(0).answers > 0 ? 1 : 0).paused = true;
  for_nodes({0, 1, 2}, [](auto& replica) { replica.held = live + 10ms; });
  const Duration began = cluster.elapsed();
  EXPECT_TRUE(cluster.picture({live + 10ms}, cluster.within(1s)));
  EXPECT_LE(cluster.elapsed() - began, 200us);
}

// Node 1 holds a batch that the next term cut off.
TEST_F(OneGroup, DataBuiltInATermThatNeverBecameStableIsDropped) {
  cluster.add(0, 0, 2, live);
  cluster.node(1).held = live;
  start_live_read();
  cluster.run(200us);
  ASSERT_EQ(cluster.node(1).answers, 1);
  cluster.group(0).records.clear();
  cluster.add(0, 0, 1, past);
  for_nodes({0, 2}, [](auto& replica) {
    replica.epoch = {Term{2}, {0, {NodeId{0}, NodeId{2}}}};
    replica.held = replica.frontier = live;
  });
  EXPECT_EQ(cluster.await(result).value()->seq, std::vector<std::uint64_t>{1});
}

TEST_F(OneGroup, APausedReplicaCostsNothingBeyondItsEviction) {
  for (std::uint32_t paused = 0; paused < 3; ++paused) {
    FakeCluster fresh(1);
    fresh.node(paused).paused = true;
    const std::uint32_t a = std::min((paused + 1) % 3, (paused + 2) % 3);
    const std::uint32_t b = 3 - paused - a;
    fresh.node(a).held = fresh.node(b).held = live;
    bool answered = false;
    fresh.reader().pictures().read({live}, fresh.within(1s),
                                   [&](auto picture) { answered = picture.has_value(); });
    fresh.run(2ms);
    for (const std::uint32_t id : {a, b}) {
      fresh.node(id).epoch.view = {1, {NodeId{a}, NodeId{b}}};
      fresh.node(id).frontier = live;
      fresh.node(id).held = live + 10ms;
    }
    fresh.run(100us);
    EXPECT_TRUE(answered) << paused;

    const std::size_t requests = fresh.node(paused).requests;
    const Duration began = fresh.elapsed();
    EXPECT_TRUE(fresh.picture({live + 10ms}, fresh.within(1s)));
    EXPECT_LE(fresh.elapsed() - began, 200us);
    EXPECT_EQ(fresh.node(paused).requests, requests);
  }
}

// Whether or not it is the one that was asked for the data.
TEST_F(OneGroup, AStragglerIsEvictedInOneRoundTrip) {
  for (std::uint32_t paused = 0; paused < 3; ++paused) {
    FakeCluster fresh(1);
    fresh.add(0, 0, 1, live);
    for (std::uint32_t id = 0; id < 3; ++id) {
      fresh.node(id).held = live;
      fresh.node(id).takes_views = true;
      fresh.node(id).paused = id == paused;
    }
    EXPECT_EQ(encoded(*fresh.picture({live}, fresh.within(1s)).value()),
              fresh.expected_picture({live}));
    EXPECT_LE(fresh.elapsed(), timing::straggle_min + 300us);
    const View& view = fresh.node((paused + 1) % 3).epoch.view;
    EXPECT_EQ(view, fresh.node((paused + 2) % 3).epoch.view);
    EXPECT_EQ(view.members.size(), 2);
    EXPECT_FALSE(contains(view.members, NodeId{paused}));
  }
}

TEST_F(OneGroup, ALearnerIsSwappedForAMemberOfTwoThatStalls) {
  for_nodes({0, 1, 2}, [](auto& replica) {
    replica.epoch.view = {1, {NodeId{0}, NodeId{1}}};
    replica.held = live;
    replica.takes_views = true;
  });
  ASSERT_TRUE(cluster.picture({live}, cluster.within(1s)));
  cluster.run(1ms);
  cluster.node(1).paused = true;
  for_nodes({0, 2}, [](auto& replica) { replica.held = live + 10ms; });
  EXPECT_TRUE(cluster.picture({live + 10ms}, cluster.within(2ms)));
  EXPECT_EQ(cluster.node(0).epoch.view, (View{2, {NodeId{0}, NodeId{2}}}));
}

TEST_F(OneGroup, OneReplicaAloneEvictsNobody) {
  for_nodes({0, 1, 2}, [](auto& replica) { replica.takes_views = true; });
  cluster.node(1).held = live;
  EXPECT_EQ(failure(live, cluster.within(50ms)), ErrorCode::unstable);
  for_nodes({0, 1, 2}, [](auto& replica) { EXPECT_EQ(replica.epoch.view.number, 0); });
}

// The data crosses a narrow link, so it comes 4 ms after the others' notices, whoever sends it.
TEST_F(OneGroup, HedgesThatGainNothingBecomeRare) {
  constexpr std::size_t reads = 200;
  cluster.data_takes = 4ms;
  for (std::size_t read = 0; read < reads; ++read) {
    const Instant at = FakeCluster::start + cluster.elapsed();
    for_nodes({0, 1, 2}, [at](auto& replica) { replica.held = replica.frontier = at; });
    EXPECT_TRUE(cluster.picture({at}, cluster.within(1s)));
    cluster.run(10ms);
  }
  EXPECT_LT(total(&FakeCluster::Replica::answers), reads * 5 / 4);
}

TEST_F(OneGroup, AReadIsNotRepeatedWhileEarlierAnswersAreStillComing) {
  constexpr std::size_t reads = 20;
  cluster.data_takes = 10ms;
  ReadTerms terms = cluster.within(1s);
  terms.replica = 0;
  std::size_t answered = 0;
  for (std::size_t read = 0; read < reads; ++read) {
    cluster.reader().pictures().read({past}, terms,
                                     [&](auto picture) { answered += picture ? 1 : 0; });
  }
  cluster.run(1s);
  EXPECT_EQ(answered, reads);
  EXPECT_EQ(total(&FakeCluster::Replica::answers), reads);
}

TEST_F(OneGroup, AReplicaWhoseEarlierAnswersAreStillComingIsNotSilent) {
  constexpr std::size_t reads = 20;
  cluster.data_takes = 100ms;
  ReadTerms terms = cluster.within(0s);
  terms.replica = 0;
  std::size_t answered = 0;
  for (std::size_t read = 0; read < reads; ++read) {
    cluster.reader().gatherer().gather(RangeQuery{past - 1s, past}, terms,
                                       [&](const auto& parts) { answered += parts ? 1 : 0; });
  }
  cluster.run(3s);
  EXPECT_EQ(answered, reads);
  EXPECT_EQ(total(&FakeCluster::Replica::answers), reads);
}

// A picture of ten groups each millisecond, asked 3 ms ahead.
class BusyReader : public testing::Test {
 protected:
  static constexpr std::uint32_t groups = 10;

  void read_for(int milliseconds) {
    for (int i = 0; i < milliseconds; ++i, cluster.run(1ms)) {
      const Duration at = cluster.elapsed() + 3ms;
      cluster.reader().pictures().read({FakeCluster::start + at}, cluster.within(1s),
                                       [this, at](auto picture) {
                                         answered += picture ? 1 : 0;
                                         worst_lag = std::max(worst_lag, cluster.elapsed() - at);
                                       });
      for (std::uint32_t id = 0; id < 3 * groups; ++id) {
        FakeCluster::Replica& replica = cluster.node(id);
        if (replica.paused) continue;
        if (frontiers_follow) replica.frontier = replica.held;
        replica.held = FakeCluster::start + cluster.elapsed();
      }
    }
  }

  std::size_t requests_to_first_group() {
    return cluster.node(0).requests + cluster.node(1).requests + cluster.node(2).requests;
  }

  FakeCluster::Replica& first_groups(bool data_source) {
    std::uint32_t id = 0;
    while ((cluster.node(id).answers > 0) != data_source) ++id;
    return cluster.node(id);
  }

  FakeCluster cluster{groups};
  bool frontiers_follow = false;
  Duration worst_lag{};
  std::size_t answered = 0;
};

TEST_F(BusyReader, SendsSeveralRequestsAtOnceButNoneLate) {
  read_for(100);
  const std::size_t bursts = first_groups(true).bursts;
  read_for(100);
  EXPECT_LE(first_groups(true).bursts - bursts, 34);
  EXPECT_GE(answered, 196);
  EXPECT_LT(worst_lag, 300us);
}

TEST_F(BusyReader, AsksOnlyForTheDataOnceRowsComeAsNews) {
  read_for(100);
  const std::size_t requests = requests_to_first_group();
  read_for(500);
  EXPECT_LE(requests_to_first_group() - requests, 520);
  EXPECT_GE(answered, 596);
  EXPECT_LT(worst_lag, 300us);
}

TEST_F(BusyReader, GoesOnAskingAReplicaThatSendsNoNews) {
  for (std::uint32_t id = 0; id < 3; ++id) cluster.node(id).takes_subscriptions = false;
  read_for(300);
  EXPECT_GE(requests_to_first_group(), 3 * 296);
  EXPECT_GE(answered, 296);
  EXPECT_LT(worst_lag, 300us);
}

TEST_F(BusyReader, TrustsNoDataWhileAMembersNewsIsMissing) {
  read_for(100);
  first_groups(false).paused = true;
  const std::size_t before = answered;
  read_for(50);
  EXPECT_LE(answered, before + 1);
}

TEST_F(BusyReader, LearnsFromTheNewsThatItsSourceHasPaused) {
  frontiers_follow = true;
  read_for(100);
  first_groups(true).paused = true;
  read_for(100);
  EXPECT_GE(answered, 192);
  EXPECT_LT(worst_lag, 5ms);
}

TEST_F(OneGroup, AReadOfThePastAsksOneReplicaAndHedgesIfItIsSilent) {
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
  EXPECT_EQ(total(&FakeCluster::Replica::requests), 1);
  for_nodes({0, 1, 2}, [](auto& replica) { replica.paused = replica.requests > 0; });
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
  EXPECT_LE(cluster.elapsed(), 2500us);
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
  EXPECT_EQ(total(&FakeCluster::Replica::requests), 4);
}

TEST_F(OneGroup, ReplicasThatAreBehindDoNotMakeAStableInstantUnstable) {
  for_nodes({0, 1}, [](auto& replica) { replica.held = replica.frontier = past - 1s; });
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
}

TEST_F(OneGroup, AnUnstableReadWaitsForItsBoundAndNoLonger) {
  const auto picture = cluster.picture({live}, cluster.within(40ms));
  EXPECT_THAT(picture.error().message, HasSubstr("group 0 is 1.000 ms short"));
  EXPECT_GE(cluster.elapsed(), 40ms);
  EXPECT_LE(cluster.elapsed(), 41ms);

  for_nodes({0, 1}, [](auto& replica) { replica.paused = true; });
  EXPECT_EQ(failure(live + 1s, cluster.within(10ms)), ErrorCode::unstable);
  EXPECT_LE(cluster.elapsed(), 160ms);
}

TEST_F(OneGroup, LostRequestsAreRepeated) {
  for_nodes({0, 1, 2}, [](auto& replica) { replica.drop_next = 3; });
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
}

TEST_F(OneGroup, TheReadersOwnPauseIsNotTakenForSilence) {
  cluster.reader().pictures().read({past}, cluster.within(0s),
                                   [this](auto picture) { result = picture; });
  cluster.run(50us);
  cluster.freeze(5s);
  EXPECT_TRUE(cluster.await(result));
}

TEST_F(OneGroup, SilenceEndsInUnavailable) {
  for_nodes({0, 1, 2}, [](auto& replica) { replica.paused = true; });
  EXPECT_EQ(failure(past, cluster.within(0s)), ErrorCode::unavailable);
  EXPECT_EQ(failure(live + 2s, cluster.within(3s)), ErrorCode::unavailable);
  EXPECT_LE(cluster.elapsed(), 4200ms);
}

TEST_F(OneGroup, AChosenWaitIsKeptWhenAGroupThatHasAnsweredFallsSilent) {
  const auto chosen = [&](Duration wait) {
    ReadTerms terms = cluster.within(wait);
    terms.wait = wait;
    return terms;
  };
  cluster.link_stands_until = cluster.now().steady + 800ms;  // As a first connection may.
  ASSERT_TRUE(cluster.picture({past}, chosen(10ms)));

  for_nodes({0, 1, 2}, [](auto& replica) { replica.paused = true; });
  Duration began = cluster.elapsed();
  EXPECT_EQ(failure(cluster.now().wall, chosen(10ms)), ErrorCode::unavailable);
  EXPECT_LE(cluster.elapsed() - began, 111ms);
  began = cluster.elapsed();
  EXPECT_EQ(failure(past, chosen(10ms)), ErrorCode::unavailable);
  EXPECT_LE(cluster.elapsed() - began, 201ms);
  EXPECT_EQ(failure(cluster.now().wall + 1h, chosen(10ms)), ErrorCode::unstable);

  for_nodes({0, 1, 2}, [](auto& replica) { replica.paused = false; });
  cluster.link_stands_until = cluster.now().steady + 800ms;
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
}

TEST_F(OneGroup, AReadEndsThoughEveryReplicaIsSlowToFailIt) {
  for (const Duration takes : {30ms, 700ms, 3000ms}) {
    for_nodes({0, 1, 2}, [&](auto& replica) {
      replica.refusal = ErrorCode::unavailable;
      replica.each_try_takes = takes;
      replica.gets_on = true;
    });
    const Duration began = cluster.elapsed();
    EXPECT_EQ(cluster.picture({past}, cluster.within(1s)).error().code, ErrorCode::unavailable);
    EXPECT_LT(cluster.elapsed() - began, 1500ms + 2 * takes);
  }
}

TEST_F(OneGroup, AChosenWaitIsKeptWhenAGroupFallsSilentAtItsWork) {
  ASSERT_TRUE(cluster.picture({past}, cluster.within(1s)));
  for_nodes({0, 1, 2}, [](auto& replica) {
    replica.works_until = never;
    replica.gets_on = true;
  });
  ReadTerms terms = cluster.within(50ms);
  terms.wait = 50ms;
  std::optional<ErrorCode> refusal;
  const auto read = [&] {
    refusal.reset();
    cluster.reader().pictures().read({past}, terms,
                                     [&](auto picture) { refusal = picture.error().code; });
  };
  for (const Duration works_for : {10ms, 3000ms}) {
    for_nodes({0, 1, 2}, [](auto& replica) { replica.paused = false; });
    read();
    cluster.run(works_for);
    EXPECT_FALSE(refusal);
    for_nodes({0, 1, 2}, [](auto& replica) { replica.paused = true; });
    cluster.run(460ms);
    EXPECT_EQ(refusal, ErrorCode::unavailable);
    cluster.run(1s);
  }
}

TEST_F(OneGroup, AReplicaWhoseDiskHasStalledIsJoinedByAnother) {
  for (const Instant at : {past, live}) {
    for (std::uint32_t stalled = 0; stalled < 3; ++stalled) {
      FakeCluster fresh(1);
      for (std::uint32_t id = 0; id < 3; ++id) fresh.node(id).held = fresh.node(id).frontier = live;
      fresh.node(stalled).works_until = never;
      EXPECT_TRUE(fresh.picture({at}, fresh.within(1h)));
      EXPECT_LE(fresh.elapsed(), timing::working_alone_max + 10ms);
    }
  }
}

TEST_F(OneGroup, ALongReadIsGivenUpOnlyIfItGetsNowhere) {
  for (const std::optional<unsigned> replica : {std::optional<unsigned>(), std::optional(1U)}) {
    ReadTerms terms = cluster.within(1s);
    terms.replica = replica;
    for_nodes({0, 1, 2}, [&](auto& node) { node.works_until = cluster.now().steady + 20s; });
    for_nodes({0, 1, 2}, [](auto& node) { node.gets_on = true; });
    EXPECT_TRUE(cluster.picture({past}, terms));

    for_nodes({0, 1, 2}, [](auto& node) { node.works_until = never; });
    for_nodes({0, 1, 2}, [](auto& node) { node.gets_on = false; });
    const Duration began = cluster.elapsed();
    EXPECT_THAT(cluster.picture({past}, terms).error().message, HasSubstr("its disk has stalled"));
    EXPECT_LE(cluster.elapsed() - began, timing::stalled_after + 2s);
  }
}

TEST(Asker, ForgetsGroupsThatNeverAnswered) {
  FakeCluster cluster(1);
  Asker asker(cluster, 1);
  Now now{FakeCluster::start, Uptime(1h)};
  std::size_t refused = 0;
  for (std::uint32_t group = 0; group < 2000; ++group) {
    asker.ask({{GroupId{group}, cluster.group(0).roster, PictureQuery{past}},
               {now.steady + (group == 0 ? 5s : 0s)},
               [&](const auto& answer) { refused += answer ? 0 : 1; }});
  }
  const auto run_until = [&](Uptime end) {
    for (; now.steady < end; now.steady += 50ms) asker.on_turn(now);
  };
  run_until(now.steady + 4s);
  EXPECT_EQ(asker.groups_known(), 1);
  run_until(now.steady + 2s);
  EXPECT_EQ(refused, 2000);
}

TEST_F(OneGroup, OneReplicasRefusalSendsTheReadToAnother) {
  for (const ErrorCode code : {ErrorCode::expired, ErrorCode::damaged, ErrorCode::overloaded}) {
    for_nodes({0, 1}, [&](auto& replica) { replica.refusal = code; });
    EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
  }
  for_nodes({0, 1, 2}, [](auto& replica) { replica.refusal = ErrorCode::expired; });
  EXPECT_EQ(failure(past, cluster.within(1s)), ErrorCode::expired);
  EXPECT_LE(cluster.elapsed(), 5ms);
  for_nodes({0, 1, 2}, [](auto& replica) { replica.refusal = ErrorCode::damaged; });
  EXPECT_EQ(failure(past, cluster.within(10ms)), ErrorCode::lost);
}

TEST_F(OneGroup, AChosenReplicaIsWaitedForAndNoOtherIsAsked) {
  cluster.node(2).refusal = ErrorCode::unavailable;
  ReadTerms terms = cluster.within(5ms);
  terms.replica = 2;
  EXPECT_EQ(failure(past, terms), ErrorCode::unavailable);

  terms.deadline += 2s;
  cluster.reader().pictures().read({past}, terms, [this](auto picture) { result = picture; });
  cluster.run(1500ms);
  cluster.node(2).refusal.reset();
  EXPECT_TRUE(cluster.await(result));
  EXPECT_EQ(cluster.node(0).requests + cluster.node(1).requests, 0);
}

TEST_F(OneGroup, AReplacementIsLearnedFromTheReplicas) {
  cluster.add_group();
  cluster.group(0).listed.pop_back();
  cluster.group(0).roster[2] = NodeId{3};
  for_nodes({0, 1, 3}, [](auto& replica) { replica.epoch.term = Term{2}; });
  EXPECT_TRUE(cluster.picture({past}, cluster.within(0s)));
  ReadTerms terms = cluster.within(0s);
  terms.replica = 2;
  EXPECT_TRUE(cluster.picture({past}, terms));
  EXPECT_EQ(cluster.node(3).answers, 1);
}

TEST_F(OneGroup, TheFrontierIsNotTakenFromOneLaggingReplica) {
  cluster.node(0).frontier = past;
  ReadTerms terms = cluster.within(0s);
  terms.frontier_only = true;
  std::optional<Result<Parts>> parts;
  cluster.reader().gatherer().gather(PictureQuery{}, terms,
                                     [&](Result<Parts> all) { parts = all; });
  EXPECT_EQ(least_frontier(cluster.await(parts).value()).value(), FakeCluster::start);
}

}  // namespace
}  // namespace freezeframe::reads
