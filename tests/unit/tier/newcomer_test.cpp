// E7 beside a tier: a file that a newcomer never got is not taken for one that it has evicted.
#include <gtest/gtest.h>

#include "history/reading/remote_files.h"
#include "history/repair/merge_plan.h"
#include "support/memory_disk.h"

namespace freezeframe::storage::newcomer_test {
namespace {

// The peer has let a file of the late log expire, and the tier does not have it either.
TEST(NewcomerWithATier, DoesWithoutALateFileThatNeverCame) {
  const auto base_at = [](Instant at) {
    Base base{.horizon = at, .kept{{at, end_of_time}}, .late{.through = at}};
    base.checkpoint.at = at;
    return std::make_shared<Base>(std::move(base));
  };
  const Instant logged(1h);
  const FileRef file{FileName{1}, 0, end_of_time, beginning_of_time, {logged, logged}};
  const auto own = base_at(logged + 1s);
  own->late.files = {{file, {logged, logged}, true}};
  MemoryDisk disk;
  Folder folder{&disk, "history"};
  folder.tier = std::make_shared<TierAccess>(nullptr);

  MergeGoal goal{.peers = base_at(logged + 10s), .damaged = {file}};
  EXPECT_FALSE(plan_merge({folder, own}, goal)) << "an evicted file's object may be put back";
  goal.absent_never_came = true;
  const Result<MergePlan> plan = plan_merge({folder, own}, goal);
  ASSERT_TRUE(plan) << plan.error().message;
  EXPECT_TRUE(plan->late.files.empty());
  EXPECT_EQ(plan->kept, own->kept);
  EXPECT_EQ(plan->late.incomplete, (Spans{{own->at(), goal.peers->at()}}));
}

}  // namespace
}  // namespace freezeframe::storage::newcomer_test
