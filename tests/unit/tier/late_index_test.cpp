// O1 for the late log: the receipt of an index vouches for every file beneath it.
#include "history/late/late_index.h"

#include <gmock/gmock.h>

#include "support/memory_disk.h"
#include "tier/auditor.h"
#include "tier/snapshot_writer.h"
#include "world/bucket.h"

namespace freezeframe::tier::late_index_test {
namespace {

using storage::LateRef;
using storage::TimeSpan;

constexpr Home home{Life{7}, GroupId{0}};

// It is on a host of its own. Its late log is four files, beneath two levels of indexes.
struct Replica {
  Replica(sim::Bucket& bucket, NodeId node)
      : in{.node = node,
           .host = fmt::format("host{}", raw(node)),
           .replicas = {NodeId{0}, NodeId{1}},
           .files = {&disk, "history"}},
        objects(bucket.connect(in.host), home, {}) {
    storage::Base base;
    base.checkpoint.at = Instant(1min);
    base.late.files = {index({index({leaf(1s), leaf(2s)}), index({leaf(3s), leaf(4s)})})};
    in.base = std::make_shared<storage::Base>(std::move(base));
    EXPECT_TRUE(objects.manifests.change([&](Manifest& next) -> Result<> {
      next.put({node, in.host, Need::everything()});
      return {};
    }));
  }

  LateRef leaf(Duration time) {
    const Instant at(time);
    storage::TreeFileWriter writer;
    writer.contents = {
        .from = end_of_time, .to = beginning_of_time, .slice_starts = {at}, .slice_digests = {{}}};
    writer.end_part();
    return {files.emplace_back(writer.save(in.files, 0, {at, at}).value()), {at, at}};
  }

  LateRef index(std::vector<LateRef> children) {
    const TimeSpan span{children.front().logged.least, children.back().logged.greatest};
    const FileRef upside_down = storage::as_beneath_an_index({}, span);
    storage::TreeFileWriter writer;
    writer.contents = {.from = upside_down.from, .to = upside_down.to, .bands = {SensorId{}}};
    for (LateRef& child : children) {
      child.file = storage::as_beneath_an_index(child.file, child.logged);
      writer.contents.children.push_back(child.file);
    }
    codec::Writer(writer.bytes()).put(children);
    writer.end_part();
    const auto level = static_cast<std::uint8_t>(children.front().file.level + 1);
    return {files.emplace_back(writer.save(in.files, level, span).value()), span};
  }

  Round round() {
    EXPECT_TRUE(objects.manifests.refresh());
    in.now += in.timing.round_pause;
    return {in, objects};
  }

  MemoryDisk disk;
  std::vector<FileRef> files;  // Children first.
  RoundInputs in;
  GroupObjects objects;
  Uploader uploader;
  Auditor auditor;
};

class LateIndexTest : public testing::Test {
 protected:
  void run(bool audits) {
    for (int rounds = 0; rounds < 40; ++rounds) {
      for (Replica* each : {&first, &second}) {
        Round round = each->round();
        ASSERT_TRUE(each->uploader.run(round));
        ASSERT_TRUE(!audits || each->auditor.run(round, each->uploader, remote));
        ASSERT_THAT(round.out.damaged, testing::IsEmpty());
      }
    }
  }

  void expect_every_receipt() {
    for (const FileRef& file : first.files)
      EXPECT_TRUE(first.objects.find(file, Witness::another_host).value()) << home.key_of(file);
  }

  sim::Random random{1};
  sim::Bucket bucket{random};
  Replica first{bucket, NodeId{0}};
  Replica second{bucket, NodeId{1}};
  std::shared_ptr<TierFiles> remote = std::make_shared<TierFiles>(
      "url", bucket.connect("reader"), std::vector{home}, std::make_shared<ChunkCache>());
};

TEST_F(LateIndexTest, ASnapshotUploadsNoIndexAheadOfItsChildren) {
  const FileRef root = first.files.back();
  const Instant at = first.in.base->at();
  first.in.captures = {std::make_shared<const Capture>(
      Capture{.mark = at,
              .through = at,
              .base = first.in.base,
              .late_files = {{root.name, storage::open_file(first.in.files, root).value()}}})};
  Round round = first.round();
  round.offered = Need::everything();
  ASSERT_TRUE(SnapshotWriter(first.objects).run(round, first.uploader));
  ASSERT_THAT(first.objects.manifest().snapshots, testing::SizeIs(1));
  run(false);
  expect_every_receipt();
}

// Release 0.10.0 could leave a tier like this.
TEST_F(LateIndexTest, TheAuditUploadsWhatIsLackingBeneathAnIndex) {
  Round round = first.round();
  ASSERT_TRUE(first.uploader.upload(round, first.files.back()) && first.uploader.commit(round));
  run(true);
  expect_every_receipt();
}

}  // namespace
}  // namespace freezeframe::tier::late_index_test
