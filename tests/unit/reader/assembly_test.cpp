// Putting the groups' answers together, with a placement that may be out of date.
#include <gtest/gtest.h>

#include <random>

#include "fake_cluster.h"

namespace freezeframe::reads {
namespace {

constexpr Instant early = FakeCluster::start - 1s;

void expect_picture(FakeCluster& cluster, const PictureQuery& query) {
  EXPECT_EQ(encoded(*cluster.picture(query, cluster.within(0s)).value()),
            cluster.expected_picture(query));
}

Result<Records> range(FakeCluster& cluster, const RangeQuery& query) {
  std::optional<Result<Records>> result;
  Scan::start(cluster.reader().gatherer(), query, [&] {
    return cluster.within(0s);
  })->collect([&](Result<Records> records) { result = std::move(records); });
  return cluster.await(result);
}

// Sensors of mixed widths that start late, share stamps, and now and then move.
void fill(FakeCluster& cluster, std::uint32_t groups, std::mt19937& random) {
  for (std::uint32_t sensor = 0; sensor < 40; ++sensor) {
    std::uint32_t group = sensor < 20 ? sensor * groups / 20 : random() % groups;
    for (std::uint64_t tick = random() % 10; tick < 30; tick += 1 + random() % 2) {
      if (random() % 40 == 0) group = random() % groups;
      cluster.add(group, sensor, tick, early + tick * 1ms + (sensor % 7 == 0 ? sensor : 0) * 1us,
                  sensor % 3);
    }
  }
}

TEST(Assembly, PicturesAreRightWhetherOrNotTheLastOnesShapeFits) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const std::uint32_t groups = 1 + seed % 5;
    FakeCluster cluster(groups);
    fill(cluster, groups, random);
    for (int tick = -1; tick < 32; ++tick) expect_picture(cluster, {early + tick * 1ms});
    for (int read = 0; read < 30; ++read) expect_picture(cluster, {early + random() % 30 * 1ms});
  }
}

// Sensors that start at any time, in runs or in turns. Some move, move back, or change their width.
void fill_with_changes(FakeCluster& cluster, std::uint32_t groups, std::mt19937& random) {
  const std::uint32_t run_length = 1 + random() % 12;
  const std::uint32_t moves_in = 20 << random() % 7;
  for (std::uint32_t sensor = 0; sensor < 60; ++sensor) {
    std::uint32_t group = sensor / run_length % groups;
    std::size_t channels = random() % 4;
    for (std::uint64_t tick = random() % 2 == 0 ? 0 : random() % 40; tick < 40;
         tick += 1 + random() % 6) {
      if (random() % moves_in == 0) group = random() % groups;
      if (random() % 100 == 0) channels = random() % 4;
      cluster.add(group, sensor, 100 * tick + sensor, early + tick * 1ms + sensor * 1us, channels);
    }
  }
}

auto columns_of(const Records& table) {
  return std::tie(table.sensor, table.session, table.seq, table.stamp, table.logical, table.time,
                  table.flags, table.layout, table.offset, table.values, table.layouts);
}

TEST(Assembly, APictureWithRowsSplicedInEqualsOneThatIsBuiltFromNothing) {
  for (unsigned seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::uint32_t groups = 1 + seed % 8;
    FakeCluster cluster(groups);
    fill_with_changes(cluster, groups, random);
    std::deque<std::shared_ptr<const Records>> held;  // So that tables of any shape come back.
    for (Instant live = early; live < early + 41ms; live += 700us) {
      const Instant at = random() % 4 == 0 ? Instant(early + random() % 41 * 1ms) : live;
      held.push_back(cluster.picture({at}, cluster.within(0s)).value());
      ASSERT_EQ(encoded(*held.back()), cluster.expected_picture({at}));

      Pictures fresh(cluster.reader().gatherer());
      std::optional<Result<std::shared_ptr<const Records>>> built;
      fresh.read({at}, cluster.within(0s), [&](auto picture) { built = std::move(picture); });
      ASSERT_TRUE(columns_of(*held.back()) == columns_of(*cluster.await(built).value()));
      while (held.size() > random() % 5) held.pop_front();
    }
  }
}

TEST(Assembly, AFirstRecordOrAnOlderInstantLeavesTheOtherPartsAsTheyAre) {
  FakeCluster cluster(4);  // The last group stays empty.
  for (std::uint32_t sensor = 0; sensor < 9; ++sensor)
    cluster.add(sensor / 3, sensor, 1, sensor == 4 ? early + 1ms : early);
  Frames& frames = cluster.reader().pictures().frames();
  expect_picture(cluster, {early});
  const ShapePtr before = frames.shape_near(early);
  expect_picture(cluster, {early + 1ms});
  const ShapePtr after = frames.shape_near(early + 1ms);
  EXPECT_EQ(after->outline(0), before->outline(0));
  EXPECT_NE(after->outline(1), before->outline(1));
  EXPECT_EQ(after->outline(2), before->outline(2));
  expect_picture(cluster, {early});
  expect_picture(cluster, {early + 2ms});
  EXPECT_EQ(frames.shape_near(early + 2ms), after);
}

TEST(Assembly, APictureKeepsItsBytesWhileOthersReuseMemory) {
  std::mt19937 random(1);
  FakeCluster cluster(3);
  fill(cluster, 3, random);
  std::map<Instant, std::shared_ptr<const Records>> kept;
  expect_picture(cluster, {early + 30ms});
  for (Instant at = early + 10ms; at < early + 40ms; at += 500us) {
    cluster.reader().pictures().read({at}, cluster.within(0s),
                                     [&, at](auto picture) { kept[at] = picture.value(); });
  }
  for (int tick = 0; tick < 30; ++tick) expect_picture(cluster, {early + tick * 1ms});
  EXPECT_EQ(kept.size(), 60);
  for (const auto& [at, picture] : kept) {
    EXPECT_EQ(encoded(*picture), cluster.expected_picture({at}));
  }
}

TEST(Assembly, RangesMergeInOrderAcrossPages) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const std::uint32_t groups = 1 + seed % 5;
    FakeCluster cluster(groups);
    fill(cluster, groups, random);
    const Instant from = early + random() % 15 * 1ms;
    const Instant to = from + seed * 1ms;
    EXPECT_EQ(encoded(range(cluster, {from, to}).value()),
              encoded(cluster.expected_range(from, to)));
  }
}

TEST(Assembly, AScanThatIsNotReadStopsAsking) {
  FakeCluster cluster(1);
  for (std::uint64_t seq = 0; seq < 1000; ++seq) cluster.add(0, 0, seq, early + seq * 1us);
  const auto scan = Scan::start(cluster.reader().gatherer(), RangeQuery{early, early + 1ms},
                                [&] { return cluster.within(0s); });
  cluster.run(100ms);
  EXPECT_EQ(cluster.node(0).answers + cluster.node(1).answers + cluster.node(2).answers, 1);
}

TEST(AScan, FollowsItsGroupToOtherNodes) {
  FakeCluster cluster(1);
  for (std::uint64_t seq = 0; seq < 1000; ++seq) cluster.add(0, 0, seq, early + seq * 1us);
  const RangeQuery query{early - 1ms, early + 1ms};
  const auto scan =
      Scan::start(cluster.reader().gatherer(), query, [&] { return cluster.within(0s); });
  cluster.run(100ms);
  cluster.add_group();
  std::swap(cluster.group(0).roster, cluster.group(1).roster);
  for (const std::uint32_t id : {0, 1, 2}) cluster.node(id).paused = true;
  std::optional<Result<Records>> result;
  scan->collect([&](Result<Records> records) { result = std::move(records); });
  ASSERT_TRUE(cluster.await(result)) << result->error().message;
  EXPECT_EQ(encoded(**result), encoded(cluster.expected_range(query.from, query.to)));
}

TEST(Assembly, OneUnstableGroupRefusesTheWholeReadButNotOneOfOtherSensors) {
  FakeCluster cluster(2);
  cluster.add(0, 0, 1, early);
  cluster.reader().gatherer().update(
      [](Placement& known) { known.place(SensorId{0}, GroupId{0}); });
  for (const std::uint32_t id : {3, 4, 5}) cluster.node(id).frontier = early - 1s;
  EXPECT_EQ(cluster.picture({early}, cluster.within(0s)).error().code, ErrorCode::unstable);
  EXPECT_EQ(range(cluster, {early - 1s, early}).error().code, ErrorCode::unstable);
  expect_picture(cluster, {early, {{SensorId{0}}}});
  expect_picture(cluster, {early, std::vector<SensorId>()});
}

TEST(Assembly, AGroupThatTheReaderNeverHeardOfIsFoundThroughTheAnchor) {
  FakeCluster cluster(2);
  cluster.add(0, 0, 1, early);
  expect_picture(cluster, {early});
  cluster.add(raw(cluster.add_group()), 1, 1, early);
  expect_picture(cluster, {early});
  cluster.add(raw(cluster.add_group()), 2, 1, early);
  expect_picture(cluster, {early, {{SensorId{2}}}});

  cluster.group(0).listed.push_back(GroupId{9});  // Nobody can say where this one is.
  EXPECT_EQ(cluster.picture({early}, cluster.within(0s)).error().code, ErrorCode::unavailable);
}

TEST(Assembly, AMovedSensorIsFollowedFromGroupToGroup) {
  for (const bool by_range : {false, true}) {
    FakeCluster cluster(2);
    const SensorId sensor{0};
    cluster.reader().gatherer().update([&](Placement& known) { known.place(sensor, GroupId{0}); });
    cluster.add_group();
    for (std::uint32_t group = 0; group < 3; ++group)
      cluster.add(group, 0, group, early + group * 1ms);
    cluster.group(0).moves = {{sensor, GroupId{1}, early}};
    cluster.group(1).moves = {{sensor, GroupId{2}, early + 1ms}};
    if (by_range) {
      EXPECT_EQ(range(cluster, {early - 1s, early + 5ms, {{sensor}}}).value().size(), 3);
    } else {
      expect_picture(cluster, {early + 5ms, {{sensor}}});
    }
    expect_picture(cluster, {early, {{sensor}}});
  }
}

}  // namespace
}  // namespace freezeframe::reads
