#include "client/doubt_tag.h"

#include <gmock/gmock.h>

#include "directory/names.h"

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

}  // namespace
}  // namespace freezeframe
