// Neither a repair nor catching up removes the last copy of anything (E4).
#include <random>

#include "base/codec.h"
#include "history/tree.h"
#include "log/twin_file.h"
#include "support/expected_to_fail.h"
#include "unit/history/traffic.h"

namespace freezeframe::storage::merge_test {
namespace {

constexpr Instant start = Traffic::start;
constexpr StreamId stream{1};
constexpr Duration period = 20ms;
constexpr Instant event = start + 150ms;

Config keeping(std::optional<Duration> retention, std::uint64_t version,
               std::vector<Hold> holds = {}) {
  return {.roster{NodeId{0}, NodeId{1}, NodeId{2}},
          .settings{.version = version, .retention = retention, .holds = std::move(holds)},
          .revisions_from = beginning_of_time};
}

// Each batch saves a record of one sensor. Most also log one of another, and some a conflict.
void live(Rig& rig, Duration time) {
  const Layout layout(1, field_of(ChannelType::int64));
  Bytes values(8);
  for (auto left = time / period; left > 0; --left) {
    const std::uint64_t number = rig->appended(stream).count + 1;
    const Instant at = start + period * static_cast<std::int64_t>(number);
    std::mt19937_64 dice(number);
    for (std::uint8_t& byte : values) byte = static_cast<std::uint8_t>(dice());
    BatchContent content;
    content.saved.push_back({{SensorId{1}, 0, number}, {at}, {}, 0, &layout, values});
    if (number % 4 != 0) {
      content.rejected.push_back({{SensorId{2}, 0, number}, {at - 70ms}, {}, 0, &layout, values});
      content.reasons.push_back(number % 7 == 0 ? Verdict::conflict : Verdict::late);
    }
    ASSERT_TRUE(rig->append(encode_batch(stream, number, at, content)));
    rig.run();
    rig->settle(at, at);
    rig.run(period);
  }
}

Base base_of(Rig& rig) {
  const Bytes bytes = TwinFile({&rig.disk, "group"}, base_name).recover().value();
  return codec::Reader(bytes).next<Base>();
}

std::vector<FileRef> files_of(Rig& rig) {
  Tree tree({&rig.disk, "group/history"}, std::make_shared<Base>(base_of(rig)));
  std::vector<FileRef> files = tree.list([](const FileRef&) { return true; }).value();
  std::ranges::copy(tree.base().late.refs(), std::back_inserter(files));
  return files;
}

std::string path_of(const FileRef& file) { return "group/history/" + file_name(file.name); }

void flip(Rig& rig, const FileRef& file, std::size_t offset) {
  Bytes bytes = rig.disk.files().at(path_of(file));
  bytes[offset] ^= 0x10;
  rig.disk.put(path_of(file), bytes);
}

// A replica that has deleted nothing, and two whose retention was lifted after they had deleted
// this much. All three cut their files in other places.
struct Merge : testing::Test {
  void live_apart(Duration first_deleted, Duration second_deleted, Duration time = 6s) {
    rig.shape.block_bytes *= 2;
    second.shape.late_file_weight *= 2;
    for (const auto& [each, deleted] : {std::pair(&first, first_deleted),
                                        {&second, second_deleted},
                                        {&rig, 0ns},
                                        {&truth, 0ns}}) {
      each->restart();
      each->configure(keeping(deleted > 0ns ? std::optional(1s) : std::nullopt, 1));
      live(*each, 1s + deleted);
      each->configure(keeping(std::nullopt, 2));
      live(*each, time - 1s - deleted);
    }
    end = start + time;
  }

  void repair() {
    rig.restart();
    rig->settle(end, end);
    rig.run_with({&first, &second}, 1min);
    EXPECT_EQ(rig->usage().trouble, "");
    for (const FileRef& file : files_of(rig))
      EXPECT_TRUE(TreeFile::check({&rig.disk, "group/history"}, file));
  }

  // Whether it answers. An answer must be right, and a refusal must be `expired`.
  bool answers(Rig& asked, const Query& query) {
    const Result<QueryAnswer> answer = asked.ask(query);
    if (answer) {
      EXPECT_EQ(serialize(answer->body), serialize(truth.ask(query).value().body));
    } else {
      EXPECT_EQ(answer.error().code, ErrorCode::expired) << answer.error().message;
    }
    return answer.has_value();
  }
  bool has_records(Rig& asked, Instant at) {
    return answers(asked, DigestQuery{at}) && answers(asked, PictureQuery{at});
  }
  bool has_late_view(Rig& asked, Instant at) {
    return answers(asked, PictureQuery{.at = at, .revision = end - 1ns});
  }
  void expect_everything() {
    for (Instant at = start; at < end; at += period / 2) {
      ASSERT_TRUE(has_records(rig, at) && has_late_view(rig, at)) << (at - start).count();
    }
    EXPECT_TRUE(answers(rig, RangeQuery{start, start + 4s}));
    EXPECT_TRUE(answers(rig, LateQuery{{beginning_of_time, end_of_time}}));
  }

  Rig first{NodeId{0}};
  Rig second{NodeId{1}};
  Rig rig{NodeId{2}};
  Rig truth{NodeId{3}};
  Instant end;
};

// The replica is killed this long after its last batch, and a peer deletes all that it has.
struct MergeAfterAKill : Merge {
  void come_back(Duration idle) {
    rig.shape.checkpoint_bytes = 1 << 20;
    rig.restart();
    rig.configure(keeping(std::nullopt, 1));
    live(rig, 200ms);
    rig.run(idle);
    rig.restart();
    first.configure(keeping(1s, 2));
    live(first, 3s);
    for (Rig* each : {&first, &rig}) each->configure(keeping(std::nullopt, 3));
    rig->copy_base(first.node);  // No config has the cuts of its streams any more.
    rig.run_with({&first}, 2s);
    ASSERT_EQ(rig->base(), first->base());
  }

  static constexpr Instant in_the_last_batch = start + 195ms;
};

TEST_F(MergeAfterAKill, KeepsItsLogPastTheLastCheckpoint) {
  come_back(3s);
  EXPECT_TRUE(rig.ask(DigestQuery{event}));
  EXPECT_TRUE(rig.ask(DigestQuery{in_the_last_batch}));
}

TEST_F(MergeAfterAKill, KeepsWhatItSavedJustBefore) {
  come_back(0s);
  EXPECT_TRUE(rig.ask(DigestQuery{event}));
}

TEST_F(MergeAfterAKill, KeepsItsVeryLastBatch) {
  come_back(0s);
  const ExpectedToFail known("in_the_last_batch");
  EXPECT_TRUE(rig.ask(DigestQuery{in_the_last_batch}));
}

TEST_F(Merge, EveryIndexIsWrittenAgainFromTheBlocks) {
  live_apart(2s, 2s);
  for (const FileRef& file : files_of(rig)) {
    if (file.level > 0) {
      ASSERT_TRUE(rig.disk.remove(path_of(file)));
    }
  }
  repair();
  expect_everything();
}

TEST_F(Merge, AFileOfTheLateLogComesBackAndTheOthersStay) {
  live_apart(2s, 2s);
  int hit = 0;
  for (const LateRef& late : base_of(rig).late.files) {
    if (late.logged.least <= std::max(first->horizon(), second->horizon())) continue;
    flip(rig, late.file, 0);
    ++hit;
  }
  ASSERT_GT(hit, 0);
  repair();
  expect_everything();
}

TEST_F(Merge, TheLastCopyOfLateRecordsTakesNoRecordWithIt) {
  live_apart(2s, 2s);
  for (const LateRef& late : base_of(rig).late.files) flip(rig, late.file, 0);
  repair();
  EXPECT_TRUE(has_records(rig, event));
  EXPECT_FALSE(has_late_view(rig, event));
  EXPECT_TRUE(has_late_view(rig, start + 3s));
}

// The peer had kept only those old entries that its own revisions show.
TEST_F(Merge, NoLaterPictureHasARevisionWhoseLateRecordsAreGone) {
  live_apart(2s, 2s);
  for (const LateRef& late : base_of(rig).late.files) flip(rig, late.file, 0);
  repair();
  EXPECT_FALSE(answers(rig, PictureQuery{.at = start + 3s, .revision = event}));
  for (Instant revision = start; revision < end; revision += period) {
    const bool answered = answers(rig, PictureQuery{.at = start + 3s, .revision = revision});
    EXPECT_TRUE(answered || revision < rig->horizon());
  }
}

TEST_F(Merge, TheSoundSlicesOfALastCopyStay) {
  rig.shape.slice_records = rig.shape.slice_records_per_sensor = 1;
  live_apart(2s, 2s);
  const FileRef block = files_of(rig)[1];
  ASSERT_LT(block.to, start + 1s);
  flip(rig, block, 0);
  repair();
  for (Instant at = start; at < end; at += period / 2) {
    const bool is_hit = at > block.from && at < block.from + 2 * period;
    EXPECT_EQ(has_records(rig, at), !is_hit) << (at - start).count();
  }
}

TEST_F(Merge, CatchingUpKeepsBlocksThatNoPeerHas) {
  live_apart(2s, 2s);
  for (Rig* each : {&first, &truth}) live(*each, 4s);
  rig->copy_base(first.node);
  rig.run_with({&first}, 5s);
  ASSERT_EQ(rig->base(), first->base());
  end = start + 10s;
  live(rig, end - rig->appended(stream).seal);
  expect_everything();
}

// A quiet group's edge stays at the base that it took, where a span without its late view ends.
TEST_F(Merge, AHeldSpanKeepsItsLateViewBesideOneThatLacksIt) {
  const Hold hold{event - 50ms, event + 50ms};
  rig.configure(keeping(std::nullopt, 1, {hold}));
  first.configure(keeping(500ms, 2, {hold}));
  truth.configure(keeping(std::nullopt, 1));
  for (Rig* each : {&rig, &first, &truth}) live(*each, 1s);
  Config config = keeping(std::nullopt, 3, {hold});
  config.bound = end = start + 4s;
  config.streams = {{.id = stream, .slot = Slot{1}, .floor = start, .cut = first->held(stream)}};
  for (Instant at = start + 1s; at <= end; at += period) {
    for (Rig* each : {&first, &truth}) (*each)->settle(at, at);
    first.run(period);
  }
  for (Rig* each : {&first, &rig}) each->configure(config);
  rig->copy_base(first.node, &config);
  rig.run_with({&first}, 5s);
  rig->settle(end, end);
  ASSERT_FALSE(base_of(rig).late.incomplete.empty());
  ASSERT_EQ(base_of(rig).late.incomplete.back().to, rig->base());

  for (const Instant at : {hold.from, event, hold.to}) {
    EXPECT_TRUE(has_late_view(rig, at));
    // A reader asks this first, to learn whether its catalogue is new enough.
    EXPECT_TRUE(rig.ask(PictureQuery{.at = at, .last_only = true, .revision = end - 1ns}));
  }
  EXPECT_FALSE(has_late_view(rig, hold.to + 1ns));
}

// It has just started, so it knows of no frontier.
TEST_F(Merge, AReplicaWithNoBaseKeepsTheHeldSpanOfItsLog) {
  rig.shape.log_bytes = rig.shape.brief_log_bytes = rig.shape.checkpoint_bytes = 1 << 20;
  rig.restart();
  rig.configure(keeping(500ms, 1));
  live(rig, 300ms);
  first.configure(keeping(500ms, 1));
  truth.configure(keeping(std::nullopt, 1));
  for (Rig* each : {&first, &truth}) live(*each, 3s);
  Config config = keeping(500ms, 2, {{event - 50ms, event + 50ms}});
  config.bound = end = start + 3s;
  config.streams = {{.id = stream, .slot = Slot{1}, .floor = start, .cut = first->held(stream)}};
  for (Rig* each : {&first, &rig}) each->configure(config);
  rig.restart();
  ASSERT_EQ(rig->settled(), beginning_of_time);

  rig->copy_base(first.node, &config);
  rig.run_with({&first}, 5s);
  ASSERT_GT(rig->base(), start + 2s);
  live(rig, end - rig->appended(stream).seal);
  rig.restart();
  rig->settle(end, end);
  EXPECT_TRUE(has_records(rig, event));
  // Entries for it may have been logged while this replica was away.
  EXPECT_FALSE(has_late_view(rig, event));
  const auto log = rig.ask(LateQuery{{event - 40ms, event + 40ms}});
  EXPECT_EQ(serialize(log.value().body),
            serialize(truth.ask(LateQuery{{event - 40ms, event + 40ms}}).value().body));
}

struct RandomDamage : Merge, testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamage, testing::Range(0, 24));

TEST_P(RandomDamage, LosesOnlyWhatNoSoundFileAnywhereHas) {
  std::mt19937_64 dice(GetParam());
  live_apart(period * (dice() % 150), period * (dice() % 150));
  Spans hit;
  bool late_log_is_hit = false;
  const std::uint64_t odds = 2 + dice() % 12;
  for (const FileRef& file : files_of(rig)) {
    if (dice() % odds != 0) continue;
    if (dice() % 2 == 0) {
      flip(rig, file, dice() % file.size);
    } else {
      ASSERT_TRUE(rig.disk.remove(path_of(file)));
    }
    late_log_is_hit |= file.is_late();
    if (file.level == 0 && !file.is_late()) hit = either(hit, {span_of(file)});
  }
  repair();
  for (Instant at = start + 1ms; at < end; at += period) {
    const bool is_here = common(hit, {{at, at + 1ns}}).empty();
    const bool a_peer_has = has_records(first, at) || has_records(second, at);
    const bool records = has_records(rig, at);
    const bool late_view = has_late_view(rig, at);
    ASSERT_TRUE(records || (!is_here && !a_peer_has)) << (at - start).count();
    ASSERT_TRUE(late_view || !records || (late_log_is_hit && !a_peer_has)) << (at - start).count();
  }
}

}  // namespace
}  // namespace freezeframe::storage::merge_test
