#include "bench/report/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace freezeframe::bench {
namespace {

constexpr unsigned precision_bits = 7;
constexpr std::size_t buckets_per_octave = std::size_t{1} << precision_bits;

std::size_t bucket_of(std::uint64_t value) {
  const std::size_t shift = std::bit_width(value >> (precision_bits + 1));
  return shift * buckets_per_octave + (value >> shift);
}

Duration greatest_in(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket / buckets_per_octave, 1) - 1;
  return Duration{((bucket - shift * buckets_per_octave + 1) << shift) - 1};
}

}  // namespace

void Histogram::add(Duration value, std::uint64_t times) {
  const std::size_t bucket = bucket_of(std::max(value, Duration{}).count());
  if (bucket >= buckets.size()) buckets.resize(bucket + 1);
  buckets[bucket] += times;
  count += times;
  max = std::max(max, value);
}

void Histogram::add_failure(Duration after) {
  ++count;
  max = std::max(max, after);
}

void Histogram::merge(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (std::size_t bucket = 0; bucket < other.buckets.size(); ++bucket) {
    buckets[bucket] += other.buckets[bucket];
  }
  count += other.count;
  max = std::max(max, other.max);
}

Duration Histogram::quantile(double share) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(share * static_cast<double>(count)));
  std::uint64_t passed = 0;
  for (std::size_t bucket = 0; bucket < buckets.size(); ++bucket) {
    passed += buckets[bucket];
    if (passed >= rank) return std::min(greatest_in(bucket), max);
  }
  return max;
}

}  // namespace freezeframe::bench
