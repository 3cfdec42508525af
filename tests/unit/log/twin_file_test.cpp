#include "log/twin_file.h"

#include <gtest/gtest.h>

#include "support/memory_disk.h"

namespace freezeframe::storage {
namespace {

TEST(TwinFile, GivesTheLastSaveOrTheNextThroughAnyCrashes) {
  MemoryDisk disk;
  const Folder folder{&disk, "g"};
  const TwinFile file(folder, "base");
  EXPECT_EQ(file.recover().error().code, ErrorCode::not_found);
  std::uint8_t known = 0;
  ASSERT_TRUE(file.save(Bytes(100, known)));
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    const std::uint8_t next = known + 1;
    disk.fail_after(seed % 9);
    const bool saved = file.save(Bytes(seed % 50 == 0 ? 300 : 100, next)).has_value();
    if (seed % 2 == 0) disk.lose_power(seed);
    disk.fail_after(seed % 7);
    const Result<Bytes> first = file.recover();
    disk.heal();
    disk.lose_power(seed + 1);
    const std::uint8_t found = file.recover().value().at(99);
    ASSERT_TRUE(found == next || (!saved && found == known));
    ASSERT_TRUE(!first || first->at(99) == found);
    known = found;
  }
}

TEST(TwinFile, SurvivesDamageToOneCopyButNotBoth) {
  MemoryDisk disk;
  const Folder folder{&disk, "g"};
  const TwinFile file(folder, "base");
  ASSERT_TRUE(file.save({7}));
  for (const std::string path : {"g/base", "g/base.twin", "g/base"}) {
    disk.put(path, {1, 2, 3});
    EXPECT_EQ(file.recover().value().at(0), 7);
  }
  for (const std::string path : {"g/base", "g/base.twin"}) disk.put(path, {1, 2, 3});
  EXPECT_EQ(file.recover().error().code, ErrorCode::damaged);
}

}  // namespace
}  // namespace freezeframe::storage
