#include "log/log.h"

#include <gtest/gtest.h>

#include "support/manual_workers.h"
#include "support/memory_disk.h"

namespace freezeframe::storage {
namespace {

const std::string first_segment = "g/log-000000";

class LogTest : public testing::Test {
 protected:
  LogTest() { open(); }

  void open(std::uint64_t first_ordinal = 0, std::size_t segment_bytes = 1 << 20) {
    workers.clear();
    found = recover_log(folder, first_ordinal).value();
    log.emplace(folder, jobs, segment_bytes, found, [this](Result<> flushed) { result = flushed; });
  }

  EntryPlace append(std::uint64_t count) { return log->append(SkipEntry{StreamId{1}, {count}}); }

  void flush() {
    log->flush(Lane::log);
    workers.run_all();
  }

  // Five entries, each synced before the next. Returns the size of one.
  std::size_t write_five() {
    std::size_t size = 0;
    for (std::uint64_t count = 0; count < 5; ++count, flush()) size = append(count).size;
    return size;
  }

  std::vector<std::uint64_t> counts() const {
    std::vector<std::uint64_t> all;
    all.reserve(found.entries.size());
    for (const auto& [entry, place] : found.entries) {
      all.push_back(std::get<SkipEntry>(entry).prefix.count);
    }
    return all;
  }

  MemoryDisk disk;
  ManualWorkers workers;
  Jobs jobs{workers};
  const Folder folder{&disk, "g"};
  RecoveredLog found;
  std::optional<Log> log;
  Result<> result;
};

std::string hex(const Bytes& bytes) {
  std::string text;
  for (const std::uint8_t byte : bytes) text += fmt::format("{:02x}", byte);
  return text;
}

TEST_F(LogTest, HasTheDocumentedBytes) {
  log->save_vote({0xAB});
  log->append(SkipEntry{StreamId{1}, {2, Instant{3ns}}});
  flush();
  EXPECT_EQ(hex(disk.files()[first_segment]),
            "f7667a0141000000251e1efac326fdc4"  // Magic number, size, checksum.
            "00000000000000000000000000000000"  // Ordinal, synced.
            "011c0000000100000000000000"        // A skip, its length and its stream.
            "1000000002000000000000000300000000000000");
  EXPECT_EQ(hex(disk.files()["g/vote"]), "cabf19514460e7aa01000a00000001000000ab0000000000");
}

TEST_F(LogTest, AStartGoesOnInTheLastSegmentOverAnyTornTail) {
  for (std::uint64_t count = 0; count < 5; ++count) {
    append(count);
    flush();
    append(99);
    flush();
    Bytes torn = disk.files()[first_segment];
    torn.back() ^= 1;
    disk.put(first_segment, std::move(torn));
    open();
  }
  EXPECT_EQ(counts(), (std::vector<std::uint64_t>{0, 1, 2, 3, 4}));
  EXPECT_EQ(found.segments.size(), 1U);
  EXPECT_FALSE(found.vote.damaged);
}

TEST_F(LogTest, ACutAtAnyOffsetIsATornTail) {
  const std::size_t size = write_five();
  const Bytes whole = disk.files()[first_segment];
  for (std::size_t length = 0; length <= whole.size(); ++length) {
    disk.put(first_segment, {whole.data(), whole.data() + length});
    open();
    EXPECT_EQ(found.entries.size(), length / size);
    EXPECT_FALSE(log->damaged());
  }
}

TEST_F(LogTest, AFlipAtAnyOffsetLosesOneEntryAndIsDamageUnlessInTheLast) {
  const std::size_t size = write_five();
  const Bytes whole = disk.files()[first_segment];
  for (std::size_t bit = 0; bit < whole.size() * 8; ++bit) {
    Bytes flipped = whole;
    flipped[bit / 8] ^= 1 << bit % 8;
    disk.put(first_segment, flipped);
    open();
    std::vector<std::uint64_t> expected{0, 1, 2, 3, 4};
    std::erase(expected, bit / 8 / size);
    EXPECT_EQ(counts(), expected);
    EXPECT_EQ(log->damaged(), bit / 8 / size < 4);
  }
}

TEST_F(LogTest, AHoleInTheLastWriteNeverBecomesDamage) {
  append(0);
  const EntryPlace torn = append(1);
  append(2);
  flush();
  Bytes bytes = disk.files()[first_segment];
  bytes[torn.offset] = 0;
  disk.put(first_segment, bytes);
  open();
  write_five();
  open();
  EXPECT_EQ(found.entries.size(), 7);
  EXPECT_FALSE(log->damaged());
}

TEST_F(LogTest, DamageIsRememberedUntilRepairedAndNoLonger) {
  write_five();
  Bytes bytes = disk.files()[first_segment];
  bytes[0] = 0;
  disk.put(first_segment, bytes);
  open();
  write_five();
  open();
  EXPECT_TRUE(log->damaged());
  log->set_damaged(false);
  flush();
  open();
  EXPECT_FALSE(log->damaged());
}

TEST_F(LogTest, WhatComesDuringASyncTakesOnlyOneMore) {
  open(0, 100);
  append(0);
  log->flush(Lane::log);
  const EntryPlace first = append(1);
  for (std::uint64_t count = 2; count < 10; ++count)
    EXPECT_EQ(append(count).segment, first.segment);
  workers.run_all();
  flush();
  EXPECT_NE(append(10).segment, first.segment);
  flush();
  open();
  EXPECT_EQ(found.entries.size(), 11U);
}

TEST_F(LogTest, AMissingSegmentIsDamage) {
  open(0, 100);
  write_five();
  ASSERT_TRUE(disk.remove(first_segment));
  open();
  EXPECT_TRUE(log->damaged());
}

TEST_F(LogTest, AVoteIsTheOldOneOrTheNewAtEveryCrash) {
  for (std::uint64_t changes = 0; changes < 8; ++changes) {
    log->save_vote({1});
    flush();
    disk.fail_after(changes);
    log->save_vote({2, 2});
    flush();
    const Bytes reported = log->vote();
    disk.heal();
    disk.lose_power(changes);
    open();
    EXPECT_EQ(reported, (result ? Bytes{2, 2} : Bytes{1}));
    EXPECT_TRUE(log->vote() == reported || log->vote() == (Bytes{2, 2}));
    EXPECT_FALSE(log->damaged());
  }
}

TEST_F(LogTest, AVoteDamagedAtAnyOffsetIsEmptyAndReported) {
  log->save_vote({1, 2, 3});
  flush();
  const Bytes whole = disk.files()["g/vote"];
  for (std::size_t offset = 0; offset < whole.size(); ++offset) {
    Bytes flipped = whole;
    flipped[offset] ^= 1;
    for (const Bytes& bytes : {flipped, Bytes(whole.data(), whole.data() + offset)}) {
      disk.put("g/vote", bytes);
      open();
      EXPECT_TRUE(log->vote().empty());
      EXPECT_TRUE(log->damaged());
    }
  }
}

TEST_F(LogTest, ALaterFormatIsRefusedNotTakenForDamage) {
  Bytes bytes = wrap(serialize(VoteFile()));
  store<std::uint16_t>(&bytes[8], storage_version + 1);
  store(bytes.data(), checksum(ByteSpan(bytes).subspan(8)));
  disk.put("g/vote", bytes);
  EXPECT_EQ(recover_log(folder, 0).error().message,
            "g/vote: it has format 2, and this program reads format 1");
}

TEST_F(LogTest, WhatRecoveryFindsSurvivesAPowerLoss) {
  write_five();
  disk.fail_after(1);
  append(5);
  flush();
  ASSERT_FALSE(result);
  EXPECT_EQ(log->synced_ordinal(), 5);
  disk.heal();
  open();
  ASSERT_EQ(found.entries.size(), 6);
  disk.lose_power();
  open();
  EXPECT_EQ(found.entries.size(), 6);
}

TEST_F(LogTest, RecyclesSegmentsWithoutRevivingTheirEntries) {
  open(0, 300);
  for (std::uint64_t count = 0; count < 1000; ++count) {
    append(count);
    flush();
    log->release(count - std::min<std::uint64_t>(count, 3));
  }
  EXPECT_LE(disk.files().size(), 4);
  open(996);
  EXPECT_EQ(counts(), (std::vector<std::uint64_t>{996, 997, 998, 999}));
  EXPECT_FALSE(log->damaged());
}

TEST_F(LogTest, AReadPinsItsSegment) {
  open(0, 300);
  const EntryPlace pinned = append(77);
  for (std::uint64_t count = 1; count < 100; ++count) {
    append(count);
    flush();
    log->release(count);
  }
  EXPECT_EQ(std::get<SkipEntry>(read_entry(pinned).value()).prefix.count, 77);
}

}  // namespace
}  // namespace freezeframe::storage
