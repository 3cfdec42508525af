#include "history/repair/chunk_size.h"

#include <gtest/gtest.h>

#include <random>

namespace freezeframe::storage {
namespace {

constexpr std::size_t most = 512 << 10;

struct Link {
  double bytes_per_second = 0;
  Duration round_trip = 200us;
  Duration jitter = 0ns;

  Duration time_of(std::size_t bytes) const {
    const std::chrono::duration<double> time(static_cast<double>(bytes) / bytes_per_second);
    return std::chrono::duration_cast<Duration>(time);
  }
};

struct Copy {
  Duration longest_on_the_link{};
  double bytes_per_second = 0;
};

// Of the second half.
Copy copy_over(const Link& link, ChunkSize& size) {
  constexpr int answers = 2000;
  std::mt19937_64 random(1);
  Copy copy;
  std::chrono::duration<double> time{};
  for (int answer = 0; answer < answers; ++answer) {
    const std::size_t bytes = size.next();
    const Duration took =
        link.round_trip + link.time_of(bytes) + link.jitter * (random() % 100) / 100;
    size.on_answer(bytes, took);
    if (answer < answers / 2) continue;
    copy.longest_on_the_link = std::max(copy.longest_on_the_link, link.time_of(bytes));
    copy.bytes_per_second += static_cast<double>(bytes);
    time += took;
  }
  copy.bytes_per_second /= time.count();
  return copy;
}

TEST(AChunk, KeepsLiveBatchesWaitingForLessThanAnEviction) {
  ChunkSize size(most);
  for (const double bytes_per_second : {1.25e9, 4e6, 125e6, 12e6}) {
    const Copy copy = copy_over({bytes_per_second}, size);
    EXPECT_LT(copy.longest_on_the_link, 2ms) << bytes_per_second;
    EXPECT_GT(copy.bytes_per_second, bytes_per_second / 2) << bytes_per_second;
  }
}

TEST(AChunk, GrowsWithTheRoundTrip) {
  ChunkSize size(most);
  EXPECT_GT(copy_over({12e6, 30ms}, size).bytes_per_second, 4e6);
}

TEST(AChunk, StaysLargeOnABusyMachine) {
  ChunkSize size(most);
  EXPECT_GT(copy_over({1.25e9, 200us, 10ms}, size).bytes_per_second, 40e6);
}

}  // namespace
}  // namespace freezeframe::storage
