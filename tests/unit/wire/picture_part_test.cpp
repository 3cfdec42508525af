#include "wire/picture_part.h"

#include <gtest/gtest.h>

#include <random>

#include "wire/records_encoding.h"

namespace freezeframe {
namespace {

// Each sensor has a status word and some readings near 230 kV.
Records readings(std::uint32_t sensors, std::uint32_t kinds) {
  std::mt19937 random(sensors);
  std::normal_distribution<float> voltage(230'000, 2'000);
  std::vector<Layout> layouts;
  Records records;
  for (std::uint32_t kind = 0; kind < kinds; ++kind) {
    Layout& layout = layouts.emplace_back(5 + kind, field_of(ChannelType::float32));
    layout.push_back(field_of(ChannelType::uint16));
  }
  for (std::uint32_t sensor = 0; sensor < sensors; ++sensor) {
    const std::uint32_t kind = sensor % kinds;
    Bytes values(size_of(layouts[kind]));
    for (std::size_t at = 0; at + sizeof(float) <= values.size(); at += sizeof(float))
      store(&values[at], voltage(random));
    records.push_back(
        {.key = {SensorId{sensor}, 1, 7}, .layout = &layouts[kind], .values = values});
  }
  return records;
}

TEST(PicturePart, ComesBackTheSameAtAnySize) {
  for (const std::uint32_t kinds : {1, 3}) {
    for (const std::uint32_t sensors : {0, 1, 41, 43, 400, 4'001, 20'000}) {
      const Bytes plain = encoded(readings(sensors, kinds));
      PictureAnswer part{SharedBytes(Bytes(plain))};
      compress(part);
      Records back;
      ASSERT_TRUE(decode_part(part, back));
      EXPECT_EQ(encoded(back), plain);
      EXPECT_LE(part.records.size(), plain.size());
    }
  }
}

TEST(PicturePart, OfLikeSensorsShrinks) {
  PictureAnswer part{SharedBytes(encoded(readings(400, 1)))};
  const std::size_t plain_bytes = part.records.size();
  compress(part);
  EXPECT_LT(part.records.size(), plain_bytes * 2 / 3);
}

TEST(PicturePart, ThatIsMalformedIsRefused) {
  PictureAnswer part{SharedBytes(encoded(readings(400, 1)))};
  compress(part);
  const ByteSpan sent = part.records.span();
  Records back;
  EXPECT_FALSE(
      decode_part({SharedBytes(Bytes(sent.begin(), sent.end() - 1)), part.row_bytes}, back));
  EXPECT_FALSE(decode_part({part.records, UINT32_MAX}, back));
  EXPECT_FALSE(decode_part({part.records, 0}, back));
}

}  // namespace
}  // namespace freezeframe
