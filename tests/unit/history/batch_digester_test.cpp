// Which batches are superseded, when sensors report in turn.
#include "history/batch_digester.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/host.h"
#include "history/digest.h"

namespace freezeframe::storage {
namespace {

using Found = std::vector<std::pair<std::uint64_t, Duration>>;

class Digesting : public testing::Test {
 protected:
  // The stream's first batch begins every count, so nothing supersedes it. Later ones count from 1.
  Digesting() { next(1ns, {0, 1, 2, 3, 4, 5}); }

  // Digests the next batch, which has a record of each sensor at `at`.
  Found next(Duration at, const std::vector<std::uint32_t>& sensors) {
    const Layout layout;
    BatchContent content;
    for (const std::uint32_t sensor : sensors) {
      content.saved.push_back(
          {.key = {SensorId{sensor}}, .stamp = {start + at}, .layout = &layout});
    }
    const auto digested = digester_.digest(encode_batch(StreamId{1}, ++number_, start, content));
    Found found;
    for (const auto& [number, by] : digested.value().superseded)
      found.emplace_back(number - 1, by - start);
    return found;
  }

 private:
  static constexpr Instant start{1'800'000'000s};

  BatchDigester digester_;
  std::uint64_t number_ = 0;
};

TEST_F(Digesting, SeveralBatchesSupersedeOneOnceEachOfItsSensorsHasReported) {
  EXPECT_EQ(next(1ms, {1, 2, 3}), Found{});
  EXPECT_EQ(next(2ms, {4, 5}), Found{});
  EXPECT_EQ(next(3ms, {0, 1, 2}), Found{});
  EXPECT_EQ(next(4ms, {3, 4}), (Found{{1, 4ms}}));
  EXPECT_EQ(next(5ms, {0, 1, 2, 5}), (Found{{3, 5ms}, {2, 5ms}}));
}

TEST_F(Digesting, OnlyLaterStampsCountAndTheLatestOfThemDecidesWhen) {
  EXPECT_EQ(next(5ms, {1, 2}), Found{});
  EXPECT_EQ(next(9ms, {1}), Found{});
  EXPECT_EQ(next(4ms, {2}), Found{});
  EXPECT_EQ(next(6ms, {2}), (Found{{3, 6ms}, {1, 9ms}}));
}

TEST_F(Digesting, ASensorsFirstBatchIsNeverSuperseded) {
  EXPECT_EQ(next(1ms, {5, 6}), Found{});
  EXPECT_EQ(next(2ms, {5, 6}), Found{});
  EXPECT_EQ(next(3ms, {5, 6}), (Found{{2, 3ms}}));
}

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
    const auto digested = BatchDigester().digest(encode_batch(StreamId{1}, 1, Instant{}, content));
    ASSERT_TRUE(digested) << round;
    ASSERT_EQ(digested->digest, digest_of(content.saved, Instant::min(), Instant::max())) << round;
  }
}

}  // namespace
}  // namespace freezeframe::storage
