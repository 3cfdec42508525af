// Damage never changes an answer, and is mended from peers.
#include "base/codec.h"
#include "history/timing.h"
#include "history/tree.h"
#include "log/twin_file.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage::damage_test {
namespace {

using Files = std::map<std::string, Bytes>;

class Damage : public testing::Test {
 protected:
  void fill(int milliseconds) {
    traffic.grow(milliseconds);
    for (Rig* each : {&rig, &peer}) {
      each->configure(traffic.config);
      traffic.feed(*each);
    }
  }

  static Files tree_of(const Rig& rig) {
    Files files = rig.disk.files();
    std::erase_if(files,
                  [](const auto& file) { return !file.first.starts_with("group/history/"); });
    return files;
  }

  Base stored_base() {
    const Bytes bytes = TwinFile({&rig.disk, "group"}, base_name).recover().value();
    return codec::Reader(bytes).next<Base>();
  }

  std::map<std::string, FileRef> refs_by_path() {
    Tree tree(tree_folder(), std::make_shared<Base>(stored_base()));
    const std::vector<FileRef> all = tree.list([](const FileRef&) { return true; }).value();
    std::map<std::string, FileRef> refs;
    for (const FileRef& ref : all) refs[tree_folder().path_of(file_name(ref.name))] = ref;
    return refs;
  }

  Folder tree_folder() { return {&rig.disk, "group/history"}; }

  // In place, so that a file which is open shows it.
  void flip(const std::string& path, std::size_t offset) {
    const std::shared_ptr<File> file = rig.disk.open(path).value();
    Bytes byte(1);
    ASSERT_TRUE(file->read(offset, byte));
    byte[0] ^= 0x10;
    ASSERT_TRUE(file->write(offset, byte));
  }

  Files only_here() {
    Files files = tree_of(rig);
    for (const auto& [path, bytes] : tree_of(peer)) files.erase(path);
    return files;
  }

  // Of a file that only this replica has. Returns the files that it had.
  Files lose_the_contents_of(bool (*is_hit)(const FileRef&)) {
    peer.shape.slice_records = 50;
    peer.restart();
    fill(100);
    Files files = only_here();
    const std::map<std::string, FileRef> refs = refs_by_path();
    std::erase_if(files, [&](const auto& file) { return !is_hit(refs.at(file.first)); });
    const Files before = tree_of(rig);
    EXPECT_FALSE(files.empty());
    if (!files.empty()) flip(files.begin()->first, files.begin()->second.size() - 1);
    rig.run_with({&peer}, 10s);
    traffic.check_all(rig);
    return before;
  }

  // Between them these read every byte of every file of the tree.
  std::vector<Query> thorough_queries() const {
    const Instant base = rig->base();
    return {RangeQuery{beginning_of_time, base}, LateQuery{{beginning_of_time, end_of_time}},
            SummaryQuery{beginning_of_time, base, 1}};
  }

  Traffic traffic{3, DatasetKind::live};
  Rig rig{NodeId{0}};
  Rig peer{NodeId{1}};
};

// Under a sanitizer this takes minutes, so the offsets are shared out among runs that go side by
// side.
constexpr std::size_t slices = 8;
class DamageInSlices : public Damage, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Offsets, DamageInSlices, testing::Range(std::size_t{0}, slices));

TEST_P(DamageInSlices, AtAnyOffsetOfTheTreeIsNoticedAndGivesNoAnswer) {
  fill(44);
  const Files files = tree_of(rig);
  ASSERT_GE(files.size(), 4);
  const std::vector<Query> queries = thorough_queries();
  std::vector<Bytes> right;
  right.reserve(queries.size());
  for (const Query& query : queries) right.push_back(serialize(rig.ask(query).value()));
  const std::map<std::string, FileRef> refs = refs_by_path();
  for (const auto& [path, whole] : files) {
    ASSERT_TRUE(TreeFile::check(tree_folder(), refs.at(path)));
    for (std::size_t offset = GetParam(); offset < whole.size(); offset += slices) {
      Bytes flipped = whole;
      flipped[offset] ^= 1 << offset % 8;
      for (const Bytes& bytes : {flipped, Bytes(whole.data(), whole.data() + offset)}) {
        rig.disk.put(path, bytes);
        // As the scrubber does, and as a copy does.
        ASSERT_FALSE(TreeFile::check(tree_folder(), refs.at(path))) << path << " at " << offset;
        ASSERT_FALSE(TreeFile::check(refs.at(path), bytes)) << path << " at " << offset;
        for (std::size_t i = 0; i < queries.size(); ++i) {
          const Result<QueryAnswer> answer = rig.ask(queries[i]);
          ASSERT_TRUE(answer ? serialize(*answer) == right[i]
                             : answer.error().code == ErrorCode::damaged)
              << path << " at " << offset;
        }
      }
    }
    rig.disk.put(path, whole);
  }
  EXPECT_NE(rig->usage().trouble, "");
  EXPECT_FALSE(rig.failure);
}

TEST_F(Damage, ReplicasWriteTheSameFilesHoweverTheBatchesArrive) {
  rig.configure(traffic.config);
  for (int round = 0; round < 100; ++round, rig.restart()) {
    traffic.grow(3);
    traffic.feed(rig);
  }
  fill(0);
  EXPECT_GT(tree_of(rig).size(), 50);
  EXPECT_EQ(tree_of(rig), tree_of(peer));
}

TEST_F(Damage, FoundByAReadIsRepairedFromAPeer) {
  fill(100);
  const Files files = tree_of(rig);
  for (const auto& [path, bytes] : files) ASSERT_TRUE(rig.disk.remove(path));
  EXPECT_EQ(rig.ask(PictureQuery{Traffic::start + 5ms}).error().code, ErrorCode::damaged);
  for (int level = 0; level < 5 && !rig.ask(PictureQuery{Traffic::start + 5ms}); ++level) {
    rig.run_with({&peer}, 100ms);
  }
  EXPECT_TRUE(rig.ask(PictureQuery{Traffic::start + 5ms}));
}

TEST_F(Damage, ThatNobodyReadsIsFoundByTheScrubber) {
  fill(100);
  const Files files = tree_of(rig);
  for (const auto& [path, bytes] : files) flip(path, traffic.below(bytes.size()));
  rig.run_with({&peer}, 20s);
  EXPECT_EQ(tree_of(rig), files);
  EXPECT_EQ(rig->usage().trouble, "");
  traffic.check_all(rig);
}

TEST_F(Damage, InAnIndexThatNoPeerHasIsRepairedFromItsChildren) {
  const Files before = lose_the_contents_of([](const FileRef& ref) { return ref.level > 0; });
  EXPECT_EQ(tree_of(rig), before);
}

TEST_F(Damage, InABlockWithRejectionsThatNoPeerHasIsRepairedByTakingAPeersBase) {
  lose_the_contents_of(
      [](const FileRef& ref) { return ref.level == 0 && ref.rejected != TimeSpan(); });
  EXPECT_EQ(tree_of(rig), tree_of(peer));
}

TEST_F(Damage, ThatOnlyAPeersWholeBaseCouldRepairFillsNoDisk) {
  peer.shape.slice_records = 50;
  peer.restart();
  fill(300);
  const std::uint64_t room = 3 * rig.shape.reserve_bytes;
  constexpr std::uint64_t capacity = std::uint64_t{1} << 40;
  for (const auto& [path, ref] : refs_by_path()) {
    if (ref.level == 0 && ref.rejected != TimeSpan()) flip(path, 0);
  }
  rig.disk.set_capacity(capacity - *rig.disk.free_bytes() + room);
  for (int step = 0; step < 20; ++step) {
    rig.run_with({&peer}, 500ms);
    ASSERT_NE(rig->room(), Store::Room::none);
  }
  rig.run(5s);
  EXPECT_NE(rig->usage().trouble, "");
  EXPECT_EQ(*rig.disk.free_bytes() + rig.disk.files()["group/scrub"].size(), room);
}

// The peer's files are cut elsewhere, and there is no room for them all.
struct OtherCuts : Damage {
  OtherCuts() {
    traffic.config.revisions_from = beginning_of_time;
    peer.shape.block_bytes = peer.shape.block_bytes_max = 5 << 10;
    peer.shape.late_file_weight = 100;
    peer.restart();
    fill(300);
    std::uint64_t half = 0;
    for (const auto& [path, ref] : refs_by_path()) half += ref.size / 2;
    rig.disk.set_capacity((std::uint64_t{1} << 40) - *rig.disk.free_bytes() + half);
  }
};

TEST_F(OtherCuts, ARepairOfTheLateLogCopiesNoOldBlock) {
  const std::map<std::string, FileRef> refs = refs_by_path();
  for (const auto& [path, bytes] : tree_of(rig)) {
    if (!refs.contains(path)) flip(path, 0);
  }
  ASSERT_FALSE(rig.ask(LateQuery{{beginning_of_time, end_of_time}}));
  rig.run_with({&peer}, 10s);
  EXPECT_EQ(rig->usage().trouble, "");
  traffic.check_all(rig);
}

// The second damage comes so many steps into the repair of the first, as the peer goes on writing.
struct MoreDamage : OtherCuts, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AtStep, MoreDamage, testing::Values(7, 11, 12, 13));

TEST_P(MoreDamage, InMidRepairLeavesNoFileOut) {
  rig.disk.set_capacity(std::uint64_t{1} << 40);
  const std::map<std::string, FileRef> refs = refs_by_path();
  const auto block = std::ranges::find_if(refs, [&](const auto& each) {
    return each.second.level == 0 && !tree_of(peer).contains(each.first);
  });
  traffic.grow(100);
  traffic.feed(peer);
  for (const auto& [path, bytes] : tree_of(rig)) {
    if (!refs.contains(path)) flip(path, 0);
  }
  ASSERT_FALSE(rig.ask(LateQuery{{beginning_of_time, end_of_time}}));
  rig.loses_message = [count = 0]() mutable { return ++count % 11 == 0; };
  for (int step = 0; step < 3000 && (step < 80 || !rig->usage().trouble.empty()); ++step) {
    if (step == GetParam()) {
      ASSERT_NE(rig->usage().trouble, "") << "the first repair is already over";
      flip(block->first, 0);
      std::ignore = rig.ask(RangeQuery{block->second.from, block->second.to});
    }
    if (step < 80) traffic.grow(8);
    traffic.feed(peer);
    rig.run_with({&peer}, 300ms);
  }
  ASSERT_EQ(rig->usage().trouble, "");
  for (const auto& [path, ref] : refs_by_path())
    EXPECT_TRUE(TreeFile::check(tree_folder(), ref)) << path;
  traffic.feed(rig);
  traffic.check_all(rig);
}

TEST_F(OtherCuts, AReplicaThatWasAwayCopiesOnlyWhatItMissed) {
  traffic.grow(50);
  traffic.feed(peer);
  rig->copy_base(peer.node);
  rig.run_with({&peer}, 5s);
  ASSERT_EQ(rig->base(), peer->base());
  traffic.feed(rig);
  rig.restart();
  traffic.feed(rig);
  traffic.check_all(rig);
}

TEST_F(Damage, InFilesThatNoPeerHasIsMendedFromItsRecords) {
  traffic.config.revisions_from = beginning_of_time;
  peer.shape.block_bytes = peer.shape.block_bytes_max = 5 << 10;
  peer.restart();
  fill(100);
  const Files own = only_here();
  ASSERT_TRUE(std::ranges::any_of(refs_by_path(), [&](const auto& each) {
    return each.second.level == 0 && own.contains(each.first);
  }));
  for (const auto& [path, ref] : refs_by_path()) flip(path, 0);
  rig.run_with({&peer}, 20s);
  EXPECT_EQ(rig->usage().trouble, "");
  EXPECT_EQ(tree_of(rig).size(), refs_by_path().size() + stored_base().late.files.size());
  for (const auto& [path, ref] : refs_by_path()) EXPECT_TRUE(TreeFile::check(tree_folder(), ref));
  traffic.check_all(rig);
}

TEST_F(Damage, IsRepairedSoonAfterABusyPeerSendsTheFile) {
  fill(100);
  const Files files = tree_of(rig);
  const std::string path = files.begin()->first;
  flip(path, 0);
  ASSERT_TRUE(peer.disk.remove(path));
  rig.run_with({&peer}, 20s);
  peer.disk.put(path, files.at(path));
  rig.run_with({&peer}, 3s);
  EXPECT_EQ(rig->usage().trouble, "");
}

TEST_F(Damage, ThatAPeersBaseSharesStaysNamed) {
  fill(100);
  // An index would simply be made again.
  std::map<std::string, FileRef> blocks = refs_by_path();
  std::erase_if(blocks, [](const auto& file) { return file.second.level > 0; });
  const std::string path = blocks.begin()->first;
  flip(path, 0);
  ASSERT_TRUE(peer.disk.remove(path));
  rig.run_with({&peer}, 10s);
  for (int look = 0; look < 20; ++look, rig.run_with({&peer}, 100ms))
    ASSERT_NE(rig->usage().trouble.find(path), std::string::npos);
}

TEST_F(Damage, IsNotCopied) {
  fill(100);
  flip(tree_of(rig).begin()->first, 0);
  Rig empty(NodeId{2});
  empty->copy_base(rig.node);
  empty.run_with({&rig}, 5s);
  EXPECT_FALSE(empty->copying());
  EXPECT_EQ(empty->base(), beginning_of_time);
  empty->copy_base(peer.node);
  empty.run_with({&peer}, 5s);
  EXPECT_EQ(tree_of(empty), tree_of(peer));
}

// A copy that ends after its pin must start again, and would then always ask in the rest.
TEST_F(Damage, NoBaseIsOfferedInTheRestBetweenTwoPins) {
  fill(10);
  const auto is_offered = [&] {
    rig.sent.clear();
    rig->on_message(peer_of(peer.node), AskChunk{1, current_base}, rig.now);
    rig.run();
    return !rig.sent.empty();
  };
  EXPECT_TRUE(is_offered());
  rig.run(timing::pin_time + timing::pin_rest / 2);
  EXPECT_FALSE(is_offered());
  rig.run(timing::pin_rest);
  EXPECT_TRUE(is_offered());
}

struct Spread {
  std::size_t apart = 0;  // The damaged bytes of a file.
  bool in_tables = false;
  int milliseconds = 100;  // Enough that three files matter.
};
class SpreadDamage : public Damage, public testing::WithParamInterface<Spread> {};
constexpr std::size_t one_byte_only = 1 << 30;
INSTANTIATE_TEST_SUITE_P(Bytes, SpreadDamage,
                         testing::Values(Spread{500, true}, Spread{one_byte_only, true},
                                         Spread{500}, Spread{one_byte_only, false, 110}));

TEST_P(SpreadDamage, InAnyFileOfTheLogOrInTheBaseIsMadeGoodAfterAStart) {
  traffic.in_tables = GetParam().in_tables;
  fill(GetParam().milliseconds);
  rig->save_vote({1});
  rig.run();
  // Damage to the last write would look like a torn one, so that write is kept in a file apart.
  rig.restart();
  rig->skip_to(StreamId{9}, {1});
  rig.run();
  const Files files = rig.disk.files();
  int losses = 0;
  for (const auto& [path, bytes] : files) {
    if (path.starts_with("group/history/")) continue;
    Rig hurt(NodeId{2});
    hurt.stop();
    for (const auto& [other, same] : files) hurt.disk.put(other, same);
    Bytes flipped = bytes;
    for (std::size_t offset = 20; offset < bytes.size(); offset += GetParam().apart)
      flipped[offset] ^= 1;
    hurt.disk.put(path, flipped);
    if (path == "group/base" && GetParam().apart != one_byte_only)
      hurt.disk.put("group/base.twin", flipped);
    hurt.restart();
    hurt.configure(traffic.config);
    const auto state = [](const Rig& of) {
      return std::tuple(of->vote(), of->base(), of->held(StreamId{1}), of->held(StreamId{2}));
    };
    EXPECT_TRUE(hurt->damaged() || state(hurt) == state(rig)) << path;
    if (path.starts_with("group/base") && GetParam().apart == one_byte_only) {
      EXPECT_TRUE(!hurt->damaged() && state(hurt) == state(rig)) << path;
    }
    losses += state(hurt) == state(rig) ? 0 : 1;
    hurt->copy_base(peer.node);
    hurt.run_with({&peer}, 200ms);
    traffic.feed(hurt);
    hurt.restart();
    traffic.feed(hurt);
    traffic.check_all(hurt, 3);
  }
  EXPECT_GE(losses, 3);
}

TEST_F(Damage, InTheLogWhileRunningStopsTheStore) {
  fill(10);
  flip("group/log-000000", 40);
  rig.run(2s);
  ASSERT_TRUE(rig.failure);
  EXPECT_EQ(rig.failure->message,
            "group/log-000000, the entry at byte 0: its checksum does not match");
}

// A change here is a change of the files. Old ones must still open, so add one to old_data/; and
// the version must rise, unless earlier programs can read the new ones.
TEST_F(Damage, TheLastBatchOfAnIdleArchiveIsNoTornWrite) {
  Traffic archive(3, DatasetKind::archive);
  archive.grow(3);
  rig.configure(archive.config);
  archive.feed(rig);
  rig.run(2 * timing::slow_tick);
  const Batch& last = archive.streams.back().back();
  ASSERT_EQ(rig->held(last.stream).count, last.number);

  std::size_t flips = 0;
  for (const auto& [path, bytes] : rig.disk.files()) {
    for (auto frame = next_frame(bytes, 0); frame;
         frame = next_frame(bytes, frame->offset + frame->size)) {
      const auto* entry = std::get_if<BatchEntry>(&*frame->entry);
      if (entry == nullptr || entry->batch.checksum != last.checksum) continue;
      flip(path, frame->offset + frame->size - 1);
      ++flips;
    }
  }
  ASSERT_EQ(flips, 1);
  rig.restart();
  EXPECT_TRUE(rig->damaged());
}

TEST_F(Damage, FilesOfTheSecondFormatWaitForTheLevelAndAreAlikeOnPeers) {
  const auto versions = [&](bool of_indexes) {
    std::set<int> found;
    for (const auto& [path, ref] : refs_by_path()) {
      if (ref.has_children() == of_indexes)
        found.insert(TreeFile::open(tree_folder(), ref).value().contents().version);
    }
    return found;
  };
  fill(200);
  EXPECT_EQ(versions(false), std::set{1});
  EXPECT_EQ(versions(true), std::set{1});
  traffic.config.level = FeatureLevel::release_0_9;
  fill(200);
  EXPECT_EQ(versions(false), (std::set{1, 2}));
  EXPECT_EQ(versions(true), (std::set{1, 2}));
  EXPECT_EQ(tree_of(rig), tree_of(peer));
  traffic.check_all(rig);
}

TEST_F(Damage, TheFilesHaveTheirGoldenBytes) {
  traffic.in_tables = true;
  fill(100);
  // A base has only gained fields at its end, so the sum starts from that of the first release.
  Bytes first_base = serialize(Base());
  first_base.resize(first_base.size() - serialize(LateFiles()).size() -
                    serialize(std::optional<Ages>()).size() - serialize(KeyRuns()).size() -
                    serialize(ExpiredCounts()).size() -
                    serialize(std::vector<EarlyLapse>()).size() -
                    serialize(std::vector<KeySpan>()).size() - serialize(TieredFiles()).size() -
                    serialize(Rollups()).size() - serialize(Base().loose).size());
  // So have its sensor tails, which follow its checkpoint: one list.
  const std::size_t tails_at = sizeof(std::uint32_t) + serialize(CheckpointEntry()).size();
  const auto tails_size = load<std::uint32_t>(&first_base[tails_at]);
  store(&first_base[tails_at], static_cast<std::uint32_t>(tails_size - sizeof(std::uint32_t)));
  const auto last_list = first_base.begin() + static_cast<std::ptrdiff_t>(tails_at + tails_size);
  first_base.erase(last_list, last_list + sizeof(std::uint32_t));
  store(first_base.data(), static_cast<std::uint32_t>(first_base.size() - sizeof(std::uint32_t)));
  std::uint64_t sum = checksum(wrap(first_base));
  for (const auto& [path, bytes] : tree_of(rig)) sum = checksum(bytes, sum);
  EXPECT_EQ(sum, 1245185658096123701U);
  const auto digest = std::get<DigestSum>(rig.ask(DigestQuery{Traffic::start + 50ms})->body);
  EXPECT_EQ(digest.low, 7957433480148055075U);
}

TEST_F(Damage, TheFilesOfTheSecondFormatHaveTheirGoldenBytes) {
  traffic.in_tables = true;
  traffic.config.level = FeatureLevel::release_0_9;
  fill(100);
  std::uint64_t sum = 0;
  for (const auto& [path, ref] : refs_by_path()) {
    ASSERT_EQ(TreeFile::open(tree_folder(), ref)->contents().version, raw(BlockFormat::second));
    sum = checksum(rig.disk.files().at(path), sum);
  }
  EXPECT_EQ(sum, 11727519138123002474U);
}

}  // namespace
}  // namespace freezeframe::storage::damage_test
