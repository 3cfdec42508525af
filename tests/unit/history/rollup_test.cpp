// Summaries that outlive their records.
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

Rollups rollups_of(Rig& rig) {
  const Bytes bytes = TwinFile(folder_of(rig), base_name).recover().value();
  return codec::Reader(bytes).next<Base>().rollups;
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

TEST_P(Rollup, OfAnEarlierReleaseGivesWayToAPeers) {
  Rig other(NodeId{1});
  other.configure(traffic.config);
  live(30, {&other});
  other.run(1s);
  rig.run(1s);
  rig.stop();
  const Folder folder = folder_of(rig);
  const TwinFile file(folder, base_name);
  const Bytes bytes = file.recover().value();
  Base base = codec::Reader(bytes).next<Base>();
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

INSTANTIATE_TEST_SUITE_P(Seeds, Rollup, testing::Range<std::uint64_t>(1, 4));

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
