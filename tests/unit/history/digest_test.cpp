#include "history/digest.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace freezeframe::storage {
namespace {

TEST(DigestInPlace, IsThatOfTheDecodedRecordsWhateverTheWidthsOfColumnsAndValues) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    const Layout layout{field_of(ChannelType::blob, random() % 41)};
    // Each column gets a least value, and distances of 0, 1, 2, 4 or nearly 8 bytes.
    const auto column = [&] {
      const int bits = std::array{0, 7, 15, 30, 58}.at(random() % 5);
      return [&, bits, least = random() >> 6] { return least + random() % (1ULL << bits); };
    };
    const auto sensor = column(), session = column(), seq = column(), stamp = column();
    const auto logical = column(), lead = column(), flags = column();
    BatchContent content;
    Bytes values(size_of(layout));
    for (std::size_t rows = 1 + random() % 300; rows > 0; --rows) {
      std::ranges::generate(values, std::ref(random));
      const Duration at(stamp());
      content.saved.push_back(
          {{static_cast<SensorId>(sensor()), static_cast<std::uint32_t>(session()), seq()},
           {Instant{at}, static_cast<std::uint32_t>(logical())},
           SensorTime{at - Duration(lead())},
           static_cast<std::uint32_t>(flags()),
           &layout,
           values});
    }
    const auto view = BatchView::of(encode_batch(StreamId{1}, 1, Instant{}, content));
    ASSERT_TRUE(view) << round;
    ASSERT_EQ(digest_of(**view, Instant::min(), Instant::max()),
              digest_of(content.saved, Instant::min(), Instant::max()))
        << round;
  }
}

}  // namespace
}  // namespace freezeframe::storage
