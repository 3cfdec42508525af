#include "wire/counts.h"

#include <algorithm>

namespace freezeframe {

std::optional<Count> Counts::add(const Count& count) {
  const auto is_it = [&](const Count& each) {
    return is_of_one_count(each.greatest, count.greatest);
  };
  if (const auto known = std::ranges::find_if(kept, is_it); known != kept.end()) {
    known->greatest.seq = std::max(known->greatest.seq, count.greatest.seq);
    known->last = std::max(known->last, count.last);
    known->first = std::min(known->first, count.first);
    return std::nullopt;
  }
  kept.push_back(count);
  if (kept.size() <= kept_max) return std::nullopt;
  const auto oldest = std::ranges::min_element(kept, {}, [](const Count& each) {
    return is_automatic(each.greatest) ? Stamp{end_of_time} : each.last;
  });
  least_forgotten = std::min(least_forgotten, oldest->greatest.session);
  greatest_forgotten = std::max(greatest_forgotten, oldest->greatest.session);
  const Count forgotten = *oldest;
  kept.erase(oldest);
  return forgotten;
}

void Counts::add(const Counts& others) {
  least_forgotten = std::min(least_forgotten, others.least_forgotten);
  greatest_forgotten = std::max(greatest_forgotten, others.greatest_forgotten);
  for (const Count& count : others.kept) add(count);
}

const Count* Counts::find(const Key& key) const {
  const auto found = std::ranges::find_if(
      kept, [&](const Count& each) { return is_of_one_count(each.greatest, key); });
  return found != kept.end() ? &*found : nullptr;
}

}  // namespace freezeframe
