#include "reader/resting_groups.h"

#include <gtest/gtest.h>

#include "fake_cluster.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

constexpr Instant left_at = FakeCluster::start - 10s;
constexpr GroupId removed{1};

// Sensors 0 and 1 began in group 1. The first has reported in group 0 since it left.
class RemovedGroup : public testing::TestWithParam<Selection> {
 protected:
  RemovedGroup() {
    cluster.add(1, 0, 1, left_at - 1s);
    cluster.add(1, 1, 1, left_at - 1s);
    cluster.add(0, 0, 2, left_at + 1ms);
    move(1, 0, 0, left_at);
    cluster.reader().gatherer().update([](Placement& placement) {
      for (const SensorId sensor : {SensorId{0}, SensorId{1}}) {
        placement.place(sensor, removed);
        placement.place(sensor, GroupId{0});
      }
      placement.resting().set({{removed, 2}});
    });
  }

  void move(std::uint32_t from, std::uint32_t sensor, std::uint32_t to, Instant after,
            Instant last = beginning_of_time) {
    cluster.group(from).moves.push_back({SensorId{sensor}, GroupId{to}, after, last});
  }

  // Checks the picture, and gives whether the group was asked for it.
  bool asks_it(Duration since_leaving) {
    const auto requests = [&] {
      return cluster.node(3).requests + cluster.node(4).requests + cluster.node(5).requests;
    };
    const std::size_t before = requests();
    const PictureQuery query{left_at + since_leaving, GetParam()};
    const auto picture = cluster.picture(query, cluster.within(1s)).value();
    EXPECT_EQ(encoded(*picture), cluster.expected_picture(query));
    return requests() > before;
  }

  FakeCluster cluster{2};
};

TEST_P(RemovedGroup, IsAskedOnlyOnceAfterItsSensorsHaveLeft) {
  move(1, 1, 0, left_at);
  EXPECT_TRUE(asks_it(1s));
  EXPECT_FALSE(asks_it(2s));
  EXPECT_FALSE(asks_it(1s));
  EXPECT_TRUE(asks_it(-2s));
  EXPECT_FALSE(asks_it(3s));
}

TEST_P(RemovedGroup, IsAskedWhileASensorHasNotLeft) {
  EXPECT_TRUE(asks_it(1s));
  cluster.add(1, 1, 2, left_at + 1500ms);
  EXPECT_TRUE(asks_it(2s));
}

TEST_P(RemovedGroup, IsAskedUntilALastRecordThatIsPastItsMove) {
  move(1, 1, 0, left_at, left_at + 1500ms);
  cluster.add(1, 1, 2, left_at + 1500ms);
  EXPECT_TRUE(asks_it(1s));
  EXPECT_TRUE(asks_it(2s));
  EXPECT_FALSE(asks_it(3s));
}

TEST_P(RemovedGroup, IsAskedAgainOnceAWriterWithAnOldCatalogueMovesASensorBack) {
  move(1, 1, 0, left_at);
  EXPECT_TRUE(asks_it(1s));
  move(0, 0, 1, left_at + 2s);
  cluster.add(1, 0, 3, left_at + 2500ms);
  EXPECT_FALSE(asks_it(2s));
  EXPECT_TRUE(asks_it(3s));
  EXPECT_TRUE(asks_it(4s));
  move(1, 0, 0, left_at + 5s);
  EXPECT_TRUE(asks_it(6s));
  EXPECT_FALSE(asks_it(7s));
}

TEST_P(RemovedGroup, TakesNoVisitorForASensorThatBeganThere) {
  move(0, 2, 1, left_at - 3s);
  move(1, 2, 0, left_at - 2s);
  EXPECT_TRUE(asks_it(1s));
  EXPECT_TRUE(asks_it(2s));
}

INSTANTIATE_TEST_SUITE_P(WholeOrSelected, RemovedGroup,
                         testing::Values(Selection(), Selection({SensorId{0}, SensorId{1}})));

}  // namespace
}  // namespace freezeframe::reads
