#include "write/line_protocol.h"

#include <gmock/gmock.h>

#include <charconv>
#include <random>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/host.h"
#include "wire/counts.h"

namespace freezeframe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string show_value(const Point::Value& value, const Bytes& bytes) {
  if (value.refusal != nullptr) return fmt::format("refused: {}", value.refusal);
  const std::uint8_t* own = bytes.data() + value.offset;
  if (value.field.type == ChannelType::float64) return fmt::format("{}", load<double>(own));
  if (value.field.type == ChannelType::int64) return fmt::format("{}i", load<std::int64_t>(own));
  if (value.field.type == ChannelType::boolean) return *own != 0 ? "true" : "false";
  return fmt::format("<{}>", std::string(own, own + value.field.size));
}

// "LINE: SENSOR VALUE @TIME" for each value, or "LINE: MISTAKE".
std::vector<std::string> read_points(std::string_view text, Duration precision = 1ns) {
  Bytes bytes;
  PointParser parser(text, precision, bytes);
  std::vector<std::string> shown;
  for (Point point; parser.find_point();) {
    const char* mistake = parser.read(point);
    const Result<Series> series =
        mistake != nullptr ? fail(ErrorCode::invalid, "{}", mistake) : parse_series(point.series);
    if (!series) {
      shown.push_back(fmt::format("{}: {}", parser.line(), series.error().message));
      continue;
    }
    for (const Point::Value& value : point.values) {
      shown.push_back(fmt::format(
          "{}: {} {}{}", parser.line(), series->sensor_name(value.key), show_value(value, bytes),
          point.time ? fmt::format(" @{}", point.time->time_since_epoch().count()) : ""));
    }
  }
  return shown;
}

TEST(LineProtocol, EachFieldIsASensorWithItsTagsSorted) {
  EXPECT_THAT(
      read_points("bus,kv=230,bay=2 v=-1.5e2,n=-3i,u=4u,on=T,s=\"ok\" 7", 1ms),
      ElementsAre("1: bus,bay=2,kv=230/v -150 @7000000", "1: bus,bay=2,kv=230/n -3i @7000000",
                  "1: bus,bay=2,kv=230/u 4i @7000000", "1: bus,bay=2,kv=230/on true @7000000",
                  "1: bus,bay=2,kv=230/s <ok> @7000000"));
}

TEST(LineProtocol, ADecimalOfAnyLengthIsTheNearestDouble) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100'000; ++round) {
    std::string text = std::to_string(random() >> random() % 64);
    text.insert(1 + random() % text.size(), random() % 4 == 0 ? "" : ".");
    text.insert(0, std::array{"", "-", "00", "-0"}.at(random() % 4));
    double nearest = 0;
    std::from_chars(text.data(), text.data() + text.size(), nearest);
    ASSERT_THAT(read_points("a v=" + text), ElementsAre(fmt::format("1: a/v {}", nearest))) << text;
  }
}

TEST(LineProtocol, CommentsBlankLinesAndCarriageReturnsArePassed) {
  EXPECT_THAT(read_points("# a v=1\n\r\n  a v=1\r\n #\nb  v=.5   9 \r\nc v=FALSE"),
              ElementsAre("3: a/v 1", "5: b/v 0.5 @9", "6: c/v false"));
}

TEST(LineProtocol, EscapesAreUndoneAndNamesStayApart) {
  EXPECT_THAT(read_points(R"(a\ b\,c=d,k\=\ =x\,y\\z f\ \"\==1)"),
              ElementsAre(R"(1: a b\,c\=d,k\= =x\,y\\\\z/f "\= 1)"));
  EXPECT_THAT(
      read_points("a/b c=1\na b/c=1\na\\\\ c b=1\na,t=C:\\x v=1"),
      ElementsAre(R"(1: a\/b/c 1)", R"(2: a/b\/c 1)", R"(3: a\\ c/b 1)", R"(4: a,t=C:\\x/v 1)"));
  EXPECT_THAT(parse_series(R"(a,b=x/\ y)").value().tags, ElementsAre(Tag{"b", "x/ y"}));
}

TEST(LineProtocol, AStringMayHoldAnySeparator) {
  EXPECT_THAT(
      read_points("a s=\"x, y=\\\"\\\\ \\n\",e=\"\"\na s=\"one\nb v=2\" 3\nc v=1"),
      ElementsAre("1: a/s <x, y=\"\\ \\n>", "1: a/e <>", "2: a/s <one\nb v=2> @3", "4: c/v 1"));
}

TEST(LineProtocol, ABadLineIsNamedAndCostsNoOther) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"a", "no field"},
      {"a,t=1 ", "no field"},
      {"a\\ v=1", "no field"},
      {",t=1 v=1", "no measurement"},
      {"a,t v=1", "a tag is not"},
      {"a,t= v=1", "a tag is not"},
      {"a,=1 v=1", "a tag is not"},
      {"a, v=1", "a tag is not"},
      {"a,t=1=2 v=1", "a tag is not"},
      {"a,t=1,t=2 v=1", "twice"},
      {"a 5", "a field is not"},
      {"a v=1, 5", "a field is not"},
      {"a =1", "a field is not"},
      {"a w=1,v=", "no value"},
      {"a v=0x10", "not a number"},
      {"a v=tRUE", "not a number"},
      {"a v=1.5i", "integer"},
      {"a v=-1u", "integer"},
      {"a v=\"open", "no closing quote"},
      {"a v=\"x\"y", "follows a string"},
      {"a v=1 1.5", "timestamp"},
      {"a v=1 -1", "precision"},
      {"a v=1 1700000000000", "precision"},
      {"a v=1 1 2", "follows the timestamp"},
      {std::string(3000, 'a') + " v=1", "too long"}};
  for (const auto& [line, why] : cases) {
    EXPECT_THAT(
        read_points("x v=1\n" + line + "\ny v=2", 1s),
        ElementsAre("1: x/v 1", AllOf(testing::StartsWith("2: "), HasSubstr(why)), "3: y/v 2"))
        << line.substr(0, 50);
  }
}

TEST(LineProtocol, OnlyInAStringDoesABackslashEscapeAnother) {
  EXPECT_THAT(parse_series(R"(a,p=\\plant\kv,q=bay\\ 2,r=x\\,y)").value().tags,
              ElementsAre(Tag{"p", R"(\\plant\kv)"}, Tag{"q", R"(bay\ 2)"}, Tag{"r", R"(x\,y)"}));
  EXPECT_THAT(read_points(R"(a s="x\\",v=1)"), ElementsAre(R"(1: a/s <x\>)", "1: a/v 1"));
}

TEST(LineProtocol, ANameTellsWhatAnEarlierReleaseMadeOfItsSeries) {
  const auto former = [](std::string_view series, std::string_view key) {
    return former_name_of(parse_series(series).value().sensor_name(key));
  };
  EXPECT_EQ(former(R"(a,p=\\plant\kv)", "v"), R"(a,p=\\plant\\kv/v)");
  EXPECT_EQ(former(R"(a\=b,p=x\="y")", R"(\"v\=)"), R"(a\\\=b,p=x\="y"/\\"v\=)");
  EXPECT_EQ(former("a,p=x/y", "v"), R"(a,p=x\/y/v)");
}

TEST(LineProtocol, ARefusedValueCostsNoOther) {
  using namespace std::string_literals;
  const std::vector<std::pair<std::string, std::string>> cases{
      {"NaN", "finite"},
      {"-inf", "finite"},
      {"+Inf", "finite"},
      {"1e999", "fit"},
      {"9223372036854775808u", "fit"},
      {"-9223372036854775809i", "fit"},
      {"\"a\0b\""s, "zero byte"},
      {"\"Temp\xE9rature\"", "UTF-8"},
      {'"' + std::string(200'000, 'x') + '"', "64 KiB"}};
  for (const auto& [value, why] : cases) {
    EXPECT_THAT(
        read_points("a u=1,v=" + value + ",w=2"),
        ElementsAre("1: a/u 1", AllOf(HasSubstr("a/v refused"), HasSubstr(why)), "1: a/w 2"))
        << value.substr(0, 50);
  }
  EXPECT_THAT(read_points("a s=\"RX7\0\0\""s), ElementsAre("1: a/s <RX7>"));
}

TEST(LineProtocol, NoLineInAStringIsAPointWhateverElseIsWrong) {
  for (const std::string_view point :
       {"log m=\"a\nbreaker open=1\nb\",x=oops", "log x=oops,m=\"a\nbreaker open=1\nb\"",
        "log,t=a b m=\"a\nbreaker open=1\nb\"", "log m=\"a\nbreaker open=1\nb\" soon",
        "log m=\"say \"hi\"\nbreaker open=1\nb\"", "log m=\"a\nbreaker open=1\nsay \"hi\"\""}) {
    EXPECT_THAT(read_points(std::string(point) + "\nc s=\"t\""),
                ElementsAre(testing::StartsWith("1: "), "4: c/s <t>"))
        << point;
  }
}

TEST(LineProtocol, AQuoteThatIsLeftOpenIsNotClosedByALaterString) {
  EXPECT_THAT(read_points("a s=\"open\nb v=1\nc s=\"t\",e=\"\""),
              ElementsAre(HasSubstr("no closing quote"), "2: b/v 1", "3: c/s <t>", "3: c/e <>"));
}

TEST(LineProtocol, NorByOneThatBeginsAsIfItEndedAValue) {
  EXPECT_THAT(read_points("a s=\"C:\\\"\nb v=1\nc s=\" OK\"\nd s=\"x\ny=\",t=\"z\""),
              ElementsAre(testing::StartsWith("1: "), "2: b/v 1", "3: c/s < OK>", "4: d/s <x\ny=>",
                          "4: d/t <z>"));
}

TEST(LineProtocol, AByteOrderMarkIsNoPartOfAName) {
  EXPECT_THAT(read_points("\uFEFFa v=1\n\uFEFF# b\n\uFEFFc v=2"),
              ElementsAre("1: a/v 1", "3: c/v 2"));
}

TEST(LineProtocol, AChannelTakesOnlyItsOwnTypeAndHasRoomForLongerStrings) {
  const auto channels_for = [](Field first) { return spec_of("a/v", {}, first).value().channels; };
  EXPECT_TRUE(fits({ChannelType::text, 256}, channels_for({ChannelType::text, 0})));
  EXPECT_FALSE(fits({ChannelType::text, 257}, channels_for({ChannelType::text, 0})));
  EXPECT_TRUE(fits({ChannelType::text, 1024}, channels_for({ChannelType::text, 300})));
  EXPECT_FALSE(fits({ChannelType::int64, 8}, channels_for({ChannelType::float64, 8})));
}

TEST(LineProtocol, APresentTimeGivesAKeyThatPromisesNoOrder) {
  using namespace std::chrono;
  EXPECT_TRUE(is_automatic({{}, 0, seq_at(Instant{sys_days{2007y / 1 / 1}.time_since_epoch()})}));
}

}  // namespace
}  // namespace freezeframe
