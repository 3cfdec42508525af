// What may be deleted, and when (E1 to E4).
#include <random>

#include "base/codec.h"
#include "history/tree.h"
#include "log/twin_file.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage::retention_test {
namespace {

constexpr Instant start = Traffic::start;
constexpr StreamId stream{1};
constexpr Hold event{start + 100ms, start + 200ms};

Config keeping(std::optional<Duration> retention, std::vector<Hold> holds = {},
               std::uint64_t version = 1) {
  return {.roster{NodeId{0}, NodeId{1}, NodeId{2}},
          .settings{.version = version, .retention = retention, .holds = std::move(holds)}};
}

// A record every 20 ms, as time passes. Its values cannot be compressed.
void live(Rig& rig, Duration time, std::size_t channels = 1, bool idle_side_stream = false) {
  const Layout layout(channels, field_of(ChannelType::int64));
  Bytes values(8 * channels);
  for (auto left = time / 20ms; left > 0; --left) {
    const Prefix last = rig->appended(stream);
    const Instant at = std::max({last.seal, rig->settled(), start}) + 20ms;
    std::mt19937_64 dice(last.count);
    for (std::uint8_t& byte : values) byte = static_cast<std::uint8_t>(dice());
    BatchContent content;
    content.saved.push_back({{SensorId{1}, 0, last.count + 1}, {at}, {}, 0, &layout, values});
    ASSERT_TRUE(rig->append(encode_batch(stream, last.count + 1, at, content)));
    rig.run();
    const Instant wanted = rig->revision_wanted();
    const Instant side_seal = wanted < end_of_time ? wanted + 1ns : start;
    rig->settle(at, idle_side_stream ? side_seal : at);
    rig.run(20ms);
  }
}

bool has_event(Rig& rig) { return rig.ask(DigestQuery{event.from + 50ms}).has_value(); }

TEST(Retention, AFrontierThatJumpsAgesNothing) {
  Rig rig;
  rig.configure(keeping(2s));
  live(rig, 1s);
  rig.settle_for(500ms, start + 24h);
  EXPECT_TRUE(has_event(rig));
  rig.settle_for(1500ms, start + 25h);
  EXPECT_FALSE(has_event(rig));
  EXPECT_LE(rig->horizon(), start + 24h);
}

TEST(Retention, AStallAgesNothingUnlessTheDiskNeedsTheRoom) {
  Rig rig;
  rig.configure(keeping(2s));
  live(rig, 1s);
  rig.run(1min);
  rig.settle_for(100ms, start + 1min);
  EXPECT_TRUE(has_event(rig));
  const Settings settings = keeping(2s).settings;
  rig->press(&settings);
  rig.run(4s);
  EXPECT_FALSE(has_event(rig));
}

TEST(Retention, TheCountOutlastsRestartsAndAShorterRetentionUsesIt) {
  Rig rig;
  rig.configure(keeping(8s));
  for (int run = 0; run < 3; ++run, rig.restart()) live(rig, 2500ms);
  live(rig, 100ms);
  EXPECT_TRUE(has_event(rig));
  rig.configure(keeping(4s, {}, 2));
  live(rig, 100ms);
  EXPECT_FALSE(has_event(rig));
}

TEST(Retention, ACopyInheritsTheAges) {
  Rig peer(NodeId{0});
  Rig empty(NodeId{1});
  for (Rig* rig : {&peer, &empty}) rig->configure(keeping(2min));
  live(peer, 115s);
  empty->copy_base(peer.node);
  empty.run_with({&peer}, 5s);
  ASSERT_FALSE(empty->copying());
  EXPECT_TRUE(has_event(empty));
  empty.settle_for(40s, start + 1h);
  EXPECT_FALSE(has_event(empty));
}

TEST(Retention, ACopyDoesNotCountItsOwnWaitOnTopOfThePeers) {
  Rig peer(NodeId{0});
  Rig behind(NodeId{1});
  for (Rig* rig : {&peer, &behind}) rig->configure(keeping(2500ms));
  live(behind, 40ms);
  behind.run(1500ms);
  live(peer, 1540ms);
  behind->copy_base(peer.node);
  behind.run_with({&peer}, 100ms);
  behind.settle_for(500ms, start + 1h);
  EXPECT_TRUE(has_event(behind));
}

TEST(Retention, NewSettingsAreInForceOnlyOnceAnEarlierStepHasEnded) {
  Rig rig;
  rig.configure(keeping(2s));
  live(rig, 1s);
  rig.configure(keeping(100ms, {}, 2));
  // The step begins at the tick after the sensor tails are read.
  for (rig.turn(); rig.workers.step(Lane::query);) rig.turn();
  rig.now.steady += 20ms;
  rig.turn();
  rig.configure(keeping(100ms, {event}, 3));
  EXPECT_EQ(rig->keeping().settings_version, 2);
  rig.run();
  EXPECT_EQ(rig->keeping().settings_version, 3);
  EXPECT_EQ(rig->keeping().lacking, std::vector{event});
}

TEST(Retention, ADroppedHoldStaysWhileALongerRetentionCoversIt) {
  Rig rig;
  rig.configure(keeping(500ms, {event}));
  live(rig, 2s);
  rig.configure(keeping(5s, {}, 2));
  live(rig, 2s);
  EXPECT_TRUE(has_event(rig));
  live(rig, 3s);
  EXPECT_FALSE(has_event(rig));
}

// Blocks lie beneath the base, and the log above it is held. Then the disk has no room for a block.
struct NoRoomForABlock : testing::Test {
  void fill(std::vector<Hold> older) {
    rig.shape.block_bytes = 4 * ballast;
    rig.shape.log_bytes = 8 * ballast;
    rig.restart();
    rig.configure(keeping(std::nullopt));
    live(rig, 10s, 100);
    recent = {rig->base() - 20ms, start + 10s};
    older.push_back(recent);
    rig.disk.set_capacity(capacity - *rig.disk.free_bytes() + ballast);
    keep(std::move(older), 2);
  }

  void keep(std::vector<Hold> holds, std::uint64_t version) {
    const Config config = keeping(100ms, std::move(holds), version);
    rig.configure(config);
    rig->press(&config.settings);
    rig.run(5s);
  }

  void expect_freed() {
    EXPECT_FALSE(rig.failure);
    EXPECT_FALSE(has_event(rig));
    EXPECT_GT(*rig.disk.free_bytes(), 8 * ballast);
    EXPECT_TRUE(rig.ask(DigestQuery{recent.from}));
  }

  static constexpr std::uint64_t capacity = std::uint64_t{1} << 40;
  static constexpr std::size_t ballast = 16 << 10;
  Rig rig;
  Hold recent;
};

TEST_F(NoRoomForABlock, ARetentionFreesWhatIsBeneathTheBase) {
  fill({});
  expect_freed();
}

TEST_F(NoRoomForABlock, DroppingAnOlderHoldFreesIt) {
  fill({{start, start + 10s}});
  ASSERT_TRUE(has_event(rig));
  keep({recent}, 3);
  expect_freed();
}

struct TheLastOfTheRoom : NoRoomForABlock, testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(TheLastOfTheRoom, IsUsedForRollups) {
  const auto [block, room] = GetParam();
  rig.shape.block_bytes = block * ballast;
  rig.shape.log_bytes = 400 * ballast;
  rig.shape.reserve_bytes = 1024 * ballast;
  rig.restart();
  rig.configure(keeping(std::nullopt));
  live(rig, 60s, 100);
  rig.disk.set_capacity(capacity - *rig.disk.free_bytes() + room * ballast);
  Config config = keeping(100ms, {}, 2);
  config.settings.rollup = 200ms;
  rig.configure(config);
  rig->press(&config.settings);
  rig.run(10s);
  EXPECT_FALSE(rig.failure);
  EXPECT_GT(rig->horizon(), start + 30s) << rig->usage().trouble;
}

INSTANTIATE_TEST_SUITE_P(BlocksAndRoom, TheLastOfTheRoom,
                         testing::Combine(testing::Values(1, 4, 64), testing::Values(4, 250)));

TEST_F(NoRoomForABlock, ExpiredLogBehindAHeldPartIsFreed) {
  rig.shape.block_bytes = 4 * ballast;
  rig.shape.log_bytes = 100 * ballast;
  rig.restart();
  rig.configure(keeping(std::nullopt));
  live(rig, 10s, 100);
  recent = {start + 20ms, start + 2s};
  rig.disk.set_capacity(capacity - *rig.disk.free_bytes() + ballast);
  keep({recent}, 2);
  EXPECT_GT(*rig.disk.free_bytes(), 8 * ballast);
}

// As when a member is ahead of what the others have room for: nothing more is delivered.
TEST(Retention, AnIdleSideStreamKeepsNoExpiredLogOnAFullDisk) {
  Rig rig;
  rig.shape.reserve_bytes = 32 << 10;
  rig.disk.set_capacity(72 << 10);
  rig.restart();
  const Config config = keeping(1s);
  rig.configure(config);
  while (rig->room() != Store::Room::none) live(rig, 20ms, 200, true);
  rig->press(&config.settings);
  rig.run(5s);
  EXPECT_FALSE(rig.failure);
  EXPECT_NE(rig->room(), Store::Room::none);
}

std::vector<FileRef> files_of(Rig& rig) {
  const Bytes base = TwinFile({&rig.disk, "group"}, base_name).recover().value();
  Tree tree({&rig.disk, "group/history"}, std::make_shared<Base>(codec::Reader(base).next<Base>()));
  return tree.list([](const FileRef&) { return true; }).value();
}

void remove(Rig& rig, const FileRef& file) {
  ASSERT_TRUE(rig.disk.remove("group/history/" + file_name(file.name)));
}

// The retention was lifted when each replica had deleted so much. Their blocks are cut apart, so
// the last one needs their records when its files are lost.
void repair_beside(Rig& rig, Duration first_deleted, Duration second_deleted,
                   const std::function<bool(const FileRef&)>& is_lost = {}) {
  Rig first(NodeId{0});
  Rig second(NodeId{1});
  rig.shape.block_bytes *= 2;
  rig.restart();
  for (const auto& [each, deleted] :
       {std::pair(&first, first_deleted), {&second, second_deleted}, {&rig, 0ns}}) {
    each->configure(keeping(1s));
    live(*each, 1s + deleted);
    each->configure(keeping(std::nullopt, {}, 2));
    live(*each, 9s - deleted);
  }
  const DigestQuery query{start + (is_lost ? 6s : 2s)};
  ASSERT_TRUE(rig.ask(query));
  for (const FileRef& file : files_of(rig)) {
    if (!is_lost || is_lost(file)) remove(rig, file);
  }
  rig.restart();
  rig->settle(start + 10s);
  ASSERT_FALSE(rig.ask(query));
  rig.run_with({&first, &second}, 1min);
  EXPECT_EQ(rig->usage().trouble, "");
  EXPECT_TRUE(rig.ask(query));
}

TEST(Retention, ARepairTakesTheBaseOfAPeerThatKeepsAsMuch) {
  Rig rig(NodeId{2});
  repair_beside(rig, 3s, 0s);
  EXPECT_TRUE(has_event(rig));
}

TEST(Retention, ARepairTakesTheBaseThatLacksLeast) {
  for (const bool first_is_better : {false, true}) {
    Rig rig(NodeId{2});
    repair_beside(rig, first_is_better ? 1s : 3s, first_is_better ? 3s : 1s);
  }
}

void expect_a_repair_to_keep_the_event(int lost_level) {
  Rig rig(NodeId{2});
  repair_beside(rig, 2s, 2s, [&](const FileRef& file) {
    return file.level == lost_level && file.from <= start + 6s && start + 6s <= file.to;
  });
  EXPECT_TRUE(has_event(rig));
}

TEST(Retention, ARepairKeepsWhatNoPeerHas) { expect_a_repair_to_keep_the_event(0); }

TEST(Retention, ARepairOfAnIndexKeepsWhatNoPeerHas) { expect_a_repair_to_keep_the_event(1); }

TEST(Retention, ARepairOfABlockWithTwoHoldsKeepsWhatNoPeerHas) {
  const Hold first{start + 3000ms, start + 3020ms};
  const Hold second{start + 3060ms, start + 3080ms};
  Rig peer(NodeId{0});
  Rig rig(NodeId{1});
  rig.shape.block_bytes *= 2;
  rig.restart();
  for (Rig* each : {&peer, &rig}) {
    each->configure(keeping(std::nullopt));
    live(*each, 8s);
    std::vector<Hold> holds{first, second};
    if (each == &rig) holds.push_back(event);
    each->configure(keeping(1s, holds, 2));
    live(*each, 100ms);
  }
  for (const FileRef& file : files_of(rig)) {
    if (file.level == 0 && file.from <= first.from && second.to <= file.to) remove(rig, file);
  }
  ASSERT_FALSE(rig.ask(DigestQuery{first.to}));
  rig.run_with({&peer}, 10s);
  EXPECT_TRUE(has_event(rig));
  for (const Instant at : {first.from, first.to, second.from, second.to}) {
    const Result<QueryAnswer> answer = rig.ask(DigestQuery{at});
    ASSERT_TRUE(answer);
    EXPECT_EQ(serialize(*answer), serialize(peer.ask(DigestQuery{at}).value()));
  }
}

// One keeps the event, and the other heard of the hold too late.
struct LostHold : testing::Test {
  LostHold() {
    keeper.configure(keeping(500ms, {event}, 2));
    loser.configure(keeping(500ms));
    for (Rig* rig : {&keeper, &loser}) live(*rig, 2s);
    loser.configure(keeping(500ms, {event}, 2));
  }

  Rig keeper{NodeId{0}};
  Rig loser{NodeId{1}};
};

TEST_F(LostHold, DoesNotSpreadToAReplicaThatCatchesUp) {
  live(loser, 1s);
  keeper->copy_base(loser.node);
  keeper.run_with({&loser}, 1s);
  EXPECT_FALSE(keeper->copying());
  EXPECT_TRUE(has_event(keeper));
}

// The newcomer has copied the keeper's base, so no peer that has the hold can help either.
TEST_F(LostHold, StrandsNoReplicaWhoseNewcomerIsAsFarBehind) {
  Rig leaver(NodeId{2});
  Rig newcomer(NodeId{3});
  Config joint = keeping(500ms, {event}, 2);
  joint.next_roster = {keeper.node, loser.node, newcomer.node};
  for (Rig* rig : {&keeper, &loser, &leaver, &newcomer}) rig->configure(joint);
  const auto copy = [](Rig& to, Rig& from) {
    to->copy_base(from.node);
    to.run_with({&from}, 1s);
  };
  live(loser, 2s);
  copy(leaver, loser);
  copy(newcomer, keeper);
  ASSERT_FALSE(has_event(leaver));
  ASSERT_TRUE(has_event(newcomer));
  ASSERT_LT(keeper->settled(), leaver->horizon());

  for (int round = 0; round < 2; ++round) {
    for (Rig* peer : {&loser, &leaver, &newcomer}) copy(keeper, *peer);
    for (Rig* peer : {&loser, &leaver, &keeper}) copy(newcomer, *peer);
  }
  for (Rig* rig : {&keeper, &newcomer}) {
    EXPECT_GE((*rig)->settled(), leaver->horizon());
    EXPECT_TRUE(has_event(*rig));
  }
}

TEST_F(LostHold, ComesBackFromAPeer) {
  ASSERT_FALSE(has_event(loser));
  live(keeper, 1s);
  loser->copy_spans(keeper.node, {event}, end_of_time);
  loser.run_with({&keeper}, 1s);
  loser.restart();
  EXPECT_TRUE(loser->keeping().lacking.empty());
  const DigestQuery query{event.from + 50ms};
  EXPECT_EQ(std::get<DigestSum>(loser.ask(query).value().body),
            std::get<DigestSum>(keeper.ask(query).value().body));
}

TEST_F(LostHold, IsNotDroppedByACopyThatHasOlderSettings) {
  Rig behind(NodeId{2});
  behind.configure(keeping(500ms));
  behind->copy_base(keeper.node);
  behind.run_with({&keeper}, 1s);
  behind.restart();
  behind.settle_for(3s, start + 1min);
  EXPECT_TRUE(has_event(behind));
}

}  // namespace
}  // namespace freezeframe::storage::retention_test
