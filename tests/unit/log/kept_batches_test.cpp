// A busy replica keeps its batches in memory until they are rewritten, and within bounds.
#include <gtest/gtest.h>

#include "log/batch_reader.h"

namespace freezeframe::storage {
namespace {

class KeptBatches : public testing::Test {
 protected:
  static constexpr StreamId stream{1};
  static constexpr Instant start{1'800'000'000s};

  // They are a second apart, and weigh the least that a batch can. No file has them.
  void add(std::size_t count) {
    const Layout layout{field_of(ChannelType::boolean)};
    const Bytes values{1};
    for (; count > 0; --count) {
      const std::uint64_t number = index[stream].appended.count + 1;
      const Instant stamp = start + number * 1s;
      BatchContent content;
      content.saved.push_back({{SensorId{1}, 1, number}, {stamp}, {}, 0, &layout, values});
      const auto view = BatchView::of(encode_batch(stream, number, stamp, content)).value();
      index.add(entry_for(*view), {nullptr, number}, view);
      index.mark_synced(number + 1);
      index.evict(end_of_time, 0, 0);
    }
  }

  std::vector<std::uint64_t> kept() const {
    std::vector<std::uint64_t> numbers;
    for (const BatchRef& batch : index[stream].batches) {
      if (!batch.kept.expired()) numbers.push_back(batch.number);
    }
    return numbers;
  }

  BatchIndex index{{}, {}, {}};
};

TEST_F(KeptBatches, AreReadWithNoFileButAreNotRecent) {
  index.keep_for_rewriting(SIZE_MAX, beginning_of_time);
  add(1);
  const BatchRef& batch = index[stream].batches.front();
  BatchReader reader;
  EXPECT_EQ(reader.view(batch).value()->saved(), 1);
  reader.stay_in_memory(SIZE_MAX);
  EXPECT_FALSE(reader.view(batch));
}

TEST_F(KeptBatches, AreTheOldestThatFitAndMakeRoomOnceBeneathTheBase) {
  index.keep_for_rewriting(3 * BatchRef::weight_min, beginning_of_time);
  add(4);
  EXPECT_EQ(kept(), (std::vector<std::uint64_t>{1, 2, 3}));
  index.raise_base(index.prefixes_through(start + 2s));
  add(3);
  EXPECT_EQ(kept(), (std::vector<std::uint64_t>{3, 5, 6}));
}

TEST_F(KeptBatches, GoWhenTheyAreOldOrNotWanted) {
  index.keep_for_rewriting(SIZE_MAX, beginning_of_time);
  add(4);
  index.keep_for_rewriting(SIZE_MAX, start + 2s);
  EXPECT_EQ(kept(), (std::vector<std::uint64_t>{3, 4}));
  index.keep_for_rewriting(0, beginning_of_time);
  add(1);
  EXPECT_TRUE(kept().empty());
}

}  // namespace
}  // namespace freezeframe::storage
