#include "gateway/live/ring.h"

#include <bit>

namespace freezeframe::gateway {
namespace {

constexpr std::size_t slots_min = 8;

// It takes no more than this much memory, and so many slots for each record beside.
constexpr std::size_t bytes_free = 32 << 10;
constexpr std::size_t slots_per_record_max = 8;

}  // namespace

std::uint64_t Ring::after(std::uint64_t seq) const {
  for (++seq;; seq = (seq | 63) + 1) {
    if (const std::uint64_t bits = bits_[word_of(seq)] >> seq % 64)
      return seq + std::countr_zero(bits);
  }
}

std::uint64_t Ring::before(std::uint64_t seq) const {
  for (--seq;; seq = seq - seq % 64 - 1) {
    if (const std::uint64_t bits = bits_[word_of(seq)] << (63 - seq % 64))
      return seq - std::countl_zero(bits);
  }
}

// The memory may be from another sensor's records.
bool Ring::start(const Offer& offer) {
  first_ = offer.key;
  last_ = mark_ = offer.key.seq;
  oldest_ = oldest_since_mark_ = never;
  spooled_through_ = 0;
  values_size_ = static_cast<std::uint32_t>(offer.values.size());
  if (slots_.empty() || slots_.size() * values_size_ > values_.size()) {
    slots_.clear();
    return grow(0);
  }
  return true;
}

// So that numbers this far apart have places.
bool Ring::grow(std::uint64_t span) {
  const std::size_t most =
      bytes_free / (sizeof(Slot) + values_size_) + slots_per_record_max * count_;
  if (std::max<std::uint64_t>(span, slots_min - 1) >= most) return false;
  Ring old;
  old.slots_ =
      std::exchange(slots_, std::vector<Slot>(std::bit_ceil((span | (slots_min - 1)) + 1)));
  old.bases_ = std::exchange(bases_, std::vector<Instant>(slots_.size()));
  old.values_ = std::exchange(values_, Bytes(slots_.size() * values_size_));
  old.bits_ = std::exchange(bits_, decltype(bits_)((slots_.size() + 63) / 64));
  old.mask_ = std::exchange(mask_, slots_.size() - 1);
  for (std::uint64_t seq = first_.seq - 1, left = count_; left > 0; --left) {
    seq = old.after(seq);
    slots_[seq & mask_] = old.slots_[seq & old.mask_];
    bases_[seq & mask_] = old.bases_[seq & old.mask_];
    copy_values(values_.data() + (seq & mask_) * values_size_,
                old.values_.data() + (seq & old.mask_) * values_size_, values_size_);
    bits_[word_of(seq)] |= std::uint64_t{1} << seq % 64;
  }
  return true;
}

bool Ring::add(const Offer& offer, std::uint32_t flags, Instant base, const Arrival& arrival) {
  const std::uint64_t seq = offer.key.seq;
  if (seq == 0 || (empty() && !start(offer))) return false;
  const std::uint64_t first = std::min(first_.seq, seq);
  const std::uint64_t last = std::max(last_, seq);
  if (offer.key.session != first_.session || offer.values.size() != values_size_ ||
      has(offer.key) || (last - first > mask_ && !grow(last - first)) ||
      (seq > first && bases_[before(seq) & mask_] > base) ||
      (seq < last && bases_[after(seq) & mask_] < base)) {
    return false;
  }
  // Copied whole, these would go through memory that was just written, and stall on it.
  Slot& slot = slots_[seq & mask_];
  slot.time = offer.time;
  slot.ticket = offer.ticket;
  slot.arrival.earliest = arrival.earliest;
  slot.arrival.latest = arrival.latest;
  slot.arrival.unspooled = arrival.unspooled;
  slot.arrival.origin = arrival.origin;
  slot.arrival.sooner_by = arrival.sooner_by;
  slot.flags = flags;
  bases_[seq & mask_] = base;
  copy_values(values_.data() + (seq & mask_) * values_size_, offer.values.data(), values_size_);
  bits_[word_of(seq)] |= std::uint64_t{1} << seq % 64;
  ++count_;
  first_.seq = first;
  last_ = last;
  spooled_through_ = std::min(spooled_through_, seq - 1);
  oldest_since_mark_ = std::min(oldest_since_mark_, arrival.earliest);
  return true;
}

void Ring::pop_front() {
  bits_[word_of(first_.seq)] &= ~(std::uint64_t{1} << first_.seq % 64);
  if (--count_ == 0) {
    if (slots_.size() * sizeof(Slot) + values_.size() > 2 * bytes_free) *this = {};
    return;
  }
  first_.seq = after(first_.seq);
  if (first_.seq <= mark_) return;
  mark_ = last_;
  oldest_ = std::exchange(oldest_since_mark_, never);
}

}  // namespace freezeframe::gateway
