// Every evicted object is read back, though no read asks for it.
#include <gmock/gmock.h>

#include <set>

#include "support/memory_disk.h"
#include "tier/worker.h"
#include "world/bucket.h"

namespace freezeframe::tier::audit_test {
namespace {

constexpr Home home{Life{7}, GroupId{0}};
constexpr Voucher directory{directory_group, {}, 1};
constexpr std::size_t fanout = 16;

// A replica that has evicted every file.
class AuditTest : public testing::Test {
 protected:
  AuditTest() {
    EXPECT_TRUE(
        Tenure(store, home.life, directory_group, {}, {"", *directory.run}).begin_a_branch(true));
    EXPECT_TRUE(GroupObjects(store, home, {}).manifests.change([](Manifest& next) -> Result<> {
      next.put({NodeId{0}, "host", Need::everything()});
      return {};
    }));
    restart();
  }

  void restart() {
    worker.emplace(Seat{&host, NodeId{0}},
                   folder.load<Note>(note_name).value_or(Note{"url", home.life}), folder,
                   home.group, store,
                   std::make_shared<TierFiles>("url", store, std::vector{home}, host.cache));
  }

  FileRef upload(storage::TreeFileWriter& writer, std::uint8_t level) {
    MemoryDisk scratch;
    const storage::Folder place{&scratch, "history"};
    const FileRef file = writer.save(place, level, {}).value();
    const std::string key = home.key_of(file);
    EXPECT_TRUE(store->create(key, place.read(storage::file_name(file.name)).value()));
    EXPECT_TRUE(store->create(receipt_of(key, Witness::another_host), {}));
    base.tree_bytes += file.size;
    return files.emplace_back(file);
  }

  void add_an_index_of_blocks() {
    storage::TreeFileWriter index;
    index.contents.from = base.checkpoint.at = std::max(base.at(), Instant());
    for (std::size_t count = 0; count < fanout; ++count) {
      storage::TreeFileWriter block;
      const Instant from = std::exchange(base.checkpoint.at, base.at() + 1s);
      block.contents = {
          .from = from, .to = base.at(), .slice_starts = {from}, .slice_digests = {{}}};
      block.end_part();
      index.contents.children.push_back(upload(block, 0));
    }
    index.contents.to = base.at();
    base.roots.push_back(upload(index, 1));
  }

  void damage(const FileRef& file) { bucket.objects.at(home.key_of(file)).bytes.back() ^= 1; }

  void run(Duration time) {
    for (const Uptime end = now + time; now < end; now += host.timing.round_pause) {
      const RoundOutcome outcome = worker->run({.timing = host.timing,
                                                .replicas = replicas,
                                                .files = {&disk, "group/history"},
                                                .base = std::make_shared<storage::Base>(base),
                                                .evict_through = end_of_time,
                                                .vouchers = vouchers,
                                                .now = now});
      ASSERT_FALSE(outcome.failure) << outcome.failure->message;
      let_go = outcome.let_go;
      roots_stored = outcome.stored.size();
      for (const FileRef& file : outcome.damaged_in_tier) found.insert(file.name);
    }
  }

  sim::Random random{1};
  sim::Bucket bucket{random};
  std::shared_ptr<ObjectStore> store = bucket.connect("host");
  MemoryDisk disk;
  storage::Folder folder{&disk, "group"};
  Host host;
  storage::Base base;
  std::vector<FileRef> files;
  std::optional<Worker> worker;
  Nodes replicas;
  std::vector<Voucher> vouchers{directory};
  storage::Spans let_go;
  Uptime now;
  std::size_t roots_stored = 0;
  std::set<FileName> found;
};

TEST_F(AuditTest, ReachesEveryObjectThoughTheNodeKeepsRestarting) {
  for (int count = 0; count < 20; ++count) add_an_index_of_blocks();
  std::set<FileName> damaged;
  for (const FileRef& file : files) {
    if (file.has_children()) continue;
    damage(file);
    damaged.insert(file.name);
  }
  for (int count = 0; count < 4; ++count, restart()) run(70s);
  EXPECT_EQ(found, damaged);
}

TEST_F(AuditTest, ComesBackToTheOldestThoughBlocksAreAddedFasterThanItReads) {
  add_an_index_of_blocks();
  run(2s);
  damage(files.front());
  for (int count = 0; count < 30; ++count, run(2s)) add_an_index_of_blocks();
  EXPECT_THAT(found, testing::ElementsAre(files.front().name));
}

TEST_F(AuditTest, GoesOnPastAnIndexThatIsDamaged) {
  for (int count = 0; count < 2; ++count) add_an_index_of_blocks();
  damage(files.front());
  damage(files.back());
  run(20s);
  EXPECT_THAT(found, testing::UnorderedElementsAre(files.front().name, files.back().name));
}

TEST_F(AuditTest, HurriesOnlyIfAPassWouldTakeTooLong) {
  for (int count = 0; count < 20; ++count) add_an_index_of_blocks();
  damage(files.front());
  run(20s);
  EXPECT_THAT(found, testing::IsEmpty());
  host.timing.audit_pass_max = 20s;
  run(22s);
  EXPECT_THAT(found, testing::ElementsAre(files.front().name));
}

TEST_F(AuditTest, IsNotNeededToSeeThatTheStoreWasPutBack) {
  replicas = {NodeId{0}};
  add_an_index_of_blocks();
  run(1min);
  const auto earlier = bucket.objects;
  add_an_index_of_blocks();
  GroupObjects objects(store, home, {});
  ASSERT_TRUE(objects.manifests.refresh() &&
              objects.manifests.change([](Manifest& next) -> Result<> {
                next.closed_before = Instant();
                return {};
              }));
  run(10s);
  ASSERT_EQ(roots_stored, 2);
  bucket.objects = earlier;
  run(2s);
  EXPECT_EQ(roots_stored, 1);
}

TEST_F(AuditTest, AReplicaThatAForcedRecoveryHasGivenUpStoresNothing) {
  const auto run_after = [&](Term recovery) {
    return worker->run({.replicas = {NodeId{0}},
                        .recovery = recovery,
                        .files = {&disk, "group/history"},
                        .base = std::make_shared<storage::Base>(base),
                        .vouchers = vouchers});
  };
  ASSERT_FALSE(run_after(Term{9}).failure);
  const std::size_t objects = bucket.objects.size();
  EXPECT_EQ(run_after(Term{2}).failure.value_or(Error()).code, ErrorCode::unsafe);
  EXPECT_EQ(bucket.objects.size(), objects);
}

// The newest branch may be a copy's, with a shorter retention.
TEST_F(AuditTest, AReplicaWritesOffOnlyWhatNoBranchKeeps) {
  add_an_index_of_blocks();
  const auto let_all_go = [&](BranchNumber number) {
    Chain<Manifest> manifests(store, Home{home.life, home.group, number}.manifests());
    EXPECT_TRUE(manifests.refresh() && manifests.change([](Manifest& next) -> Result<> {
      next.kept = {};
      return {};
    }));
  };
  ASSERT_TRUE(begin_branch(*store, {home.life, BranchNumber{1}}, 2));
  let_all_go(BranchNumber{1});
  vouchers.clear();
  run(2s);
  EXPECT_THAT(let_go, testing::IsEmpty());

  ASSERT_TRUE(Tenure(store, home.life, directory_group, {}, {"", 3}).begin_a_branch());
  vouchers = {{directory_group, {}, 3}};
  run(4s);
  EXPECT_THAT(let_go, testing::IsEmpty());

  for (const BranchNumber number : {first_branch, BranchNumber{2}}) let_all_go(number);
  run(2s);
  EXPECT_THAT(let_go, testing::SizeIs(1));
}

}  // namespace
}  // namespace freezeframe::tier::audit_test
