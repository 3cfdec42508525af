// W1. The running checksum of a stream's batches, by which replicas tell that they hold the same
// ones. It is made from the batches' own checksums, so it never reads a body.
#pragma once

#include <array>

#include "base/bytes.h"

namespace freezeframe {

enum class RunningSum : std::uint64_t {};

// Of a clock stream, and of one with batches beneath the base of an earlier release.
constexpr RunningSum unknown_sum{0};
constexpr RunningSum first_sum{1};  // Of no batch.

inline RunningSum sum_after(RunningSum before, std::uint64_t batch_checksum) {
  if (before == unknown_sum) return unknown_sum;
  std::array<std::uint8_t, 16> both{};
  store(both.data(), before);
  store(&both[8], batch_checksum);
  return RunningSum{checksum(both) | 1};
}

constexpr bool differ(RunningSum a, RunningSum b) {
  return a != b && a != unknown_sum && b != unknown_sum;
}

// One version of a stream, up to this batch.
struct BatchSum {
  std::uint64_t number = 0;
  RunningSum sum{};
  bool operator==(const BatchSum&) const = default;
};

// The end of what a replica holds of a stream. The last of each list is that of its last batch.
struct LastBatches {
  std::uint64_t delivered = 0;
  std::vector<RunningSum> sums;
  std::vector<Instant> seals;
};

}  // namespace freezeframe
