#include "formats/comtrade/comtrade.h"

#include <fmt/core.h>

#include <cfloat>

#include "expectations.h"
#include "formats/comtrade/writer.h"
#include "formats/csv/csv.h"

namespace freezeframe::formats::comtrade {
namespace {

using testing::Contains;
using testing::ElementsAre;

struct Cfg {
  std::string station = "North,relay,1999";
  std::string rates = "1\r\n1000,2";
  std::string start = "05/11/2017,10:00:00.500000";
  std::string ending = "ASCII\r\n1";

  std::string analog = "1, IA ,,,kA,0.5,1,,-9,9,1,1,P";
  std::string status = "1,Off,,,0";
  std::string hertz = "50";
  std::string trigger;

  std::string text() const {
    return fmt::format("{}\r\n3,1A,2D\r\n{}\r\n{}\r\n2,Off,,,0\r\n{}\r\n{}\r\n{}\r\n{}\r\n{}\r\n",
                       station, analog, status, hertz, rates, start,
                       trigger.empty() ? start : trigger, ending);
  }
};

const Cfg of_1991{.station = "a,b", .ending = "ASCII", .analog = "1,IA,,,kA,0.5,1,0,-9,9"};

const std::string two_samples = "1,0,4,0,1\r\n2,7,-4,1,0\r\n\x1A";

Result<Contents> read(const Cfg& cfg, std::string_view dat = two_samples,
                      const FileOptions& options = {}) {
  return read_pair(cfg.text(), dat, "x.dat", "x", options);
}

std::string binary_row(std::uint32_t time, auto raw, std::uint16_t bits) {
  std::string row(4, '\0');
  row.append(reinterpret_cast<const char*>(&time), 4);
  row.append(reinterpret_cast<const char*>(&raw), sizeof raw);
  return row.append(reinterpret_cast<const char*>(&bits), 2);
}

TEST(Comtrade, WhatConvertersWriteIsReadRightlyOrRefused) {
  const auto record = [](std::string_view rates, std::string_view decimals, std::string_view data) {
    const std::string cfg = fmt::format(
        "S,D,1999\n1,1A,0D\n1,IA,,,A,1,0,0,-32767,32767,1,1,P\n50\n{0}\n03/04/"
        "2021,08:30:15.{1}\n03/04/2021,08:30:15.{1}\nASCII\n1\n",
        rates, decimals);
    return rows_in(read_pair(cfg, data, "r.dat", "r", {}));
  };
  EXPECT_THAT(record("0\n0,2", "0000000", "1,0,1\n2,1000,999999\n"),
              testing::ElementsAre(says("15.000000000Z 1"), says("15.001000000Z NaN")));
  EXPECT_THAT(record("0\n1000,3", "0", "1,0,1\n2,0,2\n3,0,3\n").front(),
              says("one time", "line 6"));
  EXPECT_THAT(record("3\n1000,1\n500,2\n100,2", "0", "1,0,1\n2,0,2\n3,0,3\n4,0,4\n5,0,5\n").front(),
              says("counts of samples"));
}

TEST(Comtrade, EveryEncodingGivesTheSameRows) {
  const Lines expected{"2017-11-05T10:00:00.500000000Z 3 false true",
                       "2017-11-05T10:00:00.501000000Z -1 true false"};
  const auto rows = [](auto four) {
    return binary_row(0, four, 2) + binary_row(0, decltype(four)(-four), 1);
  };
  EXPECT_EQ(rows_in(read({})), expected);
  EXPECT_EQ(rows_in(read({.ending = "binary"}, rows(std::int16_t{4}))), expected);
  EXPECT_EQ(rows_in(read({.ending = "BINARY32\n1"}, rows(4))), expected);
  EXPECT_EQ(rows_in(read({.ending = "FLOAT32\n1"}, rows(4.0F))), expected);
  const SensorSpec sensor = read({})->recordings[0].sensor;
  EXPECT_THAT(names_in({sensor}), ElementsAre("IA", "Off", "Off (2)"));
  EXPECT_EQ(sensor.channels[0].unit, "kA");
}

TEST(Comtrade, MissingValuesAreFoundBeforeScaling) {
  const auto gaps = ElementsAre(says("NaN"), says("NaN"));
  const auto twice = [](auto raw) { return binary_row(0, raw, 0) + binary_row(0, raw, 0); };
  EXPECT_THAT(rows_in(read({}, "1,0,99999,0,0\n2,0,,0,0\n")), gaps);
  EXPECT_THAT(rows_in(read(of_1991, "1,0,999999,0,0\n2,0,99999,0,0\n")),
              ElementsAre(says("NaN"), says("50000.5")));
  EXPECT_THAT(rows_in(read({.ending = "BINARY"}, twice(std::int16_t{INT16_MIN}))), gaps);
  Cfg old = of_1991;
  old.ending = "BINARY";
  EXPECT_THAT(rows_in(read(old, twice(std::int16_t{-1}))), gaps);
  EXPECT_THAT(rows_in(read({}, "1,0,099999,0,0\n2,0,+99999.0,0,0\n")), gaps);
  EXPECT_THAT(rows_in(read({.ending = "FLOAT32"}, twice(-FLT_MAX))), gaps);
  const std::string marks = "1,0,99999,0,0\n2,0,,0,0\n";
  EXPECT_THAT(rows_in(read({.station = "a,b,2013"}, marks)), gaps);
  EXPECT_THAT(rows_in(read({.station = "a,b,2013", .analog = "1,V,,,V,1,0,0,0,2e5,1,1,P"}, marks)),
              ElementsAre(says(" 99999 "), says("NaN")));
  EXPECT_THAT(rows_in(read({.ending = "BINARY32"}, twice(INT32_MIN))), gaps);
}

TEST(Comtrade, TheRevisionGivesTheOrderOfDayAndMonth) {
  const std::string oldest =
      "North,1\n1,1A,0D\n1,IA,,,A,1,0,0,-9,9\n60\n1\n1000,1\n05/11/93,10:00:00.5\n05/11/"
      "93,10:00:01\nASCII\n";
  EXPECT_THAT(rows_in(read_pair(oldest, "1,0,4\n", "", "x", {})),
              ElementsAre("1993-05-11T10:00:00.500000000Z 4"));
  EXPECT_THAT(rows_in(read({.station = "a,b,2001"}))[0], says("2017-11-05"));
  EXPECT_THAT(error_of(read({.start = "11/25/2017,10:00:00"})),
              says("line 9", "11/25/2017", "dd/mm/yyyy", "--date-order"));
  EXPECT_THAT(rows_in(read({}, two_samples, {.date_order = DateOrder::mdy}))[0],
              says("2017-05-11"));
  EXPECT_THAT(error_of(read({.station = "a,b"})), says("line 9", "--date-order"));
}

TEST(Comtrade, ACommaInTheStationDoesNotChangeTheRevision) {
  const auto contents = read({.station = "North, bay 2,,1999"});
  EXPECT_THAT(rows_in(contents)[0], says("2017-11-05"));
  EXPECT_EQ(contents->recordings[0].sensor.installation.station, "North, bay 2");
  EXPECT_THAT(error_of(read({.station = "North, bay 2,relay"})), says("line 1", "comma"));
}

TEST(Comtrade, NoLineMayHaveASurplusField) {
  Cfg old = of_1991;
  for (const char* analog :
       {"1,IA,,,A,0,5,0,0,-9,9", "1,IA,,,A,0,5,0,5,0,-9,9", "1,IA,,,A,0,5,0,5,0,5,-9,9"}) {
    old.analog = analog;
    EXPECT_THAT(error_of(read(old)), says("line 3", "comma")) << analog;
  }
  const std::vector<std::pair<Cfg, const char*>> faults{
      {{.analog = "1,IA,,,A,0,5,0,0,-9,9,1,1,P"}, "line 3"},
      {{.analog = "1,IA,,,A,1,0,0,-9,9,1000,1,"}, "line 3"},
      {{.status = "1,Trip, fast,A,bay,0"}, "line 4"},
      {{.hertz = "16,7"}, "line 6"},
      {{.rates = "1\n1000,5,2"}, "line 8"},
      {{.start = "05/11/2017,10:00:00,5"}, "line 9"},
      {{.start = "05/11/2017,12:07.8"}, "line 9"},
      {{.ending = "ASCII\n0,5"}, "line 12"},
      {{.ending = "ASCII\n1\n0,0\nG,0"}, "line 14"}};
  for (const auto& [cfg, line] : faults) EXPECT_THAT(error_of(read(cfg)), says(line)) << cfg.text();
  EXPECT_THAT(said_of(*read({.station = "a,b,1999,,", .hertz = "50,,,"})),
              ElementsAre(says("UTC"), says("--date-order")));
}

// Each sample's milliseconds past the start; or else the error.
Lines millis_of(const Cfg& cfg, const Lines& numbers_and_times) {
  std::string dat;
  for (const std::string& head : numbers_and_times) dat += head + ",0,0,0\n";
  const auto contents = read(cfg, dat);
  if (!contents) return {contents.error().message};
  Lines millis;
  for (const SensorTime time : contents->recordings[0].times)
    millis.push_back(std::to_string((time - contents->recordings[0].times[0]).count() / 1'000'000));
  return millis;
}

TEST(Comtrade, SkippedSamplesLeaveAGap) {
  for (const char* rates : {"1\n1000,3", "1\n1000,6"}) {
    EXPECT_THAT(millis_of({.rates = rates}, {"1,0", "2,1000", "6,5000"}),
                ElementsAre("0", "1", "5"));
    EXPECT_THAT(millis_of({.rates = rates}, {"1,", "2,", "6,"}), ElementsAre("0", "1", "5"));
  }
  const Cfg three{.rates = "1\n1000,3"};
  EXPECT_THAT(millis_of({.rates = "2\n1000,3\n100,5"}, {"1,", "2,", "5,"}),
              ElementsAre("0", "1", "22"));
  EXPECT_THAT(millis_of(three, {"1,0", "3,1000", "5,2000"}), ElementsAre("0", "1", "2"));
  EXPECT_THAT(millis_of(three, {"65535,", "0,", "1,"}), ElementsAre("0", "1", "2"));
  EXPECT_THAT(millis_of(three, {"1,0", "2,1000", "6,9000"}),
              ElementsAre(says("line 3", "skips 3")));
  EXPECT_THAT(millis_of(three, {"1,", "3,", "2,"}), ElementsAre(says("line 3", "not above")));
  EXPECT_THAT(millis_of(three, {"1,", "2,", "2,"}), ElementsAre(says("line 3", "not above")));
  EXPECT_THAT(read({}, "1,0,0,0,0\n2,9000,0,0,0\n")->notes, Contains(says("up to 8", "rates")));
}

TEST(Comtrade, ATimeColumnMayComeRoundButNotFall) {
  const Cfg cfg{.rates = "0\n0,3", .start = "05/11/2017,10:00:00.000000000"};
  EXPECT_THAT(millis_of(cfg, {"1,3000000000", "2,4000000000", "3,705032704"}),
              ElementsAre("0", "1000", "2000"));
  EXPECT_THAT(millis_of(cfg, {"1,0", "2,2000", "3,1000"}), ElementsAre(says("line 3", "before")));
}

TEST(Comtrade, SurplusSamplesAreKeptIfTheirNumbersGoOn) {
  std::string dat;
  for (const char number : {1, 2, 3}) dat += number + binary_row(0, std::int16_t{1}, 0).substr(1);
  const auto contents = read({.ending = "BINARY"}, dat + "\x1A\x1A");
  EXPECT_THAT(rows_in(contents), ElementsAre(says(".500"), says(".501"), says(".502")));
  EXPECT_THAT(contents->notes, Contains(says("declares 2", "holds 3")));
  EXPECT_THAT(millis_of({}, {"1,", "2,", "9,"}), ElementsAre(says("line 3", "more samples")));
}

TEST(Comtrade, ALeapSecondSurvivesImportAndExport) {
  const std::string dat = "1,,1,0,0\n2,,2,0,0\n3,,3,0,0\n";
  for (const auto& [start, rate, leap_row] :
       {std::tuple("23:59:59.25", "1\n1,3", 1), {"23:59:60.25", "1\n1,3", 0}}) {
    const auto contents = read({.station = "a,b,2013",
                                .rates = rate,
                                .start = std::string("31/12/2016,") + start,
                                .ending = "ASCII\n1\n0,0\n0,1"},
                               dat);
    const Recording& recording = contents.value().recordings[0];
    EXPECT_EQ(recording.flags.at(leap_row), flag::leap_second);
    EXPECT_EQ(time_in(recording, leap_row), "2016-12-31T23:59:59.250000000Z");
    EXPECT_EQ(time_in(recording, leap_row + 1), "2017-01-01T00:00:00.250000000Z");
    const WrittenRecord record = write_record(recording).value();
    const auto again = read_pair(record.cfg, record.dat, "", "x", {});
    EXPECT_EQ(rows_in(again), rows_in(contents));
    EXPECT_EQ(again->recordings[0].flags, recording.flags);
  }
  const Cfg subtracted{
      .rates = "1\n1,3", .start = "31/12/2016,23:59:58", .ending = "ASCII\n1\n0,0\n0,2"};
  EXPECT_THAT(rows_in(read(subtracted, dat))[1], says("T00:00:00.0"));
}

TEST(Comtrade, InAndOutGivesTheSameFacts) {
  const Cfg cfg{.station = "North,R7,2013",
                .ending = "ASCII\n1\n0,-5h30\nB,3",
                .analog = "1,IA,A,Line 4,A,0.5,0,12.5,-9,9,125,5,S",
                .status = "1,Closed,B,Bay 2,1",
                .hertz = "16.7",
                .trigger = "05/11/2017,10:00:00.500750"};
  const Recording first = read(cfg, "1,0,4,0,1\n2,1000,,1,0\n").value().recordings[0];
  const WrittenRecord record = write_record(first, 60).value();
  EXPECT_EQ(record.cfg,
            "North,R7,2013\r\n3,1A,2D\r\n1,IA,A,Line 4,A,1,0,12.5,0,2,125,5,S\r\n"
            "1,Closed,B,Bay 2,1\r\n2,Off,,,0\r\n16.7\r\n1\r\n1000,2\r\n"
            "05/11/2017,10:00:00.500000\r\n05/11/2017,10:00:00.500750\r\n"
            "ASCII\r\n1\r\n0,-5h30\r\nB,3\r\n");
  EXPECT_EQ(record.dat, "1,0,2,0,1\r\n2,1000,,1,0\r\n");
  EXPECT_THAT(record.notes, testing::IsEmpty());
}

TEST(Comtrade, SecondaryValuesDoNotFitAChannelThatStatesNoSide) {
  Recording recording = read({.analog = "1,IA,,,A,1,0,0,-9,9,1000,1,S"})->recordings[0];
  std::vector<Channel> channels = recording.sensor.channels;
  channels[0].transformer.reset();
  EXPECT_THAT(fit(recording, channels).error().message, says("secondary side of 1000:1"));
}

TEST(Comtrade, BadDataIsExportedAsMissingAndMakesNoFalseEdge) {
  Recording recording =
      read({.rates = "1\n1000,3"}, "1,,4,1,0\n2,,0,0,0\n3,,4,1,0\n")->recordings[0];
  recording.flags = {0, flag::bad_data, flag::trigger | flag::unlocked};
  recording.sensor.recordings.clear();
  const WrittenRecord record = write_record(recording).value();
  EXPECT_EQ(record.dat, "1,0,3,1,0,0\r\n2,1000,,1,0,1\r\n3,2000,3,1,0,0\r\n");
  EXPECT_THAT(record.cfg, says("3,bad_data", "10:00:00.502000", "\nF,0\r"));
  EXPECT_THAT(record.notes, ElementsAre(says("bad data", ": 1")));
}

TEST(Comtrade, SeveralRatesAddUpWithNoRoundingError) {
  std::string dat;
  for (int sample = 0; sample < 30'002; ++sample) dat += "0,,0,0,0\n";
  const Recording recording =
      read({.rates = "2\n3000,30001\n0.8,30002"}, dat).value().recordings[0];
  EXPECT_EQ(time_in(recording, 1), "2017-11-05T10:00:00.500333333Z");
  EXPECT_EQ(time_in(recording, 30'000), "2017-11-05T10:00:10.500000000Z");
  EXPECT_EQ(time_in(recording, 30'001), "2017-11-05T10:00:11.750000000Z");
}

TEST(Comtrade, WithNoRateTheTimeColumnRules) {
  EXPECT_THAT(rows_in(read({.rates = "0\n0,2", .ending = "ASCII\n2.5"}))[1], says("00.500017500Z"));
  EXPECT_THAT(rows_in(read({.rates = "0\n0,2", .start = "05/11/2017,10:00:00.500000001"}))[1],
              says("00.500000008Z"));
  EXPECT_THAT(error_of(read({.rates = "0\n0,2"}, "1,0,4,0,1\n2,,4,0,1\n")),
              says("x.dat: line 2", "no time"));
}

TEST(Comtrade, TheTimeCodeOutranksTheZoneGiven) {
  const FileOptions east{.zone = parse_zone("+01:00").value()};
  EXPECT_THAT(rows_in(read({}, two_samples, east))[0], says("T09:00:00.5"));
  EXPECT_THAT(said_of(*read({})), Contains(says("UTC")));
  EXPECT_THAT(rows_in(read({.ending = "ASCII\n1\n-5h30,+2\nB,3"}, two_samples, east))[0],
              says("T15:30:00.5"));
}

TEST(Comtrade, DecodingNamesLeavesBinaryDataAlone) {
  const Cfg cfg{.station = "Esta\xE7\xE3o,relay,2013", .ending = "BINARY\n1"};
  const std::string dat =
      binary_row(0x0A0D, std::int16_t{0x0AE7}, 0) + binary_row(0, std::int16_t{0x1A0D}, 0x1A1A);
  const std::string cff =
      "--- file type: CFG ---\r\n" + cfg.text() +
      "--- file type: HDR ---\r\nany text\r\n--- File Type: DAT BINARY: 24 ---\r\n" + dat + "\r\n";
  for (const auto& [encoding, station] :
       {std::pair("", R"(Esta\xE7\xE3o)"), {"latin1", "Estação"}}) {
    const auto contents = read_combined(cff, "x", {.encoding = encoding});
    ASSERT_THAT(rows_in(contents), ElementsAre(says(" 1396.5 "), says(" 3335.5 ")));
    EXPECT_THAT(contents->recordings[0].sensor.tags, Contains(Tag{"station", station}));
  }
}

TEST(Comtrade, ARecordThatIsCutAnywhereIsRefused) {
  const Cfg cfg{.ending = "BINARY"};
  const std::string dat = binary_row(0, std::int16_t{1}, 0) + binary_row(0, std::int16_t{1}, 0);
  for (std::size_t size = 0; size < dat.size(); ++size)
    EXPECT_THAT(error_of(read(cfg, dat.substr(0, size))),
                says("x.dat", size % 12 == 0 ? "configuration has 2" : "take 24"));
  for (std::size_t size = 0; size < cfg.text().size() - 2; ++size) {
    EXPECT_THAT(error_of(read_pair(cfg.text().substr(0, size), dat, "", "x", {})), says("line "))
        << size;
  }
  EXPECT_THAT(error_of(read({}, "1,0,4,0,1\n")), says("ends after 1"));
  EXPECT_THAT(error_of(read({}, "1,0,4,0,1\n2,0,4,0,2\n")), says("line 2", "not 0 or 1"));
}

TEST(Comtrade, AValueThatIsCutShortInTheLastLineIsRefused) {
  const auto record = [](std::string_view last) {
    return read_pair(
        "S,D,1999\n1,1A,0D\n1,IA,,,A,1,0,0,-32767,32767,1,1,P\n50\n1\n1000,3\n"
        "03/04/2021,08:30:15.000000\n03/04/2021,08:30:15.000000\nASCII\n1\n",
        fmt::format("1,0,-4709\r\n2,1000,-4710\r\n3,2000,{}", last), "r.dat", "r", {});
  };
  for (const std::string_view cut : {"-471", "-47", "-4", ""})
    EXPECT_THAT(error_of(record(cut)), says("r.dat", "cut short")) << cut;
  for (const std::string_view whole : {"-4711", "-999", "-47\r\n", "-47\x1A"})
    EXPECT_THAT(rows_in(record(whole)), testing::SizeIs(3)) << whole;
}

TEST(Comtrade, AnExportReadsBackTheSameWithItsUnevenTimes) {
  for (const auto& [table, type] :
       {std::pair("t,v "
                  "[V],on\n1509950000799999969,0.5,true\n1509950000808333302,2,"
                  "false\n1509950000816666673,3,true\n",
                  "FLOAT32"),
        {"t,v,w\n1509950000.25,0.1,99999\n1509950090.000001,,1e300\n", "ASCII"},
        {"t,v\n1509950000,1\n1609950000,2\n", "FLOAT32"}}) {
    const auto original = read_csv(table, "a", {});
    const WrittenRecord record = write_record(original.value().recordings[0], 60).value();
    EXPECT_THAT(record.cfg, says(type));
    EXPECT_THAT(record.notes, testing::Each(says("ratio and side are not known")));
    EXPECT_EQ(rows_in(read_pair(record.cfg, record.dat, "", "x", {})), rows_in(original));
  }
}

TEST(Comtrade, AnExportSaysWhatItCannotHold) {
  const auto original =
      read_csv("t,v,state\n1509950000,1,OK\n1509950000.000000003,1,OK\n1509950100.000000001,2,OK\n",
               "x", {});
  EXPECT_THAT(write_record(original->recordings[0], 60)->notes,
              ElementsAre(says("'state'"), says("rounded to 100ns")));
}

}  // namespace
}  // namespace freezeframe::formats::comtrade
