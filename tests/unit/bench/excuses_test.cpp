// A run passes only on the excuses that the promises allow, and only if its check was complete.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bench/report/report.h"

namespace freezeframe::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum Coverage::Outcome;

bool excuses(bool paired, const std::vector<Outage>& all, Elapsed arrival = 1550ms) {
  Outages outages({.standby = paired});
  for (const Outage& outage : all) outages.add(outage);
  return outages.excuse_late(arrival);
}

constexpr Outage long_pause{.from = 1s, .until = 2s};
constexpr Outage death{.from = 1s, .until = 2s, .dead = true};

Downtime downtime_of(std::string_view events) {
  const Scenario scenario =
      parse_scenario(fmt::format("warmup = '0s'\ncluster = {{groups = 1}}\nevents = [{}]", events),
                     "test")
          .value();
  return {scenario, plan_faults(scenario, 1)};
}

TEST(Downtime, OnlyAMajorityThatIsOutExcusesARefusal) {
  EXPECT_FALSE(downtime_of("").excuses(1s, 2s));
  EXPECT_FALSE(downtime_of("{at = '1s', do = 'kill'}").excuses(1s, 2s));
  EXPECT_FALSE(downtime_of("{at = '1s', do = 'slow_disk', target = 'all'}").excuses(1s, 2s));
  EXPECT_TRUE(downtime_of("{at = '1s', do = 'kill', target = 'group', count = 2}").excuses(8s, 9s));
}

TEST(Downtime, AnOutageExcusesItselfAndCatchingUpAtThreeTimesRealTime) {
  const Downtime out =
      downtime_of("{at = '2s', for = '4s', do = 'pause', target = 'group', count = 3}");
  EXPECT_FALSE(out.excuses(1s, 2s));
  EXPECT_TRUE(out.excuses(2s, 3s));
  EXPECT_TRUE(out.excuses(7500ms, 8500ms));
  EXPECT_FALSE(out.excuses(7600ms, 8600ms));
}

TEST(Downtime, AShortOutageDoesNotExcuseALongWait) {
  EXPECT_FALSE(
      downtime_of("{at = '1s', for = '200ms', do = 'power_loss', target = 'all'}").excuses(1s, 2s));
}

TEST(Downtime, AGatewayIsOutOnlyForItsGrace) {
  const Downtime out = downtime_of("{at = '1s', do = 'kill', target = 'gateway'}");
  EXPECT_TRUE(out.excuses(1s, 2s));
  EXPECT_FALSE(out.excuses(2s, 3s));
}

TEST(Outages, APauseWithinTheGraceExcusesNothing) {
  EXPECT_TRUE(excuses(false, {long_pause}));
  EXPECT_FALSE(excuses(false, {{.from = 1s, .until = 1300ms}}));
  EXPECT_FALSE(excuses(false, {{.from = 1s, .until = 1300ms}, {.from = 1310ms, .until = 1600ms}}));
  EXPECT_TRUE(excuses(false, {{.from = 1s, .until = 1300ms}, {.from = 1290ms, .until = 1600ms}}));
}

TEST(Outages, ASilenceExcusesOnlyWhatArrivedInItOrJustAfter) {
  EXPECT_FALSE(excuses(false, {long_pause}, 900ms));
  EXPECT_TRUE(excuses(false, {long_pause}, 2100ms));
  EXPECT_FALSE(excuses(false, {long_pause}, 2101ms));
  EXPECT_TRUE(excuses(false, {{.from = 1s, .until = 2s, .stalled_before = 100ms}}, 900ms));
}

TEST(Outages, OneOfAPairIsALoneGatewayForWhatArrivesWhileTheOtherIsDead) {
  const Outage brief_death{.standby = true, .from = 1500ms, .until = 1600ms, .dead = true};
  EXPECT_TRUE(excuses(true, {long_pause, brief_death}, 1550ms));
  EXPECT_FALSE(excuses(true, {long_pause, brief_death}, 1400ms));
  EXPECT_FALSE(excuses(true, {long_pause, brief_death}, 1800ms));
  EXPECT_FALSE(excuses(true, {{.from = 1400ms, .until = 1700ms}, brief_death}, 1550ms));
  EXPECT_FALSE(excuses(true, {{.from = 1s, .until = 1580ms}, brief_death}, 1550ms));
  EXPECT_FALSE(excuses(true, {long_pause, {.standby = true, .from = 1500ms, .until = 1600ms}}));
}

TEST(Outages, OnlyADeathExcusesAMissingVerdict) {
  Outages alone({});
  alone.add(long_pause);
  EXPECT_FALSE(alone.excuse_no_verdict(1500ms));
  Outages pair({.standby = true});
  for (Outages* outages : {&alone, &pair}) {
    outages->add(Death{.from = 1s, .until = 2s});
    EXPECT_FALSE(outages->excuse_no_verdict(700ms));
    EXPECT_TRUE(outages->excuse_no_verdict(900ms));
    EXPECT_EQ(outages->excuse_no_verdict(1500ms), outages == &alone);
    EXPECT_FALSE(outages->excuse_no_verdict(2001ms));
  }
  pair.add(Death{.standby = true, .from = 1200ms});
  EXPECT_TRUE(pair.excuse_no_verdict(1500ms));
}

TEST(Outages, TheSurvivorOfAPairOwesWhatArrivesAfterTheDeath) {
  Outages pair({.standby = true});
  pair.add(Death{.from = 1s, .dead_by = 1048ms});
  EXPECT_TRUE(pair.excuse_no_verdict(1048ms));
  EXPECT_FALSE(pair.excuse_no_verdict(1049ms));
}

TEST(Outages, ARestartExcusesNothingThatArrivesAfterTheDeath) {
  EXPECT_FALSE(excuses(false, {death}));
  EXPECT_FALSE(excuses(true, {death, {.standby = true, .from = 1s, .until = 2s, .dead = true}}));
}

TEST(Outages, BothOfAPairMustBeOutTogether) {
  EXPECT_FALSE(excuses(true, {long_pause}));
  EXPECT_FALSE(excuses(true, {long_pause, {.standby = true, .from = 1700ms, .until = 3s}}));
  EXPECT_TRUE(excuses(true, {long_pause, {.standby = true, .from = 1500ms, .until = 3s}}));
  EXPECT_TRUE(excuses(true, {death, {.standby = true, .from = 1500ms, .until = 3s}}));
}

Report report_after(const std::vector<Coverage::Outcome>& outcomes, bool struck) {
  Coverage coverage;
  coverage.on_fault(struck ? 0 : 1);
  coverage.plan({});
  for (const Coverage::Outcome outcome : outcomes) coverage.settle({}, outcome, 0s);
  return {.read_backs_missed = coverage.missed()};
}

const auto incomplete = ElementsAre(HasSubstr("the check is incomplete"));

TEST(Coverage, OnlyAFaultExcusesAReplica) {
  EXPECT_THAT(report_after({given, given, given}, false).failures(), IsEmpty());
  EXPECT_THAT(report_after({given, withheld, given}, true).failures(), IsEmpty());
  EXPECT_THAT(report_after({given, withheld, given}, false).failures(), incomplete);
  EXPECT_THAT(report_after({given, given}, false).failures(), incomplete);
}

TEST(Coverage, NoFaultExcusesAMajorityOrAReadThatWasPutOff) {
  EXPECT_THAT(report_after({given, withheld, withheld}, true).failures(), incomplete);
  EXPECT_THAT(report_after({given, not_asked, given}, true).failures(), incomplete);
  EXPECT_THAT(report_after({}, true).failures(), incomplete);
  EXPECT_THAT(as_text(report_after({}, true)), HasSubstr("INCOMPLETE: 3 read-backs"));
}

TEST(Report, OnlyAGatewayThatIsOutForGoodOwesNoVerdicts) {
  const auto failures_after = [](Fault fault, std::optional<Duration> lasts) {
    Report report;
    report.scenario.events = {{.lasts = lasts, .fault = fault, .target = Target::gateway}};
    report.checks.findings.without_verdict = 1;
    return report.failures();
  };
  EXPECT_THAT(failures_after(Fault::pause, 1s), ElementsAre("1 records got no verdict"));
  EXPECT_THAT(failures_after(Fault::kill, 1s), ElementsAre("1 records got no verdict"));
  EXPECT_THAT(failures_after(Fault::pause, std::nullopt), IsEmpty());
}

TEST(Report, ExcusesOnlyAsManyVerdictsAsAKilledGatewayHadYetToReport) {
  Report report;
  report.checks.findings.without_verdict = report.writes.unreported = 1000;
  EXPECT_THAT(report.failures(), IsEmpty());
  ++report.checks.findings.without_verdict;
  EXPECT_THAT(report.failures(), ElementsAre("1001 records got no verdict"));
}

TEST(Report, FailsOnAStallPastTheScenariosBound) {
  Report report{.scenario = {.stall_max = 20ms}};
  report.writes.ack.add(20ms);
  EXPECT_THAT(report.failures(), IsEmpty());
  report.writes.ack.add(21ms);
  EXPECT_THAT(report.failures(), ElementsAre(HasSubstr("reads stalled for 21")));
}

}  // namespace
}  // namespace freezeframe::bench
