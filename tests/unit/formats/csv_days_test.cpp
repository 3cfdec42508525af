// Times whose cells do not say on which day they are, or in which pass of the hour that repeats.
#include <fmt/format.h>

#include <random>

#include "expectations.h"
#include "formats/csv/csv.h"

namespace freezeframe::formats {
namespace {

Zone berlin() { return parse_zone("Europe/Berlin").value(); }
FileOptions from(const char* start) { return {.start = parse_instant(start).value()}; }

// The day, hour and minute of each row in UTC, sensor by sensor; or the refusal.
std::string placed(std::string_view headings, const Lines& rows, const FileOptions& options) {
  const auto contents =
      read_csv(fmt::format("{},v\n{},1\n", headings, fmt::join(rows, ",1\n")), "file", options);
  if (!contents) return contents.error().message;
  Lines times;
  for (const Recording& recording : contents->recordings) {
    for (const SensorTime time : recording.times)
      times.push_back(format_instant(as_instant(time)).substr(8, 8));
  }
  return fmt::format("{}", fmt::join(times, " "));
}

std::string placed_in_autumn(Lines rows) {
  for (std::string& row : rows) row.insert(0, "2021-10-31 ");
  return placed("time,sensor", rows, {.zone = berlin()});
}

TEST(CsvDays, TheOrderOfALogOfSeveralSensorsSettlesTheHourThatRepeats) {
  Lines log{"01:55,a", "02:10,b", "02:50,b", "02:05,b", "02:20,a", "03:10,b"};
  EXPECT_EQ(placed_in_autumn(log), "30T23:55 31T01:20 31T00:10 31T00:50 31T01:05 31T02:10");
  std::ranges::reverse(log);
  EXPECT_EQ(placed_in_autumn(log), "31T02:10 31T01:05 31T00:50 31T00:10 31T01:20 30T23:55");
  EXPECT_EQ(placed_in_autumn({"01:50,b", "02:45,a", "02:50,b", "02:05,b", "03:10,b", "03:12,a"}),
            "30T23:50 31T00:50 31T01:05 31T02:10 31T00:45 31T02:12");
}

TEST(CsvDays, ASensorsGuessDoesNotStandAgainstTheOrderOfALogThatIsNearlySorted) {
  EXPECT_THAT(placed_in_autumn(
                  {"01:56,b", "01:55,a", "02:10,b", "02:50,b", "02:05,b", "02:20,a", "03:10,b"}),
              says("occurs twice"));
  EXPECT_EQ(placed_in_autumn({"01:56,b", "01:55,a", "02:10,b", "02:20,a", "02:50,b", "02:05,b"}),
            "30T23:56 31T00:10 31T00:50 31T01:05 30T23:55 31T00:20");
}

TEST(CsvDays, SensorsInBlocksAreEachSettledAlone) {
  EXPECT_EQ(placed_in_autumn({"01:55,a", "02:10,a", "02:50,a", "01:55,b", "02:10,b"}),
            "30T23:55 31T00:10 31T00:50 30T23:55 31T00:10");
}

TEST(CsvDays, AHeadingsZoneHoldsForTimesOfDay) {
  const Lines spring{"01:00:00", "08:00:00"};
  EXPECT_EQ(placed("Time [Europe/Berlin]", spring, from("2021-03-28T00:00+01:00")),
            "28T00:00 28T06:00");
  EXPECT_EQ(placed("Time [Europe/Berlin]", spring, from("2021-03-28T00:00Z")), "28T00:00 28T06:00");
  EXPECT_THAT(placed("Time [Europe/Berlin]", spring, from("2021-03-28T05:00Z")),
              says("no midnight"));
}

TEST(CsvDays, TimesThatCountFromTheStartAreNoted) {
  FileOptions options = from("2021-05-10T00:00Z");
  options.zone = berlin();
  EXPECT_THAT(placed("time", {"08:00:00"}, options), says("no midnight"));
  options.start = from("2021-05-10T05:00Z").start;
  EXPECT_THAT(read_csv("time,v\n08:00:00,1\n", "file", options)->notes,
              testing::Contains(says("count from --start")));
}

TEST(CsvDays, AQuietNightIsNotFoldedOntoTheFirstDay) {
  const FileOptions options = from("2021-05-10T00:00Z");
  for (Lines log : {Lines{"07:12,a", "14:00,a", "19:30,a", "08:15,a", "09:00,a"},
                    {"08:00,a", "17:00,a", "08:00,a"},
                    {"07:00,a", "09:00,b", "12:00,a", "19:00,c", "10:00,b", "13:00,a"}}) {
    EXPECT_THAT(placed("time,sensor", log, options), says("past midnight")) << log[1];
    std::ranges::reverse(log);
    EXPECT_THAT(placed("time,sensor", log, options), says("past midnight")) << log[1];
  }
  EXPECT_EQ(placed("time", {"07:00", "14:00", "13:50", "19:00"}, options),
            "10T07:00 10T14:00 10T13:50 10T19:00");
}

TEST(CsvDays, ASortedLogOfSensorsThatTakeTurnsIsReadRightlyOrRefused) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  int read = 0;
  for (int log = 0; log < 3000; ++log) {
    Lines rows;
    std::array<Lines, 2> meant;
    std::uint32_t minute = random() % (24 * 60);
    for (std::size_t row = 0, count = 4 + random() % 7; row < count; ++row) {
      const std::size_t sensor = row < 3 ? row % 2 : random() % 2;
      const std::string clock = fmt::format("{:02}:{:02}", minute / 60 % 24, minute % 60);
      rows.push_back(clock + (sensor == 0 ? ",a" : ",b"));
      meant.at(sensor).push_back(fmt::format("{}T{}", 10 + minute / (24 * 60), clock));
      minute += 1 + random() % (8 * 60);
    }
    const std::string found = placed("time,sensor", rows, from("2021-05-10T00:00Z"));
    if (found.find("past midnight") != std::string::npos) continue;
    ++read;
    ASSERT_EQ(found, fmt::format("{} {}", fmt::join(meant[0], " "), fmt::join(meant[1], " ")));
  }
  EXPECT_GT(read, 1500);
}

TEST(CsvDays, ADateUnderAnyHeadingIsNotLeftOut) {
  const Lines rows{"20210510,08:00:00", "20210511,10:00:00"};
  EXPECT_THAT(placed("log_date,time", rows, from("2021-05-10T00:00Z")), says("--time 1 --time 2"));
  EXPECT_EQ(placed("log_date,time", rows, {.time_columns = {"1", "2"}}), "10T08:00 11T10:00");
}

TEST(CsvDays, MinutesAndSecondsAreNotReadAsHoursAndMinutes) {
  const FileOptions options = from("2021-05-10T00:00Z");
  EXPECT_THAT(placed("Time (mm:ss)", {"00:01", "00:02"}, options), says("minutes and seconds"));
  EXPECT_EQ(placed("Time (hh:mm:ss)", {"00:01", "00:02"}, options), "10T00:01 10T00:02");
}

}  // namespace
}  // namespace freezeframe::formats
