#include <gtest/gtest.h>

#include "admin/backup/backup.h"
#include "admin/backup/backup_folder.h"
#include "admin/backup/coverage.h"
#include "admin/backup/replica_files.h"
#include "wire/batch_view.h"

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

// The note of a move names a group, so its batch is encoded again.
TEST(Backups, ARestoredBatchKeepsALoggingStampThatWasRaised) {
  const auto path = std::filesystem::path(testing::TempDir()) / fmt::format("raised-{}", getpid());
  const auto folder = BackupFolder::open(path, BackupFolder::Use::write).value();
  constexpr StreamId stream{1};
  BatchContent content;
  content.notes.push_back({SensorId{0}, SensorNote::Move{GroupId{1}, Instant(10s)}});
  Body body = encode_body(content);
  body.greatest = Instant(14s);
  const Batch batch = make_batch(stream, 1, Instant(10s), body, false);
  const GroupCopy copy{.config = {.streams = {{.id = stream}}},
                       .base = folder->put(GroupId{}, serialize(storage::Base())).value(),
                       .log = {{stream, 1, batch.prefix(),
                                folder->put(GroupId{}, serialize(std::vector{batch})).value()}}};

  Bytes log;
  ASSERT_TRUE(make_replica_files(*folder, copy, {.at = Instant(20s), .sensors = 1}, {},
                                 [&](SeedFile file, ByteSpan bytes) -> Result<> {
                                   if (file.kind == SeedFile::Kind::log)
                                     log.assign(bytes.begin(), bytes.end());
                                   return {};
                                 }));
  Bytes expected;
  const SharedBytes rest =
      storage::frame_entry(storage::entry_for(*BatchView::of(batch).value()), 0, 0, 0, expected);
  expected.insert(expected.end(), rest.span().begin(), rest.span().end());
  EXPECT_EQ(log, expected);
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace freezeframe::backup
