#include "gateway/live/stamper.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace freezeframe::gateway {
namespace {

// A second of records at 1,000 a second with every other one overtaken. Past it the oldest is
// dropped, and a record from it is `out_of_order`. As many lifts are kept.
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

bool Stamper::is_ahead_in_another_count(const Key& key) const {
  if (is_automatic(key)) return true;
  const Count* count = others_.find(key);
  return count != nullptr ? key.seq > count->greatest.seq : !others_.may_have_forgotten(key);
}

std::uint64_t Stamper::next_seq_in_count_of(const Key& key) const {
  if (continues(key)) return seq_ + 1;
  const Count* count = others_.find(key);
  return count != nullptr ? count->greatest.seq + 1 : 0;
}

// Of its counted records.
Stamp Stamper::last_through_session(std::uint32_t session) const {
  if (session >= session_ && !is_automatic(latest({}))) return stamp_;
  Stamp last{beginning_of_time};
  for (const Count& count : others_.kept) {
    if (count.greatest.session <= session && !is_automatic(count.greatest))
      last = std::max(last, count.last);
  }
  return last;
}

// A record must follow an older one that a cause has lifted past its time, or pictures would show
// the older value. A count keeps that order by itself.
Stamp Stamper::last_lift_through(Instant base) const {
  Stamp last{beginning_of_time};
  if (seen_.greatest_automatic() == 0) return last;
  for (const Lift& lift : lifts_) {
    if (lift.base <= base) last = std::max(last, lift.stamp);
  }
  return last;
}

void Stamper::note_lift(Instant base, Stamp stamp) {
  if (!lifts_.empty() && lifts_.back().stamp.instant == stamp.instant &&
      lifts_.back().stamp <= stamp) {
    lifts_.pop_back();
  }
  if (lifts_.size() >= gaps_max) lifts_.erase(lifts_.begin());
  lifts_.push_back({base, stamp});
}

// The first that does not end below the key.
std::vector<Stamper::Gap>::const_iterator Stamper::gap_from(const Key& key) const {
  return std::ranges::lower_bound(gaps_, std::pair(key.session, key.seq), {},
                                  [](const Gap& gap) { return std::pair(gap.session, gap.last); });
}

std::vector<Stamper::Gap>::const_iterator Stamper::gap_of(const Key& key) const {
  const auto gap = gap_from(key);
  const bool inside = gap != gaps_.end() && gap->session == key.session && gap->first <= key.seq;
  return inside ? gap : gaps_.end();
}

bool Stamper::is_in_gap(const Key& key, Instant seal) const {
  const auto gap = gap_of(key);
  return gap != gaps_.end() && gap->above.instant > seal;
}

std::optional<Stamp> Stamper::place(const Key& key, Instant base, bool timed, Stamp least) {
  pass(key);
  if (!is_ahead(key)) return fill_gap(key, base, least);
  const bool counted = !is_automatic(key);
  Stamp below = timed ? last_lift_through(base) : stamp_;
  if (timed && counted) below = std::max(below, last_through_session(key.session));
  const std::uint64_t next = counted ? next_seq_in_count_of(key) : key.seq;
  const Stamp stamp = least > below ? least : successor_of(below, next > 0 ? key.seq - next : 0);
  if (key.seq > next)
    open_gap({key.session, next, key.seq - 1, below, stamp, std::min(base_, below.instant)});
  if (stamp > Stamp{base} && (timed || stamp == least)) note_lift(base, stamp);
  note_saved(key, base, stamp);
  return stamp;
}

void Stamper::open_gap(const Gap& gap) {
  if (gaps_.size() >= gaps_max) {
    gaps_[1].base_below = gaps_[0].base_below;
    gaps_.erase(gaps_.begin());
  }
  gaps_.insert(gap_from({{}, gap.session, gap.last}), gap);
}

void Stamper::note_saved(const Key& key, Instant base, Stamp stamp) {
  if (continues(key)) {
    seq_ = std::max(seq_, key.seq);
  } else if (stamp <= stamp_) {
    others_.add({key, stamp});
  } else {
    if (any_saved_ && !is_of_one_count(key, latest({}))) others_.add({latest({}), stamp_});
    const Count* before = is_automatic(key) ? nullptr : others_.find(key);
    seq_ = before != nullptr ? std::max(key.seq, before->greatest.seq) : key.seq;
    session_ = key.session;
    any_saved_ = true;
  }
  if (stamp <= stamp_) return;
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
    next = gaps_.insert(next, {key.session, key.seq + 1, gap.last, stamp, gap.above, base});
  if (key.seq > gap.first) {
    gaps_.insert(next, {key.session, gap.first, key.seq - 1, gap.below, stamp, gap.base_below});
  }
  return stamp;
}

void Stamper::forget_through(Instant seal) {
  // Stamps rise with keys, so the gaps that are passed come first. Any other goes later.
  const auto open =
      std::ranges::find_if(gaps_, [&](const Gap& gap) { return gap.above.instant > seal; });
  gaps_.erase(gaps_.begin(), open);
  const auto is_open = [&](const Lift& lift) { return lift.stamp.instant > seal; };
  lifts_.erase(lifts_.begin(), std::ranges::find_if(lifts_, is_open));
}

std::optional<Stamper::Tip> Stamper::tip() const {
  const std::optional<Key> greatest = seen_.greatest({});
  if (!greatest) return std::nullopt;
  const bool saved = any_saved_ && *greatest == latest({});
  return Tip{*greatest, saved ? std::optional(stamp_) : std::nullopt};
}

void Stamper::save_through(const Key& key, Stamp stamp) {
  if (key.seq == seq_) return;
  seen_.cover(key);
  seq_ = key.seq;
  stamp_ = stamp;
  base_ = stamp.instant;
}

void Stamper::pass_through(const Key& key) { seen_.cover(key); }

void Stamper::inherit(const Key& key, Stamp stamp) {
  seen_.cover(key);
  // What precedes the first of another count is not known, so that leaves no gap.
  const std::uint64_t next = next_seq_in_count_of(key);
  if (stamp > stamp_ && key.seq > next && !is_automatic(key) && (next > 0 || !any_saved_)) {
    open_gap({key.session, next, key.seq - 1, stamp_, stamp, base_});
  } else if (const auto gap = gap_of(key); gap != gaps_.end()) {
    // It was saved in a group that the sensor has left.
    const Gap rest{key.session, key.seq + 1,    gap->last, std::max(gap->below, stamp),
                   gap->above,  gap->base_below};
    gaps_.erase(gap);
    if (key.seq < rest.last) open_gap(rest);
  }
  note_saved(key, beginning_of_time, stamp);
}

void Stamper::inherit(const SensorTail& tail) {
  if (tail.latest) inherit(tail.latest->key, tail.latest->stamp);
  for (const Count& count : tail.counts.kept) {
    if (continues(count.greatest)) seq_ = std::max(seq_, count.greatest.seq);
  }
  others_.add(tail.counts);
  if (!tail.last_key) return;
  seen_.cover(*tail.last_key);
  const Key automatic{tail.sensor, 0, tail.last_of_session_0};
  if (tail.last_key->session > 0 && is_automatic(automatic)) seen_.cover(automatic);
}

SensorTail Stamper::tail(SensorId sensor) const {
  SensorTail tail{sensor, seen_.greatest(sensor)};
  if (any_saved_) tail.latest = {latest(sensor), stamp_};
  tail.last_of_session_0 = seen_.greatest_automatic();
  tail.counts = others_;
  return tail;
}

}  // namespace freezeframe::gateway
