// A restore of a tier by a command that may know nothing of its branches.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "directory/decide.h"

namespace freezeframe::directory::old_restore_test {
namespace {

Result<Edits> begin_restore(FeatureLevel level, std::vector<TierSource> sources) {
  DatasetHead head;
  head.name = "live";
  head.groups = {GroupId{1}};
  head.restoring = 7;
  head.tier_sources = std::move(sources);
  const Entry entry{.edits{PutGroup{{GroupId{1}, "live"}}, PutDataset{head}}};
  const RestoreEntry change{7, SharedBytes(serialize(entry)), 0, true, "live", level};
  return decide(Catalog(), change);
}

TEST(ARestoreWithNoLevel, IsRefusedOnlyForATier) {
  const TierSource source{Life{3}, {GroupId{0}}};
  EXPECT_TRUE(begin_restore({}, {}));
  EXPECT_TRUE(begin_restore(own_level, {source}));
  const Result<Edits> refused = begin_restore({}, {source});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::unsafe);
}

}  // namespace
}  // namespace freezeframe::directory::old_restore_test
