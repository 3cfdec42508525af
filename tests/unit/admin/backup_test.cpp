#include <gtest/gtest.h>

#include "admin/backup/backup.h"
#include "admin/backup/backup_folder.h"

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

}  // namespace
}  // namespace freezeframe::backup
