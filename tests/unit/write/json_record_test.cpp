#include "write/json_record.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/bytes.h"
#include "base/fail.h"

namespace freezeframe {
namespace {

using testing::HasSubstr;

Result<Bytes> packed(const std::string& line) {
  const JsonRecord record = TRY(parse_json_record(line));
  Bytes bytes;
  TRY(pack_values(record, TRY(spec_of(record)).channels, bytes));
  return bytes;
}

Result<Bytes> packed_as(const std::string& type, const std::string& value) {
  return packed(
      fmt::format(R"({{"sensor":"a","types":{{"x":"{}"}},"values":{{"x":{}}}}})", type, value));
}

TEST(JsonRecord, ReadsEveryField) {
  const Token cause = Token::of_read(Instant{Duration{7}});
  const JsonRecord record =
      parse_json_record(
          "\xEF\xBB\xBF"
          R"({"sensor": "a", "time": "@1800000000000000001", "session": 2, "seq": 3,
                            "flags": ["unlocked", "device=0x2000"], "values": {"on": true, "v": 0.5},
                            "units": {"v": "V"}, "causes": [")" +
          format_token(cause) + "\"]}\r")
          .value();
  EXPECT_EQ(record.time, Instant{Duration{1'800'000'000'000'000'001}});
  EXPECT_EQ(record.session, 2U);
  EXPECT_EQ(record.seq, 3U);
  EXPECT_EQ(record.flags, flag::unlocked | 0x2000'0000U);
  EXPECT_EQ(record.causes, std::vector{cause});
  EXPECT_EQ(spec_of(record).value().channels,
            (std::vector<Channel>{{"on", field_of(ChannelType::boolean)}, {"v", {}, "V"}}));
}

TEST(JsonRecord, TakesNanAndInfinityAsPythonWritesThem) {
  for (const std::string word : {"NaN", "Infinity", "-Infinity"})
    EXPECT_EQ(packed_as("float64", word).value(), packed_as("float64", '"' + word + '"').value());
  const auto record = parse_json_record(R"({"sensor": "a", "values": {"\"NaN{": NaN}})");
  EXPECT_EQ(record.value().values[0].channel, "\"NaN{");
  EXPECT_FALSE(parse_json_record(R"({"sensor": NaN, "values": {"v": 1}})"));
}

TEST(JsonRecord, TakesNullForNanWhereAChannelHasOne) {
  for (const char* type : {"float32", "float64"})
    EXPECT_EQ(packed_as(type, "null").value(), packed_as(type, "\"NaN\"").value());
  for (const char* type : {"int64", "uint16", "bool", "blob"})
    EXPECT_THAT(packed_as(type, "null").error().message, HasSubstr("is null"));
  for (const char* line : {"null", R"({"sensor":"a","values":{"v":1},"tags":{"k":null}})",
                           R"({"sensor":"a","values":{"v":[null]}})"})
    EXPECT_FALSE(parse_json_record(line)) << line;
}

TEST(JsonRecord, RefusesAValueInAnotherUnitThanItsChannels) {
  const auto record = parse_json_record(R"({"sensor":"a","units":{"v":"kV"},"values":{"v":1}})");
  Bytes bytes;
  EXPECT_TRUE(pack_values(record.value(), {{"v", {}, "kV"}}, bytes));
  EXPECT_THAT(pack_values(*record, {{"v", {}, "V"}}, bytes).error().message, HasSubstr("in kV"));
}

TEST(JsonRecord, TakesANumberOnlyIfItKeepsItsDigits) {
  for (const char* kept : {"0.1", "0.10000000000000001", "9007199254740992", "1e308", "5e-324",
                           "-0.0", "1.500000000000000000000", "18446744073709551616", "\"NaN\""}) {
    EXPECT_TRUE(packed_as("float64", kept)) << kept;
  }
  for (const char* lost : {"9007199254740993", "0.1234567890123456789", "1e-400", "1e400",
                           "1800000000000000100", "\"1\""}) {
    EXPECT_FALSE(packed_as("float64", lost)) << lost;
  }
  EXPECT_TRUE(packed_as("float32", "59.98"));
  EXPECT_FALSE(packed_as("float32", "59.98000001"));
  EXPECT_EQ(load<std::int64_t>(packed_as("int64", "9007199254740993").value().data()),
            9007199254740993);
  EXPECT_FALSE(packed_as("int64", "1.5"));
  EXPECT_FALSE(packed_as("uint16", "65536"));
  EXPECT_FALSE(packed_as("bool", "2"));
  EXPECT_EQ(packed_as("blob", "\"0x00fF\"").value(), (Bytes{0, 255}));
}

// Each line differs from a sound one by a few bytes.
TEST(JsonRecord, AgreesWithTheLibraryOnWhatIsJson) {
  const std::string sound = R"({"sensor":"a\"\u00e9é", "flags":["trigger","unlocked"], "tags":{},)"
                            R"("values": {"x":-10.5e+3, "y":true, "z":null, "w":0}})";
  constexpr std::string_view bytes = "{}[]:,\"\\ \t\x01\x7F\xC3-+.0123eEu";
  std::mt19937 random(1);
  for (int round = 0; round < 30'000; ++round) {
    std::string line = sound;
    for (int changes = round % 3; changes > 0; --changes) {
      const std::size_t at = random() % (line.size() + 1);
      line.replace(at, random() % 2, random() % 2, bytes[random() % bytes.size()]);
    }
    const Result<JsonRecord> record = parse_json_record(line);
    try {
      const auto json = nlohmann::json::parse(line);
      if (record) {
        ASSERT_EQ(json.at("sensor"), record->sensor) << line;
      } else {
        ASSERT_THAT(record.error().message, testing::Not(HasSubstr("not JSON"))) << line;
      }
    } catch (const nlohmann::json::parse_error&) {
      ASSERT_FALSE(record) << line;
    } catch (const nlohmann::json::out_of_range&) {
      ASSERT_FALSE(packed(line)) << line;
    }
  }
}

TEST(JsonRecord, NamesWhatIsWrong) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"[1]", "one JSON object"},
      {R"({"sensor": "a", "values": {"x": 1})", "not JSON at byte"},
      {R"({"sensor": "a", "volts": 1})", "\"volts\" is not a field"},
      {R"({"values": {"x": 1}})", "\"sensor\""},
      {R"({"sensor": "a", "values": {"x": [1]}})", "value of \"x\""},
      {R"({"sensor": "a", "values": {"x": 1, "x": 2}})", "x"},
      {R"({"sensor": "a", "sensor": "b"})", "given twice"},
      {R"({"sensor": "a", "time": 1800000000, "values": {"x": 1}})", "RFC 3339"},
      {R"({"sensor": "a", "seq": -1, "values": {"x": 1}})", "whole number"},
      {R"({"sensor": "a", "session": 1, "values": {"x": 1}})", "needs a \"seq\""},
      {R"({"sensor": "a", "types": {"x": "real"}, "values": {"x": 1}})", "not a type"},
      {"{\"sensor\": \"\xFF\"}", "UTF-8"},
  };
  for (const auto& [line, cause] : cases) {
    const Result<Bytes> result = packed(line);
    ASSERT_FALSE(result) << line;
    EXPECT_THAT(result.error().message, HasSubstr(cause)) << line;
  }
}

}  // namespace
}  // namespace freezeframe
