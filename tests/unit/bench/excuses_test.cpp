// A run passes only on the excuses that the promises allow, and only if its check was complete.
#include <gmock/gmock.h>

#include "bench/report/report.h"

namespace freezeframe::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum Coverage::Outcome;

bool excuses(bool paired, const std::vector<Outage>& all) {
  Outages outages(paired);
  for (const Outage& outage : all) outages.add(outage);
  return outages.excuse(1050ms);
}

constexpr Outage long_pause{.from = 1s, .until = 2s};
constexpr Outage death{.from = 1s, .until = 2s, .dead = true};

TEST(Outages, APauseWithinTheGraceExcusesNothing) {
  EXPECT_TRUE(excuses(false, {long_pause}));
  EXPECT_FALSE(excuses(false, {{.from = 1s, .until = 1300ms}}));
  EXPECT_FALSE(excuses(false, {{.from = 1s, .until = 1300ms}, {.from = 1310ms, .until = 1600ms}}));
  EXPECT_TRUE(excuses(false, {{.from = 1s, .until = 1300ms}, {.from = 1290ms, .until = 1600ms}}));
}

TEST(Outages, ARestartExcusesNothing) {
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
  for (const Coverage::Outcome outcome : outcomes) coverage.settle({}, outcome);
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

TEST(Report, APausedGatewayStillOwesEveryVerdict) {
  const auto failures_after = [](Fault fault) {
    Report report;
    report.scenario.events = {{.lasts = 1s, .fault = fault, .target = Target::gateway}};
    report.checks.findings.taken = 1;
    return report.failures();
  };
  EXPECT_THAT(failures_after(Fault::pause), ElementsAre("1 records got no verdict"));
  EXPECT_THAT(failures_after(Fault::kill), IsEmpty());
}

}  // namespace
}  // namespace freezeframe::bench
