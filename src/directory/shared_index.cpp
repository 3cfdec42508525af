#include <utility>

#include "freezeframe/shared_vector.h"

namespace freezeframe {

void SharedIndex::add(std::uint32_t hash, std::uint32_t number) {
  bool has_it = false;
  for_each(hash, [&](std::uint32_t each) { has_it = has_it || each == number; });
  if (has_it) return;
  if (buckets_.empty()) buckets_.push_back(no_link);
  std::uint32_t& first = buckets_.edit(bucket_of(hash));
  links_.push_back({hash, number, std::exchange(first, static_cast<std::uint32_t>(links_.size()))});
  add_bucket();
}

std::size_t SharedIndex::bucket_of(std::uint32_t hash) const {
  const std::size_t range = std::bit_ceil(buckets_.size());
  const std::size_t bucket = hash & (range - 1);
  return bucket < buckets_.size() ? bucket : bucket - range / 2;
}

void SharedIndex::add_bucket() {
  const std::size_t split = buckets_.size() - std::bit_floor(buckets_.size());
  buckets_.push_back(no_link);
  if (buckets_[split] == no_link) return;
  for (std::uint32_t link = std::exchange(buckets_.edit(split), no_link); link != no_link;) {
    Link& moved = links_.edit(link);
    link = std::exchange(moved.next, std::exchange(buckets_.edit(bucket_of(moved.hash)), link));
  }
}

}  // namespace freezeframe
