#include "gateway/live/stamper.h"

#include <algorithm>
#include <limits>

#include "gateway/records/held.h"

namespace freezeframe::gateway {

Stamp successor_of(Stamp stamp, std::uint64_t between) {
  const std::uint64_t steps = std::min<std::uint64_t>(between, Gaps::kept_max) + 1;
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

// A count keeps the order by itself. Records with no time that share an instant are too many to
// note, so the latest stands for them.
Stamp Stamper::last_lift_through(Instant base) const {
  if (seen_.greatest_automatic() == 0) return {beginning_of_time};
  return base == stamp_.instant && stamp_.logical > 0 ? stamp_ : lifts_.last_through(base);
}

Instant Stamper::base_of_latest() const {
  const std::optional<Lift> lift = lifts_.last();
  return lift && lift->stamp == stamp_ ? lift->base : stamp_.instant;
}

// A record with no time is about to be the latest. It counts as no older than the one before it.
void Stamper::note_untimed(Instant base, Stamp stamp) {
  const Instant before = base_of_latest();
  const Instant own = std::max(base, before);
  if (own < stamp.instant || (before < stamp_.instant && stamp_.instant == stamp.instant))
    lifts_.add({own, stamp});
}

bool Stamper::is_in_gap(const Key& key, Instant seal) const {
  const Gap* gap = gaps_.find(key);
  return gap != nullptr && gap->above.instant > seal;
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
    gaps_.open({key.session, next, key.seq - 1, below, stamp, std::min(base_, below.instant)});
  if (stamp > Stamp{base}) timed ? lifts_.add({base, stamp}) : note_untimed(base, stamp);
  note_saved(key, base, stamp);
  return stamp;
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
  const Gap* gap = gaps_.find(key);
  if (gap == nullptr) return std::nullopt;
  const Stamp stamp = least > gap->below ? least : successor_of(gap->below, key.seq - gap->first);
  if (stamp >= gap->above) return std::nullopt;
  gaps_.fill(key, base, stamp);
  if (stamp > Stamp{base}) lifts_.add({base, stamp});
  return stamp;
}

void Stamper::forget_through(Instant seal) {
  gaps_.forget_through(seal);
  lifts_.forget_through(seal);
}

std::optional<Stamper::Tip> Stamper::tip() const {
  const std::optional<Key> greatest = seen_.greatest({});
  if (!greatest) return std::nullopt;
  const bool saved = any_saved_ && *greatest == latest({});
  if (!saved) return Tip{*greatest};
  return Tip{*greatest, stamp_, base_of_latest() < stamp_.instant};
}

void Stamper::save_through(const Key& key, Stamp stamp) {
  if (key.seq == seq_) return;
  seen_.cover(key);
  seq_ = key.seq;
  stamp_ = stamp;
  base_ = stamp.instant;
}

void Stamper::pass_through(const Key& key) { seen_.cover(key); }

void Stamper::inherit(const Unsealed& unsealed) {
  for (const Gap& gap : unsealed.gaps) gaps_.open(gap);
  for (const Lift& lift : unsealed.lifts) lifts_.add(lift);
}

void Stamper::inherit(const SensorTail::Saved& saved) {
  seen_.cover(saved.key);
  gaps_.fill(saved.key, beginning_of_time, saved.stamp);
  if ((saved.flags & flag::lifted) != 0) {
    if ((saved.flags & flag::untimed) == 0) {
      lifts_.add({instant_of(saved.time), saved.stamp});
    } else if (saved.stamp > stamp_) {
      note_untimed(instant_of(saved.time), saved.stamp);
    }
  }
  note_saved(saved.key, beginning_of_time, saved.stamp);
}

// A gap stays open only where every record that could lie in it is in view.
void Stamper::inherit(std::span<const SensorTail::Saved> recent, Instant after,
                      const SensorTail::Saved& latest) {
  if (latest.stamp.instant <= after) recent = {&latest, 1};
  const Stamp shown_to = recent.empty() ? Stamp{beginning_of_time} : recent.back().stamp;
  if (shown_to < latest.stamp)
    gaps_.forget_if([&](const Gap& gap) { return gap.above > shown_to; });
  // The first may stand for earlier records, and says how far those have got only in its own count.
  Stamp shown_from{beginning_of_time};
  if (!recent.empty() && recent.front().stamp.instant <= after) {
    shown_from = recent.front().stamp;
    gaps_.forget_if([&](const Gap& gap) {
      return gap.below < shown_from &&
             !is_of_one_count({{}, gap.session, gap.first}, recent.front().key);
    });
  }
  for (const SensorTail::Saved& saved : recent) {
    const Key& key = saved.key;
    const Count* count = others_.find(key);
    const bool is_in_view =
        !any_saved_ || continues(key) || (count != nullptr && count->last >= shown_from);
    const std::uint64_t next = next_seq_in_count_of(key);
    if (is_in_view && saved.stamp > stamp_ && key.seq > next && !is_automatic(key))
      gaps_.open({key.session, next, key.seq - 1, stamp_, saved.stamp, base_});
    inherit(saved);
  }
}

void Stamper::inherit(const SensorTail& tail) {
  if (tail.latest) inherit(*tail.latest);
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
