// What a standby hears, unjudged and in the order of arrival. Nearly all of it is dropped unread,
// so it is kept in parcels of about a millisecond, which are dropped whole.
#pragma once

#include <deque>

#include "gateway/context.h"
#include "gateway/run_table.h"

namespace freezeframe::gateway {

class Backlog {
 public:
  struct Parcel {
    RunTable records;   // Their stamps are their base times.
    Uptime since;       // They were offered no earlier than this,
    Uptime offered_by;  // and no later than this.
    Instant least_base;
    Instant greatest_base;
    bool overheard = false;  // They came before the takeover was complete.
  };

  explicit Backlog(Context& context) : context_(context) {}

  void add(const Offer& offer, std::uint32_t flags, Instant base, std::uint32_t layout) {
    table_for(base).add(offer, flags, {base}, layout);
  }
  void add(Frame frame, std::uint32_t layout) {
    table_for(Instant{frame.front().time.time_since_epoch()}).add(frame, layout);
  }

  // Marks all that has come so far.
  void mark_overheard();

  bool empty() const { return parcels_.empty(); }
  const Parcel& front() const { return *parcels_.front(); }
  void pop_front();

  std::size_t bytes() const { return closed_bytes_ + (last_ ? last_->records.bytes() : 0); }
  Uptime oldest() const { return empty() ? never : front().since; }
  Instant least_base() const;

 private:
  static constexpr Duration parcel_length = 900us;
  static constexpr std::size_t parcel_bytes_max = 1 << 18;

  RunTable& table_for(Instant base) {
    if (last_ == nullptr || context_.now.steady >= last_->since + parcel_length ||
        last_->records.bytes() >= parcel_bytes_max) [[unlikely]] {
      start_parcel();
    }
    last_->offered_by = context_.now.steady;
    last_->least_base = std::min(last_->least_base, base);
    last_->greatest_base = std::max(last_->greatest_base, base);
    return last_->records;
  }

  void start_parcel();
  void close_parcel();

  Context& context_;
  std::deque<std::unique_ptr<Parcel>> parcels_;
  Parcel* last_ = nullptr;  // If it may still be added to.
  std::size_t closed_bytes_ = 0;
  std::vector<std::unique_ptr<Parcel>> spare_;
};

}  // namespace freezeframe::gateway
