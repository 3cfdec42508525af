#include <fmt/format.h>
#include <gmock/gmock.h>

#include "frontend/triggers/alarm_board.h"
#include "frontend/triggers/alertmanagers.h"

namespace freezeframe::triggers {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* sag = "v? < 200";
constexpr const char* recovered = "v? > 210";

class AlarmBoardTest : public testing::Test {
 protected:
  static Instant at(int second) { return Instant(std::chrono::seconds(second)); }

  static AlarmBoard lasting(int seconds) {
    return AlarmBoard({sag, std::chrono::seconds(seconds), recovered});
  }

  static std::vector<std::string> described(const AlarmNotices& notices) {
    std::vector<std::string> lines;
    for (const AlarmNotice& each : notices) {
      lines.push_back(fmt::format("{} {} {}", each.name, each.cleared ? "cleared" : "raised",
                                  each.stamp().time_since_epoch() / std::chrono::seconds(1)));
    }
    return lines;
  }

  void event(int second, const char* condition, bool begins, const char* name = "va") {
    const Channel channel{.name = name};
    board_.take({&sensor_, &channel, condition, begins, at(second), {}, 0, 190});
  }

  std::vector<std::string> advance(int second) {
    AlarmNotices notices;
    board_.advance(at(second), notices);
    return described(notices);
  }

  std::vector<std::string> align(int second, std::optional<bool> is_met, bool is_watched = true) {
    AlarmNotices notices;
    const auto list = [&](const AlarmBoard::TakeState& take) {
      if (is_watched) take(sensor_, "va", sag, is_met);
    };
    board_.align(at(second), list, notices);
    return described(notices);
  }

  Sensor sensor_{.id = SensorId{7}, .name = "a", .tags = {{"kv", "400"}}};
  AlarmBoard board_ = lasting(2);
};

TEST_F(AlarmBoardTest, AConditionMustLast) {
  event(1, sag, true);
  event(3, sag, false);
  event(4, sag, true);
  event(9, sag, false);
  EXPECT_THAT(advance(5), IsEmpty());
  EXPECT_THAT(advance(6), ElementsAre("a raised 6"));
  EXPECT_THAT(advance(20), ElementsAre("a cleared 9"));
}

TEST_F(AlarmBoardTest, ItClearsOnlyOnceEveryChannelHasRecovered) {
  event(1, sag, true);
  event(1, recovered, false);
  event(2, recovered, false, "vb");
  event(4, sag, false);
  event(5, sag, true);
  event(8, sag, false);
  event(8, recovered, true);
  event(9, recovered, true, "vb");
  EXPECT_THAT(advance(20), ElementsAre("a raised 3", "a cleared 9"));
}

TEST_F(AlarmBoardTest, AFaultMayPassToAnotherChannel) {
  event(1, sag, true);
  event(2, sag, false);
  event(2, sag, true, "vb");
  EXPECT_THAT(advance(20), ElementsAre("a raised 3"));
}

TEST_F(AlarmBoardTest, WithNoDurationEvenAPulseWithinOneInstantCounts) {
  board_ = lasting(0);
  event(1, sag, true);
  event(1, sag, false);
  EXPECT_THAT(advance(1), ElementsAre("a raised 1", "a cleared 1"));
}

TEST_F(AlarmBoardTest, ASensorMayComeAndGoWhileItMeetsTheCondition) {
  EXPECT_THAT(align(1, true), IsEmpty());
  EXPECT_THAT(align(2, true), IsEmpty());
  EXPECT_THAT(advance(3), ElementsAre("a raised 3"));
  EXPECT_THAT(align(4, std::nullopt), IsEmpty());
  EXPECT_THAT(align(5, true, false), ElementsAre("a cleared 5"));
}

TEST_F(AlarmBoardTest, NoConditionLastsThroughASpanThatIsNotRead) {
  event(1, sag, true);
  EXPECT_THAT(advance(2), IsEmpty());
  board_.skip_span();
  EXPECT_THAT(align(10, true), IsEmpty());
  EXPECT_THAT(advance(20), ElementsAre("a raised 12"));
}

TEST_F(AlarmBoardTest, ItGoesOnFromWhatItSavedUnderTheNameThatItBeganWith) {
  event(1, sag, true);
  event(1, recovered, false);
  for (const int second : {2, 3, 4}) {
    if (second == 4) event(4, sag, false);
    EXPECT_EQ(advance(second).size(), second == 3 ? 1 : 0);
    const std::string saved = board_.save(at(second));
    board_ = lasting(2);
    for (std::size_t size = 0; size + 1 < saved.size(); ++size)
      EXPECT_FALSE(board_.load(saved.substr(0, size)));
    EXPECT_EQ(board_.load(saved), at(second));
    sensor_.name = "b";
  }
  EXPECT_EQ(board_.raised().at(0).tags, sensor_.tags);
  EXPECT_EQ(board_.raised().at(0).value, 190);
  event(5, recovered, true);
  EXPECT_THAT(advance(5), ElementsAre("a cleared 5"));
}

TEST_F(AlarmBoardTest, OfWhatOthersHavePostedOnlyTheLastIsPostedAgain) {
  for (const int second : {1, 11, 21}) {
    event(second, sag, true);
    event(second + 5, sag, false);
  }
  AlarmNotices notices;
  board_.advance(at(30), notices);
  drop_superseded(notices, at(20));
  EXPECT_THAT(described(notices), ElementsAre("a cleared 16", "a raised 23", "a cleared 26"));
}

TEST(AlarmRuleTest, ItIsStoredAsNoConditionCouldBe) {
  const AlarmRule rule{R"(of("a", v) > 5)", Duration(7), "v < 3", {"http://a:1"}, false};
  EXPECT_EQ(AlarmRule::in(rule.as_condition()), rule);
  EXPECT_FALSE(AlarmRule::in("v > 5"));
  EXPECT_FALSE(AlarmRule::in(R"({"where": 1} > 5)"));
}

// Catalogues keep this text. docs/stored-formats.md describes it.
TEST(AlarmRuleTest, ItsStoredTextNeverChanges) {
  const std::string stored = R"json({"where":"of(\"a\", v) > 5","for_ns":2000000000,)json"
                             R"("clear":"v < 3","notify":["http://a:1"],"holds":false})";
  const AlarmRule rule{
      R"(of("a", v) > 5)", std::chrono::seconds(2), "v < 3", {"http://a:1"}, false};
  EXPECT_EQ(rule.as_condition(), stored);
  EXPECT_EQ(AlarmRule::in(stored), rule);
  EXPECT_EQ(AlarmRule::in(R"({"of a later release":1,)" + stored.substr(1)), rule);
  EXPECT_EQ(AlarmRule{"v > 5"}.as_condition(),
            R"({"where":"v > 5","for_ns":0,"clear":"","notify":[],"holds":true})");
}

TEST(AlarmRuleTest, AUrlMayNameTheServerOrItsPage) {
  for (const char* url : {"http://a:9093/x", "http://a:9093/x/", "https://a/x/api/v2/alerts"})
    EXPECT_EQ(parse_alertmanager_url(url).value().path, "/x/api/v2/alerts");
  EXPECT_EQ(parse_alertmanager_url("https://[::1]").value().server.address, (Address{"::1", 443}));
  for (const char* url : {"a:9093", "http://", "http://u:p@a", "http://a/?b", "http://a/b\r\nc"})
    EXPECT_FALSE(parse_alertmanager_url(url)) << url;
}

}  // namespace
}  // namespace freezeframe::triggers
