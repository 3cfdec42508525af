#include "gateway/live/stamper.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace freezeframe::gateway {
namespace {

// A second of records at 1,000 a second with every other one overtaken. Past it the oldest is
// dropped, and a record from it is `out_of_order`.
constexpr std::size_t gaps_max = 512;

}  // namespace

Stamp successor_of(Stamp stamp, std::uint64_t between) {
  const std::uint64_t steps = std::min<std::uint64_t>(between, gaps_max) + 1;
  if (stamp.logical > std::numeric_limits<std::uint32_t>::max() - steps) {
    return {stamp.instant + Duration{1}, 0};
  }
  return {stamp.instant, static_cast<std::uint32_t>(stamp.logical + steps)};
}

// Whether the key is of the same count as the latest saved record's.
bool Stamper::continues(const Key& key) const {
  return any_saved_ && key.session == session_ && !is_automatic(key) &&
         !is_automatic(latest(key.sensor));
}

std::vector<Stamper::Gap>::const_iterator Stamper::gap_of(const Key& key) const {
  const auto gap = std::ranges::lower_bound(gaps_, key.seq, {}, &Gap::last);
  return gap != gaps_.end() && gap->first <= key.seq && continues(key) ? gap : gaps_.end();
}

bool Stamper::is_in_gap(const Key& key, Instant seal) const {
  const auto gap = gap_of(key);
  return gap != gaps_.end() && gap->above.instant > seal;
}

std::optional<Stamp> Stamper::place(const Key& key, Instant base, Stamp least) {
  pass(key);
  if (!is_ahead(key)) return fill_gap(key, base, least);
  const std::uint64_t skipped = continues(key) ? key.seq - seq_ - 1 : 0;
  advance(key, base, least > stamp_ ? least : successor_of(stamp_, skipped));
  return stamp_;
}

void Stamper::advance(const Key& key, Instant base, Stamp stamp) {
  const bool same_count = continues(key);
  if (!same_count) gaps_.clear();
  const std::uint64_t first = same_count ? seq_ + 1 : 0;
  if (key.seq > first && !is_automatic(key)) {
    if (gaps_.size() >= gaps_max) {
      gaps_[1].base_below = gaps_[0].base_below;
      gaps_.erase(gaps_.begin());
    }
    gaps_.push_back({first, key.seq - 1, stamp_, stamp, base_});
  }
  any_saved_ = true;
  session_ = key.session;
  seq_ = key.seq;
  stamp_ = stamp;
  base_ = base;
}

std::optional<Stamp> Stamper::fill_gap(const Key& key, Instant base, Stamp least) {
  const auto found = gap_of(key);
  if (found == gaps_.end()) return std::nullopt;
  const Gap gap = *found;
  const Stamp stamp = least > gap.below ? least : successor_of(gap.below, key.seq - gap.first);
  if (stamp >= gap.above) return std::nullopt;
  auto next = gaps_.erase(found);
  if (key.seq < gap.last)
    next = gaps_.insert(next, {key.seq + 1, gap.last, stamp, gap.above, base});
  if (key.seq > gap.first) {
    gaps_.insert(next, {gap.first, key.seq - 1, gap.below, stamp, gap.base_below});
  }
  return stamp;
}

void Stamper::forget_gaps(Instant seal) {
  // Stamps rise with sequence numbers, so the gaps that are passed come first.
  const auto open =
      std::ranges::find_if(gaps_, [&](const Gap& gap) { return gap.above.instant > seal; });
  gaps_.erase(gaps_.begin(), open);
}

std::optional<Stamper::Tip> Stamper::tip() const {
  const std::optional<Key> greatest = seen_.greatest({});
  if (!greatest || is_automatic(*greatest)) return std::nullopt;
  const bool saved = any_saved_ && *greatest == latest({});
  return Tip{*greatest, saved ? std::optional(stamp_) : std::nullopt};
}

void Stamper::save_through(const Key& key, Instant stamp) {
  if (key.seq == seq_) return;
  seen_.cover(key);
  seq_ = key.seq;
  stamp_ = {stamp};
  base_ = stamp;
}

void Stamper::pass_through(const Key& key) { seen_.cover(key); }

void Stamper::inherit(const Key& key, Stamp stamp) {
  seen_.cover(key);
  if (stamp > stamp_) advance(key, beginning_of_time, stamp);
}

void Stamper::inherit(const SensorTail& tail) {
  if (tail.latest) inherit(tail.latest->key, tail.latest->stamp);
  if (tail.last_key) seen_.cover(*tail.last_key);
}

SensorTail Stamper::tail(SensorId sensor) const {
  SensorTail tail{sensor, seen_.greatest(sensor)};
  if (any_saved_) tail.latest = {latest(sensor), stamp_};
  return tail;
}

}  // namespace freezeframe::gateway
