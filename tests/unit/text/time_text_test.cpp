#include "text/time_text.h"

#include <gmock/gmock.h>

#include <random>

namespace freezeframe {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Instant fault{1'799'071'327'000'350'000ns};  // 2027-01-04T14:02:07.00035Z

TEST(Instants, EverySpellingGivesTheSameNanosecond) {
  for (const char* text : {"2027-01-04T14:02:07.000350Z", "2027-01-04t14:02:07.00035z",
                           "2027-01-04 09:02:07.000350000-05:00", "2027-01-04T19:32:07.00035+0530",
                           "2027-01-04T14:02:07.000350000000Z", "@1799071327000350000"}) {
    EXPECT_EQ(parse_instant(text).value(), fault) << text;
  }
  EXPECT_EQ(format_instant(fault), "2027-01-04T14:02:07.000350000Z");
}

TEST(Instants, SurviveARoundTrip) {
  std::mt19937_64 random(1);
  for (int i = 0; i < 10'000; ++i) {
    const Instant instant{Duration(static_cast<std::int64_t>(random()) / 2)};
    EXPECT_EQ(parse_instant(format_instant(instant)).value(), instant);
  }
  EXPECT_EQ(format_instant(Instant(-1ns)), "1969-12-31T23:59:59.999999999Z");
}

TEST(Instants, BadOnesAreRefusedWithTheCause) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"", "expected"},
      {"2027-02-30T00:00:00Z", "no such date"},
      {"2027-01-04T14:02:07", "no zone"},
      {"14:02:07Z", "no date"},
      {"2027-01-04T24:00:00Z", "expected"},
      {"2016-12-31T23:59:60Z", "leap second"},
      {"2027-01-04T14:02:07.0000000001Z", "finer"},
      {"2027-01-04T14:02:07Zulu", "expected"},
      {"9999-01-01T00:00:00Z", "2116"},
      {"@1.5", "whole nanoseconds"},
      {"@9223372036854775807", "2116"}};
  for (const auto& [text, cause] : cases) {
    const auto parsed = parse_instant(text);
    ASSERT_FALSE(parsed) << text;
    EXPECT_THAT(parsed.error().message, HasSubstr(cause)) << text;
  }
}

TEST(Instants, TypedOnesFollowTheZoneAndTheClock) {
  const Zone zone = parse_zone("America/New_York").value();
  const Instant evening = fault + 12h;  // Already the next day in UTC.
  EXPECT_EQ(parse_instant("9:02:07.000350", zone, evening).value(), fault);
  EXPECT_EQ(parse_instant("2027-01-04 09:02:07.00035", zone, Instant()).value(), fault);
  EXPECT_EQ(parse_instant("now", zone, fault).value(), fault);
  EXPECT_EQ(parse_instant("now-5s", zone, fault).value(), fault - 5s);
  EXPECT_THAT(
      parse_instant("2026-11-01 01:30:00", zone, fault).error().message,
      HasSubstr("occurs twice in zone America/New_York: give its offset, -04:00 or -05:00"));
  EXPECT_THAT(parse_instant("2026-03-08 02:30:00", zone, fault).error().message,
              HasSubstr("never occurs"));
  EXPECT_FALSE(parse_zone("Mars/Olympus"));
  EXPECT_FALSE(parse_zone("/usr/share/zoneinfo/UTC"));
  EXPECT_FALSE(parse_zone("../zoneinfo/UTC"));
}

// NOLINTBEGIN(concurrency-mt-unsafe): these tests have one thread.
TEST(Instants, ALocalZoneThatIsARuleIsNeverTakenForUtc) {
  const auto local = [](const char* rule) {
    ::setenv("TZ", rule, 1);
    Result<Zone> zone = parse_zone("");
    ::unsetenv("TZ");
    return zone;
  };
  EXPECT_EQ(parse_instant("23:02:07.00035", local("JST-9").value(), fault).value(), fault);
  EXPECT_EQ(parse_instant("14:02:07.00035", local("UTC0").value(), fault).value(), fault);
  EXPECT_EQ(parse_instant("15:02:07.00035", local(":Europe/Paris").value(), fault).value(), fault);
  EXPECT_FALSE(local("CET-1CEST,M3.5.0,M10.5.0/3"));
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(Durations, AreExactBothWays) {
  const std::vector<std::pair<const char*, Duration>> cases{
      {"0s", 0s},     {"350us", 350us}, {"-1.5s", -1500ms},        {"90s", 90s},
      {"90m", 90min}, {"7d", 168h},     {"1.000000001s", 1s + 1ns}};
  for (const auto& [text, duration] : cases) {
    EXPECT_EQ(parse_duration(text).value(), duration) << text;
    EXPECT_EQ(format_duration(duration), text);
  }
  EXPECT_EQ(parse_duration("0").value(), 0s);
  EXPECT_EQ(parse_duration("1h30m").value(), 90min);
  EXPECT_EQ(describe_duration(3'214'567ns), "3.21 ms");
  for (const char* text : {"", "5", "ms", "1.5ns", "3 weeks", "99999999999999999999s", "1s2"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

}  // namespace
}  // namespace freezeframe
