// Random traffic, jobs in random order, and crashes, with every kind of answer checked throughout.
#include "unit/history/traffic.h"

namespace freezeframe::storage {
namespace {

class RandomHistory : public testing::TestWithParam<std::uint64_t> {};

// Some turns and jobs, with queries in between, so that each meets the others half done.
void stumble(Traffic& traffic, Rig& rig) {
  for (std::int64_t steps = traffic.below(40); steps > 0 && !rig.failure; --steps) {
    rig.workers.step(ManualWorkers::lanes.at(traffic.below(ManualWorkers::lanes.size())));
    if (rig.failure) return;
    traffic.settle(rig);
    rig.now.steady += 5ms;
    rig->on_turn(rig.now);
    if (rig->settled() == beginning_of_time || traffic.below(8) != 0) continue;
    traffic.check_picture(rig);
    traffic.check_digest(rig);
    traffic.check_range(rig);
  }
}

// The disk fails at a random write, and then the power does. Nothing that was held may be lost.
void crash(Traffic& traffic, Rig& rig) {
  rig.disk.fail_after(traffic.below(12));
  traffic.grow(5);
  traffic.append_to(rig);
  stumble(traffic, rig);
  const std::array held{rig->held(StreamId{1}), rig->held(StreamId{2})};
  const Instant base = rig->base();
  rig.stop();
  rig.disk.heal();
  if (traffic.below(4) != 0) rig.disk.lose_power(traffic.below(INT64_MAX));
  rig.restart();
  EXPECT_FALSE(rig->damaged());
  EXPECT_GE(rig->held(StreamId{1}), held[0]);
  EXPECT_GE(rig->held(StreamId{2}), held[1]);
  EXPECT_GE(rig->base(), base);
}

void live(Traffic& traffic, Rig& rig, int rounds) {
  for (int round = 0; round < rounds && !testing::Test::HasFailure(); ++round) {
    if (round == rounds / 3) {  // So every history has blocks of both formats.
      traffic.config.level = FeatureLevel::release_0_9;
      rig.configure(traffic.config);
    }
    traffic.grow(1 + static_cast<int>(traffic.below(8)));
    traffic.append_to(rig);
    stumble(traffic, rig);
    if (traffic.below(6) == 0) crash(traffic, rig);
    if (traffic.below(10) != 0) continue;
    traffic.feed(rig);
    traffic.check_all(rig, 2);
  }
  traffic.feed(rig);
  traffic.check_all(rig);
  EXPECT_FALSE(rig.failure) << rig.failure->message;
}

TEST_P(RandomHistory, KeptForEver) {
  Traffic traffic(GetParam(), DatasetKind::live);
  Rig rig;
  rig.configure(traffic.config);
  live(traffic, rig, 50);
  EXPECT_GT(rig->base(), Traffic::start + 100ms);
  EXPECT_EQ(traffic.expired, 0);
}

TEST_P(RandomHistory, WithBadDataAnglesAndThresholds) {
  Traffic traffic(GetParam(), DatasetKind::live);
  traffic.with_channel_plans = true;
  Rig rig;
  rig.configure(traffic.config);
  live(traffic, rig, 30);
  traffic.check_all(rig, 20);
}

TEST_P(RandomHistory, WithRetentionAndHolds) {
  Traffic traffic(GetParam(), DatasetKind::live);
  Settings& settings = traffic.config.settings;
  settings.retention = 1ms * (1 + traffic.below(120));
  for (int i = 0; i < 3; ++i) {
    const Instant from = Traffic::start + 250us * traffic.below(800);
    settings.holds.push_back({from, from + 10ms * traffic.below(4)});
  }
  Rig rig;
  rig.configure(traffic.config);
  live(traffic, rig, 40);
  settings.holds.pop_back();
  rig.configure(traffic.config);
  live(traffic, rig, 20);
  // Nothing expires until that much time has really passed, and this frontier has outrun it.
  for (const Instant reached = traffic.frontier(); traffic.frontier() == reached;) traffic.grow(1);
  traffic.append_to(rig);
  rig.run();
  for (const StreamId stream : {StreamId{1}, StreamId{2}})
    rig->deliver(stream, rig->held(stream).count);
  rig.settle_for(*settings.retention + 100ms, traffic.frontier());
  EXPECT_GT(rig->horizon(), traffic.frontier() - *settings.retention * 5 / 4 - 1ms);
  EXPECT_LT(rig->horizon(), traffic.frontier() - *settings.retention);
  EXPECT_GT(traffic.expired, 0);
  for (const Hold& hold : settings.holds) {
    EXPECT_TRUE(rig.ask(PictureQuery{hold.from}));
    EXPECT_TRUE(rig.ask(PictureQuery{hold.to}));
  }
}

TEST_P(RandomHistory, ArchiveInAnyOrder) {
  Traffic traffic(GetParam(), DatasetKind::archive);
  Rig rig;
  rig.shape.block_bytes = 1024;
  rig.restart();
  rig.configure(traffic.config);
  for (int round = 0; round < 8; ++round) crash(traffic, rig);
  traffic.feed(rig);
  traffic.check_tails(rig);
  traffic.check_keys(rig);
  EXPECT_EQ(rig->base(), beginning_of_time);
  traffic.finish();
  for (int round = 0; round < 8; ++round) {
    stumble(traffic, rig);
    rig.stop();
    rig.disk.lose_power(traffic.below(INT64_MAX));
    rig.restart();
  }
  traffic.feed(rig);
  EXPECT_EQ(rig->base(), end_of_time);
  traffic.check_all(rig);
  EXPECT_EQ(traffic.expired, 0);
}

TEST_P(RandomHistory, CopiedOverALossyNetwork) {
  Traffic traffic(GetParam(), DatasetKind::live);
  if (traffic.below(2) == 0) {
    traffic.config.settings.retention = 1ms * (20 + traffic.below(100));
    traffic.config.settings.holds = {{Traffic::start + 30ms, Traffic::start + 50ms}};
  }
  Rig source(NodeId{0});
  Rig copy(NodeId{1});
  copy.loses_message = [&] { return traffic.below(10) == 0; };
  source.configure(traffic.config);
  copy.configure(traffic.config);
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    live(traffic, source, 30);
    source.run(2s);
    traffic.grow(5);
    traffic.feed(source);
    for (int tries = 0; tries < 100 && copy->base() < source->base(); ++tries) {
      copy->copy_base(source.node);
      copy.run_with({&source}, 1ms * traffic.below(1000));
      if (traffic.below(4) != 0) continue;
      copy.stop();
      copy.disk.lose_power(traffic.below(INT64_MAX));
      copy.restart();
    }
    ASSERT_EQ(copy->base(), source->base());
    EXPECT_FALSE(copy->copying());
    EXPECT_GE(copy->held(StreamId{1}).count, source->beneath_base(StreamId{1}));
    live(traffic, copy, 3);
  }
}

std::uint64_t seeds() {
  const char* given = std::getenv("FREEZEFRAME_SEEDS");
  return given != nullptr ? std::stoull(given) : 25;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHistory, testing::Range<std::uint64_t>(0, seeds()));

}  // namespace
}  // namespace freezeframe::storage
