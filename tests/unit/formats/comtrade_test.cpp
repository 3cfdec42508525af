#include "formats/comtrade/comtrade.h"

#include <fmt/core.h>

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

  std::string text() const {
    return fmt::format(
        "{0}\r\n3,1A,2D\r\n1, IA "
        ",,,kA,0.5,1,,-9,9,1,1,P\r\n1,Off,,,0\r\n2,Off,,,0\r\n50\r\n{1}\r\n{2}\r\n{2}\r\n{3}\r\n",
        station, rates, start, ending);
  }
};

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
  EXPECT_THAT(rows_in(read({.station = "a,b"}, "1,0,999999,0,0\n2,0,99999,0,0\n")),
              ElementsAre(says("NaN"), says("50000.5")));
  EXPECT_THAT(rows_in(read({.ending = "BINARY"}, twice(std::int16_t{INT16_MIN}))), gaps);
  EXPECT_THAT(rows_in(read({.station = "a,b", .ending = "BINARY"}, twice(std::int16_t{-1}))), gaps);
  EXPECT_THAT(rows_in(read({.ending = "BINARY32"}, twice(INT32_MIN))), gaps);
}

TEST(Comtrade, TheRevisionGivesTheOrderOfDayAndMonth) {
  const std::string of_1991 =
      "North,1\n1,1A,0D\n1,IA,,,A,1,0,0,-9,9\n60\n1\n1000,1\n05/11/93,10:00:00.5\n05/11/"
      "93,10:00:01\nASCII\n";
  EXPECT_THAT(rows_in(read_pair(of_1991, "1,0,4\n", "", "x", {})),
              ElementsAre("1993-05-11T10:00:00.500000000Z 4"));
  EXPECT_THAT(rows_in(read({.station = "a,b,2001"}))[0], says("2017-11-05"));
  EXPECT_THAT(error_of(read({.start = "11/25/2017,10:00:00"})),
              says("line 9", "11/25/2017", "dd/mm/yyyy"));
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
  EXPECT_THAT(read({})->notes, Contains(says("UTC")));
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
    EXPECT_THAT(error_of(read(cfg, dat.substr(0, size))), says("x.dat", "take 24"));
  for (std::size_t size = 0; size < cfg.text().size() - 2; ++size) {
    EXPECT_THAT(error_of(read_pair(cfg.text().substr(0, size), dat, "", "x", {})), says("line "))
        << size;
  }
  EXPECT_THAT(error_of(read({}, "1,0,4,0,1\n")), says("ends after 1"));
  EXPECT_THAT(error_of(read({}, "1,0,4,0,1\n2,0,4,0,2\n")), says("line 2", "not 0 or 1"));
}

TEST(Comtrade, AnExportReadsBackTheSameWithItsUnevenTimes) {
  for (const auto& [table, type] :
       {std::pair("t,v "
                  "[V],on\n1509950000799999969,0.5,true\n1509950000808333302,2,"
                  "false\n1509950000816666673,3,true\n",
                  "FLOAT32"),
        {"t,v,w\n1509950000.25,0.1,99999\n1509950090.000001,,1e300\n", "ASCII"},
        {"t,v\n1509950000,1\n1609950000,2\n", "FLOAT32"}}) {
    const auto original = read_csv(table, "a,b", {});
    const WrittenRecord record = write_record(original.value().recordings[0], 60).value();
    EXPECT_THAT(record.cfg, says(type));
    EXPECT_THAT(record.notes, testing::IsEmpty());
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
