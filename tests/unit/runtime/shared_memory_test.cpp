#include "runtime/files/shared_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace freezeframe {
namespace {

namespace fs = std::filesystem;

struct SharedMemory : testing::Test {
  SharedMemory() {
    for (const char* name : {"one", "other"}) fs::create_directories(root / name);
  }
  ~SharedMemory() override { fs::remove_all(root); }

  std::unique_ptr<BootMemory> start(const char* name = "one") const {
    return open_boot_memory(root / name, root).value();
  }

  const fs::path root = fs::temp_directory_path() / ("notes-" + std::to_string(getpid()));
  const fs::path of_user = root / ("freezeframe-notes-" + std::to_string(geteuid()));
  const GroupId group{7};
};

TEST_F(SharedMemory, GivesTheLastNoteOnceToTheNextProcessOfThatFolder) {
  for (const std::size_t size : {1, 2040, 2041, 30'000}) {
    auto memory = start();
    for (const std::size_t earlier : {100, 5000, 3}) memory->put(group, Bytes(earlier, 1));
    memory->put(group, Bytes(size, 2));
    memory.reset();
    EXPECT_TRUE(start("other")->take(group).empty());
    EXPECT_TRUE(start()->take(GroupId{8}).empty());
    EXPECT_EQ(start()->take(group), Bytes(size, 2));
    EXPECT_TRUE(start()->take(group).empty());
  }
}

TEST_F(SharedMemory, ForgetsAFolderThatIsGone) {
  start()->put(group, Bytes(10, 1));
  fs::remove(root / "one");
  start("other");
  EXPECT_EQ(std::distance(fs::directory_iterator(of_user), {}), 1);
}

TEST_F(SharedMemory, RefusesAFolderThatOthersMayWrite) {
  start();
  fs::permissions(of_user, fs::perms::all);
  EXPECT_FALSE(open_boot_memory(root / "one", root));
}

}  // namespace
}  // namespace freezeframe
