// What keeps a replica's work from growing with its history: the late log's indexes, and the sweep
// that lists no folder.
#include <set>

#include "history/late/late_index.h"
#include "log/twin_file.h"
#include "unit/history/rig.h"

namespace freezeframe::storage::growth_test {
namespace {

constexpr Instant start{Duration{1'800'000'000'000'000'000}};
constexpr StreamId stream{1};
constexpr Duration period = 20ms;

class Replica : public Rig {
 public:
  Replica(std::uint16_t id, FeatureLevel level) : Rig(NodeId{id}) {
    shape.late_file_weight = 16;
    shape.log_bytes = shape.block_bytes = shape.block_bytes_max = 2 << 10;
    config.level = level;
    start_again();
  }

  void start_again() {
    restart();
    configure(config);
    (*this)->settle(end(), end());
  }

  Instant end() const { return start + period * static_cast<std::int64_t>(batches); }

  // Each batch has a record on time and three late ones. One of those may be an old one again.
  void take_batch() {
    const std::uint64_t number = ++batches;
    Bytes value(8);
    store(value.data(), number * 0x9E3779B97F4A7C15);
    BatchContent content{.reasons = {Verdict::late, Verdict::late, Verdict::conflict}};
    content.saved.push_back({{SensorId{0}, 1, number}, {end()}, {}, 0, &layout_, value});
    const std::uint64_t repeated = repeats && number % 9 == 0 ? number / 9 : number;
    for (const Key key : {Key{SensorId{1}, 1, repeated}, Key{SensorId(2 + number / 200), 1, number},
                          Key{SensorId{0}, 1, number}}) {
      content.rejected.push_back({key, {end() - 70ms}, {}, 0, &layout_, value});
    }
    last_ = encode_batch(stream, number, end(), content);
    offer_last_batch();
  }

  void offer_last_batch() {
    if ((*this)->appended(stream).count < batches) (void)(*this)->append(last_);
    run();
    if (failure) return;
    (*this)->settle(end(), end());
    run(period);
  }

  void take_batches(int count) {
    for (; count > 0; --count) take_batch();
  }

  Tree tree() {
    const Bytes saved = TwinFile({&disk, "group"}, base_name).recover().value();
    return {files(), std::make_shared<Base>(codec::Reader(saved).next<Base>())};
  }
  Folder files() { return {&disk, "group/history"}; }

  std::vector<FileRef> late_files() {
    Tree all = tree();
    return all.list(all.base().late.refs(), [](const FileRef&) { return true; }).value();
  }

  void expect_only_its_files() {
    Tree all = tree();
    std::set<std::string> listed;
    const auto is_kept = [&](const FileRef& file) { return all.base().keeps(file); };
    const std::vector<FileRef> kept = all.list(all.base().all_roots(), is_kept).value();
    for (const FileRef& file : kept) {
      listed.insert(file_name(file.name));
      EXPECT_TRUE(TreeFile::check(files(), file));
    }
    const std::vector<std::string> names = disk.list(files().path).value();
    EXPECT_EQ(std::set(names.begin(), names.end()), listed);
  }

  void expect_answers_of(Replica& truth, Instant from = start) {
    const auto expect_same = [&](const Query& query) {
      const Result<QueryAnswer> answer = ask(query);
      ASSERT_TRUE(answer) << answer.error().message;
      ASSERT_EQ(serialize(answer->body), serialize(truth.ask(query).value().body));
    };
    for (Instant at = from; at < end() - 1s && !testing::Test::HasFailure(); at += 7 * period) {
      expect_same(PictureQuery{.at = at, .revision = end() - 1ns});
      expect_same(PictureQuery{.at = at, .revision = at + 2 * period});
      expect_same(SummaryQuery{.from = at, .to = at + 1s, .revision = end() - 1ns});
      expect_same(LateQuery{{at, at + 1s}});
    }
  }

  Config config{.roster{NodeId{0}, NodeId{1}}, .revisions_from = beginning_of_time};
  std::uint64_t batches = 0;
  bool repeats = true;

 private:
  const Layout layout_{field_of(ChannelType::int64)};
  Batch last_;
};

struct Growth : testing::Test {
  void live(int batches) {
    for (Replica* each : {&rig, &peer, &unindexed}) each->take_batches(batches);
  }

  void spoil(const FileRef& file) {
    const std::string path = rig.files().path_of(file_name(file.name));
    ASSERT_TRUE(rig.disk.open(path).value()->write(1, Bytes{0xAB, 0xCD, 0xEF}));
  }

  void mend_each_level() {
    for (std::uint8_t level = 0; level < 3; ++level) {
      const std::vector<FileRef> files = rig.late_files();
      const auto file = std::ranges::find(files, level, &FileRef::level);
      ASSERT_NE(file, files.end());
      spoil(*file);
      rig.start_again();
      rig.run_with({&peer}, 1min);
      EXPECT_EQ(rig->usage().trouble, "");
      rig.expect_answers_of(unindexed);
      rig.expect_only_its_files();
      live(60);
    }
  }

  Replica rig{0, own_level};
  Replica peer{1, own_level};
  Replica unindexed{2, FeatureLevel::release_0_9};
};

TEST_F(Growth, TheBaseListsFewLateFilesOnceTheLevelAllows) {
  live(700);
  EXPECT_GT(rig.late_files().size(), 100U);
  EXPECT_LT(rig.tree().base().late.files.size(), 40U);
  EXPECT_TRUE(std::ranges::none_of(unindexed.late_files(), &FileRef::has_children));
  rig.start_again();
  rig.expect_answers_of(unindexed);
  rig.expect_only_its_files();

  unindexed.config.level = own_level;
  unindexed.start_again();
  live(200);
  EXPECT_LT(unindexed.tree().base().late.files.size(), 40U);
  unindexed.expect_answers_of(rig);
}

TEST_F(Growth, FilesBeneathAnIndexExpire) {
  for (Replica* each : {&rig, &peer, &unindexed}) each->repeats = false;
  for (Replica* each : {&rig, &unindexed}) {
    each->config.settings = {.version = 1, .retention = 8s};
    each->start_again();
  }
  live(900);
  ASSERT_GT(rig->horizon(), start + 8s);
  EXPECT_TRUE(std::ranges::any_of(rig.late_files(), &FileRef::has_children));
  EXPECT_LT(3 * rig.late_files().size(), 2 * peer.late_files().size());
  rig.expect_answers_of(unindexed, rig->horizon() + 1s);
  rig.expect_only_its_files();
}

TEST_F(Growth, ACopyHasAllThatIsBeneathTheIndexes) {
  rig.take_batches(200);
  peer.take_batches(600);
  unindexed.take_batches(600);
  rig->copy_base(peer.node);
  rig.run_with({&peer}, 20s);
  ASSERT_EQ(rig->base(), peer->base());
  rig.batches = (rig->base() - start) / period;
  rig.take_batches(static_cast<int>(peer.batches - rig.batches));
  rig.expect_answers_of(unindexed);
  rig.expect_only_its_files();
}

TEST_F(Growth, APeerWithTheSameFilesMendsAnyOfThem) {
  live(500);
  mend_each_level();
}

TEST_F(Growth, APeerWithOtherFilesMendsThemFromItsEntries) {
  peer.shape.late_file_weight *= 3;
  peer.start_again();
  live(500);
  mend_each_level();
}

TEST_F(Growth, AMergeWritesBlocksOfTheSecondFormat) {
  peer.shape.block_bytes = peer.shape.block_bytes_max = 3 << 10;
  peer.start_again();
  live(200);
  const auto blocks = [&] {
    std::vector<FileRef> files = rig.tree().list([](const FileRef&) { return true; }).value();
    std::erase_if(files, [](const FileRef& file) { return file.has_children(); });
    return files;
  };
  const FileRef spoilt = blocks().at(3);
  ASSERT_FALSE(TreeFile::check(peer.files(), spoilt)) << "so it cannot simply be fetched";
  spoil(spoilt);
  rig.run_with({&peer}, 1min);
  for (const FileRef& block : blocks()) {
    ASSERT_TRUE(TreeFile::check(rig.files(), block));
    EXPECT_EQ(TreeFile::open(rig.files(), block)->contents().version, raw(BlockFormat::second));
  }
}

TEST_F(Growth, ALossOfPowerAtAnyWriteLeavesNoGarbage) {
  rig.repeats = unindexed.repeats = false;
  rig.config.settings = {.version = 1, .retention = 6s};
  for (std::uint64_t changes = 0; changes < 150 && !HasFailure(); ++changes) {
    rig.disk.fail_after(changes);
    while (!rig.failure) rig.take_batch();
    rig.stop();
    rig.disk.heal();
    changes % 2 == 0 ? rig.disk.lose_power() : rig.disk.reboot();
    rig.restart();
    rig.configure(rig.config);
    rig.offer_last_batch();
    rig.take_batches(12);
    if (rig->base() > start) rig.expect_only_its_files();
  }
  EXPECT_GT(rig->horizon(), start);
}

TEST_F(Growth, AStartDoesNotLookAtEveryFile) {
  rig.take_batches(100);
  rig.shape.scrub_rest = 24h;
  const std::string unknown = rig.files().path_of(file_name({}));
  rig.disk.put(unknown, {1});
  rig.start_again();
  rig.take_batches(30);
  EXPECT_TRUE(rig.disk.open(unknown)) << "only a listing could have found it";
}

}  // namespace
}  // namespace freezeframe::storage::growth_test
