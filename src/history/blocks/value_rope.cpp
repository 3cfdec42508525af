#include "history/blocks/value_rope.h"

#include <algorithm>
#include <utility>

#include "base/vectorised.h"
#include "history/blocks/prefetch.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t line_size = 64;

// Any more would push each other out of the nearest cache.
constexpr std::size_t lookahead_bytes_max = 16 << 10;

}  // namespace

void ValueRope::Lookahead::fetch_part() {
  const std::uint64_t stop = std::min(end_, at_ + part_size_);
  const Stretch* stretch = next_;
  std::uint64_t at = at_;
  for (; at < stop; at = stretch++->end) {
    // As much as a copy will read. The first line mostly came with the sensor before.
    const auto size = static_cast<std::ptrdiff_t>(std::min(stretch->end, end_) - at);
    const std::uint8_t* const first = stretch->at(at);
    for (std::ptrdiff_t last = (size - 1) | std::ptrdiff_t{slack - 1}; last >= 0; last -= line_size)
      __builtin_prefetch(first + last);
  }
  next_ = stretch;
  at_ = at;
}

// It has no branch to guess wrongly.
const ValueRope::Stretch* ValueRope::stretch_of(std::uint64_t offset) const {
  const Stretch* found = stretches_.data();
  for (std::size_t left = stretches_.size(); left > 1; left -= left / 2)
    found += found[left / 2 - 1].end <= offset ? left / 2 : 0;
  return found;
}

void ValueRope::append(const ValueRope& other, std::uint64_t first, std::uint64_t end) {
  std::uint64_t size = stretches_.empty() ? 0 : stretches_.back().end;
  for (const Stretch* stretch = other.stretch_of(first); first < end; ++stretch) {
    const std::uint64_t stop = std::min(stretch->end, end);
    size += stop - std::exchange(first, stop);
    if (!lengthen(stretch->at(stop), size)) append(stretch->at(stop), size);
  }
}

void ValueRope::shorten_to(std::uint64_t size) {
  if (size == 0) return stretches_.clear();
  stretches_.resize(stretch_of(size - 1) - stretches_.data() + 1);
  stretches_.back() = {stretches_.back().at(size), size};
}

VECTORISED void ValueRope::copy_from(const Stretch* stretch, std::uint64_t first, std::uint64_t end,
                                     std::uint8_t* to) {
  for (; first < end; ++stretch) {
    const std::uint8_t* const from = stretch->at(first);
    const std::size_t size = std::min(stretch->end, end) - first;
    for (std::size_t at = 0; at < size; at += slack) std::memcpy(to + at, from + at, slack);
    to += size;
    first += size;
  }
}

void ValueRope::copy(std::uint64_t first, std::uint64_t end, std::uint8_t* to) const {
  copy_from(stretch_of(first), first, end, to);
}

ValueRope::Lookahead ValueRope::look_ahead(std::uint64_t first, std::uint64_t end) const {
  Lookahead ahead;
  ahead.next_ = stretch_of(first);
  ahead.at_ = first;
  ahead.end_ = std::min(end, first + lookahead_bytes_max);
  ahead.part_size_ = (ahead.end_ - first) / Lookahead::parts + 1;
  return ahead;
}

void ValueRope::prefetch_stretches() const {
  prefetch_bytes(stretches_.data(), std::span(stretches_).size_bytes());
}

}  // namespace freezeframe::storage
