#include "text/record_printer.h"

#include <gmock/gmock.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace freezeframe {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

std::string csv(std::string_view text) {
  std::string cell;
  append_text(cell, text, Notation::csv);
  return cell;
}

template <class Float>
std::string json(Float number) {
  std::string cell;
  append_number(cell, number, Notation::json);
  return cell;
}

TEST(Cells, NumbersHaveTheFewestDigitsThatReadBack) {
  EXPECT_EQ(json(0.1F), "0.1");
  EXPECT_EQ(json(0.1 + 0.2), "0.30000000000000004");
  EXPECT_EQ(json(1.0), "1");
  EXPECT_EQ(json(-0.0), "-0.0");
  EXPECT_EQ(json(-2.2250738585072014e-308), "-2.2250738585072014e-308");
  EXPECT_EQ(json(NAN), R"("NaN")");
  EXPECT_EQ(json(-INFINITY), R"("-Infinity")");
}

TEST(Cells, TextStaysTextInASpreadsheet) {
  EXPECT_EQ(csv("north/relay-7"), "north/relay-7");
  EXPECT_EQ(csv("=1+1"), "'=1+1");
  EXPECT_EQ(csv(" @SUM(A1)"), "' @SUM(A1)");
  EXPECT_EQ(csv("-a,\"b\""), R"("'-a,""b""")");
  EXPECT_EQ(csv("a;=b"), R"("a;=b")");
}

class Printer : public testing::Test {
 protected:
  Printer() {
    add("=pmu", {{"hz", field_of(ChannelType::float32)}}, 59.97F, flag::corrected);
    add("relay\n7", {{"time", field_of(ChannelType::int64)}}, INT64_MAX, 0);
    dataset->sensors.edit(0).timing.rate = 1000;
  }

  void add(const std::string& name, const std::vector<Channel>& channels, auto value,
           std::uint32_t flags) {
    const auto id = static_cast<SensorId>(records.size());
    const auto schema = std::make_shared<Schema>(Schema{channels, layout_of(channels)});
    dataset->sensors.push_back({id, name, schema});
    Bytes bytes(sizeof value);
    store(bytes.data(), value);
    records.push_back({{id}, {Instant(1s)}, SensorTime(1s), flags, &schema->layout, bytes});
  }

  std::string picture(Notation notation, Duration age) {
    std::string text;
    RecordPrinter printer(RecordPrinter::Kind::picture, notation, dataset, records.sensor);
    EXPECT_TRUE(printer.print_picture(text, Instant(1s + age), records));
    return text;
  }

  std::shared_ptr<Dataset> dataset = std::make_shared<Dataset>();
  Records records;
};

TEST_F(Printer, JsonHasEachValueExactly) {
  const auto parsed = nlohmann::json::parse(picture(Notation::json, 1ms));
  EXPECT_EQ(parsed["at"], "1970-01-01T00:00:01.001000000Z");
  EXPECT_EQ(parsed["records"][0], R"({"sensor": "=pmu", "stamp": "1970-01-01T00:00:01.000000000Z",
      "time": "1970-01-01T00:00:01.000000000Z", "state": "ok", "flags": ["corrected"],
      "values": {"hz": 59.97}})"_json);
  EXPECT_EQ(parsed["records"][1]["sensor"], "relay\n7");
  EXPECT_EQ(parsed["records"][1]["values"]["time"], INT64_MAX);
}

TEST_F(Printer, CsvHasAColumnForEachChannel) {
  const std::string at = "1970-01-01T00:00:01.002000000Z,";
  const std::string times = ",1970-01-01T00:00:01.000000000Z,1970-01-01T00:00:01.000000000Z,";
  EXPECT_EQ(picture(Notation::csv, 2ms), "at,sensor,stamp,time,state,flags,hz,values.time\n" + at +
                                             "'=pmu" + times + "stale,corrected,59.97,\n" + at +
                                             "\"relay\n7\"" + times + "ok,,,9223372036854775807\n");
}

TEST_F(Printer, EveryFormatHasTheUnitsAndNoColumnMixesThem) {
  const Field number = field_of(ChannelType::float32);
  add("high", {{"v", number, "kV"}}, 230.0F, 0);
  add("low", {{"v", number, "V"}}, 230.0F, 0);
  add("line", {{"i", number, "A", Transformer{125, 5, Transformer::Side::secondary}}}, 4.0F, 0);
  const std::string text = picture(Notation::csv, 0ms);
  EXPECT_THAT(text, HasSubstr(",values.time,v [kV],v [V],i,units.i\n"));
  EXPECT_THAT(text, HasSubstr("ok,,,,230,,,\n"));
  EXPECT_THAT(text, HasSubstr("ok,,,,,230,,\n"));
  EXPECT_THAT(text, HasSubstr("ok,,,,,,4,A secondary\n"));
  EXPECT_THAT(picture(Notation::table, 0ms), HasSubstr("v [kV]  v [V]  i [A secondary]"));
  const auto parsed = nlohmann::json::parse(picture(Notation::json, 0ms))["records"];
  EXPECT_EQ(parsed[2]["units"], R"({"v": "kV"})"_json);
  EXPECT_EQ(parsed[3]["units"], R"({"v": "V"})"_json);
}

TEST_F(Printer, ATableDoesNotRepeatAUnitThatTheNameHas) {
  add("file", {{"Voltage [kV]", field_of(ChannelType::float32), "kV"}}, 230.0F, 0);
  EXPECT_THAT(picture(Notation::table, 0ms), HasSubstr("Voltage [kV]  flags"));
}

TEST_F(Printer, ATableHasOneLineForEachRecord) {
  const std::string text = picture(Notation::table, 350us);
  EXPECT_EQ(std::ranges::count(text, '\n'), 4);
  EXPECT_THAT(text, HasSubstr("relay\\x0a7  1970-01-01T00:00:01.000000000Z  350 us  ok"));
}

TEST_F(Printer, RecordsThatTheCatalogueDoesNotDescribeAreRefused) {
  RecordPrinter printer(RecordPrinter::Kind::range, Notation::json, dataset, records.sensor);
  std::swap(records.sensor[0], records.sensor[1]);
  std::string text;
  EXPECT_FALSE(printer.print_rows(text, records));
}

}  // namespace
}  // namespace freezeframe
