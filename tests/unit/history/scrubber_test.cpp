// The scrubber reads the disk itself, takes new files first, and keeps its place.
#include "history/repair/scrub_order.h"
#include "log/twin_file.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage::scrubber_test {
namespace {

class Scrubbing : public testing::Test {
 protected:
  Scrubbing() {
    traffic.config.revisions_from = beginning_of_time;
    rig.shape.scrub_rest = 24h;
    rig.restart();
  }

  void fill(int milliseconds) {
    traffic.grow(milliseconds);
    for (Rig* each : {&rig, &peer}) {
      each->configure(traffic.config);
      traffic.feed(*each);
    }
  }

  Tree tree() {
    const Bytes bytes = TwinFile({&rig.disk, "group"}, base_name).recover().value();
    return {{&rig.disk, "group/history"},
            std::make_shared<Base>(codec::Reader(bytes).next<Base>())};
  }

  static std::string path_of(const FileRef& file) {
    return "group/history/" + file_name(file.name);
  }

  // Oldest first.
  std::vector<FileRef> blocks() {
    std::vector<FileRef> all = tree().list([](const FileRef&) { return true; }).value();
    std::erase_if(all, [](const FileRef& file) { return file.level != 0; });
    std::ranges::sort(all, {}, &FileRef::to);
    return all;
  }

  std::vector<std::string> paths_with(std::string_view prefix) const {
    std::vector<std::string> paths;
    for (const auto& [path, bytes] : rig.disk.files()) {
      if (path.starts_with(prefix)) paths.push_back(path);
    }
    return paths;
  }

  std::size_t reads_of(const FileRef& file) const {
    return rig.disk.reads_from_disk(path_of(file));
  }

  void run_in_steps(Duration time) {
    for (; time > 0ns; time -= 10ms) rig.run(10ms);
  }

  Traffic traffic{1, DatasetKind::live};
  Rig rig{NodeId{0}};
  Rig peer{NodeId{1}};
};

TEST_F(Scrubbing, DamageBeneathTheCacheIsFoundAndMended) {
  rig.shape.scrub_rest = 2s;
  rig.restart();
  fill(100);
  const auto files = rig.disk.files();
  const std::vector<std::string> paths = paths_with("group/history/");
  for (const std::string& path : paths)
    rig.disk.damage_beneath_cache(path, traffic.below(files.at(path).size()));
  rig.run_with({&peer}, 20s);
  for (const std::string& path : paths) {
    rig.disk.open(path).value()->drop_cached();
    EXPECT_EQ(rig.disk.files().at(path), files.at(path)) << path;
  }
  EXPECT_EQ(rig->usage().trouble, "");
}

TEST_F(Scrubbing, AllThatIsBeneathALostIndexIsMendedWithoutAnotherPass) {
  fill(1500);
  const auto files = rig.disk.files();
  const std::vector<std::string> paths = paths_with("group/history/");
  ASSERT_GT(blocks().size(), 100);  // More than the repair's queue takes.
  for (const std::string& path : paths) ASSERT_TRUE(rig.disk.remove(path));
  rig.restart();
  run_in_steps(10s);  // No peer answers.
  rig.run_with({&peer}, 120s);
  for (const std::string& path : paths) {
    ASSERT_TRUE(rig.disk.files().contains(path)) << path;
    EXPECT_EQ(rig.disk.files().at(path), files.at(path)) << path;
  }
  EXPECT_EQ(rig->usage().trouble, "");
}

TEST_F(Scrubbing, DamageThatFindsTheQueueFullIsNamedAgain) {
  fill(1500);
  const std::vector<FileRef> lost = blocks();
  ASSERT_GT(lost.size(), 100);
  for (const FileRef& block : lost) ASSERT_TRUE(rig.disk.remove(path_of(block)));
  rig.restart();
  run_in_steps(20s);  // No peer answers.
  rig.run_with({&peer}, 60s);
  const auto files = rig.disk.files();
  for (const FileRef& block : lost) EXPECT_TRUE(files.contains(path_of(block)));
}

TEST_F(Scrubbing, TheNextStartSeesDamageToTheVoteThatTheCacheHid) {
  fill(100);
  rig->save_vote({1, 2, 3});
  rig.run();
  rig.disk.damage_beneath_cache("group/vote", 9);
  rig.restart();
  ASSERT_FALSE(rig->damaged());
  for (int step = 0; step < 2000 && !rig.failure; ++step) rig.run(10ms);
  ASSERT_TRUE(std::exchange(rig.failure, std::nullopt));
  rig.restart();
  EXPECT_TRUE(rig->damaged());
}

TEST_F(Scrubbing, TheLogIsReadFromTheDisk) {
  fill(100);
  rig.restart();
  run_in_steps(10s);
  std::size_t reads = 0;
  for (const std::string& path : paths_with("group/log")) reads += rig.disk.reads_from_disk(path);
  EXPECT_GT(reads, 0);
}

TEST_F(Scrubbing, NewFilesDoNotWaitForTheNextPass) {
  fill(100);
  run_in_steps(10s);
  const std::vector<FileRef> old = blocks();
  const std::size_t reads_of_oldest = reads_of(old.front());
  fill(200);
  run_in_steps(10s);
  ASSERT_GT(blocks().size(), old.size());
  for (const FileRef& block : blocks()) EXPECT_GT(reads_of(block), 0);
  EXPECT_EQ(reads_of(old.front()), reads_of_oldest);
}

TEST(ScrubbingABusyGroup, SamplesNewBlocksAndLeavesTheRestToAPass) {
  HistoryShape shape;
  shape.log_bytes = 2 * (shape.block_bytes = 1 << 20);
  shape.scrub_rest = 1min;
  Rig rig({}, shape);
  Traffic traffic(1, DatasetKind::live);
  rig.configure(traffic.config);
  rig.run(5s);
  const Layout layout{field_of(ChannelType::blob, 1 << 20)};
  const Bytes values(size_of(layout), 7);
  for (std::uint64_t number = 1; number <= 30; ++number) {
    const Instant stamp = Traffic::start + number * 200ms;
    BatchContent content;
    Bytes own = values;
    store(own.data(), number);
    content.saved.push_back({{SensorId{1}, 1, number}, {stamp}, {}, 0, &layout, own});
    ASSERT_TRUE(rig->append(encode_batch(StreamId{1}, number, stamp, content)));
    rig.run();
    rig->deliver(StreamId{1}, number);
    rig->settle(stamp);
    rig.run(200ms);
  }
  const auto count_blocks = [&](bool read) {
    return std::ranges::count_if(rig.disk.files(), [&](const auto& file) {
      return file.first.starts_with("group/history/") &&
             (rig.disk.reads_from_disk(file.first) > 0) == read;
    });
  };
  EXPECT_GE(count_blocks(true), 2);
  EXPECT_GT(count_blocks(false), 2 * count_blocks(true));
  for (int step = 0; step < 900; ++step) rig.run(100ms);
  EXPECT_EQ(count_blocks(false), 0);
}

TEST_F(Scrubbing, APassGoesOnAcrossRestartsFromNewToOld) {
  fill(400);
  run_in_steps(20s);
  const std::vector<FileRef> all = blocks();
  std::vector<std::size_t> before;
  before.reserve(all.size());
  for (const FileRef& block : all) before.push_back(reads_of(block));
  const auto was_read = [&](std::size_t nth) { return reads_of(all[nth]) > before[nth]; };
  for (std::size_t run = 0; run < all.size() && !was_read(0); ++run) {
    rig.restart();
    run_in_steps(1200ms);
    if (run == 0) {
      ASSERT_TRUE(was_read(all.size() - 1) && !was_read(0));
    }
  }
  for (std::size_t nth = 0; nth < all.size(); ++nth) EXPECT_TRUE(was_read(nth)) << nth;
}

TEST_F(Scrubbing, ADamagedPlaceCostsOnlyAFreshPass) {
  fill(100);
  run_in_steps(10s);
  const std::size_t reads = reads_of(blocks().front());
  rig.disk.put("group/scrub", Bytes(40, 7));
  rig.restart();
  run_in_steps(10s);
  EXPECT_FALSE(rig.failure);
  EXPECT_GT(reads_of(blocks().front()), reads);
}

TEST_F(Scrubbing, EitherOrderHasEveryFileOnce) {
  fill(400);
  const Tree all = tree();
  for (const ScrubOrder order : {ScrubOrder::oldest_first, ScrubOrder::newest_first}) {
    std::vector<std::string> taken;
    for (const FileKind kind : file_kinds) {
      FilePosition position = order == ScrubOrder::oldest_first ? FilePosition{beginning_of_time}
                                                                : after_all_at(end_of_time);
      while (const std::optional<NextFile> next = next_file(all, kind, order, position)) {
        taken.push_back(path_of(next->file));
        position = next->position;
      }
    }
    std::ranges::sort(taken);
    EXPECT_EQ(taken, paths_with("group/history/"));
  }
}

}  // namespace
}  // namespace freezeframe::storage::scrubber_test
