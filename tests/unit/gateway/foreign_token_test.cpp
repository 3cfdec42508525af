// A token means nothing in another dataset, or in another life of its own.
#include <gtest/gtest.h>

#include "unit/gateway/rig.h"

namespace freezeframe::gateway {
namespace {

TEST(ForeignToken, IsNoCauseThoughARecordHereHasItsKey) {
  constexpr Life life{0x1235};
  constexpr Life former{0x5679};
  Rig rig({});
  const SensorId sensor = rig.add_sensor(0);
  const auto catalog = std::make_shared<Catalog>(*rig.catalog());
  catalog->datasets["live"].life = life;
  catalog->groups[GroupId{5}] = {GroupId{5}, "other"};
  catalog->dropped_lives[GroupId{6}] = former;
  rig.first_catalog = catalog;
  Station& gateway = rig.add_gateway({sensor});
  gateway.hears_catalog = false;
  const Key key{sensor, 1, 1};
  ASSERT_EQ(gateway.write({sensor, key.seq}).verdict, Verdict::saved);
  std::uint64_t seq = key.seq;
  const auto after = [&](std::uint32_t group, Life of) {
    const std::string text =
        format_token(Token::of_record(key, GroupId{group}, beginning_of_time, of));
    return name_of(
        gateway.write({.sensor = sensor, .seq = ++seq, .causes = {parse_token(text).value()}})
            .verdict);
  };
  EXPECT_EQ(after(0, life), "saved");
  EXPECT_EQ(after(0, former), "cause_rejected");
  // An earlier release's tokens have no life.
  EXPECT_EQ(after(0, Life{}), "saved");
  EXPECT_EQ(after(5, Life{}), "cause_rejected");
  EXPECT_EQ(after(6, Life{}), "cause_rejected");
}

TEST(ForeignToken, ItsLifeSurvivesText) {
  const Token token =
      Token::of_record({SensorId{7}, 3, 9}, GroupId{2}, Instant{5ns}, Life{0xABCDEF});
  EXPECT_NE(token.life, 0);
  EXPECT_EQ(parse_token(format_token(token)).value(), token);
}

}  // namespace
}  // namespace freezeframe::gateway
