// Tables that could be misread without a word: cut short, with two decimal marks, or with a part of
// the time or a PMU's status under an unusual heading.
#include <fmt/format.h>

#include "expectations.h"
#include "formats/csv/csv.h"

namespace freezeframe::formats::csv_doubts_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::EndsWith;

Result<Contents> parsed(std::string_view text, const FileOptions& options = {}) {
  return read_csv(text, "file", options);
}

TEST(CsvDoubts, ALastValueThatIsCutShortIsRefused) {
  for (const std::string_view value : {"230.125", "-4711", "1.25e+05", "1.320e+005", "0x21F0"}) {
    const std::string whole =
        fmt::format("time,a,v\n1700000000,1,{0}\n1700000001,2,{0}\n1700000002,3,{0}", value);
    ASSERT_EQ(rows_in(parsed(whole)).size(), 3U);
    EXPECT_TRUE(parsed(whole)->guesses.empty());
    for (std::size_t cut = 1; cut <= value.size(); ++cut)
      EXPECT_FALSE(parsed(whole.substr(0, whole.size() - cut))) << value << " less " << cut;
  }
}

TEST(CsvDoubts, AShorterNumberThatNoCutExplainsIsWhole) {
  const auto table = [](std::string_view above, std::string_view last) {
    return parsed(
        fmt::format("time,v\n1700000000,{0}\n1700000001,{0}\n1700000002,{1}", above, last));
  };
  using Pair = std::pair<std::string_view, std::string_view>;
  for (const auto& [above, last] : {Pair{"100", "99"}, Pair{"-1003", "-998"}, Pair{"412", "0"},
                                    Pair{"998", "100"}, Pair{"0.00025", "9e-05"}}) {
    const auto contents = table(above, last);
    ASSERT_TRUE(contents) << last;
    EXPECT_TRUE(contents->guesses.empty()) << last;
  }
  for (const auto& [above, last] : {Pair{"100", "9"}, Pair{"1003", "99"}, Pair{"0412", "0"}})
    EXPECT_THAT(error_of(table(above, last)), says("cut short")) << last;
}

TEST(CsvDoubts, OneThatMayBeIsAGuess) {
  const std::string above = "time,v\n1700000000,10.25\n1700000001,10.5\n1700000002,";
  EXPECT_THAT(said_of(*parsed(above + "10.7")), Contains(says("'10.7' with no line end")));
  EXPECT_THAT(said_of(parsed(above + "10").value()), Contains(says("'10' with no line end")));
  EXPECT_TRUE(parsed(above + "10.7\n")->guesses.empty());
  EXPECT_TRUE(parsed(above + "9.75")->guesses.empty());
  EXPECT_EQ(parsed("time,state\n1700000000,OK\n1700000001,OK\n1700000002,").value().guesses.size(),
            1U);
}

TEST(CsvDoubts, ASecondDecimalMarkIsNotTakenToGroupThousands) {
  for (const char* text : {"time;v;hz\n1700000000;230,5;59.981\n1700000001;230,6;60.002\n",
                           "time;v;hz\n1700000000;230.5;59,981\n1700000001;230.6;60,002\n",
                           "time;hz\n1700000000;59,98\n1700000001;60.002\n",
                           "time,hz\n1700000000,\"59,98\"\n1700000001,60.002\n"})
    EXPECT_THAT(error_of(parsed(text)), says("--decimal")) << text;
  EXPECT_THAT(rows_in(parsed("time;v;n\n1700000000;230,5;59.981\n", {.decimal_mark = ','})),
              ElementsAre(EndsWith("230.5 59981")));
  EXPECT_THAT(rows_in(parsed("time,hz,v\n1700000000,59.98,\"230,123\"\n")),
              ElementsAre(EndsWith("59.98 230123")));
}

TEST(CsvDoubts, APartOfASecondIsNotLeftOutOfTheTime) {
  EXPECT_THAT(error_of(parsed("Date,Time,Millitm,v\n2024-03-15,10:00:00,120,1\n")),
              says("'Millitm' may be part of the time"));
  EXPECT_THAT(
      rows_in(parsed("time,Millitm,v\n2024-03-15 10:00:00,120,1\n2024-03-15 10:00:00,620,2\n")),
      ElementsAre("2024-03-15T10:00:00.120000000Z 1", "2024-03-15T10:00:00.620000000Z 2"));
}

TEST(CsvDoubts, AHeadingThatOnlyMentionsUtcSettlesNoZone) {
  const auto under = [](std::string_view heading, const FileOptions& options = {}) {
    return parsed(fmt::format("\"{}\",v\n2021-07-03 08:30:00,1\n", heading), options);
  };
  const FileOptions told{.zone = absl::FixedTimeZone(-4 * 3600)};
  for (const char* heading :
       {"Time [Etc/GMT+5]", "Time ((UTC-05:00) Eastern Time (US & Canada))",
        "(UTC+01:00) Oslo time", "Eastern Time (UTC-5)", "Time (GMT Daylight Time)",
        "Time (GMT Standard Time)", "time_utc_minus_5", "time_UTC_+2", "timeUTCplus2",
        "time_utc_m5", "Time (-05:00 GMT)"}) {
    EXPECT_THAT(error_of(under(heading)), says("--tz")) << heading;
    EXPECT_THAT(rows_in(under(heading, told)), ElementsAre(says("T12:30"))) << heading;
  }
  for (const char* heading : {"outcome_time", "mgmt_time"})
    EXPECT_THAT(rows_in(under(heading, told)), ElementsAre(says("T12:30"))) << heading;
  for (const char* heading :
       {"EventTimeUtc", "PMU-1 Time (UTC)", "Central PDC time (UTC)", "Time UTC 24h",
        "Time (UTC+00:00) of sample", "Date Time, GMT+00:00 (LGR S/N: 123)", "utc_timestamp_start",
        "Time [Etc/UTC]", "Time (UTC, ISO-8601)", "Date Time, GMT+00:00 (yyyy-mm-dd hh:mm:ss)"})
    EXPECT_THAT(rows_in(under(heading, told)), ElementsAre(says("T08:30"))) << heading;
}

TEST(CsvDoubts, JoinedAnswersMustAgreeInTheirUnits) {
  const auto joined = [](std::string_view unit) {
    const char* head = "sensor,stamp,time,flags,v,units.v\n";
    return parsed(fmt::format("{0}a,{1}0Z,{1}0Z,,230,kV\n{0}a,{1}1Z,{1}1Z,,231,{2}\n", head,
                              "2024-03-15T10:00:0", unit));
  };
  EXPECT_EQ(rows_in(joined("kV")).size(), 2U);
  EXPECT_THAT(error_of(joined("V")), says("line 4", "'V'", "'kV'"));
}

TEST(CsvDoubts, AStatusWordMayHaveItsPmusName) {
  for (const char* heading :
       {"PMU1:STAT", "north:stat", "PMU1\u00A0STAT", "PMU1\uFF1ASTAT", "stat_pmu1"}) {
    const auto contents = parsed(fmt::format(
        "time,{},PMU2 STAT\n1700000000,0000,0000\n1700000001,8000,0000\n1700000002,0000,41E0\n",
        heading));
    ASSERT_THAT(rows_in(contents), ElementsAre(EndsWith(" 0"), EndsWith(" 32768"), EndsWith(" 0"),
                                               EndsWith(" 0"), EndsWith(" 0"), EndsWith(" 16864")));
    EXPECT_THAT(contents->recordings[0].flags, ElementsAre(0, flag::bad_data, 0));
    EXPECT_THAT(contents->recordings[1].flags, ElementsAre(0, 0, flag::bad_data));
  }
  EXPECT_TRUE(
      parsed("time,pump stat,INV_STAT\n1700000000,-1,20000\n")->recordings[0].flags.empty());
}

TEST(CsvDoubts, APmusOtherColumnsOrItsSpellingShowAStatusWord) {
  const auto table = [](std::string_view headings, std::string_view good, std::string_view bad) {
    return parsed(fmt::format("time,{}\n1700000000,1,{}\n1700000001,1,{}\n", headings, good, bad));
  };
  for (const auto& contents :
       {table("MW,North_STAT", "0000", "8000"), table("MW,Bay 7.Stat", "21E0", "8000"),
        table("North_FREQ,North_STAT", "0", "32768"), table("Süd rocof,Süd stat", "0800", "8000"),
        table("North_VA_Angle [deg],North_STAT", "0x0000", "0x8000")}) {
    ASSERT_THAT(rows_in(contents), ElementsAre(testing::_, EndsWith(" 32768")));
    EXPECT_THAT(contents->recordings[0].flags, ElementsAre(0, flag::bad_data));
  }
  for (const auto& contents :
       {table("MW,P_STAT", "0998", "8000"), table("North_FREQ,INV_STAT", "32769", "8000")}) {
    ASSERT_THAT(rows_in(contents), ElementsAre(testing::_, EndsWith(" 8000")));
    EXPECT_TRUE(contents->recordings[0].flags.empty());
  }
}

}  // namespace
}  // namespace freezeframe::formats::csv_doubts_test
