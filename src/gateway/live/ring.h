// Plain records of one sensor's count that wait for their turn, each at the place that its number
// gives. So a record is put in order by being stored, however many it has overtaken.
#pragma once

#include "gateway/records/held.h"

namespace freezeframe::gateway {

// Its records' base times never fall as their numbers rise, so the first has the least.
class Ring {
 public:
  struct alignas(64) Slot {
    SensorTime time;
    std::uint64_t ticket = 0;
    Arrival arrival;
    std::uint32_t flags = 0;
  };

  bool empty() const { return count_ == 0; }
  std::size_t size() const { return count_; }
  const Key& first_key() const { return first_; }
  bool has(const Key& key) const {
    return !empty() && key.session == first_.session && key.seq >= first_.seq && key.seq <= last_ &&
           (bits_[word_of(key.seq)] >> key.seq % 64 & 1) != 0;
  }

  // No record here came sooner. It may be that of one which has lately left.
  Uptime oldest() const { return empty() ? never : std::min(oldest_, oldest_since_mark_); }

  // The key must be a counted one. False if it is here already, or of another session, or far from
  // the others; or if its base time is out of order. `flags` replaces the offer's own.
  bool add(const Offer& offer, std::uint32_t flags, Instant base, const Arrival& arrival);

  const Slot& front() const { return slots_[first_.seq & mask_]; }
  Instant first_base() const { return bases_[first_.seq & mask_]; }
  std::size_t values_size() const { return values_size_; }
  Offer first_offer() const { return offer_of(first_.seq); }
  void pop_front();

  // Calls `visit(arrival, offer, base)` for each in order: all, or without the first ones that are
  // known to be in the spool.
  template <class Visit>
  void for_each(bool all, Visit visit) {
    if (empty() || (!all && spooled_through_ >= last_)) return;
    bool are_spooled = true;
    for (std::uint64_t seq = all || spooled_through_ < first_.seq ? first_.seq
                                                                  : after(spooled_through_);
         ; seq = after(seq)) {
      Slot& slot = slots_[seq & mask_];
      visit(slot.arrival, offer_of(seq), bases_[seq & mask_]);
      are_spooled = are_spooled && slot.arrival.unspooled == never;
      if (are_spooled) spooled_through_ = seq;
      if (seq == last_) return;
    }
  }

  // Fetches the place of this number.
  [[gnu::always_inline]] void prefetch(std::uint64_t seq) const {
    __builtin_prefetch(slots_.data() + (seq & mask_), 1);
    __builtin_prefetch(bases_.data() + (seq & mask_), 1);
    __builtin_prefetch(values_.data() + (seq & mask_) * values_size_, 1);
  }

 private:
  std::size_t word_of(std::uint64_t seq) const { return (seq & mask_) / 64; }
  Offer offer_of(std::uint64_t seq) const {
    const Slot& slot = slots_[seq & mask_];
    const ByteSpan values(values_.data() + (seq & mask_) * values_size_, values_size_);
    return {{first_.sensor, first_.session, seq}, slot.time, slot.flags, values, {}, slot.ticket};
  }

  // The nearest number that is here. There must be one.
  std::uint64_t after(std::uint64_t seq) const;
  std::uint64_t before(std::uint64_t seq) const;

  bool start(const Offer& offer);
  bool grow(std::uint64_t span);

  Key first_;
  std::uint64_t last_ = 0;
  std::uint32_t count_ = 0;
  std::uint32_t values_size_ = 0;
  std::uint64_t mask_ = 0;
  std::uint64_t spooled_through_ = 0;
  // The earliest arrivals among those that came before `mark_` was the last, and since. The former
  // have all left once the first is past it.
  std::uint64_t mark_ = 0;
  Uptime oldest_ = never;
  Uptime oldest_since_mark_ = never;
  std::vector<Slot> slots_;
  std::vector<Instant> bases_;  // Apart, so that a record's neighbours cost no miss of the cache.
  Bytes values_;
  boost::container::small_vector<std::uint64_t, 1> bits_;  // Which numbers are here.
};

}  // namespace freezeframe::gateway
