// Which batches are superseded, when sensors report in turn.
#include "history/batch_digester.h"

#include <gtest/gtest.h>

#include "base/host.h"

namespace freezeframe::storage {
namespace {

using Found = std::vector<std::pair<std::uint64_t, Duration>>;

class Digesting : public testing::Test {
 protected:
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
      found.emplace_back(number, by - start);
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

}  // namespace
}  // namespace freezeframe::storage
