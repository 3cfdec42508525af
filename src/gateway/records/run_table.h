// Records as a gateway keeps them. Sensors that report in step differ only in their values, so a
// whole frame of them is one run, and keeping a record costs little more than copying its values.
// Those with clocks or counts of their own, or in no order, make a **ragged** run, which keeps
// their differences too.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstring>

#include "gateway/records/frame.h"
#include "gateway/records/layouts.h"
#include "gateway/records/own_flags.h"

namespace freezeframe::gateway {

class RunTable {
 public:
  // Records that are alike, of consecutive sensors.
  struct Run {
    Key key;  // Of the first.
    Instant stamp;
    SensorTime time;
    std::uint64_t ticket = 0;
    std::uint32_t logical = 0;
    std::uint32_t flags = 0;
    std::uint32_t layout = 0;
    std::uint16_t ragged = 0;  // If so, what a `Difference` has is only the first's above.
    std::uint16_t count = 0;
    std::uint32_t first_row = 0;
    std::uint32_t first_byte = 0;
  };

  // Of a row of a ragged run, from the first.
  struct Difference {
    std::uint32_t sensor = 0;  // From the one that would be consecutive. It wraps.
    std::int32_t seq = 0;
    std::int32_t stamp_ns = 0;
    std::int32_t time_ns = 0;
    std::int32_t ticket = 0;
  };

  explicit RunTable(const Layouts& layouts) : layouts_(&layouts) {}

  // Keeps the memory.
  void clear();

  // `flags` replaces the offer's own.
  [[gnu::always_inline]] void add(const Offer& offer, std::uint32_t flags, Stamp stamp,
                                  std::uint32_t layout) {
    if (!lengthen_raggedly(offer, flags, stamp, layout)) add_rows(offer, flags, stamp, layout, 1);
    if (!offer.causes.empty()) [[unlikely]]
      keep_causes(offer.causes);
    if ((flags & unjudged) != 0) [[unlikely]]
      keep_arrival(came_of(offer));
    copy(offer.values, room_for(offer.values.size()));
  }

  // Each is stamped with its own time.
  void add(Frame frame, std::uint32_t layout);

  std::size_t size() const { return rows_; }
  std::span<const Run> runs() const { return {runs_.data(), run_count_}; }

  // No less than it takes in memory, or encoded.
  std::size_t bytes() const {
    return bytes_ + rows_ * row_bytes + causes_.size() * sizeof(Token) +
           arrivals_.size() * sizeof(Uptime);
  }

  Key key(const Run& run, std::uint32_t nth) const { return key(run, nth, difference(run, nth)); }

  // It is valid until the table changes.
  Record record(std::size_t row) const;

  // Calls `visit(offer, stamp, layout)` for each row, in order. It may change the offer.
  template <class Visit>
  void for_each(Visit visit) const {
    std::size_t cause = 0;
    for (const Run& run : runs()) for_each_of(run, cause, visit);
  }

  // The same, but calls `visit(offers, stamp)`, with several at once if they make a frame.
  template <class Visit>
  void for_each_frame(Visit visit) const {
    boost::container::static_vector<Offer, frame_offers_max / 2> frame;
    std::size_t cause = 0;
    for (const Run& run : runs()) {
      const std::size_t size = layouts_->values_size(run.layout);
      if (run.ragged || !effects_.empty() || !arrivals_.empty() || size > frame_values_size_max) {
        for_each_of(run, cause, [&](Offer& offer, Instant stamp, std::uint32_t /*layout*/) {
          visit(std::span(&offer, 1), stamp);
        });
        continue;
      }
      for (std::uint32_t nth = 0; nth < run.count; frame.clear()) {
        for (; nth < run.count && frame.size() < frame.capacity(); ++nth) {
          Offer& offer = frame.emplace_back();  // Made elsewhere, its copy would stall.
          offer.key = {SensorId{raw(run.key.sensor) + nth}, run.key.session, run.key.seq};
          offer.time = run.time;
          offer.flags = run.flags;
          offer.values = {values_.data() + run.first_byte + nth * size, size};
          offer.ticket = run.ticket;
        }
        visit(std::span(frame.data(), frame.size()), run.stamp);
      }
    }
  }

  // Every row's causes, and for each of them the row.
  const std::vector<Token>& causes() const { return causes_; }
  const std::vector<std::uint32_t>& effects() const { return effects_; }

  // When each row came, as far as the last that is `unjudged`. Those of other rows mean nothing.
  const std::vector<Uptime>& arrivals() const { return arrivals_; }

  // Replaces the contents of `records`. The values are not copied but lent, and nothing else may be
  // done with this table until it has taken them back.
  void lend(Records& records);
  void take_back(Records& records) { values_.swap(records.values); }
  void list_tickets(std::vector<std::uint64_t>& tickets) const;

 private:
  static constexpr std::uint32_t run_rows_max = 0xFFFF;
  static constexpr std::size_t row_bytes = sizeof(Run) + sizeof(std::uint32_t);

  Difference difference(const Run& run, std::uint32_t nth) const {
    return run.ragged ? differences_[run.first_row + nth] : Difference{};
  }
  static Key key(const Run& run, std::uint32_t nth, const Difference& difference) {
    return {SensorId{raw(run.key.sensor) + nth + difference.sensor}, run.key.session,
            run.key.seq + difference.seq};
  }

  // `cause` is the index of the first cause that is not of an earlier row, and is moved on.
  template <class Visit>
  void for_each_of(const Run& run, std::size_t& cause, Visit&& visit) const {
    const std::size_t size = layouts_->values_size(run.layout);
    for (std::uint32_t nth = 0, row = run.first_row; nth < run.count; ++nth, ++row) {
      const Difference difference = this->difference(run, nth);
      const std::size_t first_cause = cause;
      while (cause < effects_.size() && effects_[cause] == row) ++cause;
      Offer offer{key(run, nth, difference),
                  run.time + Duration{difference.time_ns},
                  run.flags,
                  {values_.data() + run.first_byte + nth * size, size},
                  {causes_.data() + first_cause, cause - first_cause},
                  run.ticket + difference.ticket};
      if (row < arrivals_.size()) set_came(offer, arrivals_[row]);
      visit(offer, run.stamp + Duration{difference.stamp_ns}, run.layout);
    }
  }

  // The last run, if these records could follow on from it but for what a `Difference` holds.
  [[gnu::always_inline]] Run* run_before(const Offer& first, std::uint32_t flags, Stamp stamp,
                                         std::uint32_t layout, std::uint32_t count) {
    if (run_count_ == 0) return nullptr;
    Run& run = runs_[run_count_ - 1];
    const bool akin = first.key.session == run.key.session && stamp.logical == run.logical &&
                      flags == run.flags && layout == run.layout;
    return akin && run.count + count <= run_rows_max ? &run : nullptr;
  }

  static bool is_in_order(const Run& run, const Offer& offer) {
    return raw(offer.key.sensor) == raw(run.key.sensor) + run.count && offer.ticket == run.ticket;
  }

  static bool is_like(const Run& run, const Offer& offer, Stamp stamp) {
    return !run.ragged && is_in_order(run, offer) && offer.time == run.time &&
           offer.key.seq == run.key.seq && stamp.instant == run.stamp;
  }

  // A frame stays one if the next record is out of order, which is how the next frame begins.
  [[gnu::always_inline]] bool lengthen_raggedly(const Offer& offer, std::uint32_t flags,
                                                Stamp stamp, std::uint32_t layout) {
    Run* run = run_before(offer, flags, stamp, layout, 1);
    if (run == nullptr || is_like(*run, offer, stamp) ||
        (!run->ragged && run->count > 1 && !is_in_order(*run, offer))) {
      return false;
    }
    Difference difference{raw(offer.key.sensor) - raw(run->key.sensor) - run->count};
    if (__builtin_sub_overflow(offer.key.seq, run->key.seq, &difference.seq) ||
        __builtin_sub_overflow(ns_of(stamp.instant), ns_of(run->stamp), &difference.stamp_ns) ||
        __builtin_sub_overflow(ns_of(offer.time), ns_of(run->time), &difference.time_ns) ||
        __builtin_sub_overflow(offer.ticket, run->ticket, &difference.ticket)) {
      return false;
    }
    if (!run->ragged || rows_ >= differences_.size()) [[unlikely]]
      make_ragged(*run);
    Difference& kept = differences_[rows_++];
    prefetch_beyond(&kept);
    kept = {difference.sensor, difference.seq, difference.stamp_ns, difference.time_ns,
            difference.ticket};
    ++run->count;
    return true;
  }

  static std::int64_t ns_of(auto time) { return time.time_since_epoch().count(); }

  // The memory was last used some batches ago, and has left the cache.
  static void prefetch_beyond(const void* end) {
    __builtin_prefetch(static_cast<const char*>(end) + 768, 1);
  }

  [[gnu::always_inline]] void add_rows(const Offer& first, std::uint32_t flags, Stamp stamp,
                                       std::uint32_t layout, std::uint32_t count) {
    Run* last = run_before(first, flags, stamp, layout, count);
    if (last == nullptr || !is_like(*last, first, stamp)) {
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
             0,
             static_cast<std::uint16_t>(count),
             static_cast<std::uint32_t>(rows_),
             static_cast<std::uint32_t>(bytes_)};
    } else {
      last->count += count;
    }
    rows_ += count;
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
  void make_ragged(Run& run);
  void keep_causes(std::span<const Token> causes);
  void keep_arrival(Uptime came) { arrivals_.resize(rows_, came); }

  const Layouts* layouts_;
  std::size_t run_count_ = 0;
  std::size_t rows_ = 0;
  std::size_t bytes_ = 0;
  std::vector<Run> runs_;                // These three keep their length from one use to the next.
  std::vector<Difference> differences_;  // By row.
  Bytes values_;
  std::vector<Token> causes_;
  std::vector<std::uint32_t> effects_;
  std::vector<Uptime> arrivals_;
};

}  // namespace freezeframe::gateway
