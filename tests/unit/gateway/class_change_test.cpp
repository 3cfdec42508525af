// A sensor's move between classes. Group 0 is of the quick class, and group 1 of the slow one.
#include <gmock/gmock.h>

#include "node/hosted_group.h"
#include "reader/reader_core.h"
#include "support/expected_to_fail.h"
#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Seqs = std::vector<std::uint64_t>;

// Reads one class at a time, each with a new reader, and gives the numbers of the records.
class ClassReader {
 public:
  explicit ClassReader(Rig& rig) : rig_(rig) {}

  // The change is in force from now on.
  void change_class(SensorId sensor, std::uint32_t group) {
    const GroupId former = rig_.catalog()->find("live")->find(sensor)->group;
    changes_.push_back({.sensor = sensor, .after = rig_.now(), .former_class = name_of(former)});
    rig_.move_sensor(sensor, group);
  }

  Result<Seqs> range(std::uint32_t group, Instant from, Instant to, Revision revision = {}) {
    std::optional<Result<Records>> read;
    reads::ReaderCore& reader = start();
    const RangeQuery query{.from = from, .to = to, .revision = revision};
    reads::Scan::start(reader.gatherer(), query, [terms = terms_for(group)] {
      return terms;
    })->collect([&](Result<Records> records) { read = std::move(records); });
    rig_.run_until([&] { return read.has_value(); }, 20s);
    return TRY(read.value()).seq;
  }

  Seqs all(std::uint32_t group) {
    return range(group, beginning_of_time, rig_.now() + 1ms).value();
  }

  Result<Seqs> picture(std::uint32_t group, Instant at) {
    std::optional<Result<std::shared_ptr<const Records>>> read;
    reads::ReaderCore& reader = start();
    reader.pictures().read({at}, terms_for(group), [&](auto records) { read = records; });
    rig_.run_until([&] { return read.has_value(); }, 20s);
    return TRY(read.value())->seq;
  }

 private:
  static std::string name_of(GroupId group) { return raw(group) == 0 ? "default" : "slow"; }

  reads::ReadTerms terms_for(std::uint32_t group) const {
    return {
        .deadline = seat_->now().steady + 3s, .wait = 3s, .classes = {{name_of(GroupId{group})}}};
  }

  reads::ReaderCore& start() {
    if (seat_ != nullptr) seat_->machine.reset();
    seat_ = &rig_.add_seat();
    Dataset dataset = *rig_.catalog()->find("live");
    dataset.groups = {GroupId{0}, GroupId{1}};
    for (const LabelChange& change : changes_) dataset.label_changes.push_back(change);
    seat_->machine = std::make_unique<reads::ReaderCore>(*seat_, 1);
    auto& reader = static_cast<reads::ReaderCore&>(*seat_->machine);
    reader.gatherer().update([&](auto& known) { known.absorb(*rig_.catalog(), dataset); });
    return reader;
  }

  Rig& rig_;
  Seat* seat_ = nullptr;
  std::vector<LabelChange> changes_;
};

class ClassChange : public testing::TestWithParam<std::tuple<std::uint32_t, std::string>> {
 protected:
  Station& add_writer() {
    const std::string& slot = std::get<1>(GetParam());
    return rig.add_gateway({sensor}, {.slot = slot, .standby = slot == "paired"}, false);
  }

  Rig rig{{.groups = 2, .lateness = 10ms, .slow = 300ms}};
  std::uint32_t from = std::get<0>(GetParam());
  std::uint32_t to = 1 - from;
  SensorId sensor = rig.add_sensor(from);
  ClassReader reader{rig};
};

TEST_P(ClassChange, TheNextWritersFirstRecordsAreInTheNewClass) {
  reader.change_class(sensor, to);
  Station& writer = add_writer();
  writer.send({sensor, 1, rig.now()});
  EXPECT_EQ(writer.write({sensor, 2}).verdict, Verdict::saved);
  EXPECT_THAT(reader.all(from), IsEmpty());
  EXPECT_THAT(reader.all(to), ElementsAre(1, 2));
}

TEST_P(ClassChange, ASilentSensorIsInTheClassOfTheInstantAndNeedsTheOldOneUntilItReports) {
  Station& writer = add_writer();
  ASSERT_EQ(writer.write({sensor, 1}).verdict, Verdict::saved);
  const Instant before = rig.now();
  reader.change_class(sensor, to);
  for (const Instant at : {before + 1ns, before + 1s}) {
    EXPECT_EQ(reader.picture(to, at), Seqs{1});
    EXPECT_EQ(reader.picture(from, at), Seqs{});
  }
  EXPECT_EQ(reader.picture(from, before), Seqs{1});
  EXPECT_EQ(reader.picture(to, before), Seqs{});

  const Instant silent = rig.now() - 1ns;
  ASSERT_EQ(writer.write({sensor, 2}).verdict, Verdict::saved);
  const Instant arrived = rig.now() - 1ns;
  ASSERT_EQ(writer.write({sensor, 3}).verdict, Verdict::saved);
  const Instant last = rig.now();
  rig.run_for(1s);
  rig.pause_group(from, true);
  EXPECT_EQ(reader.picture(to, last), Seqs{3});
  EXPECT_EQ(reader.range(to, arrived, last), Seqs{3});
  EXPECT_FALSE(reader.picture(to, silent));
  EXPECT_FALSE(reader.range(to, before - 1s, last));
}

TEST_P(ClassChange, ASensorThatComesBackShowsWhatItRecordedMeanwhile) {
  Station& writer = add_writer();
  std::uint64_t seq = 0;
  for (const std::uint32_t group : {to, from}) {
    ASSERT_EQ(writer.write({sensor, ++seq}).verdict, Verdict::saved);
    reader.change_class(sensor, group);
    rig.run_for(1s);
  }
  EXPECT_EQ(reader.picture(from, rig.now()), Seqs{2});
  EXPECT_THAT(reader.all(from), ElementsAre(1, 2));
  EXPECT_THAT(reader.all(to), IsEmpty());
}

TEST_P(ClassChange, ANewClassThatIsDownLosesNoRecord) {
  rig.move_sensor(sensor, to);
  rig.pause_group(to, true);
  EXPECT_EQ(add_writer().write({sensor, 1, rig.now()}).verdict, Verdict::saved);
  EXPECT_EQ(rig.stored(from).size(), 1U);
}

TEST_P(ClassChange, FirstRecordsAreInTheNewClassThoughItWasDown) {
  reader.change_class(sensor, to);
  rig.pause_group(to, true);
  Station& writer = add_writer();
  const std::uint64_t ticket = writer.send({sensor, 1, rig.now()});
  rig.run_for(3s);
  rig.pause_group(to, false);
  ASSERT_EQ(writer.answer(ticket).verdict, Verdict::saved);
  EXPECT_THAT(reader.all(from), IsEmpty());
  EXPECT_THAT(reader.all(to), ElementsAre(1));
  EXPECT_EQ(reader.picture(to, rig.now()), Seqs{1});
}

TEST_P(ClassChange, ARecordFromBeforeTheMoveIsJudgedByTheOldClass) {
  rig.run_for(500ms);
  rig.move_sensor(sensor, to);
  const Instant began = rig.now();
  EXPECT_EQ(add_writer().write({sensor, 1, began - 200ms}).verdict,
            from == 1 ? Verdict::saved : Verdict::late);
  EXPECT_LT(rig.now() - began, 500ms);
}

// No writer marks this in the move itself, and one of 0.6.0 could not.
TEST_P(ClassChange, TheOldGroupKnowsTheLastStampThatItWasGiven) {
  Station& writer = add_writer();
  rig.run_rounds(800, [&](std::uint64_t seq) {
    writer.send({sensor, seq, rig.now()});
    if (seq == 100) rig.move_sensor(sensor, to);
  });
  const History& history =
      *static_cast<Node&>(*rig.node(3 * from).machine).find(GroupId{from})->history();
  const std::vector<MovedSensor> moves = history.moves(beginning_of_time, end_of_time);
  ASSERT_EQ(moves.size(), 1U);
  EXPECT_GT(moves[0].last, moves[0].after);
  EXPECT_EQ(moves[0].last, rig.stored(from).stamp.back());
}

TEST(MoveToASlowerClass, GivesItsLatenessToARecordFromJustBefore) {
  Rig rig({.groups = 2, .lateness = 10ms, .slow = 1s});
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor});
  rig.run_for(2s);
  rig.move_sensor(sensor, 1);
  rig.run_for(100ms);
  const Answer answer = writer.write({sensor, 1, rig.now() - 500ms});
  const ExpectedToFail known("answer.verdict");
  EXPECT_EQ(name_of(answer.verdict), "saved");
}

// A named gateway's slot, or none for a script; and whether another writer follows the mover.
using LateRecordAfterAMoveToASlowerClass = testing::TestWithParam<std::tuple<std::string, bool>>;

TEST_P(LateRecordAfterAMoveToASlowerClass, JoinsNoRevisionThatWasFinal) {
  const auto& [slot, is_followed] = GetParam();
  Rig rig({.groups = 2, .lateness = 10ms, .slow = 2s});
  ClassReader reader(rig);
  const SensorId sensor = rig.add_sensor(0);
  Station* writer = &rig.add_gateway({sensor}, {.slot = slot});
  rig.run_for(3s);
  const Instant old = rig.now() - 20s;
  ASSERT_EQ(writer->write({sensor, 1, old}).verdict, Verdict::late);
  rig.run_for(100ms);
  const Instant revision = rig.now();
  ASSERT_EQ(reader.range(0, old - 1s, old + 1s, revision), Seqs{1});

  reader.change_class(sensor, 1);
  rig.run_for(100ms);
  if (is_followed) {
    writer->core().finish();
    ASSERT_TRUE(rig.run_until([&] { return writer->core().finished(); }));
    writer->kill();
    writer = &rig.add_gateway({sensor}, {.slot = slot});
  }
  ASSERT_EQ(writer->write({sensor, 2, old + 1ms}).verdict, Verdict::late);
  const Instant later = rig.now();
  ASSERT_EQ(rig.verdict_in_group({sensor, 1, 2}, 1), Verdict::late);
  rig.run_for(3s);
  EXPECT_EQ(reader.range(0, old - 1s, old + 1s, revision), Seqs{1});
  EXPECT_EQ(reader.range(0, old - 1s, old + 1s, later), (Seqs{1, 2}));
}

INSTANTIATE_TEST_SUITE_P(Writers, LateRecordAfterAMoveToASlowerClass,
                         testing::Combine(testing::Values("", "north"), testing::Bool()));

TEST(MoveToAQuickerClass, WaitsForTheOldOneOnlyUpToTheMove) {
  Rig rig({.groups = 2, .lateness = 10ms, .slow = 2s});
  ClassReader reader(rig);
  const SensorId sensor = rig.add_sensor(1);
  ASSERT_EQ(rig.add_gateway({sensor}).write({sensor, 1}).verdict, Verdict::saved);
  reader.change_class(sensor, 0);
  rig.run_for(3s);
  const Instant at = rig.now();
  EXPECT_EQ(reader.picture(0, at), Seqs{1});
  EXPECT_EQ(reader.range(0, at - 1s, at), Seqs{});
  EXPECT_LT(rig.now() - at, 100ms);
}

TEST(MoveToASlowerClass, ShowsTheLatestRecordThoughAnOlderOneFollowsIt) {
  Rig rig({.groups = 2, .lateness = 300ms, .slow = 1s});
  ClassReader reader(rig);
  const SensorId sensor = rig.add_sensor(0);
  Station& writer = rig.add_gateway({sensor});
  rig.run_for(2s);
  const Instant latest = rig.now();
  ASSERT_EQ(writer.write({sensor, 2, latest}).verdict, Verdict::saved);
  reader.change_class(sensor, 1);
  rig.run_for(100ms);
  ASSERT_EQ(writer.write({sensor, 1, latest - 20ms}).verdict, Verdict::saved);
  rig.run_for(2s);
  ASSERT_THAT(rig.stored(1).seq, ElementsAre(1));
  EXPECT_EQ(reader.picture(1, rig.now()), Seqs{2});
  EXPECT_EQ(reader.range(1, latest - 10ms, rig.now()), Seqs{2});

  const Instant first_stay = rig.now();
  std::uint64_t seq = 2;
  for (const std::uint32_t group : {0U, 1U}) {
    rig.run_for(100ms);
    reader.change_class(sensor, group);
    rig.run_for(2s);
    ASSERT_EQ(writer.write({sensor, ++seq}).verdict, Verdict::saved);
    EXPECT_EQ(reader.picture(1, first_stay), Seqs{2}) << "after its move to group " << group;
  }
}

TEST(PairThatStartsTogether, HasItsFirstRecordsInTheNewClass) {
  for (const std::uint32_t from : {0U, 1U}) {
    Rig rig({.groups = 2, .lateness = 10ms, .slow = 300ms});
    const SensorId sensor = rig.add_sensor(from, {.rate = 1000});
    ClassReader reader(rig);
    reader.change_class(sensor, 1 - from);
    Station& one = rig.add_gateway({sensor}, {.slot = "north", .standby = true}, false);
    Station& other = rig.add_gateway({sensor}, {.slot = "north", .standby = true}, false);
    rig.run_rounds(500, [&](std::uint64_t seq) {
      for (Station* each : {&one, &other}) each->send({sensor, seq, rig.now()});
    });
    rig.run_for(500ms);
    EXPECT_THAT(reader.all(from), IsEmpty());
    EXPECT_EQ(reader.all(1 - from).size(), 500U);
    EXPECT_GT(rig.stored(1 - from).size(), 400U);
  }
}

INSTANTIATE_TEST_SUITE_P(EachWayAndWriter, ClassChange,
                         testing::Combine(testing::Values(0U, 1U),
                                          testing::Values("", "north", "paired")));

// The script asks for the sensor in its new group, and has let go in the old one by the answer.
// Another writer takes it there. Each then has the claim that the other needs.
TEST(AScriptThatFallsIdleInAMove, LeavesItToTheNextWriter) {
  for (Duration quiet = 950ms; quiet <= 1s; quiet += 10ms) {
    Rig rig{{.groups = 2, .lateness = 10ms, .slow = 50ms}};
    const SensorId sensor = rig.add_sensor(0);
    Station& script = rig.add_gateway({sensor}, {});
    ASSERT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
    script.seat.hop = 10ms;
    rig.run_for(quiet);
    rig.move_sensor(sensor, 1);
    for (int tries = 0; tries < 4; ++tries) {  // As `sensors` does.
      Station& next = rig.add_gateway({sensor}, {}, false);
      rig.run_for(50ms);
      next.core().finish();
      rig.run_for(510ms);
    }
    EXPECT_EQ(rig.add_gateway({sensor}, {}, false).write({sensor, 2}).verdict, Verdict::saved);
    EXPECT_EQ(rig.stored(1).size(), 1U) << quiet / 1ms;
  }
}

// It is denied the sensor in the new group before the script lets go, and does not ask again.
TEST(AScriptThatFallsIdleInAMove, LeavesItToAGatewayWithNoSpool) {
  Rig rig{{.groups = 2, .lateness = 10ms, .slow = 50ms}};
  const SensorId sensor = rig.add_sensor(0);
  Station& script = rig.add_gateway({sensor}, {});
  ASSERT_EQ(script.write({sensor, 1}).verdict, Verdict::saved);
  script.seat.hop = 10ms;
  rig.run_for(980ms);
  ClassReader reader(rig);
  reader.change_class(sensor, 1);
  Station& next = rig.add_gateway({sensor}, {.slot = "north"}, false);
  rig.run_rounds(3000, [&](std::uint64_t round) { next.send({sensor, round + 2}); });
  rig.run_for(100ms);
  ASSERT_EQ(next.count(Verdict::saved), 3000U);
  EXPECT_EQ(reader.all(1).size(), 3001U);
  EXPECT_THAT(reader.all(0), IsEmpty());
}

}  // namespace
}  // namespace freezeframe::gateway
