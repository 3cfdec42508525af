#include "formats/csv/csv.h"
#include "formats/rates.h"

#include <fmt/format.h>

#include "expectations.h"
#include "formats/characters.h"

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

TEST(Csv, ARowBeneathTheHeaderGivesUnitsOrIsNamed) {
  EXPECT_EQ(read("t,v,heat\n,mV,°C\n1509950000,1,2\n")->recordings[0].sensor.channels[1].unit,
            "°C");
  EXPECT_THAT(read("t,v,heat\n,tenths,tenths\n1509950000,1,2\n")->notes,
              ElementsAre(says("line 2")));
}

TEST(Csv, SourcesUnderAnyHeadingAndInAnyOrderAreNotMerged) {
  std::string in_blocks = "time,Bay,v\n";
  std::string in_turns = "HistorianID,time,v\n";
  std::string one_source = "time,Mode,v\n";
  for (int row = 0; row < 2000; ++row) {
    in_blocks += fmt::format("{}.{},{},{}\n", 1509950000 + row % 1000, row / 1000,
                             row < 1000 ? "east" : "west", row);
    in_turns += fmt::format("{},{},{}\n", 70 + row % 4, 1509950000 + row / 4, row);
    one_source +=
        fmt::format("{},{},{}\n", 1509959000 - row / 3, row < 1000 ? "auto" : "hand", row);
  }
  EXPECT_THAT(error_of(read(in_blocks)), says("'Bay'", "--sensor-column 2"));
  EXPECT_THAT(error_of(read(in_turns)), says("'HistorianID'", "--sensor-column 1"));
  EXPECT_EQ(read(in_blocks, {.sensor_columns = {"2"}})->recordings.size(), 2);
  EXPECT_EQ(read(in_turns, {.sensor = "all"})->recordings.size(), 1);
  EXPECT_EQ(rows_in(read(one_source)).size(), 2000);
}

TEST(Csv, ATableWithTwoTimesAsksWhichIsMeant) {
  for (const char* table : {
           "Stamp,Local date,Local time,v\n2021-07-01T14:00:00Z,2021-07-01,10:00:00,1\n",
           "date,time,epoch,v\n2021-07-01,10:00:00,1625148000.02,1\n",
           "date,start,end,v\n2021-07-01,08:37:10,08:37:12,1\n",
           "date,occurred,v\n2021-07-01,2021-07-01 08:37:10,1\n",
           "date,time,unix_ms,v\n2021-07-01,10:00:00,1625148000020,1\n",
           "date,hhmm,v\n2021-07-01,0800,1\n2021-07-01,0815,2\n",
           "date,duration,v\n2021-07-01,00:05:00,1\n",
       }) {
    EXPECT_THAT(error_of(read(table)), says("--time")) << table;
  }
  EXPECT_THAT(rows_in(read("date,start,end,v\n2021-07-01,08:37:10,08:37:12,1\n",
                           {.time_columns = {"1", "2"}})),
              ElementsAre(says("T08:37:10")));
}

TEST(Csv, ANumberOfSamplesIsNotTakenForTheTime) {
  const FileOptions options{.time_unit = TimeUnit::ms, .start = Instant()};
  for (const char* table :
       {"Sample,Elapsed [ms],v\n1,0,5\n2,250,4\n", "No.,x,v\n1,0,5\n2,250,4\n", "1,0,5\n2,250,4\n",
        "t [s],v\n0,5\n", "Time quality,Offset,v\n0,0,5\n0,250,4\n"}) {
    EXPECT_THAT(error_of(read(table, options)), says("--time")) << table;
  }
  EXPECT_THAT(rows_in(read("Elapsed [ms],v\n0,5\n250,6\n", options)), Contains(says("00.250")));
}

TEST(Csv, TimesGroupTheirThousandsAsTheTableDoes) {
  FileOptions options{.time_unit = TimeUnit::ms, .start = Instant()};
  for (const char* table : {"t,v\n500,1.5\n\"1,500\",2\n", "t;v\n500;1,5\n1.500;2\n",
                            "t;v\n0.5;1,5\n1500.0;2\n", "t\tv\n0.5\t1\n1,500.0\t2\n"}) {
    EXPECT_THAT(rows_in(read(table, options)), Contains(says(":01.500000"))) << table;
  }
  const char* doubtful = "t,v\n500,1\n\"1,500\",2\n";
  EXPECT_THAT(error_of(read(doubtful, options)), says("line 3", "--decimal"));
  options.decimal_mark = ',';
  EXPECT_THAT(rows_in(read(doubtful, options)), Contains(says(":00.001500")));
}

TEST(Csv, ASpreadsheetsErrorIsNoRemark) {
  for (const char* row :
       {"#VALUE!,18000,", "#N/A,,true", "#####,open,", "#Wert!,5,", "#Wert!,open,"}) {
    EXPECT_THAT(error_of(read(fmt::format("time,a,b\n1509950000,1,2\n{}\n1509950001,1,2\n", row))),
                says("line 3"))
        << row;
  }
}

TEST(Csv, AStatMayBeSignedAndIsNamedIfItIsNoWord) {
  EXPECT_THAT(read("time,STAT\n1509950000,0\n1509950001,-32768\n")->recordings[0].flags,
              ElementsAre(0, flag::bad_data));
  EXPECT_THAT(read("time,STAT\n1509950000,0.5\n")->notes,
              ElementsAre(says("STAT", "flags nothing")));
}

TEST(Csv, AStatInBareHexadecimalIsReadAsThatOrRefused) {
  const auto table = [](const std::vector<std::string>& words) {
    std::string text = "time,f,STAT\n";
    for (std::size_t row = 0; row < words.size(); ++row)
      text += fmt::format("{},50.5,{}\n", 1509950000 + row, words[row]);
    return read(text);
  };
  const auto flags = [&](const std::vector<std::string>& words) {
    const auto contents = table(words);
    return contents ? contents->recordings[0].flags : decltype(Recording::flags){~0U};
  };
  EXPECT_THAT(flags({"0000", "8000", "", "2000"}), ElementsAre(0, flag::bad_data, 0, 0));
  EXPECT_THAT(flags({"21E0", "81e0"}), ElementsAre(0, flag::bad_data));
  EXPECT_THAT(flags({"C000", "A000"}), ElementsAre(flag::bad_data, flag::bad_data));
  EXPECT_THAT(flags({"8688", "8192"}), testing::IsEmpty());
  EXPECT_THAT(flags({"0000", "32768"}), ElementsAre(0, flag::bad_data));
  EXPECT_THAT(table({"0000", "8000"})->notes, testing::Contains(says("STAT", "hexadecimal")));
  for (const char* word : {"81E0", "4E0", "00008000"})
    EXPECT_THAT(error_of(table({"0", word})), says("line 3", "0x")) << word;

  std::vector<std::string> words(600, "2000");
  words.emplace_back("0200");
  EXPECT_THAT(error_of(table(words)), says("line 602", "0x"));
  words.assign(600, "0000");
  words.emplace_back("32768");
  EXPECT_THAT(error_of(table(words)), says("line 602", "0x"));
}

TEST(Csv, AQuoteThatOpensTheHeaderAndNeverClosesIsRefused) {
  EXPECT_FALSE(read("sep=;\n\"time;v\n1509950000;1\n"));
}

TEST(Csv, AMonthsNameAndAHeadingsZoneAreNeverOverruled) {
  EXPECT_EQ(time_of("03-Apr-21 08:30", {.date_order = DateOrder::mdy}),
            "2021-04-03T08:30:00.000000000Z");
  const auto under = [](std::string_view heading) {
    return rows_in(read(fmt::format("{};v\n2021-04-03 08:30;1\n", heading))).front();
  };
  EXPECT_THAT(under("Time (UTC\u22125)"), says("T13:30"));
  EXPECT_THAT(under("Time (GMT+5h30)"), says("T03:00"));
  EXPECT_THAT(under("Time, UTC, hh:mm"), says("T08:30"));
  EXPECT_THAT(under("Time (UTC+5.5)"), says("give --tz"));
  EXPECT_THAT(under("Time CEST"), says("CEST", "give --tz"));
}

TEST(Csv, AnAngleGetsTheUnitOfItsHeading) {
  const auto contents =
      read("t,VA_ang_deg,角度（rad）,Angle,Range,temp_deg\n1509950000,1,2,3,4,5\n");
  Lines units;
  for (const Channel& channel : contents->recordings[0].sensor.channels)
    units.push_back(channel.unit);
  EXPECT_THAT(units, ElementsAre("deg", "rad", "", "", ""));
}

TEST(Csv, NoPartOfATimeIsLeftOutUnseen) {
  for (const auto& [text, cause] : std::initializer_list<std::pair<const char*, const char*>>{
           {"Time,ms,f\n2021-04-03 08:30:15,250,50\n", "--time 1 --time 2 --time-base 1000;"},
           {"Time,f,Microseconds\n1617438615,50,250\n", "--time 1 --time 3 --time-base 1000000;"},
           {"Date,Time,FRACSEC,f\n2021-04-03,08:30:15,0.25,50\n", "'FRACSEC' may be part"},
           {"Time,Second,f\n2021-04-03 08:30,15.5,50\n", "'Second' seems to be part"},
           {"Date,Time,Half,f\n2021-04-03,08:30:15,PM,50\n", "'Half' seems to be part"},
           {"GPS time,f\n1301473833,50\n", "from 1980"},
           {"Time zone: America/Chicago\n\nTime,f\n2021-04-03 08:30:15,50\n",
            "Chicago': give --tz"},
           {"Bay 2 (GMT-07:00)\n\nTime,f\n2021-04-03 08:30:15,50\n", "give --tz"},
           {"Timezone,UTC\n\nTime,f\n2021-04-03 08:30:15,50\n", "no error"},
           {"Time,ms,f\n2021-04-03 08:30:15.5,250,50\n", "no error"},
           {"Time,ms,f\n1617438615250,250,50\n", "no error"}}) {
    EXPECT_THAT(error_of(read(text)), says(cause)) << text;
  }
  EXPECT_THAT(rows_in(read("Time,ms,f\n2021-04-03 08:30:15,250,50\n",
                           {.time_columns = {"1", "2"}, .time_base = 1000})),
              ElementsAre("2021-04-03T08:30:15.250000000Z 50"));
}

TEST(Csv, AColumnOfUnitsOrOfStatSaysWhatTheValuesMean) {
  const std::string table = "t,signal,value,unit\n1509950000,V,230,kV\n1509950000,f,50,Hz\n";
  const auto contents = read(table);
  EXPECT_EQ(contents->recordings[0].sensor.channels[0].unit, "kV");
  EXPECT_EQ(contents->recordings[1].sensor.channels[0].unit, "Hz");
  EXPECT_THAT(error_of(read(table + "1509950001,V,230000,V\n")), says("both 'kV' and 'V'"));
  EXPECT_THAT(read("t,f,STAT\n1509950000,50,0x2000\n1509950001,0,0xC000\n")->recordings[0].flags,
              ElementsAre(0, flag::bad_data));
  EXPECT_THAT(read("t,f,stat\n1509950000,50,49152\n1509950001,0,0.5\n")->recordings[0].flags,
              testing::IsEmpty());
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
  EXPECT_THAT(time_of("2017-03-12 02:30:00", pacific), says("never occurs", "--tz=-08:00"));
  EXPECT_THAT(said_of(*read("t,v\n2017-11-05 22:33:20,1\n")), Contains(says("UTC")));
  EXPECT_THAT(said_of(*read("t,v\n2017-11-05 22:33:20Z,1\n")), testing::IsEmpty());
}

TEST(Csv, AWordMayStartWithADigit) {
  for (const char* word : {"51N pickup", "3ph", "2nd shot"}) {
    const auto contents = read(fmt::format("t,why\n1509950000,trip\n1509950001,{}\n", word));
    EXPECT_THAT(rows_in(contents), ElementsAre(says(" trip"), says(word)));
  }
  EXPECT_THAT(rows_in(read("t,why\n1509950000,52A opened\n1509950001,52A closed\n")),
              ElementsAre(says("opened"), says("closed")));
  EXPECT_THAT(error_of(read("t,v\n1509950000,5 kV\n1509950001,6 kV\n1509950002,off\n")),
              says("line 2", "--text"));
  EXPECT_THAT(error_of(read("t;v\n1509950000;1,5\n1509950001;Error\n1509950002;Error\n")),
              says("line 3", "--text"));
}

TEST(Csv, ABareNumberAmongWordsIsNamedInTheRefusal) {
  EXPECT_THAT(error_of(read("t,why\n1509950000,trip\n1509950001,close\n1509950002,51\n")),
              says("line 2", "'trip'", "'51'", "--text 2"));
}

TEST(Csv, APhaseInBracketsIsNoUnit) {
  const auto units_of = [](std::string_view headings) {
    const auto contents = read(fmt::format("t,{}\n1509950000,1,2\n", headings));
    Lines units;
    for (const Channel& each : contents->recordings[0].sensor.channels) units.push_back(each.unit);
    return units;
  };
  EXPECT_THAT(units_of("V (A),V (C)"), ElementsAre("", ""));
  EXPECT_THAT(units_of("Voltage (A),Current (A)"), ElementsAre("", "A"));
  EXPECT_THAT(units_of("Ia (A),Oil (C)"), ElementsAre("A", "C"));
}

TEST(Csv, SecondsSince1904AreNotTakenForAFarFuture) {
  EXPECT_THAT(time_of("3700000000.5"), says("1904", "--time-unit"));
  EXPECT_THAT(time_of("3700000000.5", {.time_unit = TimeUnit::s}), says("2087-"));
}

// The times of day in UTC, of rows that are given by their cells of time.
Lines times_of(const Lines& cells, const FileOptions& options, const std::string& heading = "t") {
  const auto contents =
      read(fmt::format("{},v\n{},1\n", heading, fmt::join(cells, ",1\n")), options);
  Lines times = rows_in(contents);
  for (std::string& time : times) time = contents ? time.substr(8, 8) : time;
  return times;
}

TEST(Csv, TheOrderOfRowsSettlesTheHourThatRepeats) {
  const auto berlin = [](Lines clocks) {
    for (std::string& clock : clocks) clock.insert(0, "2021-10-31 ");
    return times_of(clocks, {.zone = parse_zone("Europe/Berlin").value()});
  };
  EXPECT_THAT(berlin({"01:30", "02:00", "02:30", "02:00", "02:30", "03:00"}),
              ElementsAre("30T23:30", "31T00:00", "31T00:30", "31T01:00", "31T01:30", "31T02:00"));
  EXPECT_THAT(berlin({"03:00", "02:30", "02:00", "02:30", "02:00", "01:30"}),
              ElementsAre("31T02:00", "31T01:30", "31T01:00", "31T00:30", "31T00:00", "30T23:30"));
  EXPECT_THAT(berlin({"01:00", "02:00", "02:00", "03:00"}),
              ElementsAre("30T23:00", "31T00:00", "31T01:00", "31T02:00"));
  EXPECT_THAT(berlin({"01:59", "02:00"}), ElementsAre("30T23:59", "31T00:00"));
  EXPECT_THAT(berlin({"02:59", "03:00"}), ElementsAre("31T01:59", "31T02:00"));
  for (const Lines& unsettled : {Lines{"01:30", "02:00", "02:30", "03:00"},
                                 {"01:59", "02:01", "02:00", "02:02"},
                                 {"01:00", "01:30", "02:30", "02:00", "02:30", "02:00", "03:00"}})
    EXPECT_THAT(berlin(unsettled), ElementsAre(says("occurs twice"))) << unsettled.size();
}

TEST(Csv, EachSensorHasItsOwnOrderThroughThatHour) {
  std::string text = "t,station,v\n";
  for (const char* station : {"a", "b"}) {
    for (const char* clock : {"01:30", "02:30", "02:00", "03:00"})
      text += fmt::format("2021-10-31 {},{},1\n", clock, station);
  }
  const Lines rows = rows_in(read(text, {.zone = parse_zone("Europe/Berlin").value()}));
  ASSERT_EQ(rows.size(), 8);
  EXPECT_THAT(rows[5], says("T00:30"));
  EXPECT_THAT(rows[6], says("T01:00"));
}

TEST(Csv, TimesOfDayPassMidnightAndFollowTheClocks) {
  const Zone berlin = parse_zone("Europe/Berlin").value();
  const auto from = [&](const char* midnight) {
    return FileOptions{.zone = berlin, .start = parse_instant(midnight, berlin, {}).value()};
  };
  EXPECT_THAT(times_of({"23:58", "23:59", "00:00"}, from("2021-01-01 00:00")),
              ElementsAre("01T22:58", "01T22:59", "01T23:00"));
  EXPECT_THAT(times_of({"12:00"}, from("2021-03-28 00:00")), ElementsAre("28T10:00"));
}

TEST(Csv, TimesOfDayFollowAChangeOfTheClocksAfterMidnight) {
  const Zone berlin = parse_zone("Europe/Berlin").value();
  const auto from = [&](const char* midnight) {
    return FileOptions{.zone = berlin, .start = parse_instant(midnight, berlin, {}).value()};
  };
  EXPECT_THAT(times_of({"22:00", "23:00", "01:00", "03:00"}, from("2021-03-27 00:00")),
              ElementsAre("27T21:00", "27T22:00", "28T00:00", "28T01:00"));
  EXPECT_THAT(times_of({"22:00", "23:00", "01:00", "03:00"}, from("2021-03-28 00:00")),
              ElementsAre("28T20:00", "28T21:00", "28T23:00", "29T01:00"));
  for (const char* midnight : {"2021-03-27 00:00", "2021-10-30 00:00"}) {
    EXPECT_THAT(times_of({"22:00", "23:00", "02:30"}, from(midnight)),
                ElementsAre(says("clocks change")));
  }
}

TEST(Csv, TheDayOfEachSensorsRowsIsFoundOrRefused) {
  const FileOptions options{.start = parse_instant("2021-03-10T00:00:00Z").value()};
  // The day of each row, sensor by sensor.
  const auto days_of = [&](const Lines& rows) {
    const auto contents =
        read(fmt::format("time,sensor,v\n{},1\n", fmt::join(rows, ",1\n")), options);
    if (!contents) return contents.error().message;
    std::string days;
    for (const Recording& recording : contents->recordings) {
      for (const SensorTime time : recording.times) days += format_instant(as_instant(time))[9];
    }
    return days;
  };
  EXPECT_EQ(days_of({"23:58,a", "23:59,a", "00:00,b", "00:01,a", "00:02,b"}), "00111");
  EXPECT_EQ(days_of({"00:02,b", "00:01,a", "00:00,b", "23:59,a", "23:58,a"}), "11100");
  EXPECT_EQ(days_of({"23:58,a", "23:59,a", "00:00,b", "00:01,b"}), "0011");
  EXPECT_EQ(days_of({"23:58,a", "23:59,a", "00:00,a", "23:58,b", "23:59,b", "00:00,b"}), "001001");
  EXPECT_EQ(days_of({"08:00,a", "15:00,a", "22:00,a", "08:00,b", "15:00,b", "22:00,b"}), "000000");
  EXPECT_EQ(days_of({"09:00,a", "08:00,b", "08:30,a", "10:00,b"}), "0000");
  EXPECT_EQ(days_of({"23:58,a", "23:58,b", "00:00,a", "23:59,b", "00:01,a", "00:01,b"}), "011001");
  EXPECT_EQ(days_of({"08:00,a", "18:00,a", "04:00,a", "05:00,b", "10:00,a", "11:00,b"}), "001111");
  for (const Lines& doubtful :
       {Lines{"23:57,a", "23:59,a", "23:58,a", "00:00,a", "00:01,a"},
        {"23:58,a", "23:59,a", "23:57,b", "23:58,b", "00:01,c", "00:02,c"},
        {"20:00,a", "04:00,a", "14:00,a", "10:00,b", "13:00,b"},
        {"08:00,a", "15:00,a", "22:00,a", "08:00,b", "15:00,b", "23:00,a"},
        {"23:57,a", "23:58,a", "00:00,a", "23:59,a", "00:01,a", "00:02,a"},
        {"18:00,a", "22:00,b", "02:00,c", "08:00,d", "12:30,a"},
        {"14:00,a", "22:00,b", "02:00,c", "08:00,d"},
        {"22:00,a", "23:00,a", "00:30,a", "22:00,b", "23:00,b", "02:10,c", "03:00,c"},
        {"23:59,a", "00:00,a"}}) {
    EXPECT_THAT(days_of(doubtful), says("past midnight")) << doubtful[1];
  }
}

TEST(Csv, AFirstDateThatShowsItsOrderSettlesNoOther) {
  for (const char* later : {"05/11/2017 10:00", "25/05/17 10:00"})
    EXPECT_THAT(times_of({"2017-05-10 10:00", later}, {}),
                ElementsAre(says("line 3", "--date-order")));
  EXPECT_THAT(times_of({"2017-05-10 10:00", "25/05/2017 10:00"}, {}),
              ElementsAre("10T10:00", "25T10:00"));
}

TEST(Csv, AHeadingMayGiveTheZone) {
  const FileOptions east{.zone = parse_zone("+01:00").value()};
  EXPECT_THAT(times_of({"2021-04-03 08:30"}, east, "Time (UTC)"), ElementsAre("03T08:30"));
  EXPECT_THAT(times_of({"2021-04-03 08:30"}, {}, "Time GMT-07:00"), ElementsAre("03T15:30"));
  EXPECT_THAT(times_of({"2021-04-03 08:30"}, {}, "Time [Europe/Oslo]"), ElementsAre("03T06:30"));
  EXPECT_THAT(times_of({"2021-04-03 08:30"}, {}, "Time (EST)"), ElementsAre(says("EST", "--tz")));
}

TEST(Csv, NoPartOfATimeIsPassedOver) {
  const Lines expected{"2021-04-03T08:30:15.000000000Z 1"};
  const FileOptions serial{.time_unit = TimeUnit::serial};
  EXPECT_THAT(error_of(read("Date,Time,n\n44289,08:30:15,1\n")), says("'Date'", "serial"));
  EXPECT_EQ(rows_in(read("Date,Time,n\n44289,08:30:15,1\n", serial)), expected);
  EXPECT_EQ(rows_in(read("Date,Time,n\n20210403,08:30:15,1\n")), expected);
  EXPECT_EQ(rows_in(read("Date,Time,n\n2021-04-03 00:00:00,08:30:15,1\n")), expected);
  EXPECT_EQ(rows_in(read("Date,Time,n\n44289,0.354340277777778,1\n",
                         {.time_columns = {"1", "2"}, .time_unit = TimeUnit::serial})),
            expected);
  EXPECT_THAT(error_of(read("Date,Time,n\n2021-04-03,83015,1\n")), says("'Time'", "'83015'"));
  EXPECT_THAT(error_of(read("Month,Day,Time,n\n4,3,08:30:15,1\n", serial)),
              says("'Day'", "whole dates"));
  EXPECT_THAT(time_of("2021040308"), says("marks left out"));
  EXPECT_THAT(error_of(read("t,Zone,n\n2021-04-03 08:30:15,CEST,1\n")), says("'CEST'", "--tz"));
  EXPECT_TRUE(read("t,Zone,tz\n2021-04-03 08:30:15,2,UTC\n"));
  for (const char* cut : {"12:07.8", "45:07.8"}) {
    EXPECT_THAT(error_of(read(fmt::format("Date,Time,n\n2021-04-03,{},1\n", cut))),
                says("line 2", cut, "lost its hour"));
  }
  EXPECT_THAT(rows_in(read("t,ms,n\n2021-04-03 08:30:15,0,1\n2021-04-03 08:30:15,20,2\n"))[1],
              "2021-04-03T08:30:15.020000000Z 2");
}

TEST(Csv, SecondSixtyIsALeapSecondOnlyWhereOneCanBe) {
  EXPECT_EQ(time_of("2021-04-03T08:30:60.000Z"), "2021-04-03T08:31:00.000000000Z");
  EXPECT_EQ(time_of("2021-04-30T23:59:60.000Z"), "2021-05-01T00:00:00.000000000Z");
  EXPECT_THAT(time_of("2021-04-03T08:30:60.500Z"), says("line 2", "no second 60"));
  EXPECT_EQ(time_of("2017-01-01T00:59:60.5+01:00"), "2016-12-31T23:59:59.500000000Z");
}

TEST(Csv, ANumberThatACommaHasCutIsRefused) {
  for (const char* text : {"t,f,\n1509950000,49,995,\n", "t,f,\n1509950000,49,995\n",
                           "t,f,remark\n1509950000,49,995,\n1509950001,50,\n"})
    EXPECT_THAT(error_of(read(text)), says("line 2")) << text;
  const std::string hidden = "t,f,v\n1509950000,49,995,\n1509950001,50,001,\n";
  EXPECT_THAT(error_of(read(hidden)), says("'50,001'", "--decimal"));
  EXPECT_TRUE(read(hidden, {.decimal_mark = '.'}));
}

TEST(Csv, APointThatMayGroupThousandsIsNotGuessedAt) {
  const auto table = [](char separator, const char* last) {
    std::string text = "t;v\n1509950000;987\n";
    for (int row = 0; row < 600; ++row) text += "1509950001;1\n";
    text += fmt::format("1509950002;1.234\n1509950003;{}\n", last);
    std::ranges::replace(text, ';', separator);
    return text;
  };
  for (const char separator : {';', '\t'})
    EXPECT_THAT(error_of(read(table(separator, "12.500"))),
                says("point", "thousands", "--decimal"));
  EXPECT_THAT(error_of(read("t\tv\n1509950000\t87\n1509950001\t12.500\n")), says("thousands"));
  EXPECT_TRUE(read("t\tf\tn\n1509950000\t49.990\t100\n1509950001\t50.001\t101\n"));
  const auto ends = [](const char* value) { return Contains(testing::EndsWith(value)); };
  EXPECT_THAT(rows_in(read(table(';', "12.500"), {.decimal_mark = ','})), ends(" 12500"));
  EXPECT_THAT(rows_in(read(table(';', "12,5"))), ends(" 1234"));
  EXPECT_THAT(rows_in(read(table(';', "12.5"))), ends(" 1.234"));
  EXPECT_THAT(rows_in(read(table(',', "12.500"))), ends(" 1.234"));
}

TEST(Csv, TwoSourcesNeverMerge) {
  const auto names = [](const char* columns, const char* one, const char* other) {
    std::string text = fmt::format("t,{},v\n", columns);
    for (int row = 0; row < 4; ++row)
      text += fmt::format("{},{},1\n", 1'509'950'000 + row / 2, row % 2 == 0 ? one : other);
    const auto contents = read(text);
    if (!contents) return Lines{contents.error().message};
    Lines found;
    for (const Recording& recording : contents->recordings) found.push_back(recording.sensor.name);
    return found;
  };
  EXPECT_THAT(names("station,pmu", "north,1", "north,2"), ElementsAre("north/1", "north/2"));
  EXPECT_THAT(names("station,pmu", "north,1", "south,1"), ElementsAre("north", "south"));
  EXPECT_THAT(names("point", "101", "102"), ElementsAre("101", "102"));
  EXPECT_THAT(names("feeder", "east", "west"), ElementsAre(says("'feeder'", "--sensor-column 2")));
}

TEST(Csv, WhatAReadPrintedKeepsItsStampsFlagsAndTypes) {
  const std::string text =
      "sensor,stamp,time,reason,flags,f,values.time,raw,on,units.f\n"
      "'=a,2021-04-03T08:30:15.5Z,2021-04-03T08:30:15Z,late,corrected bad_data device=0xc000,"
      "0.1,7,0x00ff,,Hz\n"
      "b,2021-04-03T08:30:16Z,2021-04-03T08:30:16Z,late,,,,,true,\n";
  const Contents inferred = read(text).value();
  ASSERT_THAT(rows_in(inferred), ElementsAre("2021-04-03T08:30:15.000000000Z 0.1 7 0x00ff",
                                             "2021-04-03T08:30:16.000000000Z true"));
  const Recording& first = inferred.recordings[0];
  EXPECT_EQ(first.sensor.name, "=a");
  EXPECT_EQ(format_instant(first.stamp_of(0)), "2021-04-03T08:30:15.500000000Z");
  EXPECT_THAT(first.flags, ElementsAre(flag::corrected | flag::bad_data | 0xC000'0000));
  EXPECT_THAT(inferred.notes, ElementsAre(says("float64")));

  const std::vector<Channel> channels{{"time", field_of(ChannelType::uint16)},
                                      {"f", field_of(ChannelType::float32), "Hz"},
                                      {"raw", field_of(ChannelType::blob, 2)}};
  const auto namesakes = [&](const std::string& /*name*/) {
    return std::vector{Sensor{.schema = std::make_shared<Schema>(Schema{{channels[0]}})},
                       Sensor{.schema = std::make_shared<Schema>(Schema{channels})}};
  };
  const Recording known = read(text, {.namesakes = namesakes}).value().recordings[0];
  EXPECT_EQ(known.sensor.channels, channels);
  EXPECT_EQ(values_in(known, 0), "7 0.1 0x00ff");
}

TEST(Csv, WhatAReadPrintedKeepsItsSpacesUnlessEveryCellIsPadded) {
  const auto described = [](const char* form) {
    const Contents contents = read(fmt::format(fmt::runtime(form), "2021-04-03T08:30:16Z")).value();
    Lines lines;
    for (const Recording& recording : contents.recordings) {
      const std::string_view text = as_text(recording.values_of(0));
      lines.push_back(fmt::format("{}|{}|{}", recording.sensor.name,
                                  recording.sensor.channels[0].name,
                                  text.substr(0, text.find('\0'))));
    }
    return lines;
  };
  EXPECT_THAT(described("sensor,stamp,time,flags,s, s\n a,{0},{0},,\" x, \",\na,{0},{0},,, y \n"),
              ElementsAre(" a|s| x, ", "a| s| y "));
  for (const char* form : {"sensor, stamp, time, flags, s\na, {0}, {0}, , x\n",
                           "sensor,stamp,time,flags,s \na,{0},{0},,x \n"})
    EXPECT_THAT(described(form), ElementsAre("a|s|x")) << form;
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

TEST(Recording, ALeapSecondComesAfterItsTwinAndBeforeMidnight) {
  Recording recording = read(
                            "t,n\n2017-01-01T00:00:00Z,5\n2016-12-31T23:59:60.5Z,4\n"
                            "2016-12-31T23:59:60Z,3\n2016-12-31T23:59:59.5Z,2\n")
                            ->recordings[0];
  sort_by_time(recording);
  for (std::size_t row = 0; row < 4; ++row) {
    EXPECT_EQ(values_in(recording, row), std::to_string(row + 2));
    EXPECT_EQ(format_instant(recording.stamp_of(row)).starts_with("2017"), row > 0);
  }
  EXPECT_EQ(count_shared_times(recording), 0);
}

TEST(Recording, ALogOfEventsHasNoRate) {
  const auto rate_of = [](auto second_of) {
    Recording recording;
    for (int row = 0; row < 40; ++row)
      recording.times.emplace_back(std::chrono::seconds(second_of(row)));
    return usual_rate(recording);
  };
  EXPECT_EQ(rate_of([](int row) { return row + row / 10 * 60; }), 1);
  EXPECT_EQ(rate_of([](int row) { return row * row; }), 0);
}

TEST(Recording, FitsASensorsTypesOnlyIfNoValueChanges) {
  const auto fits = [](const char* value, ChannelType type) {
    Recording recording = read(fmt::format("t,v\n1509950000,{}\n", value))->recordings[0];
    return fit(recording, {{"v", field_of(type)}}) && values_in(recording, 0) == value;
  };
  EXPECT_TRUE(fits("59.98", ChannelType::float32));
  EXPECT_FALSE(fits("59.98000001", ChannelType::float32));
  EXPECT_TRUE(fits("65535", ChannelType::uint16));
  EXPECT_FALSE(fits("65536", ChannelType::uint16));
  EXPECT_FALSE(fits("1.5", ChannelType::int64));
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
