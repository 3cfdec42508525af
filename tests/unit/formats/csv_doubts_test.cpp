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
  for (const std::string_view value : {"230.125", "-4711", "1.25e+05", "0x21F0"}) {
    const std::string whole =
        fmt::format("time,a,v\n1700000000,1,{0}\n1700000001,2,{0}\n1700000002,3,{0}", value);
    ASSERT_EQ(rows_in(parsed(whole)).size(), 3U);
    EXPECT_TRUE(parsed(whole)->guesses.empty());
    for (std::size_t cut = 1; cut <= value.size(); ++cut)
      EXPECT_FALSE(parsed(whole.substr(0, whole.size() - cut))) << value << " less " << cut;
  }
}

TEST(CsvDoubts, OneThatMayBeIsAGuess) {
  const std::string above = "time,v\n1700000000,10.25\n1700000001,10.5\n1700000002,";
  EXPECT_THAT(said_of(*parsed(above + "10.7")), Contains(says("'10.7' with no line end")));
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

TEST(CsvDoubts, AStatusWordMayHaveItsPmusName) {
  for (const char* heading : {"PMU1:STAT", "north:stat", "stat_pmu1"}) {
    const auto contents = parsed(fmt::format(
        "time,{},PMU2 STAT\n1700000000,0000,0000\n1700000001,8000,0000\n1700000002,0000,41E0\n",
        heading));
    ASSERT_THAT(rows_in(contents),
                ElementsAre(EndsWith(" 0 0"), EndsWith(" 32768 0"), EndsWith(" 0 16864")));
    EXPECT_THAT(contents->recordings[0].flags, ElementsAre(0, flag::bad_data, flag::bad_data));
  }
  EXPECT_TRUE(
      parsed("time,pump stat,INV_STAT\n1700000000,-1,20000\n")->recordings[0].flags.empty());
}

}  // namespace
}  // namespace freezeframe::formats::csv_doubts_test
