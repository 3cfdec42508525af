// Summaries that outlive their records.
#include <gmock/gmock.h>

#include "history/upkeep/rolled_up_keys.h"
#include "history/upkeep/rollup_file.h"
#include "history/upkeep/rollup_writer.h"
#include "log/twin_file.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage::rollup_test {
namespace {

constexpr Instant start = Traffic::start;
constexpr Duration every = 100us;

// All that a reader could show of it.
std::vector<std::string> lines_of(const SummaryQuery& query, const QueryAnswer& answer) {
  std::vector<std::string> lines;
  for (const SensorSummary& summary : std::get<SummaryAnswer>(answer.body).sensors) {
    const std::vector<PickedChannel>& picks = run_for(query.channels, summary.sensor).picks;
    for (std::size_t i = 0; i < summary.cells.size(); ++i) {
      const Aggregate& cell = summary.cells[i];
      const std::size_t row = i / summary.layout.size();
      const IntegerBounds integers =
          summary.integers.empty() ? IntegerBounds() : summary.integers[i];
      lines.push_back(fmt::format("{} {} {} {} {} {} {} {} {}", raw(summary.sensor),
                                  summary.windows[row], summary.bad[row], cell.count, cell.min,
                                  picks.empty() ? cell.mean() : cell.mean_angle(picks[0].angle),
                                  cell.max, integers.min, integers.max));
    }
  }
  return lines;
}

Folder folder_of(Rig& rig) { return {&rig.disk, "group"}; }

Base base_of(Rig& rig) {
  const Bytes bytes = TwinFile(folder_of(rig), base_name).recover().value();
  return codec::Reader(bytes).next<Base>();
}

Rollups rollups_of(Rig& rig) { return base_of(rig).rollups; }

void flip_first_byte(Rig& rig, const FileRef& file) {
  const std::string path = folder_of(rig).path_of("history/" + file_name(file.name));
  Bytes bytes = rig.disk.files().at(path);
  bytes.front() ^= 0x10;
  rig.disk.put(path, bytes);
}

class Rollup : public testing::TestWithParam<std::uint64_t> {
 protected:
  Rollup() {
    keeper.configure(traffic.config);
    settings.retention = 20ms;
    settings.rollup = every;
    rig.configure(traffic.config);
  }

  void live(int rounds, const std::vector<Rig*>& others = {}) {
    for (; rounds > 0; --rounds) {
      traffic.grow(10);
      traffic.feed(keeper);
      for (Rig* each : others) traffic.feed(*each);
      traffic.feed(rig);
      rig.run(40ms);
    }
  }

  void expect_same(Rig& asked, const SummaryQuery& query) {
    const Result<QueryAnswer> answer = asked.ask(query);
    ASSERT_TRUE(answer) << answer.error().message;
    EXPECT_EQ(lines_of(query, *answer), lines_of(query, keeper.ask(query).value()));
  }

  void expect_same(Rig& asked) {
    ASSERT_GT(asked->horizon(), start + 100ms);
    for (int round = 0; round < 40; ++round) {
      const std::int64_t steps = (traffic.frontier() - start) / every;
      const std::int64_t first = traffic.below(steps - 9);
      const auto points = static_cast<std::uint32_t>(1 + traffic.below(9));
      const std::int64_t last = first + points * (1 + traffic.below((steps - first) / points));
      expect_same(asked, {start + first * every, start + last * every, points});
    }
  }

  bool has_expired(const Query& query) {
    const Result<QueryAnswer> answer = rig.ask(query);
    return !answer && answer.error().code == ErrorCode::expired;
  }

  void reconfigure() {
    ++settings.version;
    rig.configure(traffic.config);
  }

  Traffic traffic{GetParam(), DatasetKind::live};
  Settings& settings = traffic.config.settings;
  Rig rig{NodeId{0}};
  Rig keeper{NodeId{2}};  // Of all the records.
};

TEST_P(Rollup, GivesWhatTheRecordsGaveThroughLossesOfPower) {
  for (int round = 0; round < 15; ++round) {
    live(2);
    traffic.grow(5);
    traffic.append_to(rig);
    for (auto steps = traffic.below(30); steps > 0; --steps) {
      traffic.settle(rig);
      rig.now.steady += 20ms;
      rig.turn();
      rig.workers.step(steps % 2 == 0 ? Lane::log : Lane::upkeep);
    }
    rig.stop();
    rig.disk.lose_power(traffic.below(INT64_MAX));
    rig.restart();
  }
  live(2);
  expect_same(rig);
  EXPECT_TRUE(rollups_of(rig).roots.front().has_children());
  EXPECT_TRUE(has_expired(SummaryQuery{start - 1ns, start + 50ms - 1ns, 500}));
  EXPECT_TRUE(has_expired(RangeQuery{start, start + 50ms}));
}

TEST_P(Rollup, IsCopiedToANewcomerAndMendedFromAPeer) {
  live(30);
  Rig newcomer(NodeId{1});
  newcomer.configure(traffic.config);
  newcomer->copy_base(rig.node);
  newcomer.run_with({&rig}, 20s);
  traffic.feed(newcomer);
  expect_same(newcomer);

  const FileRef lost = rollups_of(newcomer).roots.front();
  const std::string path = folder_of(newcomer).path_of("history/" + file_name(lost.name));
  newcomer.stop();
  ASSERT_TRUE(newcomer.disk.remove(path));
  newcomer.restart();
  newcomer.run_with({&rig}, 30s);
  EXPECT_TRUE(newcomer.disk.open(path));
  traffic.feed(newcomer);
  expect_same(newcomer);
}

TEST_P(Rollup, HasTheSameFilesOnAReplicaThatCutsItsBlocksElsewhere) {
  Rig other(NodeId{1});
  other.shape.block_bytes /= 3;
  other.restart();
  other.configure(traffic.config);
  for (int round = 0; round < 40; ++round, other.run(70ms)) live(1, {&other});
  EXPECT_EQ(rollups_of(other).roots.at(0).name, rollups_of(rig).roots.at(0).name);
}

TEST_P(Rollup, KeepsItsOwnStepAndGoesByItsOwnRetention) {
  live(20);
  settings.rollup = 10 * every;
  reconfigure();
  live(20);
  expect_same(rig, {start + 10ms + every, start + 300ms});
  settings.rollup_retention = 200ms;
  reconfigure();
  live(5);
  EXPECT_TRUE(has_expired(SummaryQuery{start, start + 300ms}));
  const Instant recent = round_down(traffic.frontier() - 150ms, 10 * every);
  ASSERT_TRUE(has_expired(PictureQuery{recent}));
  expect_same(rig, {recent, recent + 140ms, 7});
  settings.rollup.reset();
  reconfigure();
  live(1);
  EXPECT_TRUE(rollups_of(rig).roots.empty());
  EXPECT_EQ(rollups_of(rig).bytes, 0);
}

TEST_P(Rollup, GetsAFinerStepFromTheInstantThatIsAnnounced) {
  settings.retention = 300ms;
  settings.rollup = 2ms;  // A leaf has 120 ms.
  reconfigure();
  while (traffic.frontier() < start + 580ms) live(1);
  const Instant due = round_up(traffic.frontier() - 300ms, every);
  ASSERT_GT(rig->horizon(), start);
  traffic.config.former_rollups = {{due, 2ms}};
  settings.rollup = every;
  reconfigure();
  live(50);
  const Instant from = ends_of_former_steps(traffic.config.former_rollups).back().due_through;
  EXPECT_GE(from, due);
  EXPECT_LT(from, due + 120ms);
  ASSERT_GT(rig->horizon(), from + 100ms);
  expect_same(rig, {start, start + 400ms, 2});
  expect_same(rig, {from, from + 100ms, 1000});
}

TEST_P(Rollup, StaysWhileItIsHeldThoughLaterOnesExpire) {
  settings.rollup_retention = 100ms;
  settings.rollup_holds = {{start + 20ms, start + 150ms}};
  reconfigure();
  live(40);
  const SummaryQuery held{start + 20ms, start + 150ms, 13};
  expect_same(rig, held);
  EXPECT_TRUE(has_expired(SummaryQuery{start + 200ms, start + 210ms}));
  const std::uint64_t bytes = rollups_of(rig).bytes;
  settings.rollup_holds.clear();
  reconfigure();
  rig.run(1s);
  EXPECT_TRUE(has_expired(held));
  EXPECT_LT(rollups_of(rig).bytes, bytes);
}

TEST_P(Rollup, ThatIsHeldIsNotLeftOutByABackupOfAnEarlierRelease) {
  const auto gets_the_base = [&](bool knows) {
    rig.sent.clear();
    const AskChunk ask{
        .needs_no_batches = true, .ref = serialize(FileRef()), .knows_held_rollups = knows};
    rig->on_message(client_peer(1), ask, rig.now);
    rig.run();
    return !std::get<FileChunk>(rig.sent.at(0).second).bytes.empty();
  };
  settings.rollup_retention = 100ms;
  settings.rollup_holds = {{start + 20ms, start + 150ms}};
  reconfigure();
  live(5);
  EXPECT_FALSE(gets_the_base(false));
  live(35);
  EXPECT_FALSE(gets_the_base(false));
  EXPECT_TRUE(gets_the_base(true));
}

TEST_P(Rollup, IsGivenToNoBackupThatMayLeaveOutTheMarkOfALostSpan) {
  const auto gets_the_base = [&](FeatureLevel level) {
    rig.sent.clear();
    const AskChunk ask{.needs_no_batches = true, .knows_held_rollups = true, .level = level};
    rig->on_message(client_peer(1), ask, rig.now);
    rig.run();
    return !std::get<FileChunk>(rig.sent.at(0).second).bytes.empty();
  };
  live(2);
  EXPECT_TRUE(gets_the_base({}));
  traffic.config.given_up = {{.after = start, .through = start + 1ms}};
  reconfigure();
  EXPECT_FALSE(gets_the_base({}));
  EXPECT_TRUE(gets_the_base(own_level));
}

// The log is rewritten only between steps.
TEST_P(Rollup, OfALeafOfManyBlocksIsMadeInShortSteps) {
  live(100);
  Tree tree({&keeper.disk, "group/history"}, std::make_shared<Base>(base_of(keeper)));
  const std::vector<FileRef> files = tree.list([](const FileRef&) { return true; }).value();
  const auto blocks = std::ranges::count(files, 0, &FileRef::level);
  const Checkpoint checkpoint = Checkpoint::from(tree.base().checkpoint).value();
  RollupStep step{.every = 1h, .through = tree.base().at(), .horizon = beginning_of_time};
  Rollups rollups;
  int steps = 0;
  for (; rollups.through < step.through; ++steps) {
    ASSERT_LT(steps, blocks);
    ASSERT_TRUE(roll_up(tree, step, checkpoint.latest.rows(), rollups));
  }
  EXPECT_GE(steps, blocks / 8);
  EXPECT_GT(steps, 3);
}

TEST_P(Rollup, OfALeafOfManyBlocksHasEachRecordOnce) {
  settings.retention.reset();
  reconfigure();
  live(100);
  traffic.bring_abreast();
  for (Rig* each : {&rig, &keeper}) traffic.feed(*each);
  for (std::size_t stream = 0; stream < traffic.streams.size(); ++stream) {
    const std::uint64_t number = traffic.streams[stream].size() + 1;
    for (Rig* each : {&rig, &keeper}) {
      ASSERT_TRUE((*each)->append(encode_batch(StreamId{stream + 1}, number, start + 3min, {})));
      each->run();
      (*each)->deliver(StreamId{stream + 1}, number);
    }
  }
  settings.retention = 20ms;
  settings.rollup = 1min;
  reconfigure();
  for (Rig* each : {&rig, &keeper}) each->settle_for(10s, start + 3min);
  ASSERT_GT(rig->horizon(), start + 1min);
  expect_same(rig, {start, start + 1min, 1});
}

TEST_P(Rollup, OfAnEarlierReleaseGivesWayToAPeers) {
  Rig other(NodeId{1});
  other.configure(traffic.config);
  live(30, {&other});
  other.run(1s);
  rig.run(1s);
  rig.stop();
  const Folder folder = folder_of(rig);
  const TwinFile file(folder, base_name);
  Base base = base_of(rig);
  base.rollups.whole_from = end_of_time;
  ASSERT_TRUE(file.save(serialize(base)));
  rig.restart();
  traffic.settle(rig);
  const SummaryQuery query{start, start + 50ms};
  rig.run_with({&other}, 4ms);
  EXPECT_FALSE(rig.ask(query));
  rig.run_with({&other}, 5s);
  EXPECT_TRUE(rollups_of(rig).coarse().empty());
  expect_same(rig, query);
}

TEST(OldRollups, AreToldOfWhereAChannelWithItsOwnQualityMeetsABadRecord) {
  Rig rig;
  rig.configure({});
  const Layout layout{field_of(ChannelType::float64)};
  const Bytes values = serialize(1.0);
  BatchContent content;
  for (std::uint32_t row = 1; row < 200; ++row) {
    const std::uint32_t flags = row == 150 ? flag::bad_data : 0;
    content.saved.push_back(
        {{SensorId{1}, 0, row}, {start + 1ms * row}, {}, flags, &layout, values});
  }
  ASSERT_TRUE(rig->append(encode_batch(StreamId{1}, 1, start + 200ms, content)));
  const Config config{.settings{.version = 1, .retention = 20ms, .rollup = every}};
  rig.configure(config);
  rig.run();
  rig.settle_for(1s, start + 1s);
  ASSERT_GT(rig->horizon(), start + 300ms);
  const auto is_told = [&](Duration to, Quality quality) {
    const SummaryQuery query{.from = start,
                             .to = start + to,
                             .points = 10,
                             .channels{{{}, {{0, AngleUnit::none, quality}}}}};
    return std::get<SummaryAnswer>(rig.ask(query).value().body).sensors.at(0).lacks_partly_bad;
  };
  EXPECT_FALSE(is_told(300ms, OwnQuality()));

  rig.stop();
  Base base = base_of(rig);
  base.rollups.whole_from = end_of_time;
  ASSERT_TRUE(TwinFile(folder_of(rig), base_name).save(serialize(base)));
  rig.restart();
  rig.configure(config);
  rig->settle(start + 1s);
  EXPECT_TRUE(is_told(300ms, OwnQuality()));
  EXPECT_FALSE(is_told(100ms, OwnQuality()));
  EXPECT_FALSE(is_told(300ms, std::nullopt));
}

TEST_P(Rollup, ThatIsDamagedEverywhereDoesNotStopTheRetention) {
  live(5);
  FileRef damaged;
  while (damaged.size == 0) {
    live(1);
    const Rollups rollups = rollups_of(rig);
    if (!rollups.roots.empty() && !rollups.roots.back().has_children())
      damaged = rollups.roots.back();
  }
  flip_first_byte(rig, damaged);
  live(40);
  ASSERT_GT(rig->horizon(), damaged.to + 300ms);
  expect_same(rig, {damaged.to, damaged.to + 300ms, 3});
  EXPECT_THAT(rig->usage().trouble, testing::HasSubstr(file_name(damaged.name)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rollup, testing::Range<std::uint64_t>(1, 4));

// The traffic's late records are up to 20 ms from their batches, on either side.
class LateRollups : public Rollup {
 protected:
  LateRollups() {
    traffic.config.revisions_from = beginning_of_time;
    traffic.config.level = own_level;
    Config keepers = traffic.config;
    keepers.settings.retention = keepers.settings.rollup = std::nullopt;
    keeper.configure(keepers);
    reconfigure();
  }

  SummaryQuery any_query(Instant revision) {
    const std::int64_t steps = (traffic.frontier() - start) / every;
    const std::int64_t first = traffic.below(steps - 9);
    const auto points = static_cast<std::uint32_t>(1 + traffic.below(9));
    const std::int64_t last = first + points * (1 + traffic.below((steps - first) / points));
    return {start + first * every, start + last * every, points, {}, {}, revision};
  }
};

TEST_P(LateRollups, GiveWhatTheLateLogGaveThroughRestarts) {
  traffic.with_channel_plans = true;  // For its bad data.
  for (int round = 0; round < 10; ++round) {
    live(3);
    rig.stop();
    rig.disk.lose_power(traffic.below(INT64_MAX));
    rig.restart();
  }
  live(2);
  ASSERT_GT(rig->horizon(), start + 100ms);
  ASSERT_TRUE(rollups_of(rig).roots.front().has_children());
  for (int round = 0; round < 60; ++round) expect_same(rig, any_query(traffic.frontier() - 1ns));
  const SummaryQuery all{start, start + 100ms, 1, {}, {}, traffic.frontier() - 1ns};
  expect_same(rig, all);
  EXPECT_NE(lines_of(all, rig.ask(all).value()),
            lines_of(all, rig.ask(SummaryQuery{all.from, all.to}).value()));
}

TEST_P(LateRollups, CountARecordOnceThoughItIsLoggedAgainAfterItHasExpired) {
  traffic.with_repeats = true;
  live(12);
  for (int round = 0; round < 30; ++round) {
    live(1);
    const Instant revision = traffic.frontier() - 1ns;
    expect_same(rig, {start, round_down(revision, every), 1, {}, {}, revision});
    expect_same(rig, any_query(revision));
  }
}

TEST(RolledUpKeys, AreFoundExactly) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    std::vector<Key> all;
    std::vector<Key> kept;
    for (std::uint32_t session = 0; session < 3; ++session) {
      const std::uint64_t step = 1 + random() % 3;
      for (std::uint64_t seq = 0; seq < 40; ++seq) {
        all.push_back({SensorId{7}, session, session == 2 ? UINT64_MAX - 39 + seq : seq});
        if (seq % step == 0 && random() % 5 != 0) kept.push_back(all.back());
      }
    }
    KeyRuns runs = runs_of(kept);
    std::ranges::shuffle(runs, random);
    TreeFileWriter leaf;
    KeyBands().put_band(leaf, runs);
    EXPECT_EQ(find_in_band(leaf.bytes(), all).value(), kept);
    leaf.bytes().at(random() % leaf.bytes().size()) ^= 1U << random() % 8;
    EXPECT_LE(find_in_band(leaf.bytes(), all).value_or(kept).size(), all.size());
  }
}

TEST_P(Rollup, LeavesOutTheWholeStepsOfALostSpan) {
  live(30);
  const Instant end = round_down(traffic.frontier(), every);
  ASSERT_GT(rig->horizon(), start + 100ms);
  const auto count_of = [](Rig& asked, const SummaryQuery& query) {
    std::uint64_t count = 0;
    const QueryAnswer answer = asked.ask(query).value();
    for (const SensorSummary& each : std::get<SummaryAnswer>(answer.body).sensors)
      count += each.bad[0] + (each.cells.empty() ? 0 : each.cells[0].count);
    return count;
  };
  const Hold lost{start + 30ms + 1ns, start + 70ms - 1ns};
  const SummaryQuery around{.from = start, .to = end, .left_out = {lost}};
  EXPECT_EQ(count_of(rig, around),
            count_of(keeper, {start, start + 30ms}) + count_of(keeper, {start + 70ms, end}));
  EXPECT_EQ(count_of(keeper, around),
            count_of(keeper, {start, lost.from}) + count_of(keeper, {lost.to, end}));
}

TEST_P(LateRollups, GiveAnOldRevisionExactlyOrNotAtAll) {
  live(30);
  int answered = 0;
  for (int round = 0; round < 60; ++round) {
    const SummaryQuery query = any_query(start + 1ms * traffic.below(200));
    if (has_expired(query)) continue;
    ++answered;
    expect_same(rig, query);
  }
  EXPECT_GT(answered, 30);
}

TEST_P(LateRollups, AreNotClaimedForWhatAnEarlierReleaseRolledUp) {
  traffic.config.level = FeatureLevel::release_0_9;
  reconfigure();
  live(15);
  const Base base = base_of(rig);
  traffic.config.level = own_level;
  reconfigure();
  live(20);
  const Instant upgraded = round_up(base.rollups.through, every);
  ASSERT_GT(rig->horizon(), upgraded + 50ms);
  const Instant revision = traffic.frontier() - 1ns;
  EXPECT_TRUE(has_expired(SummaryQuery{upgraded - 1ms, upgraded + 50ms, 1, {}, {}, revision}));
  expect_same(rig, {upgraded, upgraded + 50ms, 5, {}, {}, revision});
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateRollups, testing::Range<std::uint64_t>(1, 4));

// Three replicas with the same blocks, which have yet to get a retention.
class RollupOfDamage : public Rollup {
 protected:
  RollupOfDamage() {
    traffic.config.revisions_from = beginning_of_time;
    retain(std::nullopt);
    live(30, {&second, &third});
    for (Rig* each : all) each->run(1s);
    Tree tree({&rig.disk, "group/history"}, std::make_shared<Base>(base_of(rig)));
    blocks = tree.list([](const FileRef&) { return true; }).value();
    std::erase_if(blocks, [&](const FileRef& file) {
      const std::vector starts = TreeFile::open(tree.folder(), file)->contents().slice_starts;
      return starts.size() < 2 || starts[1] == file.to;
    });
  }

  void retain(std::optional<Duration> retention) {
    settings.retention = retention;
    ++settings.version;
    for (Rig* each : all) each->configure(traffic.config);
  }

  // Only these hear each other.
  void go_on(Duration time, const std::vector<Rig*>& peers) {
    for (; time > 0s; time -= 1s) {
      live(1, {&second, &third});
      rig.run_with(peers, 1s);
    }
  }

  void expect_all_but(const std::vector<FileRef>& damaged) {
    for (Rig* each : all) {
      ASSERT_GT((*each)->horizon(), blocks.back().to);
      EXPECT_EQ((*each)->usage().trouble, "");
      const Rollups rollups = rollups_of(*each);
      const Spans holes = without({{start, rollups.through}}, rollups.covered);
      EXPECT_EQ(holes.size(), damaged.size());
      EXPECT_TRUE(without(holes, spans_of(damaged)).empty());
      for (const Hold hole : holes) {
        EXPECT_FALSE(std::ranges::count(spans_of(damaged), hole)) << "sound slices are lost";
        EXPECT_EQ(each->ask(SummaryQuery{start, round_up(hole.to, every)}).error().code,
                  ErrorCode::expired);
      }
      for (const Hold span : common(rollups.covered, {{start, end_of_time}}))
        expect_same(*each, {round_up(span.from, every), round_down(span.to, every)});
    }
  }

  Rig second{NodeId{1}};
  Rig third{NodeId{2}};
  const std::vector<Rig*> all{&rig, &second, &third};
  std::vector<FileRef> blocks;  // Those of several slices.
};

TEST_P(RollupOfDamage, LeavesOutOnlyWhatNoReplicaCanRead) {
  const std::vector<FileRef> damaged{blocks.at(1), blocks.at(5)};
  for (Rig* each : all) {
    for (const FileRef& block : damaged) flip_first_byte(*each, block);
  }
  retain(20ms);
  go_on(30s, {&second, &third});
  expect_all_but(damaged);
}

TEST_P(RollupOfDamage, IsNotHeldUpByABlockThatThePeerCanGive) {
  for (Rig* each : all) flip_first_byte(*each, blocks.at(1));
  for (const std::size_t place : {3, 4, 5}) flip_first_byte(rig, blocks.at(place));
  for (const std::size_t place : {1, 3, 4, 5})
    EXPECT_FALSE(rig.ask(RangeQuery{blocks[place].from, blocks[place].to}));
  retain(20ms);
  go_on(30s, {&second, &third});
  expect_all_but({blocks[1]});
}

TEST_P(RollupOfDamage, WaitsForAPeerThatIsAway) {
  for (Rig* each : {&rig, &second}) flip_first_byte(*each, blocks.at(1));
  retain(20ms);
  go_on(20s, {&second});
  EXPECT_LE(rig->horizon(), blocks[1].to);
  go_on(20s, {&second, &third});
  expect_all_but({});
}

TEST_P(RollupOfDamage, ComesFromAPeerThatHasDeletedTheBlock) {
  flip_first_byte(rig, blocks.at(1));
  retain(20ms);
  go_on(3s, {});
  for (Rig* each : {&second, &third}) each->run(1s);
  go_on(20s, {&second, &third});
  expect_all_but({});
}

TEST_P(RollupOfDamage, WritesNothingOffWithinTheRetention) {
  for (Rig* each : all) flip_first_byte(*each, blocks.at(1));
  retain(1h);
  go_on(20s, {&second, &third});
  EXPECT_TRUE(base_of(rig).keeps(start, traffic.frontier()));
  EXPECT_THAT(rig->usage().trouble, testing::HasSubstr(file_name(blocks[1].name)));
}

TEST_P(RollupOfDamage, WritesNothingOffWithinAHold) {
  for (Rig* each : all) flip_first_byte(*each, blocks.at(1));
  settings.holds = {span_of(blocks[1])};
  retain(20ms);
  go_on(20s, {&second, &third});
  for (Rig* each : all) EXPECT_TRUE(base_of(*each).keeps(blocks[1].from, blocks[1].to));
}

TEST_P(RollupOfDamage, PassesAHeldBlockThatNoReplicaCanRead) {
  for (Rig* each : all) flip_first_byte(*each, blocks.at(1));
  settings.holds = {span_of(blocks[1])};
  retain(20ms);
  go_on(30s, {&second, &third});
  for (Rig* each : all) {
    EXPECT_GT((*each)->horizon(), blocks.back().to);
    const Rollups rollups = rollups_of(*each);
    const Spans holes = without({{start, rollups.through}}, rollups.covered);
    ASSERT_EQ(holes.size(), 1);
    EXPECT_EQ(holes[0].from, blocks[1].from);
    EXPECT_LT(holes[0].to, blocks[1].to);
    EXPECT_EQ(each->ask(SummaryQuery{start, round_up(blocks[5].to, every)}).error().code,
              ErrorCode::expired);
    expect_same(*each, {round_up(holes[0].to, every), round_down(blocks.back().to, every)});
  }
}

TEST_P(RollupOfDamage, PassesAFileOfTheLateLogThatNoReplicaCanRead) {
  traffic.config.level = own_level;
  const std::vector<LateRef> late = base_of(rig).late.files;
  const LateRef file = *std::ranges::find_if(late, &LateRef::shown);
  for (Rig* each : all) flip_first_byte(*each, file.file);
  retain(20ms);
  go_on(30s, {&second, &third});
  for (Rig* each : all) {
    EXPECT_GT((*each)->horizon(), blocks.back().to);
    EXPECT_THAT((*each)->usage().trouble, testing::HasSubstr(file_name(file.file.name)));
    EXPECT_FALSE(rollups_of(*each).has_late_after(start));
    expect_same(*each, {start, round_down(blocks.back().to, every)});
  }
}

TEST_P(RollupOfDamage, PassesNoHeldBlockWhileAPeerIsAway) {
  for (Rig* each : {&rig, &second}) flip_first_byte(*each, blocks.at(1));
  settings.holds = {span_of(blocks[1])};
  retain(20ms);
  go_on(20s, {&second});
  EXPECT_LE(rig->horizon(), blocks[1].to);
  go_on(20s, {&second, &third});
  expect_all_but({});
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollupOfDamage, testing::Range<std::uint64_t>(1, 4));

// E7. Three newcomers have taken a base from `rig`, and none of its records' or rollups' files.
class RollupOfUnfetched : public Rollup {
 protected:
  RollupOfUnfetched() {
    traffic.config.revisions_from = beginning_of_time;
    traffic.config.level = own_level;
    settings.retention = 100ms;
    reconfigure();
    live(60);
    rig.run(1s);
    settings.retention.reset();
    reconfigure();
    for (Rig* each : all) {
      each->configure(traffic.config);
      (*each)->put_off_backfill(each->now.steady + 1h);
      (*each)->copy_base(rig.node, nullptr, true);
      each->run_with({&rig}, 2s);
      unfetched_to = std::max(unfetched_to, (*each)->base());
      traffic.feed(*each);
    }
    settings.retention = 20ms;
    ++settings.version;
    for (Rig* each : all) {
      each->configure(traffic.config);
      Nodes peers{first.node, second.node, third.node};
      peers.erase(std::ranges::find(peers, each->node));
      (*each)->learn(settings, peers);
      (*each)->put_off_backfill(long_ago);
    }
  }

  void go_on(Duration time, const std::vector<Rig*>& peers) {
    for (; time > 0s; time -= 1s) {
      traffic.grow(10);
      for (Rig* each : {&keeper, &first, &second, &third}) traffic.feed(*each);
      first.run_with(peers, 1s);
    }
  }

  Rig first{NodeId{3}};
  Rig second{NodeId{4}};
  Rig third{NodeId{5}};
  const std::vector<Rig*> all{&first, &second, &third};
  Instant unfetched_to = beginning_of_time;
};

TEST_P(RollupOfUnfetched, PassesWhatOnlyDeadNodesHad) {
  ASSERT_FALSE(rollups_of(first).roots.empty());
  go_on(90s, {&second, &third});
  for (Rig* each : all) {
    ASSERT_GT((*each)->horizon(), unfetched_to + 100ms) << (*each)->usage().trouble;
    const Instant end = round_up(unfetched_to, every);
    EXPECT_FALSE(each->ask(SummaryQuery{end - 10 * every, end}));
    expect_same(*each, {end, round_down((*each)->horizon(), every)});
  }
}

TEST_P(RollupOfUnfetched, PassesNothingWhileAPeerIsAway) {
  go_on(60s, {&second});
  EXPECT_LT(first->horizon(), unfetched_to);
}

TEST_P(RollupOfUnfetched, PassesNothingThatARestartedNodeBrings) {
  go_on(10s, {&second, &third});
  for (Rig* each : all) (*each)->set_leavers({rig.node});
  go_on(40s, {&second, &third, &rig});
  ASSERT_GT(first->horizon(), unfetched_to);
  expect_same(first);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollupOfUnfetched, testing::Range<std::uint64_t>(1, 4));

// One record at 100 s, a step of two minutes, and a retention of 125 s.
class LongStep : public testing::Test {
 protected:
  LongStep() {
    rig.configure({.settings{.version = 1, .retention = 125s, .rollup = 2min}});
    const Layout layout(1, field_of(ChannelType::float64));
    const Bytes values = serialize(1.0);
    BatchContent content;
    content.saved.push_back({{SensorId{1}, 0, 1}, {start + 100s}, {}, 0, &layout, values});
    EXPECT_TRUE(rig->append(encode_batch(StreamId{1}, 1, start + 101s, content)));
  }

  void live_until(Duration time) {
    for (; passed < time; passed += 500ms, rig.run(500ms)) rig->settle(start + passed);
  }

  Rig rig;
  Duration passed{};
};

TEST_F(LongStep, DoesNotKeepRecordsUntilItsEndHasExpired) {
  live_until(200s);
  EXPECT_GT(rig->horizon(), start + 30s);
}

TEST_F(LongStep, GivesWayToAFinerOneAtTheEndOfItsLeaf) {
  live_until(160s);
  Config config{.settings{.version = 2, .retention = 125s, .rollup = 1s}};
  config.former_rollups = {{start + 35s, 2min}};
  rig.configure(config);
  ASSERT_EQ(ends_of_former_steps(config.former_rollups).back().due_through, start + 120s);
  const Layout layout(1, field_of(ChannelType::float64));
  const Bytes values = serialize(2.0);
  BatchContent content;
  content.saved.push_back({{SensorId{1}, 0, 2}, {start + 161s}, {}, 0, &layout, values});
  ASSERT_TRUE(rig->append(encode_batch(StreamId{1}, 2, start + 162s, content)));
  live_until(500s);
  ASSERT_GT(rig->horizon(), start + 162s);
  const auto lines = [&](Duration from, Duration to) {
    const SummaryQuery query{start + from, start + to};
    return rig.ask(query).map([&](const auto& answer) { return lines_of(query, answer).size(); });
  };
  EXPECT_EQ(lines(0s, 120s).value(), 1);
  EXPECT_EQ(lines(99s, 100s).error().code, ErrorCode::expired);
  EXPECT_EQ(lines(160s, 161s).value(), 1);
}

TEST(FormerSteps, EndInOrderThoughAnEarlierOneHadLongerLeaves) {
  const auto ends = ends_of_former_steps({{Instant(10s), 1h}, {Instant(70s), 1s}});
  EXPECT_EQ(ends.at(0).due_through, Instant(1h));
  EXPECT_EQ(ends.at(1).due_through, Instant(1h));
}

TEST(RolledAngles, HaveTheirMeansInEitherUnitWithinAFullTurn) {
  Rig rig;
  rig.configure({});
  const Layout layout(2, field_of(ChannelType::float64));
  BatchContent content;
  for (std::uint32_t row = 1; row < 200; ++row) {
    const double radians = std::remainder(3 + row * 0.002, full_turn(AngleUnit::radians));
    Bytes values = serialize(radians);
    codec::Writer(values).put(radians * 57.29);
    content.saved.push_back({{SensorId{1}, 0, row}, {start + 1ms * row}, {}, 0, &layout, values});
  }
  ASSERT_TRUE(rig->append(encode_batch(StreamId{1}, 1, start + 200ms, content)));
  const auto mean = [&](std::uint32_t channel, AngleUnit unit) {
    const SummaryQuery query{
        .from = start, .to = start + 300ms, .channels{{{}, {{channel, unit}}}}};
    return rig.ask(query).map([&](const auto& answer) { return lines_of(query, answer); });
  };
  const auto before =
      std::pair(mean(0, AngleUnit::radians).value(), mean(1, AngleUnit::degrees).value());
  rig.configure({.settings{.version = 1, .retention = 20ms, .rollup = every}});
  rig.run();
  rig.settle_for(1s, start + 1s);
  ASSERT_GT(rig->horizon(), start + 300ms);
  EXPECT_EQ(std::pair(mean(0, AngleUnit::radians).value(), mean(1, AngleUnit::degrees).value()),
            before);
  EXPECT_EQ(mean(1, AngleUnit::radians).error().code, ErrorCode::expired);
}

TEST(RollupRows, SurviveAnyBytes) {
  RollupRow row{start, start + 1s, std::make_shared<Layout>(2), 3, std::vector<RollupCell>(2)};
  for (const double value : {0.1, 2.0, 1e-40}) row.cells[0].add({}, serialize(value).data(), 1);
  TreeFileWriter file;
  put_rollup_band(file, {}, {row, row});
  ASSERT_EQ(decode_rollup_rows(file.bytes(), {})->at(1).cells[0].totals.mean(),
            row.cells[0].totals.mean());
  std::mt19937_64 random(1);
  for (int round = 0; round < 20000; ++round) {
    Bytes bytes = file.bytes();
    for (int harm = 0; harm < 3; ++harm) bytes[random() % bytes.size()] = random();
    bytes.resize(bytes.size() - random() % 2 * random() % bytes.size());
    for (const RollupRow& each : decode_rollup_rows(bytes, {}).value_or(std::vector<RollupRow>()))
      ASSERT_EQ(each.cells.size(), each.layout->size());
  }
}

}  // namespace
}  // namespace freezeframe::storage::rollup_test
