#include "history/digest.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "history/blocks/sensor_queue.h"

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

TEST(DigestOfARun, IsThatOfItsOwnRecordsWhateverTheirNumberAndSize) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const Layout layout{field_of(ChannelType::blob, round % 41)};
    const std::size_t size = size_of(layout);
    const std::size_t count = 1 + random() % 150;
    const auto wobble = [&, is_steady = random() % 2 == 0] {
      return is_steady ? 0U : random() % 3U;
    };
    Bytes values(count * size + ValueRope::slack);
    std::ranges::generate(values, std::ref(random));
    SensorQueue queue(SensorId{7});
    Records own;
    const bool carried = round % 3 == 0;
    for (std::size_t row = 0; row < count; ++row) {
      const Duration at(1000 * row + wobble());
      const Record record{{SensorId{7}, static_cast<std::uint32_t>(5 + wobble()), row + wobble()},
                          {Instant{at}, static_cast<std::uint32_t>(wobble())},
                          SensorTime{at - Duration(wobble())},
                          static_cast<std::uint32_t>(wobble()),
                          &layout,
                          ByteSpan(values).subspan(row * size, size)};
      queue.add(Streak::of(record), 0);
      if (row > 0 || !carried) own.push_back(record);
    }
    queue.sort();
    RunColumns run;
    queue.get_run(0, count, {&layout, 1}, run);
    run.carried = carried;
    ASSERT_EQ(digest_of(run), digest_of(own, Instant::min(), Instant::max())) << round;
  }
}

}  // namespace
}  // namespace freezeframe::storage
