#include "client/doubt_tag.h"

#include <gmock/gmock.h>

#include "devices/config_mark.h"
#include "directory/names.h"
#include "directory/registration.h"

namespace freezeframe {
namespace {

Instant second(int number) { return Instant(std::chrono::seconds(number)); }

TEST(DoubtTag, JoinsSpansThatOverlap) {
  std::vector<Tag> tags{{"bay", "7"}};
  add_doubt(tags, {second(5), second(6)});
  add_doubt(tags, {second(1), second(3)});
  add_doubt(tags, {beginning_of_time, second(2)});
  EXPECT_THAT(tags, testing::ElementsAre(Tag{"bay", "7"}, Tag{"in_doubt",
                                                              "../1970-01-01T00:00:03.000000000Z,"
                                                              "1970-01-01T00:00:05.000000000Z/"
                                                              "1970-01-01T00:00:06.000000000Z"}));
  EXPECT_FALSE(doubts_all_of(tags, {second(4), second(4)}));
}

TEST(DoubtTag, LosesNoSpanWhenItIsFull) {
  std::vector<Tag> tags;
  for (int number = 0; number < 100; number += 2) add_doubt(tags, {second(number), second(number)});
  EXPECT_LE(tags[0].value.size(), directory::text_size_max);
  for (int number = 0; number < 100; number += 2)
    EXPECT_TRUE(doubts_all_of(tags, {second(number), second(number)})) << number;
  EXPECT_FALSE(doubts_all_of(tags, {second(97), second(97)}));
}

TEST(DoubtTag, ARegistrationThatHasNotSeenAMarkKeepsIt) {
  const std::vector<Channel> channels{{"v", field_of(ChannelType::float32)}};
  Sensor sensor{.name = "North", .schema = std::make_shared<const Schema>(Schema{channels})};
  add_doubt(sensor.tags, {second(1), second(2)});
  SensorSpec spec{"North", channels, {{"bay", "7"}}};
  EXPECT_THAT(directory::facts_after_registering(sensor, spec)->tags,
              testing::ElementsAre(spec.tags[0], sensor.tags[0]));
  add_doubt(spec.tags, {second(5), second(6)});
  EXPECT_THAT(
      doubted_spans(directory::facts_after_registering(sensor, spec)->tags),
      testing::ElementsAre(DoubtedSpan{second(1), second(2)}, DoubtedSpan{second(5), second(6)}));
}

TEST(ConfigTag, VouchesOnlyForTheSameScalesAndAtMostOneCountedChange) {
  using devices::ConfigMark;
  using devices::ConfigTag;
  formats::c37::StreamConfig config{.pmus = {{.phasors = {{"VA"}}, .change_count = 3}}};
  const ConfigTag tag{ConfigMark::of(config, 0), std::chrono::seconds(60)};
  EXPECT_EQ(ConfigTag::parse(tag.text()), tag);
  for (std::size_t size = 0; size < tag.text().size(); ++size)
    EXPECT_FALSE(ConfigTag::parse(tag.text().substr(0, size)));
  ++config.pmus[0].change_count;
  EXPECT_TRUE(ConfigMark::of(config, 0).vouches_for(tag.mark));
  ++config.pmus[0].change_count;
  EXPECT_FALSE(ConfigMark::of(config, 0).vouches_for(tag.mark));
  config.pmus[0] = {.phasors = {{.name = "VA", .scale = 2}}, .change_count = 3};
  EXPECT_FALSE(ConfigMark::of(config, 0).vouches_for(tag.mark));
}

}  // namespace
}  // namespace freezeframe
