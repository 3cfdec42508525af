// O1 when an object is written more than once: its last writer's host may not vouch for it.
#include <gmock/gmock.h>

#include "support/memory_disk.h"
#include "tier/uploader.h"
#include "world/bucket.h"

namespace freezeframe::tier::receipt_test {
namespace {

constexpr Home home{Life{7}, GroupId{0}};

// It is on a host of its own, and has one block.
struct Replica {
  Replica(sim::Bucket& bucket, NodeId node)
      : in{.node = node,
           .host = fmt::format("host{}", raw(node)),
           .replicas = {NodeId{0}, NodeId{1}},
           .files = {&disk, "history"},
           .base = std::make_shared<storage::Base>()},
        objects(bucket.connect(in.host, [this] { return on_call(), true; }), home, {}) {
    storage::TreeFileWriter writer;
    writer.contents = {.to = Instant(1s), .slice_starts = {Instant()}, .slice_digests = {{}}};
    writer.end_part();
    file = writer.save(in.files, 0, {}).value();
    EXPECT_TRUE(objects.manifests.change([&](Manifest& next) -> Result<> {
      next.put({node, in.host, Need::everything()});
      return {};
    }));
  }

  void upload() {
    Round round(in, objects);
    EXPECT_TRUE(uploader.upload(round, file) && uploader.commit(round));
  }

  void read_back() {
    Round round(in, objects);
    EXPECT_TRUE(objects.manifests.refresh() && uploader.run(round));
  }

  bool may_evict() {
    Round round(in, objects);
    const auto found = objects.find(file, Witness::another_host).value();
    return found && check_object(round, *found, file).value();
  }

  MemoryDisk disk;
  std::function<void()> on_call = [] {};
  RoundInputs in;
  GroupObjects objects;
  Uploader uploader;
  FileRef file;
};

class ReceiptTest : public testing::Test {
 protected:
  sim::Bucket::Object& object() { return bucket.objects.at(home.key_of(first.file)); }

  sim::Random random{1};
  sim::Bucket bucket{random};
  Replica first{bucket, NodeId{0}};
  Replica second{bucket, NodeId{1}};
};

TEST_F(ReceiptTest, AMenderDoesNotReadItsOwnWriteBackForTheFirstUploader) {
  first.upload();
  bucket.damage(object());
  second.upload();  // It has not seen the listing yet.
  second.read_back();
  EXPECT_FALSE(second.may_evict());
  first.read_back();
  EXPECT_TRUE(second.may_evict());
}

TEST_F(ReceiptTest, ASlowMenderDoesNotInheritTheReceiptOfWhatItOverwrites) {
  first.upload();
  bucket.damage(object());
  second.read_back();
  // It has tried to create the object, read it, and removed the receipt, which counts twice.
  second.on_call = [this, calls = 0]() mutable {
    if (++calls != 5) return;
    first.read_back();
    first.upload();
    Replica(bucket, second.in.node).read_back();
    EXPECT_TRUE(first.may_evict());
  };
  second.upload();
  ASSERT_THAT(object().seen_by, testing::ElementsAre(second.in.host));
  ASSERT_TRUE(second.objects.find(second.file, Witness::another_host).value());
  EXPECT_FALSE(second.may_evict());
  first.read_back();
  EXPECT_TRUE(second.may_evict());
}

TEST_F(ReceiptTest, ANodesOwnFileServesAsItsObject) {
  first.upload();
  object().bytes.resize(first.file.size);
  second.read_back();
  first.read_back();
  EXPECT_TRUE(first.may_evict());
}

}  // namespace
}  // namespace freezeframe::tier::receipt_test
