#include "formats/csv/csv.h"

#include <fmt/core.h>

#include "expectations.h"

namespace freezeframe::formats {
namespace {

using testing::Contains;
using testing::ElementsAre;

Result<Contents> read(std::string_view text, const FileOptions& options = {}) {
  return read_csv(text, "file", options);
}

std::string time_of(std::string_view cell, const FileOptions& options = {}) {
  const auto contents = read(fmt::format("time\tv\n{}\t1\n", cell), options);
  return contents ? time_in(contents->recordings[0], 0) : contents.error().message;
}

TEST(Csv, ReadsEveryWayOfSavingOneTable) {
  const std::string a = "2017-11-05 22:33:20";
  const std::string b = "2017-11-05 22:33:21";
  const Lines expected{"2017-11-05T22:33:20.000000000Z 1.5 true",
                       "2017-11-05T22:33:21.000000000Z -2500.25 false"};
  for (const char* form : {
           "time,v,on\n{0},1.5,true\n{1},-2500.25,false\n",
           "time,v,on\r\n{0},1.5,True\r\n{1},-2500.25,FALSE",
           "time,v,on\r{0},1.5,true\r{1},-2500.25,false\r\x1A",
           "\uFEFFTime;v;on\n{0};1,5;true\n{1};-2.500,25;false\n",
           "sep=|\nTIME|v|on\n{0}|1.5|true\n{1}|\u22122 500.25|false\n",
           "time\tv\ton\t\n{0}\t+1.5\ttrue\t\n\t\t\t\n\n{1}\t-2.50025E+03\tfalse\t\n\n",
           "\"time\", \"v\", \"on\"\n\"{0}\", \"1.5\", true \n{1}, \"-2,500.25\", false\n",
           "Sag, north\nSaved,2024-01-05\n\ntime,v,on\n{0},1.5,true\n{1},-2500.25,false\n",
           "Sag,,\n,,\n,v,on\n,[V],[-]\n{0},1.5,true\n{1},-2500.25,false\n",
           "# time,v,on\n{0},1.5,true\n# a remark\n{1},-2500.25,false\n",
           "time,v,on\n{0},1.5,true\ntime,v,on\n{1},-2500.25,false\n",
           "v,on,\n1.5,true,{0}\n-2500.25,false,{1}\n",
       }) {
    const auto contents = read(fmt::format(fmt::runtime(form), a, b));
    ASSERT_EQ(rows_in(contents), expected) << form;
    EXPECT_THAT(names_in(contents->recordings[0]), ElementsAre("v", "on")) << form;
  }
}

TEST(Csv, ReadsUtf16AndNamedEncodings) {
  std::string utf16 = "\xFF\xFE";
  for (const char c : std::string("t\t\xB0\n1509950000\t1\n")) utf16 += {c, '\0'};
  EXPECT_THAT(names_in(read(utf16)->recordings[0]), ElementsAre("°"));
  const std::string latin1 = "t,Esta\xE7\xE3o\n1509950000,1\n";
  EXPECT_THAT(names_in(read(latin1)->recordings[0]), ElementsAre(R"(Esta\xE7\xE3o)"));
  EXPECT_THAT(names_in(read(latin1, {.encoding = "latin1"})->recordings[0]),
              ElementsAre("Estação"));
}

TEST(Csv, TimesNeverPassThroughAFloat) {
  for (const char* cell :
       {"1509950000799999969", "1509950000.799999969", "1509950000799.999969",
        "1509950000799999,969", "1.509950000799999969e9", "2017-11-06T06:33:20.799999969Z",
        "2017/11/05 22:33:20,799999969 -0800", "6-Nov-2017 6:33:20.799999969 AM",
        "November 6, 2017 12:03:20.7999999694 pm +05:30"}) {
    EXPECT_EQ(time_of(cell), "2017-11-06T06:33:20.799999969Z") << cell;
  }
  EXPECT_EQ(time_of("636455468007999999"), "2017-11-06T06:33:20.799999900Z");
}

TEST(Csv, ATimeDoesNotDependOnTheRowBefore) {
  const Lines cells{
      "2017-11-05 10:00:01.5",   "2017-11-05 10:00:59,999999999",  "2017-11-05 10:00:02",
      "2017-11-05 10:00:2",      "2017-11-05 10:00:02.0000000019", "2017-11-05 10:00:60",
      "2017-11-05 10:00:03 PM",  "2017-11-05 10:00:03+01:00",      "2017-11-05 10:00:04.25+01:00",
      "2017-11-05 10:00+01:00:", "2017-11-05 10:00:123",           "2017-11-06 10:00:01.5"};
  for (const std::string& first : cells) {
    if (!time_of(first).starts_with("2017")) continue;
    for (const std::string& second : cells) {
      const auto both = read(fmt::format("time\tv\n{}\t1\n{}\t1\n", first, second));
      const std::string alone = time_of(second);
      EXPECT_EQ(both ? time_in(both->recordings[0], 1) : "", alone.starts_with("2017") ? alone : "")
          << first << ", " << second;
    }
  }
  EXPECT_THAT(rows_in(read("d,t,v\n2017-11-05,10:00:01,1\n2017-11-06,10:00:02,1\n"))[1],
              says("11-06T10:00:02"));
}

TEST(Csv, ReadsTimesInTwoColumns) {
  const Lines expected{"2017-11-06T06:33:20.250000000Z 1"};
  EXPECT_EQ(rows_in(read("Date,Time,v\n2017-11-06,06:33:20.25,1\n")), expected);
  EXPECT_EQ(rows_in(read("SOC,FRACSEC,v\n1509950000,0.25,1\n")), expected);
  const std::string counts = "SOC,FRACSEC,v\n1509950000,250000,1\n";
  EXPECT_THAT(error_of(read(counts)), says("line 2", "--time-base"));
  EXPECT_EQ(rows_in(read(counts, {.time_base = 1'000'000})), expected);
}

TEST(Csv, RefusesWhatIsAmbiguousAndNamesTheFlag) {
  EXPECT_THAT(time_of("05/11/2017 10:00"), says("line 2", "--date-order"));
  EXPECT_EQ(time_of("05/11/2017 10:00", {.date_order = DateOrder::mdy}),
            "2017-05-11T10:00:00.000000000Z");
  EXPECT_THAT(time_of("25/11/17 10:00"), says("--date-order"));
  EXPECT_THAT(time_of("0.25"), says("--time-unit", "--start"));
  EXPECT_EQ(time_of("0.25", {.time_unit = TimeUnit::ms, .start = Instant()}),
            "1970-01-01T00:00:00.000250000Z");
  EXPECT_EQ(time_of("43044.75", {.time_unit = TimeUnit::serial}), "2017-11-05T18:00:00.000000000Z");
  EXPECT_THAT(time_of("10:00:01"), says("no date", "--start"));
  EXPECT_THAT(time_of("1.50995E+18"), says("lost its last digits"));
  EXPECT_THAT(error_of(read("t;v\n1509950000;1,234\n")), says("'1,234'", "--decimal"));
  EXPECT_THAT(rows_in(read("t;v\n1509950000;1,234\n", {.decimal_mark = '.'}))[0],
              testing::EndsWith(" 1234"));
  EXPECT_THAT(error_of(read("start,end,v\n2017-11-05 10:00,2017-11-05 11:00,1\n")),
              says("'start'", "'end'", "--time"));
}

TEST(Csv, ALaterRowSettlesTheOrderOfDayAndMonth) {
  EXPECT_EQ(rows_in(read("t,v\n12/11/2017 10:00,1\n13/11/2017 10:00,2\n"))[0],
            "2017-11-12T10:00:00.000000000Z 1");
  EXPECT_THAT(error_of(read("t,v\n13/11/2017 10:00,1\n11/14/2017 10:00,2\n")),
              says("line 3", "no such date"));
}

TEST(Csv, SaysWhichZoneItAssumedAndRefusesARepeatedHour) {
  const FileOptions pacific{.zone = parse_zone("America/Los_Angeles").value()};
  EXPECT_EQ(time_of("2017-11-05 22:33:20", pacific), "2017-11-06T06:33:20.000000000Z");
  EXPECT_THAT(time_of("2017-11-05 01:30:00", pacific), says("line 2", "occurs twice", "--tz"));
  EXPECT_THAT(read("t,v\n2017-11-05 22:33:20,1\n")->notes, Contains(says("UTC")));
  EXPECT_THAT(read("t,v\n2017-11-05 22:33:20Z,1\n")->notes, testing::IsEmpty());
}

TEST(Csv, FlagsALeapSecond) {
  const Recording recording =
      read("t,v\n2016-12-31T23:59:59.5Z,1\n2016-12-31T23:59:60.5Z,2\n")->recordings[0];
  EXPECT_EQ(recording.times[0], recording.times[1]);
  EXPECT_THAT(recording.flags, ElementsAre(0, flag::leap_second));
}

TEST(Csv, KeepsValuesAsGiven) {
  const auto contents = read(
      "t,gap,flag,count,stat,state\n"
      "1509950000,,True,9007199254740993,0x21F0,OK\n"
      "1509950001,0.30000000000000004,NaN,-4,0,\"said \"\"no\"\", twice\"\n");
  EXPECT_THAT(rows_in(contents),
              ElementsAre(says("NaN 1 9007199254740993 8688 OK"),
                          says("0.30000000000000004 NaN -4 0 said \"no\", twice")));
}

TEST(Csv, NamesTheLineOfABadRow) {
  const auto refusal = [](const char* row) {
    return error_of(
        read(fmt::format("t,v,w\r\n1509950000,1,2\r\n\r\n{}\r\n1509950002,1,2\r\n", row)));
  };
  EXPECT_THAT(refusal("1509950001,#DIV/0!,2"), says("line 4", "'v'", "#DIV/0!"));
  EXPECT_THAT(refusal("1509950001,1"), says("line 4", "2 cells"));
  EXPECT_THAT(refusal("1509950001,1,5,2"), says("line 4", "4 cells"));
  EXPECT_THAT(refusal(",1,2"), says("line 4", "no time"));
  EXPECT_THAT(refusal("Total,1,2"), says("line 4", "'Total'"));
  EXPECT_THAT(refusal("0,1,2"), says("line 4", "1995"));
  EXPECT_THAT(refusal("1509950001,\"1,2"), says("line 4", "quote"));
  EXPECT_THAT(refusal("1509950001,1e999,2"), says("line 4", "1e999"));
}

TEST(Csv, ABadFirstRowIsNotTakenForAHeaderOrATitle) {
  for (const char* row : {"soon,1,2", "15099x0000,a,b", ",1,2"}) {
    EXPECT_THAT(error_of(read(fmt::format("t,v,w\n{}\n1509950001,1,2\n1509950002,1,2\n", row))),
                says("line 2"))
        << row;
  }
  EXPECT_THAT(error_of(read("t,v,w\n")), says("no rows"));
  EXPECT_THAT(error_of(read(" \n")), says("empty"));
}

TEST(Csv, SplitsRowsByTheirSensorAndSignal) {
  const std::string text =
      "time,station,signal,value\n1509950000,north,f,60\n1509950000,south,f,50\n1509950001,north,f,"
      "61\n";
  const auto recordings = read(text)->recordings;
  ASSERT_EQ(recordings.size(), 2);
  EXPECT_EQ(recordings[0].sensor.name, "north/f");
  EXPECT_EQ(values_in(recordings[0], 1), "61");
  EXPECT_EQ(values_in(read(text, {.sensor = "all"})->recordings.at(0), 1), "south f 50");
}

TEST(Csv, AFileOfManyPiecesMayHaveLineEndsInsideQuotes) {
  constexpr std::size_t rows = 150'000;
  std::string text = "t,v,remark\n";
  for (std::size_t row = 0; row < rows; ++row) {
    text += fmt::format("{},{},\"a\n1509950000,7,b\n1509950000,7,c\n1509950000,7,d\"\n",
                        1'509'950'000 + row, row);
  }
  const Recording recording = read(text).value().recordings[0];
  ASSERT_EQ(recording.size(), rows);
  for (std::size_t row = 0; row < rows; row += 997)
    EXPECT_THAT(values_in(recording, row), testing::StartsWith(fmt::format("{} a", row)));
  EXPECT_THAT(error_of(read(text + "1509950000,x,y\n")),
              says(fmt::format("line {}:", 4 * rows + 2)));
}

TEST(Recording, SortingKeepsTheOrderOfRowsThatShareATime) {
  Recording recording =
      read("t,v\n1509950001,1\n1509950000,2\n1509950001,3\n1509950000,4\n")->recordings[0];
  sort_by_time(recording);
  EXPECT_EQ(values_in(recording, 0) + values_in(recording, 1) + values_in(recording, 2) +
                values_in(recording, 3),
            "2413");
  EXPECT_EQ(count_shared_times(recording), 2);
}

TEST(Recording, FilesOfOneSensorMayDifferInOrderAndType) {
  Recording first = read("t,on,v\n1509950000,true,2\n")->recordings[0];
  const Recording second = read("t,v,on\n1509950001,3,\n")->recordings[0];
  ASSERT_TRUE(fit(first, common_channels(second.sensor.channels, first.sensor.channels).value()));
  EXPECT_EQ(values_in(first, 0), "2 1");
  EXPECT_FALSE(common_channels(first.sensor.channels,
                               read("t,v,w\n1509950001,3,4\n")->recordings[0].sensor.channels));
}

}  // namespace
}  // namespace freezeframe::formats
