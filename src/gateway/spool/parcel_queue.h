// Parcels in order. Those that have waited long are copied to the spool, and all but the first few
// then leave memory, so a queue takes about the same memory however long it grows.
#pragma once

#include <deque>

#include "gateway/context.h"

namespace freezeframe::gateway {

class ParcelQueue {
 public:
  ParcelQueue(Context& context, GroupId group) : context_(context), group_(group) {}

  // Records of each origin are gathered in a parcel of their own.
  void add(const Offer& offer, Instant base, std::uint32_t layout, const Arrival& arrival) {
    RunEnd run;
    add(run, offer, base, layout, arrival);
  }

  // The same, but it joins its sensor's latest run if it can, and then takes half the memory.
  void add(RunEnd& run, const Offer& offer, Instant base, std::uint32_t layout,
           const Arrival& arrival) {
    add_to(open_parcel(raw(arrival.origin), arrival), run, offer, offer.flags, base, layout);
  }

  void push_back(Parcel parcel);
  void push_front(std::vector<Parcel> parcels);

  bool empty() const { return parcels_.empty(); }
  const std::deque<Parcel>& parcels() const { return parcels_; }
  const Parcel& front() const { return parcels_.front(); }
  Parcel pop_front();

  // Starts to bring the first few back from the spool. True if the first is in memory.
  bool fetch();

  std::vector<Parcel> take_if(const std::function<bool(Parcel&)>& take);
  std::vector<Parcel> take_all() {
    return take_if([](const Parcel&) { return true; });
  }

  // Whether its next parcels are to be long.
  void set_long(bool are_long);

  // Nothing more is added to the parcels that it has.
  void close() { open_ = {}; }

  // Copies to the spool those with a record that had arrived by then.
  void spool(Uptime arrived_by, bool may_leave_memory = true);

  // Answers the newest that the spool lacks as `overloaded`, until that frees so many bytes.
  void shed(std::size_t bytes);

  std::size_t bytes() const { return bytes_; }  // In memory.
  std::uint64_t count() const { return count_; }
  Uptime oldest() const;

 protected:
  [[gnu::always_inline]] Parcel& open_parcel(unsigned kind, const Arrival& arrival) {
    Parcel* parcel = open_[kind];
    if (parcel == nullptr || context_.now.steady >= closes_at_[kind] ||
        parcel->records->bytes() >= parcel_bytes_) [[unlikely]] {
      parcel = &start_parcel(kind, arrival.origin);
    }
    parcel->arrival.include(arrival);
    return *parcel;
  }

  // `flags` replaces the offer's own.
  [[gnu::always_inline]] void add_to(Parcel& parcel, RunEnd& run, const Offer& offer,
                                     std::uint32_t flags, Instant base, std::uint32_t layout) {
    parcel.all_untimed = is_untimed(flags) && (parcel.all_untimed || parcel.count == 0);
    parcel.has_untimed = parcel.has_untimed || is_untimed(flags);
    const std::size_t before = parcel.records->bytes();
    parcel.records->add_to(run, offer, flags, {base}, layout, {});
    bytes_ += parcel.records->bytes() - before;
    ++count_;
    ++parcel.count;
    parcel.greatest_base = std::max(parcel.greatest_base, base);
  }

  Context& context_;

 private:
  static constexpr std::size_t kinds = raw(Origin::lacking) + 1;

  Parcel& start_parcel(unsigned kind, Origin origin);
  void close(const Parcel& parcel) { std::ranges::replace(open_, &parcel, nullptr); }
  void count_in(const Parcel& parcel);
  void count_out(const Parcel& parcel);
  void join_last_spooled();

  const GroupId group_;
  std::deque<Parcel> parcels_;
  std::array<Parcel*, kinds> open_{};
  std::array<Uptime, kinds> closes_at_{};
  bool are_long_ = false;
  std::size_t parcel_bytes_ = Parcel::bytes_max;
  std::size_t bytes_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace freezeframe::gateway
