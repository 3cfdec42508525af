#include <gtest/gtest.h>

#include "admin/backup/backup.h"
#include "admin/backup/backup_folder.h"
#include "admin/backup/coverage.h"

namespace freezeframe::backup {
namespace {

TEST(Backups, AManifestThatNamesWhatItsCatalogueLacksIsRefused) {
  const auto path = std::filesystem::path(testing::TempDir()) / fmt::format("vault-{}", getpid());
  for (const Manifest& manifest : {Manifest{.datasets = {{"live"}}}, Manifest{.groups = {{}}}}) {
    BackupFolder::open(path, BackupFolder::Use::write).value()->commit(manifest).value();
    const Result<Outcome> outcome = check(path);
    ASSERT_FALSE(outcome);
    EXPECT_EQ(outcome.error().code, ErrorCode::mismatch);
  }
  std::filesystem::remove_all(path);
}

TEST(Backups, ACopyHasMoreIfTheNextLacksAnyOfItsRecordsOrLateRecords) {
  const auto path = std::filesystem::path(testing::TempDir()) / fmt::format("spans-{}", getpid());
  const auto folder = BackupFolder::open(path, BackupFolder::Use::write).value();
  const auto copy_of = [&](const storage::Spans& gone, const storage::Spans& late_gone) {
    storage::Base base;
    base.kept = storage::without(base.kept, gone);
    base.late.incomplete = late_gone;
    return GroupCopy{.base = folder->put(GroupId{}, serialize(base)).value()};
  };
  const storage::Spans span{{Instant(10s), Instant(20s)}};
  const GroupCopy whole = copy_of({}, {});
  for (const GroupCopy& lesser : {copy_of(span, {}), copy_of({}, span)}) {
    EXPECT_TRUE(may_have_more(*folder, whole, Instant(11s), lesser));
    EXPECT_FALSE(may_have_more(*folder, whole, Instant(10s), lesser));
    EXPECT_FALSE(may_have_more(*folder, lesser, end_of_time, whole));
  }
  EXPECT_TRUE(may_have_more(*folder, copy_of({}, span), end_of_time, copy_of(span, {})));
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace freezeframe::backup
