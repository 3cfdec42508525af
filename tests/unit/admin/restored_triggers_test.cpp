#include <gtest/gtest.h>

#include "admin/backup/restored_settings.h"

namespace freezeframe::backup {
namespace {

using namespace std::chrono_literals;

TEST(RestoredTriggers, StartNoEarlierThanTheHistory) {
  const DatasetHead head{
      .name = "live", .triggers{{.noted_through = Instant(10s)}, {.noted_through = Instant(70s)}}};
  Contents backup;
  backup.folder = BackupFolder::over([](GroupId /*group*/, const Piece& /*piece*/) {
    return Result<Bytes>(serialize(storage::Base{.horizon = Instant(50s)}));
  });
  backup.manifest.groups.emplace_back();
  backup.manifest.datasets.push_back({"live", Instant(90s)});
  backup.catalog.groups[GroupId{}].dataset = "live";
  backup.catalog.datasets["live"].name = "live";
  Outcome::Dataset restored{.name = "live"};
  const DatasetHead kept = settings_that_keep(backup, head, restored).value();
  EXPECT_EQ(kept.triggers[0].noted_through, Instant(50s));
  EXPECT_EQ(kept.triggers[1].noted_through, Instant(70s));
}

}  // namespace
}  // namespace freezeframe::backup
