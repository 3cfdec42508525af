#include "gateway/door/seen_keys.h"

#include <algorithm>
#include <span>

namespace freezeframe::gateway {
namespace {

// A lost record leaves a hole for ever. Forgetting the oldest costs a look-up if it does come.
// The widest is kept, since it may be a backlog that is still to be logged.
constexpr std::size_t holes_max = 256;

}  // namespace

std::vector<SeenKeys::Hole>::const_iterator SeenKeys::hole_of(const Key& key) const {
  if (holes_.empty() || key.seq > holes_.back().last) return holes_.end();
  const auto hole = std::ranges::lower_bound(holes_, key.seq, {}, &Hole::last);
  const bool inside =
      hole != holes_.end() && hole->first <= key.seq && key.session == greatest_->session;
  return inside ? hole : holes_.end();
}

bool SeenKeys::surely_new(const Key& key) const {
  if (is_automatic(key)) return key.seq > automatic_seq_;
  return Number{key.session, key.seq} > greatest_ || is_skipped(key);
}

std::optional<Key> SeenKeys::skipped_before(const Key& key) const {
  const auto next = std::ranges::lower_bound(holes_, key.seq, {}, &Hole::first);
  if (next == holes_.begin() || key.session != greatest_->session) return std::nullopt;
  return Key{key.sensor, key.session, std::min(std::prev(next)->last, key.seq - 1)};
}

void SeenKeys::add(const Key& key) {
  const bool same_session = greatest_ && greatest_->session == key.session;
  const bool skips = Number{key.session, key.seq} > greatest_ && !is_automatic(key);
  const std::uint64_t first = same_session ? greatest_->seq + 1 : 0;
  cover(key);
  if (!skips || key.seq == first) return;
  if (holes_.size() >= holes_max) {
    const std::span oldest = std::span(holes_).first(holes_.size() - holes_max * 3 / 4);
    const auto width = [](const Hole& hole) { return hole.last - hole.first; };
    oldest.back() = std::ranges::max(oldest, {}, width);
    holes_.erase(holes_.begin(), holes_.begin() + std::ssize(oldest) - 1);
  }
  holes_.push_back({first, key.seq - 1});
}

void SeenKeys::cover(const Key& key) {
  if (is_automatic(key)) automatic_seq_ = std::max(automatic_seq_, key.seq);
  if (const Number number{key.session, key.seq}; number > greatest_) {
    if (greatest_ && greatest_->session != key.session) holes_.clear();
    greatest_ = number;
  } else {
    take_skipped(key);
  }
}

bool SeenKeys::take_skipped(const Key& key) {
  const auto found = hole_of(key);
  if (found == holes_.end()) return false;
  const Hole hole = *found;
  auto next = holes_.begin() + (found - holes_.begin());
  if (key.seq < hole.last) {
    next->first = key.seq + 1;
  } else {
    next = holes_.erase(next);
  }
  if (key.seq > hole.first) holes_.insert(next, {hole.first, key.seq - 1});
  return true;
}

std::optional<Key> SeenKeys::greatest(SensorId sensor) const {
  if (!greatest_) return std::nullopt;
  return Key{sensor, greatest_->session, greatest_->seq};
}

}  // namespace freezeframe::gateway
