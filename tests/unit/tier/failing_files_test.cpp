// A tier that keeps failing for some keys holds up no other file.
#include <gmock/gmock.h>

#include <deque>

#include "support/memory_disk.h"
#include "tier/worker.h"
#include "world/bucket.h"

namespace freezeframe::tier::failing_files_test {
namespace {

constexpr Home home{Life{7}, GroupId{0}};
constexpr Voucher directory{directory_group, {}, 1};
constexpr std::size_t blocks = 16;

// Two replicas on two hosts have the same blocks, beneath one index.
class FailingFilesTest : public testing::TestWithParam<bool> {
 protected:
  struct Replica {
    MemoryDisk disk;
    Host host;
    std::optional<Worker> worker;
    std::string trouble;
  };

  FailingFilesTest() {
    const std::shared_ptr<ObjectStore> store = bucket.connect("directory");
    EXPECT_TRUE(Tenure(store, home.life, directory_group, {}, {"", 1}).begin_a_branch(true));
    for (const NodeId node : nodes) {
      Replica& replica = replicas.emplace_back();
      replica.host.name = fmt::format("host{}", raw(node));
      write_files({&replica.disk, "history"});
      replica.worker.emplace(
          Seat{&replica.host, node}, Note{"url", home.life},
          storage::Folder{&replica.disk, "group"}, home.group, bucket.connect(replica.host.name),
          std::make_shared<TierFiles>("url", store, std::vector{home}, replica.host.cache));
    }
  }

  void write_files(const storage::Folder& folder) {
    storage::TreeFileWriter index;
    index.contents.from = base.checkpoint.at = Instant();
    for (std::size_t count = 0; count < blocks; ++count) {
      storage::TreeFileWriter block;
      const Instant from = std::exchange(base.checkpoint.at, base.at() + 1s);
      block.contents = {
          .from = from, .to = base.at(), .slice_starts = {from}, .slice_digests = {{}}};
      block.end_part();
      index.contents.children.push_back(block.save(folder, 0, {}).value());
    }
    index.contents.to = base.at();
    files = index.contents.children;
    base.roots = {index.save(folder, 1, {}).value()};
  }

  void run(Duration time, Instant evict_through) {
    for (const Uptime end = now + time; now < end; now += Timing().round_pause) {
      for (const NodeId node : nodes) {
        Replica& replica = replicas[raw(node)];
        const RoundOutcome outcome =
            replica.worker->run({.node = node,
                                 .host = replica.host.name,
                                 .replicas = nodes,
                                 .files = {&replica.disk, "history"},
                                 .base = std::make_shared<storage::Base>(base),
                                 .evict_through = evict_through,
                                 .vouchers = {directory},
                                 .now = now});
        replica.trouble = outcome.status.trouble;
      }
    }
  }

  std::size_t files_on(Replica& replica) { return replica.disk.list("history").value().size(); }

  sim::Random random{1};
  sim::Bucket bucket{random};
  const Nodes nodes{NodeId{0}, NodeId{1}};
  std::deque<Replica> replicas;
  storage::Base base;
  std::vector<FileRef> files;
  Uptime now;
};

TEST_P(FailingFilesTest, AreNamedAndKeptWhileTheOthersAreEvicted) {
  const bool were_uploaded = GetParam();
  if (were_uploaded) run(1min, beginning_of_time);
  constexpr std::size_t failing = 10;
  for (std::size_t nth = 0; nth < failing; ++nth) {
    const std::string key = home.key_of(files[nth]);
    bucket.failing_keys.insert(nth % 2 == 0 ? key : receipt_of(key, Witness::another_host));
  }
  run(3min, end_of_time);
  for (Replica& replica : replicas) EXPECT_EQ(files_on(replica), failing + 1) << "and their index";
  EXPECT_THAT(replicas[0].trouble, testing::HasSubstr("fails for the object 0000000000000007/"));

  bucket.failing_keys.clear();
  run(10min, end_of_time);
  for (Replica& replica : replicas) {
    EXPECT_EQ(files_on(replica), 0);
    EXPECT_EQ(replica.trouble, "");
  }
}

INSTANTIATE_TEST_SUITE_P(BeforeOrAfterTheirUpload, FailingFilesTest, testing::Bool());

}  // namespace
}  // namespace freezeframe::tier::failing_files_test
