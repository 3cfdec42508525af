#include "gateway/live/gaps.h"

namespace freezeframe::gateway {

const Gap* Gaps::find(const Key& key) const {
  const auto found = by_last_.lower_bound({key.session, key.seq});
  if (found == by_last_.end()) return nullptr;
  const Gap& gap = found->second;
  return gap.session == key.session && gap.first <= key.seq ? &gap : nullptr;
}

std::vector<Gap> Gaps::past(Instant instant) const {
  std::vector<Gap> open;
  for (const auto& [last, gap] : by_last_) {
    if (gap.above.instant > instant) open.push_back(gap);
  }
  return open;
}

void Gaps::open(const Gap& gap) {
  by_last_.insert_or_assign(by_last_.end(), {gap.session, gap.last}, gap);
  if (by_last_.size() <= kept_max) return;
  const Instant reported = by_last_.extract(by_last_.begin()).mapped().base_below;
  by_last_.begin()->second.base_below = reported;
}

void Gaps::fill(const Key& key, Instant base, Stamp stamp) {
  const Gap* found = find(key);
  if (found == nullptr) return;
  const Gap gap = *found;
  by_last_.erase({gap.session, gap.last});
  if (key.seq < gap.last)
    open({gap.session, key.seq + 1, gap.last, std::max(gap.below, stamp), gap.above, base});
  if (key.seq > gap.first)
    open({gap.session, gap.first, key.seq - 1, gap.below, stamp, gap.base_below});
}

// Stamps rise with keys, so the gaps that are passed come first. Any other goes later.
void Gaps::forget_through(Instant seal) {
  while (!by_last_.empty() && first()->above.instant <= seal) by_last_.erase(by_last_.begin());
}

}  // namespace freezeframe::gateway
