#include "tier/chunk_cache.h"

namespace freezeframe::tier {

SharedBytes ChunkCache::find(FileName file, std::uint64_t chunk) {
  const std::lock_guard lock(mutex_);
  const auto found = places_.find({file, chunk});
  if (found == places_.end()) return {};
  chunks_.splice(chunks_.begin(), chunks_, found->second);
  return found->second->second;
}

void ChunkCache::add(FileName file, std::uint64_t chunk, SharedBytes bytes) {
  const std::lock_guard lock(mutex_);
  const Key key{file, chunk};
  if (places_.contains(key)) return;
  bytes_ += bytes.size();
  chunks_.emplace_front(key, std::move(bytes));
  places_[key] = chunks_.begin();
  while (bytes_ > bytes_max_) erase(chunks_.back().first);
}

void ChunkCache::forget(FileName file) {
  const std::lock_guard lock(mutex_);
  for (auto next = places_.lower_bound({file, 0});
       next != places_.end() && next->first.first == file;)
    erase(next++->first);
}

void ChunkCache::erase(Key key) {
  const auto place = places_.find(key);
  bytes_ -= place->second->second.size();
  chunks_.erase(place->second);
  places_.erase(place);
}

}  // namespace freezeframe::tier
