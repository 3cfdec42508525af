// A group whose picture is too large to be built again on the live thread.
#include "base/check.h"
#include "history/checkpoint.h"
#include "unit/history/traffic.h"
#include "wire/records_encoding.h"

namespace freezeframe::storage::large_edge_test {
namespace {

constexpr Instant start = Traffic::start;

TEST(LargePictures, OfMoreSensorsThanABatchHasRecordsAreStoredAndRead) {
  const Layout layout{field_of(ChannelType::boolean)};
  const Bytes values{1};
  Records rows;
  for (std::uint32_t id = 0; id <= table_records_max; ++id)
    rows.push_back({{SensorId{id}}, {start}, {}, 0, &layout, values});
  const CheckpointEntry entry = Checkpoint{.at = start, .latest = Latest(std::move(rows))}.entry();
  const Result<Checkpoint> read = Checkpoint::from(entry);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->latest.rows().size(), table_records_max + 1);
  EXPECT_EQ(raw(read->latest.rows().sensor.back()), table_records_max);
}

class LargeEdge : public testing::Test {
 protected:
  LargeEdge() {
    for (std::uint32_t sensor = 100; sensor < 108; ++sensor) save(sensor, 512 << 10);
    rig_.run();
  }

  // Returns whether that was all done with no job that copies the picture.
  bool save(std::uint32_t sensor, std::uint32_t size) {
    const Layout layout{{ChannelType::blob, size}};
    const Bytes values(size, ++batches_);
    const Instant stamp = start + 1ms * batches_;
    BatchContent content;
    content.saved.push_back({{SensorId{sensor}, 0, batches_}, {stamp}, {}, 0, &layout, values});
    expected_.offer(content.saved, stamp);
    const auto jobs = [] { return RarePath::counts()["the edge catches up from the log"]; };
    const std::uint64_t before = jobs();
    EXPECT_TRUE(rig_->append(encode_batch(StreamId{1}, batches_, stamp, content)));
    rig_.run();
    rig_->deliver(StreamId{1}, batches_);
    rig_->settle(stamp, stamp);
    // So many pictures move the edge.
    for (int picture = 0; picture < 10; ++picture, rig_.run()) {
      const auto answer = std::get<PictureAnswer>(rig_.ask(PictureQuery{stamp}).value().body);
      EXPECT_TRUE(std::ranges::equal(answer.records.span(), encoded(expected_.rows())));
    }
    return jobs() == before;
  }

  static std::uint64_t steps_in_place() {
    return RarePath::counts()["a large edge advances in place"];
  }

 private:
  Rig rig_{{}, HistoryShape()};
  std::uint64_t batches_ = 0;
  Latest expected_;
};

TEST_F(LargeEdge, TakesFirstRecordsAndNewChannelsWithNoCopyOfItself) {
  save(1, 8);
  const std::uint64_t before = steps_in_place();
  EXPECT_TRUE(save(2, 8));
  EXPECT_TRUE(save(2, 8));
  EXPECT_TRUE(save(101, 8));
  EXPECT_TRUE(save(101, 512 << 10));
  EXPECT_EQ(steps_in_place(), before + 4);
}

TEST(LargeEdges, GiveTheSameAnswersAsSmallOnes) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    HistoryShape shape = HistoryShape::tiny();
    shape.recent_bytes = 100 + 50 * seed;
    Traffic traffic(seed, DatasetKind::live);
    Rig rig({}, shape);
    rig.configure(traffic.config);
    for (int round = 0; round < 30; ++round) {
      traffic.grow(round < 20 ? 2 : 40);
      traffic.feed(rig);
      traffic.check_all(rig);
      if (round % 8 == 7) rig.restart();
    }
  }
}

TEST(LargePictures, ThatNoBaseCouldHoldStayInTheLogWithAWarning) {
  HistoryShape shape = HistoryShape::tiny();
  shape.picture_bytes_max = 100;
  Traffic traffic(1, DatasetKind::live);
  Rig rig({}, shape);
  rig.configure(traffic.config);
  traffic.grow(200);
  traffic.feed(rig);
  rig.run(2s);
  EXPECT_EQ(rig->base(), beginning_of_time);
  EXPECT_NE(rig->usage().trouble.find("too large"), std::string::npos);
  traffic.check_all(rig);
}

class LargeBase : public testing::Test {
 protected:
  LargeBase() {
    source.configure(traffic.config);
    copy.configure(traffic.config);
    traffic.grow(200);
    traffic.feed(source);
    source.run(2s);
  }

  Traffic traffic{1, DatasetKind::live};
  Rig source{NodeId{0}};
  Rig copy{NodeId{1}};
};

TEST_F(LargeBase, IsMadeReadyOffTheLiveThreadAndOnlyOnce) {
  const auto answers_to_an_ask = [&] {
    source.sent.clear();
    source->on_message(peer_of(copy.node), AskChunk{.can_wait = true}, source.now);
    source.turn();
    return source.sent;
  };
  ASSERT_TRUE(answers_to_an_ask().empty());
  // The asker must not take the wait for silence.
  EXPECT_TRUE(std::get<FileChunk>(answers_to_an_ask().at(0).second).rising);
  source.run();
  EXPECT_FALSE(std::get<FileChunk>(source.sent.back().second).bytes.empty());
  EXPECT_FALSE(std::get<FileChunk>(answers_to_an_ask().at(0).second).bytes.empty());
}

}  // namespace
}  // namespace freezeframe::storage::large_edge_test
