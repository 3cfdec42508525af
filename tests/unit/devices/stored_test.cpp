// What a gateway leaves in its spool is read by every later version.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <cmath>

#include "devices/former_runs.h"
#include "devices/waiting_files.h"
#include "runtime/files/whole_file.h"
#include "support/memory_disk.h"

namespace freezeframe::devices {
namespace {

using testing::ElementsAre;

// Left by version 0.2.0, killed after three frames with its cluster down.
const std::string waiting_file =
    "899fac8db1c1f50c220200001e02000000000000017501000056010000050000004e6f727468040000002b000000"
    "0600000056412e6d61670500000001080000000100000056000000000000000000000000000000000000002f0000"
    "000800000056412e616e676c65050000000108000000030000007261640000000000000000000000000000000000"
    "00002f000000090000006672657175656e637905000000010800000002000000487a000000000000000000000000"
    "000000000000002d00000005000000726f636f6605000000010800000004000000487a2f73000000000000000000"
    "00000000000000000000030000000f000000060000006964636f64650100000037140000000a0000006e6f6d696e"
    "616c5f687a0200000035302300000006000000646576696365150000007463703a2f2f3132372e37372e332e353a"
    "343731320b000000000000000000494000000016000000050000004e6f7274680100000037000000000000494000"
    "000000150000007463703a2f2f3132372e37372e332e353a3437313232009c00000000f7ed160fdff7184c442218"
    "0fdff71800000000000000006046ed40000000000000f8bf3333333333034940000000000000000000241f180fdf"
    "f7185fa055190fdff71800000000000000008046ed40000000000000f8bf33333333330349400000000000000000"
    "005150190fdff71888e9851a0fdff7180000000000000000a046ed40000000000000f8bf33333333330349400000"
    "000000000000";

// Of /etc/north.toml, with the spool /spool, in cluster "c" and dataset "live", under the slot
// "old".
const std::string run_file =
    "380000000f0000002f6574632f6e6f7274682e746f6d6c060000002f73706f6f6c0100000063040000006c697665"
    "030000006f6c64030000006f6c64";

class Stored : public testing::Test {
 protected:
  Stored() { make_folders(folder).value(); }
  ~Stored() override { std::filesystem::remove_all(folder); }

  std::vector<std::filesystem::path> files_ending(std::string_view extension) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (entry.path().extension() == extension) paths.push_back(entry);
    }
    return paths;
  }

  std::filesystem::path folder =
      std::filesystem::path(testing::TempDir()) / fmt::format("stored-{}", getpid());
};

TEST_F(Stored, WaitingRecordsAreTakenUp) {
  replace_whole_file(folder / "1-1.waiting", boost::algorithm::unhex(waiting_file)).value();
  const auto feed = Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
  const WaitingFiles files({folder}, *feed);
  const RoutePtr route =
      feed->visit([](Feed::State& state) { return state.router.routes().at(0); });
  EXPECT_EQ(route->pmu.spec.name, "North");
  EXPECT_EQ(route->pmu.device, "tcp://127.77.3.5:4712");
  ASSERT_EQ(route->queued().size(), 3 * route->stride());
  EXPECT_EQ(route->front().time, SensorTime(89957591603LL * 20ms));
  EXPECT_EQ(load<double>(&route->queued()[Reading::stored_size]), 89957591603LL % 0x10000);
}

class TakenUp : public Stored {
 protected:
  // Gives where the span begins that the run finds.
  Instant run(bool killed) {
    const auto feed = Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
    WaitingFiles files({folder}, *feed);
    const std::optional<Instant> lost_from = files.lost_from();
    files.store(0s).value();
    if (!killed) files.close();
    return lost_from.value_or(end_of_time);
  }

  void leave(bool killed) {
    std::filesystem::remove_all(folder);
    make_folders(folder).value();
    replace_whole_file(path, boost::algorithm::unhex(waiting_file)).value();
    EXPECT_EQ(run(false), end_of_time);
    EXPECT_EQ(run(killed), end_of_time);
  }

  const std::filesystem::path path = folder / "1-1.waiting";
  const Instant heard{89957591603LL * 20ms};
};

TEST_F(TakenUp, AWaitingFileIsSpannedThoughItsMarkerIsHarmedToo) {
  for (const bool killed : {false, true}) {
    for (const int size : {-1, 0, 16, 40, 50}) {
      leave(killed);
      std::filesystem::remove(path);
      const auto marker = files_ending(killed ? ".running" : ".stopped").at(0);
      size < 0 ? void(std::filesystem::remove(marker)) : std::filesystem::resize_file(marker, size);
      EXPECT_LE(run(killed), heard) << size;
      EXPECT_LE(run(killed), heard) << "no gateway has taken the span over";
      EXPECT_EQ(files_ending(".witness").size(), 1U);
    }
  }
}

TEST_F(TakenUp, AWaitingFileThatIsEmptiedOrRemovedIsSpanned) {
  for (const int harm : {0, 1, 2, 3}) {
    const bool killed = harm % 2 == 1;
    leave(killed);
    harm < 2 ? std::filesystem::resize_file(path, 0) : void(std::filesystem::remove(path));
    EXPECT_LE(run(killed), heard) << harm;
    EXPECT_LE(run(killed), heard) << "no gateway has taken the span over";
  }
}

TEST_F(TakenUp, AFolderThatIsRemovedDuringARunIsSpanned) {
  leave(false);
  {
    const auto feed = Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
    WaitingFiles files({folder}, *feed);
    std::filesystem::remove_all(folder);
    EXPECT_FALSE(files.store(0s));
    EXPECT_TRUE(files.store(0s));
  }
  EXPECT_LE(run(false), heard);
}

// Each is of a gateway that heard one PMU with its cluster down.
TEST_F(Stored, TheFoldersOfEarlierReleasesAreTakenUpWhole) {
  for (const auto& left : std::filesystem::directory_iterator(OLD_DATA)) {
    SCOPED_TRACE(left.path());
    const bool killed = left.path().string().ends_with("killed");
    std::filesystem::remove_all(folder);
    std::filesystem::copy(left, folder);
    for (int run = 0; run < 2; ++run) {
      const auto feed = Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
      WaitingFiles files({folder}, *feed);
      const RoutePtr route =
          feed->visit([](Feed::State& state) { return state.router.routes().at(0); });
      const ByteSpan records = route->queued();
      const SensorTime last = Reading::at(&records[records.size() - route->stride()]).time;
      EXPECT_GT(last - route->front().time, 2500ms);
      EXPECT_EQ(records.size() / route->stride(),
                std::llround((last - route->front().time) / 1.0s * route->pmu.data_rate) + 1);
      EXPECT_EQ(files.lost_from().has_value(), killed);
      EXPECT_TRUE(!killed || files.lost_from() <= Instant(last.time_since_epoch()));
      files.store(0s).value();
      files.close();
      EXPECT_EQ(files_ending(".witness").size(), 1U);
    }
  }
}

// One run at a time uses it.
class OneRunsDisk : public RunDisk {
 public:
  explicit OneRunsDisk(Disk& disk) : disk_(disk) {}

  bool take(const std::string& name) override { return taken_.insert(name).second; }
  Result<std::shared_ptr<File>> open(const std::string& name) override { return disk_.open(name); }
  Result<std::shared_ptr<File>> create(const std::string& name) override {
    taken_.insert(name);
    return disk_.create(name);
  }
  Result<> rename(const std::string& from, const std::string& to) override {
    return disk_.rename(from, to);
  }
  Result<> remove(const std::string& name) override { return disk_.remove(name); }
  Result<> sync_folder(const std::string& top) override { return disk_.sync_folder(top); }
  Result<std::vector<std::string>> list(const std::string& top) override { return disk_.list(top); }
  Result<std::uint64_t> free_bytes() override { return disk_.free_bytes(); }
  BootId boot() const override { return disk_.boot(); }

 private:
  Disk& disk_;
  std::set<std::string> taken_;
};

class OnASimulatedDisk : public Stored {
 protected:
  struct Run {
    Run(Disk& disk, const std::filesystem::path& folder)
        : files(std::make_shared<OneRunsDisk>(disk), {folder}, *feed, nullptr) {}

    std::unique_ptr<Feed> feed = Feed::open({}, {.queued_bytes_max = 1 << 20}).value();
    WaitingFiles files;
  };

  // A run hears two records, and stops cleanly. False if its disk fails, and then it ends there.
  bool hear_and_stop() {
    Run run(disk, folder);
    if (!run.files.store(0s)) return false;
    for (int round = 0; round < 2; ++round) {
      const Instant arrival = run.feed->clock().now() + 2h * stored;
      unstored_at = run.feed->clock().retimed(arrival);
      run.feed->visit([&](Feed::State& state) {
        const RoutePtr route = state.router.add_route(
            {{"North", {{"v", field_of(ChannelType::boolean)}}}}, state.inherited);
        *state.router.add(*route, {.arrival = arrival}) = stored;
        state.read_through = arrival + 1h;
      });
      if (!run.files.store(0s)) return false;
      unstored_at = end_of_time;
      ++stored;
    }
    run.files.close();
    return true;
  }

  MemoryDisk disk;
  std::uint8_t stored = 0;
  Instant unstored_at = end_of_time;
};

// P10 and P11. The second run has the first's files and marker to take over.
TEST_F(OnASimulatedDisk, AKillOrALossOfPowerAtAnyStepLosesOnlyWhatIsInTheSpan) {
  constexpr int steps = 70;
  for (int trial = 0; trial < 4 * steps; ++trial) {
    SCOPED_TRACE(trial);
    disk = {};
    stored = 0;
    unstored_at = end_of_time;
    disk.fail_after(trial / 4);
    const bool are_done = hear_and_stop() && hear_and_stop();
    disk.heal();
    if (trial % 4 > 0) disk.lose_power(trial % 4 > 1 ? std::optional(trial) : std::nullopt);

    Run next(disk, folder);
    std::set<std::uint8_t> found;
    next.feed->visit([&](Feed::State& state) {
      for (const RoutePtr& route : state.router.routes()) found.insert(route->queued().back());
    });
    const bool has_unstored = found.erase(stored) > 0;
    EXPECT_EQ(found.size(), stored);
    const Instant lost_from = next.files.lost_from().value_or(end_of_time);
    EXPECT_TRUE(has_unstored || lost_from <= unstored_at);
    if (trial / 4 == steps - 1) {
      EXPECT_TRUE(are_done);
      EXPECT_EQ(lost_from, end_of_time) << "a clean stop leaves no span";
    }
  }
}

TEST_F(Stored, ANoteGivesAFileItsFormerNamesAndFolders) {
  replace_whole_file(folder / "1.run", boost::algorithm::unhex(run_file)).value();
  const auto runs_of = [&](const char* file) {
    return FormerRuns({.dataset = "live",
                       .slot = "new",
                       .spool = folder,
                       .file = file,
                       .state_folder = folder,
                       .gateway = "new"},
                      "c");
  };
  EXPECT_THAT(runs_of("/etc/south.toml").gateways(), ElementsAre("new"));
  const FormerRuns runs = runs_of("/etc/north.toml");
  EXPECT_THAT(runs.gateways(), ElementsAre("new", "old"));
  EXPECT_EQ(runs.waiting_folders().front().parent_path(), "/spool");
}

}  // namespace
}  // namespace freezeframe::devices
