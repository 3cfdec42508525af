#include "client/gateway_spool.h"

#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include "gateway/spool/marker.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::gateway {
namespace {

namespace fs = std::filesystem;

class TakenOverSpool : public testing::Test {
 protected:
  ~TakenOverSpool() override {
    std::error_code error;
    for (const fs::path& each : {from, to}) fs::remove_all(each, error);
  }

  static dev_t device_of(const fs::path& path) {
    struct stat facts = {};
    return ::stat(path.c_str(), &facts) == 0 ? facts.st_dev : 0;
  }

  std::string name = "spool-" + std::to_string(getpid());
  fs::path from = fs::path("/dev/shm") / name;
  fs::path to = fs::path(testing::TempDir()) / name;
};

TEST_F(TakenOverSpool, BringsALargeFileFromAnotherFileSystem) {
  const std::string content(17 << 20, 'x');
  const fs::path file = "cluster-live-north-0/0-0.spool";
  if (!make_folders((from / file).parent_path()) || !replace_whole_file(from / file, content) ||
      device_of(from) == device_of(to.parent_path())) {
    GTEST_SKIP() << "there is no second file system with room";
  }
  ASSERT_TRUE(
      take_over_spool({.slot = "north", .spool = from}, {.slot = "north", .spool = to}, "cluster"));
  EXPECT_TRUE(read_whole_file(to / file, SIZE_MAX).value() == content);
  EXPECT_FALSE(fs::exists(from / file));
}

TEST_F(TakenOverSpool, PassesOnThatItsMarkerIsGone) {
  from = to.string() + "-former";
  const fs::path folder = "cluster-live-north-0";
  make_folders(from / folder).value();
  replace_whole_file(from / folder / "witness", "").value();
  ASSERT_TRUE(
      take_over_spool({.slot = "north", .spool = from}, {.slot = "north", .spool = to}, "cluster"));
  const std::string marker = read_whole_file(to / folder / "running").value_or("");
  EXPECT_EQ(decode_marker(Bytes(marker.begin(), marker.end()), {}).safe_through, any_time);
  EXPECT_FALSE(fs::exists(from / folder));
}

TEST_F(TakenOverSpool, HasWhatARunLeftInTheSlotsSecondFolder) {
  const GatewayOptions options{.slot = "north", .spool = to};
  {
    const auto first = open_spool(options, "cluster");
    const auto second = open_spool(options, "cluster");
    ASSERT_TRUE(second->create("7-3.spool"));
  }
  EXPECT_EQ(open_spool(options, "cluster")->list("").value(),
            std::vector<std::string>{"0-3.spool"});
}

}  // namespace
}  // namespace freezeframe::gateway
