// Records as a gateway keeps them. Sensors that report in step differ only in their values, so a
// whole frame of them is one run, and keeping a record costs little more than copying its values.
#pragma once

#include <cstring>

#include "gateway/frame.h"
#include "gateway/layouts.h"

namespace freezeframe::gateway {

class RunTable {
 public:
  // Records of consecutive sensors that are otherwise alike.
  struct Run {
    Key key;  // Of the first.
    Instant stamp;
    SensorTime time;
    std::uint64_t ticket = 0;
    std::uint32_t logical = 0;
    std::uint32_t flags = 0;
    std::uint32_t layout = 0;
    std::uint32_t count = 0;
    std::uint32_t first_row = 0;
    std::uint32_t first_byte = 0;

    SensorId sensor(std::uint32_t nth) const { return SensorId{raw(key.sensor) + nth}; }
  };

  explicit RunTable(const Layouts& layouts) : layouts_(layouts) {}

  // Keeps the memory.
  void clear();

  // `flags` replaces the offer's own.
  [[gnu::always_inline]] void add(const Offer& offer, std::uint32_t flags, Stamp stamp,
                                  std::uint32_t layout) {
    add_rows(offer, flags, stamp, layout, 1);
    if (!offer.causes.empty()) [[unlikely]]
      keep_causes(offer.causes);
    copy(offer.values, room_for(offer.values.size()));
  }

  // Each is stamped with its own time.
  void add(Frame frame, std::uint32_t layout);

  std::size_t size() const { return rows_; }
  std::span<const Run> runs() const { return {runs_.data(), run_count_}; }

  // No less than it takes in memory, or encoded.
  std::size_t bytes() const { return bytes_ + rows_ * row_bytes + causes_.size() * sizeof(Token); }

  // These are valid until the table changes.
  Record record(const Run& run, std::uint32_t nth) const;
  Offer offer(const Run& run, std::uint32_t nth) const;
  void list_offers(const Run& run, std::vector<Offer>& offers) const;

  // Replaces the contents of `records`. The values are not copied but lent, and nothing else may be
  // done with this table until it has taken them back.
  void lend(Records& records);
  void take_back(Records& records) { values_.swap(records.values); }
  void list_tickets(std::vector<std::uint64_t>& tickets) const;

 private:
  static constexpr std::size_t row_bytes = sizeof(Run) + sizeof(std::uint32_t);

  static bool is_like(const Run& run, const Offer& offer, std::uint32_t flags, Stamp stamp,
                      std::uint32_t layout) {
    return offer.time == run.time && offer.key.seq == run.key.seq &&
           offer.key.session == run.key.session && stamp.instant == run.stamp &&
           stamp.logical == run.logical && flags == run.flags && layout == run.layout &&
           offer.ticket == run.ticket;
  }

  // The memory was last used some batches ago, and has left the cache.
  static void prefetch_beyond(const void* end) {
    __builtin_prefetch(static_cast<const char*>(end) + 768, 1);
  }

  [[gnu::always_inline]] void add_rows(const Offer& first, std::uint32_t flags, Stamp stamp,
                                       std::uint32_t layout, std::uint32_t count) {
    if (first.key.sensor != next_sensor_ || run_count_ == 0 ||
        !is_like(runs_[run_count_ - 1], first, flags, stamp, layout)) {
      if (run_count_ == runs_.size()) [[unlikely]]
        runs_.resize(run_count_ + run_count_ / 4 + 8);
      Run& run = runs_[run_count_++];
      prefetch_beyond(&run);
      run = {first.key,
             stamp.instant,
             first.time,
             first.ticket,
             stamp.logical,
             flags,
             layout,
             count,
             static_cast<std::uint32_t>(rows_),
             static_cast<std::uint32_t>(bytes_)};
    } else {
      runs_[run_count_ - 1].count += count;
    }
    rows_ += count;
    next_sensor_ = SensorId{raw(first.key.sensor) + count};
  }

  std::uint8_t* room_for(std::size_t size) {
    bytes_ += size;
    if (bytes_ > values_.size()) [[unlikely]]
      grow();
    return values_.data() + bytes_ - size;
  }

  // Two overlapping moves take the usual few channels with no call.
  [[gnu::always_inline]] static void copy(ByteSpan from, std::uint8_t* to) {
    const std::size_t size = from.size();
    prefetch_beyond(to);
    if (size >= 16 && size <= 32) {
      std::memcpy(to, from.data(), 16);
      std::memcpy(to + size - 16, from.data() + size - 16, 16);
    } else if (size > 0) {
      std::memcpy(to, from.data(), size);
    }
  }

  void grow();
  void keep_causes(std::span<const Token> causes);
  ByteSpan values_of(const Run& run, std::uint32_t nth) const;

  const Layouts& layouts_;
  std::size_t run_count_ = 0;
  SensorId next_sensor_{};  // That could extend the last run.
  std::size_t rows_ = 0;
  std::size_t bytes_ = 0;
  std::vector<Run> runs_;  // These two keep their length from one use to the next.
  Bytes values_;
  std::vector<Token> causes_;
  std::vector<std::uint32_t> effects_;  // For each of those, its row.
};

}  // namespace freezeframe::gateway
