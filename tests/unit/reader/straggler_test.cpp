// What a member that trails costs a live read.
#include <gtest/gtest.h>

#include "fake_cluster.h"

namespace freezeframe::reads {
namespace {

constexpr Duration hops = 200us;  // Of the fake cluster, there and back with some to spare.
constexpr Duration far = 2ms;

class Stragglers : public testing::Test {
 protected:
  Stragglers() {
    cluster.add(0, 0, 1, FakeCluster::start);
    cluster.add(1, 1, 1, FakeCluster::start);
    for (std::uint32_t id = 0; id < 6; ++id)
      cluster.node(id).takes_views = cluster.node(id).gives_proxy = true;
  }

  // All are members again, and have the request.
  void start_read() {
    views += 2;
    for (std::uint32_t id = 0; id < 6; ++id)
      cluster.node(id).epoch.view = {views, cluster.group(id / 3).roster};
    at = cluster.now().wall + 1ms;
    answered = false;
    cluster.reader().pictures().read({at}, cluster.within(1s), [this](auto picture) {
      answered = picture && encoded(**picture) == cluster.expected_picture({at});
    });
    cluster.run(cluster.request_takes + hops);
  }

  void hold(const std::vector<std::uint32_t>& ids) {
    for (const std::uint32_t id : ids) cluster.node(id).held = at;
  }

  void hold_all_but(std::uint32_t straggler) {
    std::vector<std::uint32_t> ids{0, 1, 2, 3, 4, 5};
    std::erase(ids, straggler);
    hold(ids);
  }

  // Of the first group, those that have been asked for the data.
  std::vector<std::uint32_t> sources() {
    std::vector<std::uint32_t> ids;
    for (std::uint32_t id = 0; id < 3; ++id) {
      for (const auto& [read, until, asker] : cluster.node(id).parked) {
        if (!read.notice_only) ids.push_back(id);
      }
    }
    return ids;
  }

  // Each is followed by a read that shows the reader that all are back.
  void evict_a_few_times() {
    for (std::uint32_t round = 0; round < 12; ++round) {
      start_read();
      hold_all_but(round % 2 == 0 ? round % 3 : 6);
      cluster.run(3 * far);
      hold({0, 1, 2});
      cluster.run(3 * far);
      ASSERT_TRUE(answered);
    }
  }

  std::size_t members_at(std::uint32_t id) { return cluster.node(id).epoch.view.members.size(); }

  FakeCluster cluster{2};
  std::uint64_t views = 0;
  Instant at;
  bool answered = false;
};

TEST_F(Stragglers, AreLeftOutByProxyWithNoRoundTripAndThenEvicted) {
  cluster.request_takes = far;
  start_read();
  const std::uint32_t source = sources().at(0);
  hold_all_but((source + 1) % 3);
  cluster.run(timing::straggle_by_proxy);
  EXPECT_FALSE(answered) << "every member is waited for first";
  cluster.run(hops);
  EXPECT_TRUE(answered);
  EXPECT_EQ(members_at(source), 3);
  cluster.run(far);
  EXPECT_EQ(members_at(source), 2);
  EXPECT_EQ(members_at((source + 2) % 3), 2);
}

TEST_F(Stragglers, CostARoundTripIfOneProxyIsMissing) {
  cluster.request_takes = far;
  start_read();
  const std::uint32_t source = sources().at(0);
  cluster.node(source).gives_proxy = false;
  hold_all_but((source + 1) % 3);
  cluster.run(timing::straggle_min + far);
  EXPECT_FALSE(answered);
  cluster.run(hops);
  EXPECT_TRUE(answered);
}

TEST_F(Stragglers, AreWaitedForWhileAnotherGroupHoldsThePicture) {
  start_read();
  const std::uint32_t source = sources().at(0);
  hold({source, (source + 2) % 3});
  cluster.run(2ms);
  hold({0, 1, 2, 3, 4, 5});
  cluster.run(hops);
  EXPECT_TRUE(answered);
  EXPECT_EQ(members_at(source), 3);
}

TEST_F(Stragglers, OnFarLinksAnyTwoRepliesBringTheData) {
  cluster.request_takes = far;
  evict_a_few_times();
  start_read();
  ASSERT_EQ(sources().size(), 2);
  hold_all_but(sources().front());
  cluster.run(timing::straggle_by_proxy + hops);
  EXPECT_TRUE(answered);
}

TEST_F(Stragglers, AreNotEvictedWhereAnyTwoRowsDeliver) {
  for (std::uint32_t id = 0; id < 6; ++id) cluster.node(id).any_two = true;
  start_read();
  const std::uint32_t source = sources().at(0);
  hold_all_but(source);
  cluster.run(timing::straggle_min + 2 * hops);
  EXPECT_TRUE(answered);
  EXPECT_EQ(members_at((source + 1) % 3), 3);
  EXPECT_EQ(members_at((source + 2) % 3), 3);
}

TEST_F(Stragglers, ShowThatALinkIsFarThoughNoneIsEvicted) {
  for (std::uint32_t id = 0; id < 6; ++id) cluster.node(id).any_two = true;
  cluster.request_takes = far;
  for (int round = 0; round < 4; ++round) {
    start_read();
    ASSERT_EQ(sources().size(), 1);
    hold_all_but(sources().front());
    cluster.run(3 * far);
    ASSERT_TRUE(answered);
    hold({0, 1, 2});
    cluster.run(hops);
  }
  start_read();
  EXPECT_EQ(sources().size(), 2);
}

TEST_F(Stragglers, OnNearLinksOneCopyIsEnough) {
  evict_a_few_times();
  start_read();
  EXPECT_EQ(sources().size(), 1);
}

TEST(ASubscriberThatTrails, StaysWithTheCollectors) {
  FakeCluster cluster(4, 2);
  for (std::uint32_t group = 0; group < 4; ++group)
    cluster.add(group, group, 1, FakeCluster::start);
  for (std::uint32_t id = 0; id < 12; ++id)
    cluster.node(id).held = cluster.node(id).frontier = FakeCluster::start + 1s;
  for (Instant at = FakeCluster::start; at < FakeCluster::start + 100ms; at += 10ms) {
    EXPECT_EQ(encoded(*cluster.picture({at}, cluster.within(1s)).value()),
              cluster.expected_picture({at}));
    cluster.freeze(100ms);
  }
  EXPECT_EQ(cluster.requests_by_reader, 0);

  EXPECT_TRUE(cluster.picture({FakeCluster::start + 500ms}, cluster.within(1s)));
  EXPECT_GT(cluster.requests_by_reader, 0) << "any other past instant is asked of the replicas";
}

Row row_of(std::uint32_t node, std::uint64_t view, std::uint64_t mark, std::uint64_t held) {
  return {NodeId{node},
          {{}, {view, {NodeId{0}, NodeId{1}, NodeId{2}}}},
          {{StreamId{1}, mark, held}},
          FakeCluster::start + static_cast<std::int64_t>(held) * 1ms};
}

TEST(Proxies, NameOneViewInEachEpoch) {
  constexpr Instant first = FakeCluster::start + 1ms;
  constexpr Instant second = first + 1ms;
  Proxies proxies;
  proxies.add(row_of(0, 1, 0, 1));
  proxies.add(row_of(1, 1, 0, 1));
  EXPECT_LT(proxies.stable({}), first);
  proxies.name({}, first);
  EXPECT_EQ(proxies.stable({}), first);

  proxies.add(row_of(0, 1, 0, 2));
  proxies.add(row_of(2, 1, 0, 2));
  EXPECT_FALSE(proxies.could_name({}, second));
  EXPECT_EQ(proxies.stable({}), first);

  proxies.add(row_of(0, 2, 2, 2));
  proxies.add(row_of(2, 1, 0, 2));
  EXPECT_FALSE(proxies.could_name({}, second)) << "they are of different epochs";
  proxies.add(row_of(2, 2, 2, 2));
  EXPECT_TRUE(proxies.could_name({}, second));
}

TEST(Proxies, AViewIsInForceOnlyOnceEachMemberCoversTheOthersMark) {
  constexpr Instant at = FakeCluster::start + 1ms;
  Proxies proxies;
  proxies.add(row_of(0, 1, 3, 3));
  proxies.add(row_of(1, 1, 0, 1));
  proxies.name({}, at);
  EXPECT_LT(proxies.stable({}), at);
  proxies.add(row_of(1, 1, 0, 3));
  EXPECT_GE(proxies.stable({}), at);
}

}  // namespace
}  // namespace freezeframe::reads
