#include <gtest/gtest.h>

#include <random>

#include "formats/iec61850/frames.h"

namespace freezeframe::formats::iec61850 {
namespace {

Bytes field(std::uint8_t tag, const std::vector<Bytes>& parts) {
  Bytes bytes{tag, 0x81, 0};
  for (const Bytes& part : parts) bytes.insert(bytes.end(), part.begin(), part.end());
  bytes[2] = static_cast<std::uint8_t>(bytes.size() - 3);
  return bytes;
}

Bytes body_of(const std::vector<Bytes>& samples) {
  Bytes body{0x80, 1, static_cast<std::uint8_t>(samples.size())};
  const Bytes all = field(0xA2, samples);
  body.insert(body.end(), all.begin(), all.end());
  return body;
}

auto fields_of(const Sample& sample) {
  return std::tuple(std::string(sample.id), sample.count, sample.revision, sample.synch,
                    sample.rate, sample.rate_unit, Bytes(sample.data.begin(), sample.data.end()),
                    sample.refreshed);
}

// Samples of one shape, of which any byte may be changed.
TEST(Samples, AreReadInAFrameJustAsEachWouldBeAlone) {
  std::mt19937 random(1);
  const auto any = [&] { return static_cast<std::uint8_t>(random()); };
  int sound_frames = 0;
  for (int frame = 0; frame < 20'000; ++frame) {
    std::vector<Bytes> samples;
    std::vector<decltype(fields_of({}))> expected;
    for (int nth = 0; nth < 4; ++nth) {
      Bytes bytes{0x80, 2, 'M', 'U', 0x82, 2, any(), any(), 0x83, 1, 1, 0x85, 1, 2};
      bytes.insert(bytes.end(), {0x87, 4, any(), any(), any(), any(), 0x88, 1, 1});
      if (random() % 3 == 0) bytes[random() % bytes.size()] ^= 1U << random() % 8;
      const Bytes body = body_of({samples.emplace_back(field(0x30, {bytes}))});
      if (std::vector<Sample> alone; parse_samples(body, alone))
        expected.push_back(fields_of(alone.at(0)));
    }
    const Bytes body = body_of(samples);
    std::vector<Sample> together;
    ASSERT_EQ(parse_samples(body, together).has_value(), expected.size() == samples.size());
    if (expected.size() < samples.size()) continue;
    ++sound_frames;
    for (std::size_t nth = 0; nth < samples.size(); ++nth)
      ASSERT_EQ(fields_of(together.at(nth)), expected[nth]);
  }
  EXPECT_GT(sound_frames, 5000);
}

}  // namespace
}  // namespace freezeframe::formats::iec61850
