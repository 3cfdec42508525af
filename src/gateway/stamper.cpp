#include "gateway/stamper.h"

#include <algorithm>
#include <limits>

namespace freezeframe::gateway {
namespace {

// A second of records at 1,000 a second with every other one overtaken. Past it the oldest is
// dropped, and a record from it is `out_of_order`.
constexpr std::size_t gaps_max = 512;

}  // namespace

Stamp successor_of(Stamp stamp) {
  if (stamp.logical == std::numeric_limits<std::uint32_t>::max()) {
    return {stamp.instant + Duration{1}, 0};
  }
  return {stamp.instant, stamp.logical + 1};
}

// Whether the key is of the same count as the latest saved record's.
bool Stamper::continues(const Key& key) const {
  return any_saved_ && key.session == session_ && !is_automatic(key) &&
         !is_automatic({key.sensor, session_, seq_});
}

// The size of `gaps_` if it is in none.
std::size_t Stamper::gap_of(const Key& key) const {
  const auto gap = std::ranges::lower_bound(gaps_, key.seq, {}, &Gap::last);
  const bool inside = continues(key) && gap != gaps_.end() && gap->first <= key.seq;
  return inside ? static_cast<std::size_t>(gap - gaps_.begin()) : gaps_.size();
}

bool Stamper::surely_new(const Key& key) const {
  if (is_automatic(key)) return key.seq > automatic_seq_;
  const Number number{key.session, key.seq};
  if (number > doubtful_ && (!any_saved_ || number > Number{session_, seq_})) return true;
  const std::size_t gap = gap_of(key);
  return gap < gaps_.size() && gaps_[gap].unseen;
}

std::optional<Stamp> Stamper::place(const Key& key, Instant base, Stamp least) {
  std::optional<Stamp> stamp;
  if (continues(key) && key.seq <= seq_) {
    stamp = fill_gap(key, base, least);
  } else {
    stamp = std::max(least, successor_of(stamp_));
    advance(key, base, *stamp);
  }
  update_smooth();
  return stamp;
}

void Stamper::advance(const Key& key, Instant base, Stamp stamp) {
  const bool same_count = continues(key);
  if (!same_count) {
    if (any_saved_) doubtful_ = std::max(doubtful_, std::optional(Number{session_, seq_}));
    gaps_.clear();
  }
  const std::uint64_t first = same_count ? seq_ + 1 : 0;
  if (is_automatic(key)) {
    automatic_seq_ = std::max(automatic_seq_, key.seq);
  } else if (key.seq > first) {
    if (gaps_.size() == gaps_max) {
      gaps_[1].base_below = gaps_[0].base_below;
      gaps_.erase(gaps_.begin());
    }
    const bool unseen = Number{key.session, first} > doubtful_;
    gaps_.push_back({first, key.seq - 1, stamp_, stamp, base_, unseen});
  }
  any_saved_ = true;
  session_ = key.session;
  seq_ = key.seq;
  stamp_ = stamp;
  base_ = base;
}

std::optional<Stamp> Stamper::fill_gap(const Key& key, Instant base, Stamp least) {
  const std::size_t index = gap_of(key);
  if (index == gaps_.size()) return std::nullopt;
  const Gap gap = gaps_[index];
  const Stamp stamp = std::max(least, successor_of(gap.below));
  if (stamp >= gap.above) return std::nullopt;
  auto next = gaps_.erase(gaps_.begin() + static_cast<std::ptrdiff_t>(index));
  if (key.seq < gap.last) {
    next = gaps_.insert(next, {key.seq + 1, gap.last, stamp, gap.above, base, gap.unseen});
  }
  if (key.seq > gap.first) {
    gaps_.insert(next, {gap.first, key.seq - 1, gap.below, stamp, gap.base_below, gap.unseen});
  }
  return stamp;
}

void Stamper::pass(const Key& key) {
  if (is_automatic(key)) automatic_seq_ = std::max(automatic_seq_, key.seq);
  doubtful_ = std::max(doubtful_, std::optional(Number{key.session, key.seq}));
  if (const std::size_t gap = gap_of(key); gap < gaps_.size()) gaps_[gap].unseen = false;
  update_smooth();
}

Instant Stamper::reported(Instant seal) {
  std::erase_if(gaps_, [&](const Gap& gap) { return gap.above.instant <= seal; });
  update_smooth();
  return gaps_.empty() ? base_ : gaps_.front().base_below;
}

void Stamper::update_smooth() {
  smooth_ = any_saved_ && gaps_.empty() && doubtful_ <= Number{session_, seq_} &&
            !is_automatic({SensorId{}, session_, seq_});
}

void Stamper::inherit(const Key& key, Stamp stamp) {
  pass(key);
  if (stamp > stamp_) advance(key, beginning_of_time, stamp);
  update_smooth();
}

void Stamper::inherit(const SensorTail& tail) {
  if (tail.latest) inherit(tail.latest->key, tail.latest->stamp);
  if (tail.last_key) pass(*tail.last_key);
}

SensorTail Stamper::tail(SensorId sensor) const {
  SensorTail tail{sensor};
  if (any_saved_) tail.latest = {{sensor, session_, seq_}, stamp_};
  if (doubtful_) tail.last_key = {sensor, doubtful_->session, doubtful_->seq};
  return tail;
}

}  // namespace freezeframe::gateway
