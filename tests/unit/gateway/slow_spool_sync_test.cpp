#include <gtest/gtest.h>

#include "base/fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway::slow_spool_sync_test {
namespace {

// As on a real disk, the sync of a file that is removed meanwhile fails.
class OvertakenDisk : public MemoryDisk {
 public:
  // The spool first opens a file of one write to sync it.
  Result<std::shared_ptr<File>> open(const std::string& path) override {
    if (!path.ends_with(".spool") || !MemoryDisk::open(path) || std::exchange(overtaken, true))
      return MemoryDisk::open(path);
    TRY(remove(path));
    auto file = failing_.create(path);
    failing_.fail_after(0);
    return file;
  }

  bool overtaken = false;

 private:
  MemoryDisk failing_;
};

TEST(SpoolFile, ThatIsRemovedDuringItsSyncIsNoFailureOfTheDisk) {
  OvertakenDisk disk;
  Rig rig({});
  rig.spool = &disk;
  const SensorId sensor = rig.add_sensor(0);
  Station& gateway = rig.add_gateway({sensor});
  rig.pause_group(0, true);
  const std::uint64_t ticket = gateway.send({sensor, 1, rig.now()});
  ASSERT_TRUE(rig.run_until([&] { return disk.overtaken; }));
  rig.pause_group(0, false);
  EXPECT_EQ(gateway.answer(ticket).verdict, Verdict::saved);
  rig.run_for(300ms);
  EXPECT_EQ(std::ranges::count(gateway.events, Event::Kind::spool_failed, &Event::kind), 0);
}

}  // namespace
}  // namespace freezeframe::gateway::slow_spool_sync_test
