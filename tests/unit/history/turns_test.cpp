// When a replica rewrites its log: in its turn, and saying so if it is short of time.
#include "unit/history/rig.h"

namespace freezeframe::storage {
namespace {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};
constexpr Duration period = 20ms;

// It makes a block about once a second.
class SteadyReplica : public Rig {
 public:
  explicit SteadyReplica(std::uint16_t id) : Rig(NodeId{id}) {
    shape.log_bytes = shape.block_bytes = shape.block_bytes_max = 16 << 10;
    restart();
    configure({.roster{NodeId{0}, NodeId{1}, NodeId{2}}});
  }

  void take_batches(int count, bool upkeep_runs = true) {
    for (; count > 0; --count) {
      const Bytes value(8);
      end_ += period;
      BatchContent content;
      for (std::uint32_t sensor = 0; sensor < 4; ++sensor)
        content.saved.push_back(
            {{SensorId{sensor}, 1, batches_ + 1}, {end_}, {}, 0, &layout_, value});
      ASSERT_TRUE((*this)->append(encode_batch(StreamId{1}, ++batches_, end_, content)));
      for (turn(); workers.step(Lane::log);) turn();
      (*this)->settle(end_, end_);
      now.steady += period;
      upkeep_runs ? run() : turn();
      if (std::exchange(base_, (*this)->base()) != base_) blocks.emplace_back(base_, end_);
    }
  }

  std::vector<std::pair<Instant, Instant>> blocks;  // Where each ends, and when it was saved.

 private:
  const Layout layout_{field_of(ChannelType::int64)};
  std::uint64_t batches_ = 0;
  Instant end_ = start;
  Instant base_ = beginning_of_time;
};

TEST(Rewriting, MakesTheSameBlocksOnEachReplicaButNeverAtOneTime) {
  std::array<SteadyReplica, 3> replicas{SteadyReplica(0), SteadyReplica(1), SteadyReplica(2)};
  for (SteadyReplica& each : replicas) each.take_batches(1500);
  ASSERT_GE(replicas[2].blocks.size(), 6U);
  for (std::size_t block = 1; block < replicas[2].blocks.size(); ++block) {
    for (const std::size_t later : {1, 2}) {
      const auto [end, saved_at] = replicas[later].blocks[block];
      EXPECT_EQ(end, replicas[0].blocks[block].first);
      EXPECT_GE(saved_at, replicas[later - 1].blocks[block].second + 100ms);
      EXPECT_LE(saved_at, replicas[later - 1].blocks[block].second + 300ms + period);
    }
  }
}

TEST(Rewriting, ThatWaitsForACoreMakesAReplicaBusyForAWhile) {
  SteadyReplica replica(0);
  replica.take_batches(500);
  EXPECT_FALSE(replica->is_busy());
  replica.take_batches(300, false);
  EXPECT_TRUE(replica->is_busy());
  replica.take_batches(1000);
  EXPECT_TRUE(replica->is_busy());
  replica.take_batches(600);
  EXPECT_FALSE(replica->is_busy());
}

}  // namespace
}  // namespace freezeframe::storage
