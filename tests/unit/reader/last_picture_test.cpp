#include "reader/last_picture.h"

#include <gtest/gtest.h>

#include "fake_cluster.h"
#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

constexpr Instant first = FakeCluster::start - 10s;

class SlowSensors : public testing::Test {
 protected:
  SlowSensors() {
    cluster.reader().pictures().last().rows_min = 100;
    for (std::uint32_t sensor = 0; sensor < 200; sensor += 2)
      cluster.add(sensor / 100, sensor, 1, first - 2s);
    expect_right({first});
    cluster.rows_sent = 0;
  }

  std::shared_ptr<const Records> expect_right(const PictureQuery& query, ReadTerms terms = {}) {
    terms.deadline = cluster.within(1s).deadline;
    auto picture = cluster.picture(query, terms).value();
    EXPECT_EQ(encoded(*picture), cluster.expected_picture(query));
    return picture;
  }

  FakeCluster cluster{2};
};

TEST_F(SlowSensors, OnlyChangedRowsTravelAndEarlierPicturesStayAsTheyWere) {
  std::vector<std::shared_ptr<const Records>> held;
  for (std::uint32_t nth = 1; nth <= 5; ++nth) {
    cluster.add(0, 2 * nth, 2, first + nth * 100ms);
    held.push_back(expect_right({first + nth * 100ms}));
  }
  EXPECT_EQ(cluster.rows_sent, 5U);
  EXPECT_EQ(encoded(*held[1]), cluster.expected_picture({first + 200ms}));
}

TEST_F(SlowSensors, SensorsMayAppearMoveAndChangeTheirChannels) {
  cluster.add(0, 7, 1, first + 1ms);
  cluster.add(0, 8, 2, first + 1ms);
  cluster.add(1, 8, 3, first + 2ms);
  cluster.add(1, 102, 2, first + 1ms);
  cluster.add(0, 102, 3, first + 2ms);
  cluster.add(1, 104, 2, first + 1ms, 3);
  expect_right({first + 100ms});
  EXPECT_EQ(cluster.rows_sent, 6U);
}

TEST_F(SlowSensors, AReplicaMaySendEveryRow) {
  cluster.knows_since = false;
  cluster.add(0, 8, 2, first + 1ms);
  expect_right({first + 100ms});
  EXPECT_EQ(cluster.rows_sent, 100U);
}

TEST_F(SlowSensors, AnEarlierOrMuchLaterInstantOrOneReplicasPictureIsReadWhole) {
  expect_right({first - 1ms});
  expect_right({first + 1ms}, {.replica = 1});
  expect_right({first + 5s});
  EXPECT_EQ(cluster.rows_sent, 300U);
}

}  // namespace
}  // namespace freezeframe::reads
