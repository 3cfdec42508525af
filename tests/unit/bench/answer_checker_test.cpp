// The checker is only worth its verdict if it catches what it should. Each test plants one fault in
// an otherwise honest store.
#include "bench/check/answer_checker.h"

#include <gmock/gmock.h>

#include <numeric>

namespace freezeframe::bench::answer_checker_test {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr SensorIndex sensor_count = 4;
constexpr Instant origin{1'800'000'000s};

Scenario scenario_of(std::string_view more = "") {
  return parse_scenario(std::string(R"(
    warmup = "0s"
    duration = "1s"
    cluster = {groups = 1, gateways = 2}
    [[sensors]]
    count = 4
    )") + std::string(more),
                        "test")
      .value();
}

struct Shown {
  SensorIndex sensor;
  Number number;
  Lift lift{};
};

class AnswerCheckerTest : public testing::Test {
 protected:
  explicit AnswerCheckerTest(std::string_view more = "") : fleet_(scenario_of(more)) {}

  void tell(SensorIndex sensor, Number number, Verdict verdict) {
    VerdictRuns runs;
    runs.add(sensor, number, outcome_of(verdict));
    checker_.on_verdicts(runs);
  }

  void ack(SensorIndex sensor, Number number, Lift lift = {}) {
    VerdictRuns runs;
    runs.add_saved(sensor, number, lift);
    checker_.on_verdicts(runs);
  }

  // Record n of each sensor is taken at n ms.
  void ack_all(Number first, Number end) {
    for (const Shown& row : ticks(first, end)) ack(row.sensor, row.number);
  }

  static std::vector<Shown> ticks(Number first, Number end) {
    std::vector<Shown> rows;
    for (Number number = first; number < end; ++number) {
      for (SensorIndex sensor = 0; sensor < sensor_count; ++sensor)
        rows.push_back({sensor, number});
    }
    return rows;
  }

  Records records_of(const std::vector<Shown>& rows) const {
    const Layout layout = layout_of(channels_of(fleet_[0].kind()));
    Records records;
    for (const auto& [index, number, lift] : rows) {
      const SimulatedSensor& sensor = fleet_[index];
      const Elapsed clock = sensor.clock_at(sensor.taken(number));
      Bytes values(size_of(layout));
      sensor.values(number, values.data());
      records.push_back({ids_.key(index, number),
                         {origin + clock + lift.span(), lift.logical()},
                         ids_.sensor_time(clock),
                         lift == Lift{} ? 0 : flag::lifted,
                         &layout,
                         values});
    }
    return records;
  }

  bool accepts(std::optional<Elapsed> from, Elapsed through, Records records) {
    std::vector<SensorIndex> all(sensor_count);
    std::iota(all.begin(), all.end(), 0);
    return checker_.check({.sensors = std::make_shared<std::vector<SensorIndex>>(all),
                           .from = from,
                           .through = through,
                           .received = through + 3ms,
                           .records = std::make_shared<Records>(std::move(records)),
                           .purpose = from ? ReadPurpose::read_back : ReadPurpose::measured});
  }

  bool accepts_picture(Elapsed at, const std::vector<Shown>& rows) {
    return accepts({}, at, records_of(rows));
  }

  const Fleet fleet_;
  const FleetIds ids_{{SensorId{7}, SensorId{5}, SensorId{6}, SensorId{9}}, origin};
  Links links_;
  AnswerChecker checker_{fleet_, ids_, links_};
};

class TicksTest : public AnswerCheckerTest {
 protected:
  void ack_ticks(Number first, Number end) {
    VerdictRuns runs;
    for (; first < end; ++first) runs.add(0, first, outcome_of(Verdict::saved), sensor_count);
    checker_.on_verdicts(runs);
  }
};

TEST_F(TicksTest, CountsEachRecordOnce) {
  ack_ticks(0, 100);
  ack_ticks(90, 160);
  EXPECT_EQ(checker_.so_far().saved(), 160 * sensor_count);
  EXPECT_EQ(checker_.so_far().stamp_error.count, 10 * sensor_count);
  EXPECT_TRUE(accepts_picture(130ms, ticks(130, 131)));
  EXPECT_FALSE(accepts_picture(150ms, ticks(149, 150)));
}

TEST_F(TicksTest, CatchesOneThatWasRejected) {
  ack_ticks(0, 10);
  tell(2, 15, Verdict::late);
  ack_ticks(10, 20);
  EXPECT_EQ(checker_.so_far().wrong_verdicts, 1);
}

TEST_F(TicksTest, CatchesThoseSavedBeneathAnAnswer) {
  ack_ticks(0, 10);
  EXPECT_TRUE(accepts_picture(11ms, ticks(9, 10)));
  ack_ticks(10, 20);
  EXPECT_EQ(checker_.so_far().wrong_verdicts, 2 * sensor_count);
}

TEST_F(TicksTest, CatchesAStampBeneathALiftedOne) {
  ack(1, 0, Lift(5ms, 0));
  const std::uint64_t before = checker_.so_far().wrong_verdicts;
  ack_ticks(1, 10);
  EXPECT_EQ(checker_.so_far().wrong_verdicts, before + 1);
}

TEST_F(AnswerCheckerTest, PassesAnHonestStore) {
  ack_all(0, 1000);
  EXPECT_TRUE(accepts_picture(-1ns, {}));
  EXPECT_TRUE(accepts_picture(10ms, ticks(10, 11)));
  EXPECT_TRUE(accepts_picture(11ms - 1ns, ticks(10, 11)));
  EXPECT_TRUE(accepts(3ms, 7ms, records_of(ticks(4, 8))));
  EXPECT_TRUE(accepts(3100us, 3900us, {}));
  const Findings findings = checker_.finish();
  EXPECT_EQ(findings.saved(), 4000);
  EXPECT_EQ(findings.records_read_back, 16);
  EXPECT_THAT(findings.examples, testing::IsEmpty());
}

TEST_F(AnswerCheckerTest, CatchesASensorDroppedFromAPicture) {
  ack_all(0, 20);
  EXPECT_FALSE(accepts_picture(10ms, {{0, 10}, {1, 10}, {3, 10}}));
  EXPECT_THAT(checker_.finish().examples, Contains(HasSubstr("pmu-00002 is stored but left out")));
}

TEST_F(AnswerCheckerTest, CatchesEachRecordDroppedFromARange) {
  ack_all(0, 20);
  const std::vector<Shown> whole = ticks(4, 8);
  for (std::ptrdiff_t dropped = 0; dropped < std::ssize(whole); ++dropped) {
    std::vector<Shown> rows = whole;
    rows.erase(rows.begin() + dropped);
    EXPECT_FALSE(accepts(3ms, 7ms, records_of(rows))) << dropped;
  }
  EXPECT_EQ(checker_.finish().lost_saved, whole.size());
  EXPECT_FALSE(accepts(3ms, 7ms, {}));
}

TEST_F(AnswerCheckerTest, CatchesAChangeToAnyByteOfTheValues) {
  ack_all(0, 20);
  const Records honest = records_of(ticks(10, 11));
  for (std::size_t byte = 0; byte < honest.values.size(); ++byte) {
    Records changed = honest;
    changed.values[byte] ^= 1;
    EXPECT_FALSE(accepts({}, 10ms, changed)) << byte;
  }
}

TEST_F(AnswerCheckerTest, CatchesAChangeToAnyOtherColumn) {
  ack_all(0, 20);
  const std::vector<void (*)(Records&)> changes{
      [](Records& records) { records.sensor[1] = SensorId{8}; },
      [](Records& records) { records.sensor[1] = records.sensor[0]; },
      [](Records& records) { ++records.session[1]; },
      [](Records& records) { records.seq[1] += std::uint64_t{1} << 32; },
      [](Records& records) { records.stamp[1] += 1ns; },
      [](Records& records) { ++records.logical[1]; },
      [](Records& records) { records.time[1] += 1ns; },
      [](Records& records) { records.flags[1] |= flag::bad_data; }};
  for (std::size_t change = 0; change < changes.size(); ++change) {
    Records records = records_of(ticks(10, 11));
    changes[change](records);
    EXPECT_FALSE(accepts({}, 10500us, records)) << change;
  }
}

TEST_F(AnswerCheckerTest, CatchesAFrontierThatRunsAheadOfAnAckedRecord) {
  ack_all(0, 20);
  EXPECT_FALSE(accepts_picture(10ms, {{0, 10}, {1, 9}, {2, 10}, {3, 10}}));
}

TEST_F(AnswerCheckerTest, CatchesAFrontierThatRunsAheadOfARecordAckedLater) {
  ack_all(0, 10);
  EXPECT_TRUE(accepts_picture(10ms, ticks(9, 10)));
  tell(0, 10, Verdict::late);
  ack(1, 11);
  EXPECT_EQ(checker_.finish().wrong_verdicts, 0);
  ack(1, 10);
  EXPECT_THAT(checker_.finish().examples, Contains(HasSubstr("was left out of an answer")));
}

TEST_F(AnswerCheckerTest, CatchesARecordFromAfterTheInstant) {
  ack_all(0, 20);
  EXPECT_FALSE(accepts_picture(11ms - 1ns, {{0, 10}, {1, 11}, {2, 10}, {3, 10}}));
}

TEST_F(AnswerCheckerTest, CatchesARejectedRecordInAnAnswerWhicheverComesFirst) {
  tell(0, 0, Verdict::late);
  EXPECT_FALSE(accepts_picture(0ms, {{0, 0}}));
  EXPECT_TRUE(accepts_picture(1ms, {{1, 1}}));
  tell(1, 1, Verdict::late);
  EXPECT_EQ(checker_.finish().wrong_verdicts, 1);
}

TEST_F(AnswerCheckerTest, CatchesALateRecordThatWasMovedToFit) {
  ack(0, 0, Lift(500us, 0));
  EXPECT_THAT(checker_.finish().examples, Contains(HasSubstr("was moved")));
}

TEST_F(AnswerCheckerTest, ARecordWithNoAckMayBeStoredOrNotButNeverBoth) {
  ack_all(0, 10);
  EXPECT_TRUE(accepts_picture(10ms, {{0, 10}, {1, 9}, {2, 9}, {3, 9}}));
  EXPECT_TRUE(accepts(9ms, 10ms, records_of({{0, 10}})));
  EXPECT_FALSE(accepts_picture(10ms, {{0, 9}, {1, 9}, {2, 9}, {3, 9}}));
  EXPECT_FALSE(accepts_picture(10ms, {{0, 10}, {1, 10}, {2, 9}, {3, 9}}));
}

TEST_F(AnswerCheckerTest, CountsARetryOnceAndCatchesOneWithAnotherVerdict) {
  ack(0, 0);
  ack(0, 0);
  EXPECT_EQ(checker_.finish().saved(), 1);
  EXPECT_EQ(checker_.finish().wrong_verdicts, 0);
  tell(0, 0, Verdict::late);
  EXPECT_EQ(checker_.finish().wrong_verdicts, 1);
}

TEST_F(AnswerCheckerTest, ARetryMayBeUnknownButNotInvalid) {
  ack(0, 0);
  tell(0, 0, Verdict::unknown);
  EXPECT_EQ(checker_.finish().wrong_verdicts + checker_.finish().rejected(), 0);
  tell(0, 0, Verdict::invalid);
  EXPECT_EQ(checker_.finish().wrong_verdicts, 1);
}

TEST_F(AnswerCheckerTest, ExcusesOnlyTheLateRecordsOfAGatewayThatWasSilentForItsGrace) {
  checker_.on_outage({.from = 100ms, .until = 600ms});
  for (const Number number : {96, 100, 700}) tell(0, number, Verdict::late);
  EXPECT_EQ(checker_.finish().rejected_in_outage, 3);
  tell(0, 50, Verdict::late);  // It was due its ack before the outage began.
  tell(0, 701, Verdict::late);
  tell(0, 106, Verdict::invalid);
  tell(3, 106, Verdict::late);  // Of another gateway.
  const Findings findings = checker_.finish();
  EXPECT_EQ(findings.on_time_rejected, 4);
  EXPECT_EQ(findings.on_time_rejected_with_reason, 0);
  EXPECT_EQ(findings.rejected_in_outage, 3);
}

TEST_F(AnswerCheckerTest, AWrongGatewayClockExcusesNoMoreThanItsError) {
  checker_.on_wrong_clock(0, 1ms);
  tell(0, 1, Verdict::late);
  EXPECT_EQ(checker_.finish().on_time_rejected_with_reason, 0);
  checker_.on_wrong_clock(0, 2ms);
  tell(0, 2, Verdict::late);
  EXPECT_EQ(checker_.finish().on_time_rejected_with_reason, 1);
}

TEST_F(AnswerCheckerTest, MissesEachRecordWithNoVerdictUnlessItsGatewayDied) {
  for (const Shown& row : ticks(0, 1000)) {
    const bool unheard = row.sensor == 0 && row.number >= 450 && row.number < 700;
    if (!unheard && row.number != 10 && row.number != 20) ack(row.sensor, row.number);
  }
  checker_.retire_before(900ms);
  for (SensorIndex sensor = 0; sensor < sensor_count; ++sensor) tell(sensor, 20, Verdict::late);
  checker_.on_death({.from = 500ms, .until = 700ms});
  EXPECT_EQ(checker_.finish().without_verdict, sensor_count);  // Record 10 of each.
}

class LateViewTest : public AnswerCheckerTest {
 protected:
  LateViewTest() : AnswerCheckerTest("[[readers]]\nwith_late = true") {
    ack(0, 0);
    tell(0, 1, Verdict::late);
  }

  // The last of the rows is flagged as late.
  bool accepts_late(std::optional<Elapsed> from, const std::vector<Shown>& rows,
                    bool flagged = true) {
    const auto records = std::make_shared<Records>(records_of(rows));
    if (flagged) records->flags.back() |= flag::late;
    return checker_.check({.sensors = std::make_shared<std::vector<SensorIndex>>(1, 0),
                           .from = from,
                           .through = 1500us,
                           .received = 1s,
                           .records = records,
                           .revision = origin + 1s,
                           .asked = 1s});
  }
};

TEST_F(LateViewTest, PassesTheSavedRecordsWithTheLateOnes) {
  EXPECT_TRUE(accepts_late({}, {{0, 1}}));
  EXPECT_TRUE(accepts_late(-1ms, {{0, 0}, {0, 1}}));
}

TEST_F(LateViewTest, CatchesARecordOfEitherKindThatIsLeftOutOrMisflagged) {
  EXPECT_FALSE(accepts_late({}, {{0, 0}}, false));
  EXPECT_FALSE(accepts_late(-1ms, {{0, 0}}, false));
  EXPECT_FALSE(accepts_late(-1ms, {{0, 1}}));
  EXPECT_FALSE(accepts_late({}, {{0, 0}}));
  EXPECT_FALSE(accepts_late({}, {{0, 1}}, false));
}

TEST_F(AnswerCheckerTest, StillKnowsAQuietSensorsLastRecordAfterForgetting) {
  for (const Number number : {0, 2, 4}) ack(0, number);
  checker_.retire_before(500ms);
  EXPECT_TRUE(accepts_picture(600ms, {{0, 4}}));
  EXPECT_FALSE(accepts_picture(600ms, {{0, 2}}));
  EXPECT_FALSE(accepts_picture(600ms, {}));
}

// One chain of two hops, between clocks that are up to 20 ms apart.
class ChainTest : public AnswerCheckerTest {
 protected:
  ChainTest()
      : AnswerCheckerTest(R"(
          clock_offset = ["-10ms", "10ms"]
          [[chains]]
          rate = 1.5
          hops = 2
        )") {
    for (SensorIndex sensor = 0; sensor < sensor_count; ++sensor) {
      for (const Hop& hop : fleet_[sensor].hops()) {
        (hop.has_cause ? effect_ : cause_) = {sensor, hop.number};
      }
    }
  }

  void ack_effect(Duration after_cause, std::uint32_t logical) {
    const auto clock_of = [this](const Shown& hop) {
      return fleet_[hop.sensor].clock_at(fleet_[hop.sensor].taken(hop.number));
    };
    ack(effect_.sensor, effect_.number,
        Lift(clock_of(cause_) - clock_of(effect_) + after_cause, logical));
  }

  Shown cause_{};
  Shown effect_{};
};

TEST_F(ChainTest, PassesAnEffectLiftedAboveItsCause) {
  ack(cause_.sensor, cause_.number);
  ack_effect(0ns, 1);
  const Findings findings = checker_.finish();
  EXPECT_EQ(findings.links_checked, 1);
  EXPECT_EQ(findings.effects_without_cause, 0);
}

TEST_F(ChainTest, CatchesAnEffectThatWasNotLifted) {
  ack(cause_.sensor, cause_.number);
  ack_effect(-1ns, 0);
  EXPECT_EQ(checker_.finish().effects_without_cause, 1);
}

TEST_F(ChainTest, CatchesAnEffectThatIsRejectedThoughItsCauseIsSaved) {
  ack(cause_.sensor, cause_.number);
  tell(effect_.sensor, effect_.number, Verdict::cause_rejected);
  EXPECT_EQ(checker_.finish().effects_wrongly_rejected, 1);
}

TEST_F(ChainTest, PassesThatIfTheCauseCameWhileItsGatewayWasOutForItsGrace) {
  const Elapsed taken = fleet_[cause_.sensor].taken(cause_.number);
  checker_.on_outage(
      {.gateway = fleet_[cause_.sensor].gateway(), .from = taken - 500ms, .until = taken + 1ms});
  ack(cause_.sensor, cause_.number);
  tell(effect_.sensor, effect_.number, Verdict::cause_rejected);
  EXPECT_EQ(checker_.finish().effects_wrongly_rejected, 0);
}

TEST_F(ChainTest, StillCatchesThatAfterAShorterOutage) {
  const Elapsed taken = fleet_[cause_.sensor].taken(cause_.number);
  checker_.on_outage(
      {.gateway = fleet_[cause_.sensor].gateway(), .from = taken - 400ms, .until = taken + 1ms});
  ack(cause_.sensor, cause_.number);
  tell(effect_.sensor, effect_.number, Verdict::cause_rejected);
  EXPECT_EQ(checker_.finish().effects_wrongly_rejected, 1);
}

TEST_F(ChainTest, PassesAnEffectThatIsRejectedWithItsCause) {
  tell(cause_.sensor, cause_.number, Verdict::late);
  tell(effect_.sensor, effect_.number, Verdict::cause_rejected);
  EXPECT_EQ(checker_.finish().effects_wrongly_rejected, 0);
}

TEST_F(ChainTest, CatchesAnEffectWhoseCauseWasRejected) {
  tell(cause_.sensor, cause_.number, Verdict::late);
  ack_effect(1ms, 0);
  EXPECT_EQ(checker_.finish().effects_without_cause, 1);
}

}  // namespace
}  // namespace freezeframe::bench::answer_checker_test
