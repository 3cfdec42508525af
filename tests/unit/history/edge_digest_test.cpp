// A replica hashes records as they become final only if it will not rewrite them.
#include "log/entry.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage {
namespace {

// With a log that is long enough to keep all its checkpoints.
class EdgeDigest : public testing::Test {
 protected:
  EdgeDigest() {
    rig.shape.log_bytes = rig.shape.brief_log_bytes = 64 << 20;
    rig.restart();
    traffic.config.level = FeatureLevel::release_0_9;
  }

  // Returns whether the newest checkpoint in the log then has a digest.
  bool hashes_after_a_while() {
    rig.configure(traffic.config);
    for (int round = 0; round < 40; ++round) {
      traffic.grow(4);
      traffic.feed(rig);
    }
    std::map<std::uint64_t, bool> has_digest;
    for (const auto& [path, bytes] : rig.disk.files()) {
      for (auto frame = next_frame(bytes, 0); frame;
           frame = next_frame(bytes, frame->offset + frame->size)) {
        if (std::holds_alternative<CheckpointEntry>(*frame->entry))
          has_digest[frame->ordinal] = true;
        if (std::holds_alternative<PictureEntry>(*frame->entry)) has_digest[frame->ordinal] = false;
      }
    }
    EXPECT_GT(has_digest.size(), std::exchange(checkpoints, has_digest.size()));
    return !has_digest.empty() && has_digest.rbegin()->second;
  }

  void check_digests() {
    for (int round = 0; round < 20; ++round) traffic.check_digest(rig);
  }

  Traffic traffic{1, DatasetKind::live};
  Rig rig;
  std::size_t checkpoints = 0;
};

TEST_F(EdgeDigest, IsLoggedUntilEveryReplicaCanDoWithout) {
  traffic.config.level = FeatureLevel::release_0_8;
  EXPECT_TRUE(hashes_after_a_while());
  traffic.config.level = FeatureLevel::release_0_9;
  EXPECT_FALSE(hashes_after_a_while());
  check_digests();
  rig.restart();
  EXPECT_FALSE(hashes_after_a_while());
  check_digests();
}

TEST_F(EdgeDigest, ComesBackOnceTheRetentionIsShort) {
  EXPECT_FALSE(hashes_after_a_while());
  traffic.config.settings.retention = 50s;
  ++traffic.config.settings.version;
  EXPECT_TRUE(hashes_after_a_while());
  check_digests();
  EXPECT_EQ(traffic.expired, 0);
}

TEST_F(EdgeDigest, OnDemandReadsTheLogOnlyOnce) {
  EXPECT_FALSE(hashes_after_a_while());
  rig.restart();  // So that no batch is in memory.
  traffic.feed(rig);
  const auto bytes_read_for = [&](Instant at) {
    const std::uint64_t before = rig.disk.bytes_read();
    EXPECT_TRUE(rig.ask(DigestQuery{at}));
    return rig.disk.bytes_read() - before;
  };
  const std::uint64_t at_first = bytes_read_for(rig->settled() - 5ms);
  EXPECT_GT(at_first, 0);
  EXPECT_EQ(bytes_read_for(rig->settled() - 5ms), 0);
  EXPECT_LT(bytes_read_for(rig->settled()), at_first / 4);
}

}  // namespace
}  // namespace freezeframe::storage
