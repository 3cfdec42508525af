#include "reader/gaps.h"

#include <gmock/gmock.h>

#include "wire/records_encoding.h"

namespace freezeframe::reads {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Instant at(std::int64_t millis) { return Instant(std::chrono::milliseconds(1'000'000 + millis)); }

Records records_at(const std::vector<std::int64_t>& stamps) {
  static const Layout layout;
  Records records;
  for (const std::int64_t stamp : stamps) records.push_back({{}, {at(stamp)}, {}, 0, &layout, {}});
  return records;
}

// The span is from 100 to 200 ms, and the sensor reports every 10.
struct Case {
  std::vector<std::int64_t> before;
  std::vector<std::int64_t> saved;
  std::vector<std::int64_t> late;
  Sensor sensor{.timing = {100}};
  std::vector<Stretch> absences;
  Instant end = end_of_time;
  std::vector<std::int64_t> service;  // When it was retired, restored, retired again and so on.

  std::vector<Gap> gaps() const {
    Dataset dataset;
    dataset.sensors.push_back(sensor);
    for (std::size_t nth = 0; nth < service.size(); ++nth)
      dataset.label_changes.push_back(
          {.before = {.retired = nth % 2 == 1}, .after = at(service[nth])});
    GapFinder finder(dataset, {SensorId{}}, at(100), at(200));
    finder.add_start(records_at(before));
    const RangeAnswer page{.records = SharedBytes(encoded(records_at(saved))),
                           .absences = absences};
    EXPECT_TRUE(finder.add_page(GroupId{}, {.content = {page}}));
    std::vector<Gap> found = finder.finish(end, finder.silences(at(100), at(200)));
    count_late(dataset, records_at(late), std::vector(late.size(), Verdict::late), found);
    conclude_gaps(dataset, found);
    return found;
  }
};

Gap gap(std::int64_t from, std::int64_t to, std::uint64_t late = 0, bool final = true) {
  return {{}, at(from), at(to), late, final};
}

const std::vector<std::int64_t> all{110, 120, 130, 140, 150, 160, 170, 180, 190, 200};

TEST(Gaps, AReportThatIsHalfAPeriodOverdueIsMissed) {
  EXPECT_THAT((Case{{100}, all}.gaps()), IsEmpty());
  EXPECT_THAT((Case{{100}, {110, 125, 140, 155, 170, 185}}.gaps()), IsEmpty());
  EXPECT_THAT((Case{{100}, {110, 130, 140, 150, 180}, {120, 160, 170}}.gaps()),
              ElementsAre(gap(110, 130, 1), gap(150, 180, 2), gap(180, 200)));
}

TEST(Gaps, AreJoinedAlikeInWhateverOrderTheSilencesCome) {
  Dataset dataset;
  dataset.sensors.push_back({});
  const auto gaps_of = [&](std::vector<Silence> silences) {
    return GapFinder(dataset, {SensorId{}}, at(100), at(200)).finish(end_of_time, silences);
  };
  const Silence of_a_gateway{.from = at(110), .to = at(150)};
  const Silence of_a_script{.from = at(110), .to = at(150), .kind = Silence::Kind::until_record};
  const Silence next{.from = at(150), .to = at(180)};
  EXPECT_EQ(gaps_of({of_a_gateway, of_a_script, next}), gaps_of({of_a_script, of_a_gateway, next}));
}

TEST(Gaps, OfAGatewaysSilencesAreJoinedOnlyIfThoseOverlap) {
  const auto gaps_with = [](std::int64_t second_from) {
    return Case{.sensor = {}, .absences = {{{}, at(110), at(150)}, {{}, at(second_from), at(180)}}}
        .gaps();
  };
  EXPECT_THAT(gaps_with(150), ElementsAre(gap(110, 150, 0, false), gap(150, 180, 0, false)));
  EXPECT_THAT(gaps_with(140), ElementsAre(gap(110, 180, 0, false)));
}

// It may expire though its span is held, and the gaps of a bundle would then change.
TEST(Gaps, CountNoFutureRecord) {
  Dataset dataset;
  dataset.sensors.push_back({.timing = {100}});
  std::vector found{gap(110, 150)};
  count_late(dataset, records_at({120, 130}), std::vector{Verdict::future, Verdict::late}, found);
  EXPECT_THAT(found, ElementsAre(gap(110, 150, 1)));
}

TEST(Gaps, LeaveOutARetirementThatHasEnded) {
  EXPECT_THAT((Case{.before = {100}, .saved = {190, 200}, .service = {105, 185}}.gaps()),
              IsEmpty());
  EXPECT_THAT((Case{.before = {100}, .saved = {190, 200}, .service = {130, 160}}.gaps()),
              ElementsAre(gap(100, 130), gap(160, 190)));
  EXPECT_THAT((Case{.before = {20}, .service = {50, 120, 150, 170, 250, 300}}.gaps()),
              ElementsAre(gap(120, 150), gap(170, 200)));
  EXPECT_THAT(
      (Case{.sensor = {}, .absences = {{{}, at(110), at(190)}}, .service = {130, 160}}.gaps()),
      ElementsAre(gap(110, 130, 0, false), gap(160, 190, 0, false)));
}

TEST(Gaps, AreCutToTheSpan) {
  EXPECT_THAT((Case{{20}, {}}.gaps()), ElementsAre(gap(100, 200)));
  EXPECT_THAT((Case{{20}, {190, 200}}.gaps()), ElementsAre(gap(100, 190)));
  EXPECT_THAT((Case{{20}, all}.gaps()), IsEmpty());
}

TEST(Gaps, NoneIsBeforeTheFirstRecordUnlessLateOnesShowIt) {
  EXPECT_THAT((Case{{}, {190, 200}}.gaps()), IsEmpty());
  EXPECT_THAT((Case{{}, {190, 200}, {170, 180}}.gaps()), ElementsAre(gap(160, 190, 2, false)));
}

TEST(Gaps, NoneFollowsRetirementOrTheEndOfAnArchive) {
  EXPECT_THAT((Case{{100}, {110}, {}, {.timing = {100}, .retired = true}}.gaps()), IsEmpty());
  EXPECT_THAT((Case{.before = {100}, .saved = {110}, .end = at(110)}.gaps()), IsEmpty());
  EXPECT_THAT((Case{.before = {100}, .saved = {110}, .end = at(150)}.gaps()),
              ElementsAre(gap(110, 150)));
}

TEST(Gaps, ASensorWithNoRateHasOneOnlyWhileItsGatewayIsAway) {
  EXPECT_THAT((Case{{20}, {150}, {}, {}}.gaps()), IsEmpty());
  EXPECT_THAT(
      (Case{{20}, {150}, {170}, {}, {{{}, at(30), at(40)}, {{}, at(160), end_of_time}}}.gaps()),
      ElementsAre(gap(160, 200, 1, false)));
}

TEST(Gaps, TheTimeInAClassThatIsNotAskedIsNone) {
  const auto gaps_if_it_left_at = [](std::int64_t left) {
    Dataset dataset;
    dataset.sensors.push_back({.timing = {100}});
    dataset.group_classes[GroupId{1}] = "slow";
    GapFinder finder(dataset, {SensorId{}}, at(100), at(200), {"default"});
    const RangeAnswer page{.records = SharedBytes(encoded(records_at({110, 120, 170, 180})))};
    EXPECT_TRUE(finder.add_page(GroupId{}, {.content = {page, {{{}, GroupId{1}, at(left)}}}}));
    return finder.finish(end_of_time, finder.silences(at(100), at(200)));
  };
  EXPECT_THAT(gaps_if_it_left_at(125), ElementsAre(gap(180, 200)));
  EXPECT_THAT(gaps_if_it_left_at(150), ElementsAre(gap(120, 150), gap(180, 200)));
}

TEST(Gaps, ASilenceCountsOnlyWhileTheSensorIsInThatGroup) {
  Dataset dataset;
  dataset.sensors.push_back({.group = GroupId{0}, .former_groups = {GroupId{0}, GroupId{1}}});
  GapFinder finder(dataset, {SensorId{}}, at(100), at(200));
  const auto add = [&](std::uint32_t group, std::vector<Stretch> absences, std::int64_t left) {
    const RangeAnswer page{.records = SharedBytes(encoded(Records())),
                           .absences = std::move(absences)};
    const MovedSensor move{{}, GroupId{1 - group}, at(left)};
    EXPECT_TRUE(finder.add_page(GroupId{group}, {.content = {page, {move}}}));
  };
  // It is in group 1 from 120 to 170.
  add(0, {{{}, at(110), at(115)}, {{}, at(130), at(165)}, {{}, at(190), end_of_time}}, 120);
  add(1, {{{}, at(110), at(118)}, {{}, at(130), at(140)}, {{}, at(180), end_of_time}}, 170);
  add(1, {}, 170);
  EXPECT_THAT(
      finder.finish(end_of_time, finder.silences(at(100), at(200))),
      ElementsAre(gap(110, 115, 0, false), gap(130, 140, 0, false), gap(190, 200, 0, false)));
}

}  // namespace
}  // namespace freezeframe::reads
