// E7. A newcomer takes a base first, and its files afterwards.
#include "log/spans.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage {
namespace {

struct Newcomer : testing::Test {
  explicit Newcomer(std::size_t second_block_bytes = HistoryShape::tiny().block_bytes) {
    second.shape.block_bytes = second_block_bytes;
    second.restart();
    traffic.config.revisions_from = beginning_of_time;
    for (Rig* rig : {&first, &second, &newcomer}) rig->configure(traffic.config);
    newcomer->learn(traffic.config.settings, {first.node, second.node});
    traffic.grow(600);
    for (Rig* rig : {&first, &second}) {
      traffic.feed(*rig);
      rig->run(3s);
    }
  }

  void take_base() {
    newcomer->put_off_backfill(newcomer.now.steady + 1h);
    newcomer->copy_base(first.node, nullptr, true);
    newcomer.run_with({&first, &second}, 2s);
    ASSERT_EQ(newcomer->base(), first->base());
    ASSERT_FALSE(unfetched().empty());
    traffic.feed(newcomer);
  }

  void fetch_from(const std::vector<Rig*>& peers) {
    newcomer->put_off_backfill(long_ago);
    for (int seconds = 0; seconds < 120 && !unfetched().empty(); ++seconds)
      newcomer.run_with(peers, 1s);
    ASSERT_TRUE(unfetched().empty());
    EXPECT_FALSE(newcomer.failure);
    traffic.check_all(newcomer);
    EXPECT_EQ(traffic.expired, 0);
  }

  Spans unfetched() { return newcomer->keeping().unfetched; }

  Traffic traffic{1, DatasetKind::live};
  Rig first{NodeId{0}};
  Rig second{NodeId{1}};
  Rig newcomer{NodeId{2}};
};

TEST_F(Newcomer, CallsWhatItHasYetToFetchNeitherExpiredNorDamaged) {
  take_base();
  const Instant old = Traffic::start + 100ms;
  for (int start = 0; start < 2; ++start, newcomer.restart()) {
    EXPECT_TRUE(covers(unfetched(), {old, old}));
    EXPECT_EQ(newcomer.ask(PictureQuery{old}).error().code, ErrorCode::unavailable);
    EXPECT_EQ(newcomer->usage().trouble, "");
  }
}

TEST_F(Newcomer, FetchesFromNewToOldAndFromBothPeers) {
  take_base();
  newcomer->put_off_backfill(long_ago);
  std::set<NodeId> sources;
  std::set<Instant> ends;
  for (Instant last = end_of_time; !unfetched().empty();
       newcomer.run_with({&first, &second}, 2ms)) {
    const Instant end = unfetched().back().to;
    ASSERT_LE(end, std::exchange(last, end));
    ends.insert(end);
    if (end < newcomer->base()) {
      ASSERT_TRUE(newcomer.ask(PictureQuery{end + 1ns}));
    }
    newcomer.run(4ms * traffic.below(4));
    // Most requests come and go within `run_with`, but each answer is still to be sent.
    for (Rig* peer : {&first, &second}) {
      peer->run(2ms);
      for (const auto& [to, message] : peer->sent) {
        if (std::holds_alternative<FileChunk>(message)) sources.insert(peer->node);
      }
    }
  }
  EXPECT_EQ(sources.size(), 2);
  EXPECT_GT(ends.size(), 4);
  traffic.check_all(newcomer);
}

TEST_F(Newcomer, ThatItsLastFilesFillSaysSoAsSoonAsItHasThem) {
  take_base();
  std::uint64_t wanted = 0;
  for (const auto& [path, bytes] : newcomer.disk.files()) wanted += bytes.size();
  for (const auto& [path, bytes] : first.disk.files()) {
    if (path.starts_with("group/history/") && !newcomer.disk.files().contains(path))
      wanted += bytes.size();
  }
  newcomer.disk.set_capacity(wanted + newcomer.shape.reserve_bytes - 1000);
  newcomer->put_off_backfill(long_ago);
  for (int turns = 0; turns < 60'000 && !unfetched().empty(); ++turns)
    newcomer.run_with({&first, &second}, 2ms);
  ASSERT_TRUE(unfetched().empty());
  EXPECT_TRUE(newcomer->usage().full);
}

TEST_F(Newcomer, GoesOnAfterARestartFromAReplicaThatHasLeft) {
  take_base();
  newcomer.restart();
  traffic.feed(newcomer);
  newcomer->set_leavers({first.node});
  fetch_from({&first});
}

// E8. Its sources are gone, and its only peer has no files either.
struct StrandedNewcomer : Newcomer {
  StrandedNewcomer() {
    take_base();
    newcomer->learn(traffic.config.settings, {empty.node});
    newcomer->put_off_backfill(long_ago);
  }

  // The giver vouches for no more than `through`.
  void take_from(Rig& giver, Instant through) {
    for (int turns = 0; turns < 300 && !unfetched().empty(); ++turns) {
      newcomer.run_with({&empty, &giver}, 100ms);
      if (const std::optional<Spans> sought = newcomer->take_search()) {
        giver->offer_records(peer_of(newcomer.node), CopyNumber{1},
                             common(*sought, {{beginning_of_time, through}}));
      }
    }
    EXPECT_FALSE(newcomer.failure);
  }

  // It has all that the peers had, in other files.
  void fill(Rig& giver, std::size_t log_bytes) {
    giver.shape.log_bytes = log_bytes;
    giver.shape.block_bytes = giver.shape.block_bytes_max = giver.shape.block_bytes * 3 / 2;
    giver.restart();
    giver.configure(traffic.config);
    traffic.feed(giver);
    giver.run(3s);
  }
  void fill_the_log_of(Rig& giver) { fill(giver, 1 << 30); }

  static Result<DigestSum> digest(Rig& rig, Instant at) {
    return std::get<DigestSum>(TRY(rig.ask(DigestQuery{at})).body);
  }

  void expect_records_only_through(Instant through) {
    for (const Instant at : {Traffic::start + 50ms, through})
      EXPECT_EQ(digest(newcomer, at), digest(first, at).value());
    for (const Instant at : {through + 1ms, newcomer->base() - 1ms}) {
      const Result<DigestSum> later = digest(newcomer, at);
      ASSERT_FALSE(later);
      EXPECT_EQ(later.error().code, ErrorCode::unavailable);
    }
  }

  Rig empty{NodeId{3}};
  Rig former{NodeId{4}};
  const Instant middle = Traffic::start + 201ms;
};

TEST_F(StrandedNewcomer, TakesRecordsThatAreOnlyInALog) {
  fill_the_log_of(former);
  take_from(former, middle);
  expect_records_only_through(middle);
  newcomer.restart();
  traffic.feed(newcomer);
  expect_records_only_through(middle);
}

TEST_F(StrandedNewcomer, TakesNoRecordPastWhatABlocksOwnerVouchesFor) {
  fill(former, former.shape.log_bytes);
  ASSERT_GT(former->base(), middle);
  take_from(former, middle);
  expect_records_only_through(middle);
}

TEST_F(StrandedNewcomer, GetsTheRestFromTheNextNodeThatReturns) {
  fill_the_log_of(former);
  take_from(former, middle);
  take_from(second, end_of_time);
  ASSERT_TRUE(unfetched().empty());
  traffic.check_all(newcomer);
  EXPECT_EQ(traffic.expired, 0);
}

TEST_F(StrandedNewcomer, GetsTheRestFromAPeerThatHasAll) {
  fill_the_log_of(former);
  take_from(former, middle);
  newcomer->learn(traffic.config.settings, {first.node});
  fetch_from({&first});
}

// A peer may merge the files of its base away, or let them expire, within a second.
TEST_F(StrandedNewcomer, FetchesTheFilesOfANewBaseWithoutResting) {
  for (int turns = 0; turns < 5000 && !newcomer->take_search(); ++turns)
    newcomer.run_with({&empty}, 2ms);
  newcomer->learn(traffic.config.settings, {first.node});
  newcomer->copy_spans(first.node, {{beginning_of_time, Traffic::start}}, end_of_time, true);
  newcomer.run_with({&first}, 500ms);
  EXPECT_TRUE(digest(newcomer, newcomer->base() - 1ms));
}

// Its source had deleted the oldest records, which the other peer still has.
struct NewcomerWithAShorterBase : Newcomer {
  NewcomerWithAShorterBase() {
    Config brief = traffic.config;
    ++brief.settings.version;
    brief.settings.retention = first->settled() - Traffic::start - 100ms;
    first.configure(brief);
    for (int steps = 0; steps < 100 && first->horizon() <= Traffic::start; ++steps) {
      traffic.grow(2);
      for (Rig* rig : {&first, &second}) {
        traffic.feed(*rig);
        rig->run(100ms);
      }
    }
    traffic.config.settings.version = brief.settings.version + 1;
    for (Rig* rig : {&first, &second, &newcomer}) rig->configure(traffic.config);
    newcomer->learn(traffic.config.settings, {first.node, second.node});
  }
};

TEST_F(NewcomerWithAShorterBase, ListsTheOthersSpanBeforeItFetchesTheFiles) {
  ASSERT_GT(first->horizon(), Traffic::start);
  take_base();
  newcomer->copy_spans(second.node, {{beginning_of_time, first->horizon()}}, end_of_time, true);
  newcomer.run_with({&first, &second}, 2s);
  EXPECT_TRUE(newcomer->missing_of({Traffic::start, first->horizon()}, false).empty());
  const Result<QueryAnswer> oldest = newcomer.ask(DigestQuery{Traffic::start + 20ms});
  ASSERT_FALSE(oldest);
  EXPECT_EQ(oldest.error().code, ErrorCode::unavailable);
  fetch_from({&first, &second});
}

struct NewcomerWithUnlikePeers : Newcomer {
  NewcomerWithUnlikePeers() : Newcomer(HistoryShape::tiny().block_bytes * 3 / 2) {}
};

TEST_F(NewcomerWithUnlikePeers, TakesTheOthersFilesOnceItsSourceIsGone) {
  take_base();
  newcomer->learn(traffic.config.settings, {second.node});
  fetch_from({&second});
}

}  // namespace
}  // namespace freezeframe::storage
