#include "bench/faults/faulty_disk.h"

#include <gtest/gtest.h>

#include <set>

#include "bench/run/machine.h"
#include "runtime/files/data_folder.h"

namespace freezeframe::bench {
namespace {

class FaultyDiskTest : public testing::Test {
 protected:
  static std::unique_ptr<Scratch> make_scratch() {
    Scenario tiny;
    tiny.sensors[0].count = 1;
    tiny.scale_to(1);
    return Scratch::create(testing::TempDir(), tiny).value();
  }

  FaultyDisk disk() {
    return {open_disk(scratch_->path()).value(), scratch_->path(), switches_, true};
  }

  std::optional<Bytes> contents(const std::string& path) {
    const auto file = open_disk(scratch_->path()).value()->open(path);
    if (!file) return {};
    Bytes bytes((*file)->size().value());
    EXPECT_TRUE((*file)->read(0, bytes));
    return bytes;
  }

  std::unique_ptr<Scratch> scratch_ = make_scratch();
  Switches switches_{};
};

TEST_F(FaultyDiskTest, APowerLossKeepsWhatWasSyncedAndDropsOrTearsTheRest) {
  constexpr std::ptrdiff_t size = 4096;
  bool dropped = false;
  bool torn = false;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    FaultyDisk faulty = disk();
    const auto file = faulty.create("g/log").value();
    ASSERT_TRUE(file->write(0, Bytes(size, 1)) && file->sync() && faulty.sync_folder("g"));
    ASSERT_TRUE(file->write(size, Bytes(size, 2)));
    std::ignore = faulty.lose_power(Dice(seed));

    const Bytes after = contents("g/log").value();
    EXPECT_EQ(std::ranges::count(after, 1), size);
    const std::ptrdiff_t survived = std::ranges::count(after, 2);
    dropped |= survived == 0;
    torn |= survived > 0 && survived < size;
  }
  EXPECT_TRUE(dropped);
  EXPECT_TRUE(torn);
}

TEST_F(FaultyDiskTest, AnUnsyncedRenameMayBeUndoneButNeverByHalves) {
  std::set<std::optional<Bytes>> outcomes;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    FaultyDisk faulty = disk();
    for (const auto& [path, byte] : {std::pair("state", 1), std::pair("state.new", 2)}) {
      const auto file = faulty.create(path).value();
      ASSERT_TRUE(file->write(0, Bytes(1, byte)) && file->sync() && faulty.sync_folder(""));
    }
    ASSERT_TRUE(faulty.rename("state.new", "state"));
    std::ignore = faulty.lose_power(Dice(seed));
    outcomes.insert(contents("state"));
  }
  EXPECT_EQ(outcomes, (std::set<std::optional<Bytes>>{Bytes{1}, Bytes{2}}));
}

TEST_F(FaultyDiskTest, AFullDiskRefusesWritesUntilThereIsRoom) {
  FaultyDisk faulty = disk();
  const auto file = faulty.create("log").value();
  switches_.disk_full = 1;
  EXPECT_EQ(file->write(0, Bytes(1)).error().code, ErrorCode::no_space);
  EXPECT_EQ(faulty.free_bytes().value(), 0);
  switches_.disk_full = 0;
  EXPECT_TRUE(file->write(0, Bytes(1)));
}

}  // namespace
}  // namespace freezeframe::bench
