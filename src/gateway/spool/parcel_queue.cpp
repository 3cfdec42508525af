#include "gateway/spool/parcel_queue.h"

#include "base/check.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {
namespace {

// A parcel is dropped, or let past the seal, only as a whole, so it should be short. But in a long
// queue that matters less than their number does.
constexpr Duration short_parcel = 2ms;
constexpr std::size_t short_queue = 128;

// A long parcel spans this share of its queue's age, and takes this share of the buffer, at most.
constexpr int age_per_long_parcel = 2;
constexpr std::size_t long_parcels_per_buffer = 256;

// This many stay in memory at the front, or are brought back ahead of need: fewer if they are long.
constexpr std::size_t read_ahead = 16;
constexpr std::size_t records_read_ahead = 100'000;

std::size_t count_ahead(const std::deque<Parcel>& parcels) {
  std::size_t count = 0;
  for (std::size_t records = 0;
       count < std::min(read_ahead, parcels.size()) && records < records_read_ahead;)
    records += parcels[count++].count;
  return count;
}

// Then a whole parcel of the least records is still under twice its usual size.
constexpr std::size_t joined_count_max = 4096;

bool may_join(const Parcel& first, const Parcel& next) {
  return !first.records && !next.records && !first.read && !next.read && !first.has && !next.has &&
         first.extent->file == next.extent->file &&
         first.extent->offset + first.extent->size == next.extent->offset &&
         first.extent->size + next.extent->size <= Parcel::bytes_max &&
         first.count + next.count <= joined_count_max && first.has_untimed == next.has_untimed &&
         first.arrival.origin == next.arrival.origin && first.sensors == next.sensors;
}

}  // namespace

void ParcelQueue::count_in(const Parcel& parcel) {
  bytes_ += parcel.records ? parcel.records->bytes() : 0;
  count_ += parcel.count;
}

void ParcelQueue::count_out(const Parcel& parcel) {
  bytes_ -= parcel.records ? parcel.records->bytes() : 0;
  count_ -= parcel.count;
}

void ParcelQueue::set_long(bool are_long) {
  are_long_ = are_long;
  const std::size_t share = context_.setup.options.buffer_bytes / long_parcels_per_buffer;
  parcel_bytes_ = std::clamp(are_long ? share : 0, Parcel::bytes_max, Parcel::long_bytes_max);
}

Parcel& ParcelQueue::start_parcel(unsigned kind, Origin origin) {
  Duration length = parcels_.size() < short_queue ? short_parcel : Spool::review_every;
  if (are_long_ && !empty()) {
    const Uptime now = context_.now.steady;
    const Uptime oldest = std::clamp(front().arrival.earliest, now - 1h, now);
    length = std::clamp((now - oldest) / age_per_long_parcel, length, Spool::review_every);
  }
  closes_at_[kind] = context_.now.steady + length;
  open_[kind] = &parcels_.emplace_back(Parcel{.records = context_.new_table(),
                                              .arrival = {.origin = origin},
                                              .drained = context_.drained,
                                              .is_long = are_long_});
  open_[kind]->records->clear(++context_.tables_begun);
  return *open_[kind];
}

void ParcelQueue::push_back(Parcel parcel) {
  close();
  count_in(parcels_.emplace_back(std::move(parcel)));
}

// A later run orders the spool by `unspooled`.
void ParcelQueue::push_front(std::vector<Parcel> parcels) {
  Uptime next = empty() ? never : front().arrival.unspooled;
  for (; !parcels.empty(); parcels.pop_back()) {
    if (Uptime& own = parcels.back().arrival.unspooled; own != never)
      own = next = std::min(own, next);
    count_in(parcels_.emplace_front(std::move(parcels.back())));
  }
}

Parcel ParcelQueue::pop_front() {
  close(parcels_.front());
  count_out(parcels_.front());
  Parcel parcel = std::move(parcels_.front());
  parcels_.pop_front();
  return parcel;
}

bool ParcelQueue::fetch() {
  for (std::size_t nth = 0, ahead = count_ahead(parcels_); nth < ahead; ++nth) {
    Parcel& parcel = parcels_[nth];
    if (parcel.records || (nth > 0 && parcel.read)) continue;
    count_out(parcel);
    context_.spool->read(parcel);
    count_in(parcel);
  }
  return !empty() && front().records;
}

std::vector<Parcel> ParcelQueue::take_if(const std::function<bool(Parcel&)>& take) {
  close();
  std::vector<Parcel> taken;
  for (Parcel& parcel : std::exchange(parcels_, {})) {
    count_out(parcel);
    if (take(parcel)) {
      taken.push_back(std::move(parcel));
    } else {
      push_back(std::move(parcel));
    }
  }
  return taken;
}

void ParcelQueue::spool(Uptime arrived_by, bool may_leave_memory) {
  bool any_left = false;
  const std::size_t ahead = count_ahead(parcels_);
  for (std::size_t nth = 0; nth < parcels_.size(); ++nth) {
    Parcel& parcel = parcels_[nth];
    if (!parcel.records) continue;
    const bool leaves = may_leave_memory && nth >= ahead;
    const std::optional<SpoolExtent>& extent = parcel.extent;
    const bool written = extent && is_written(*extent);
    if (written && leaves) {
      bytes_ -= parcel.records->bytes();
      context_.give_back(std::move(parcel.records));
      any_left = true;
    } else if (extent ? !written && extent->file->failed
                      : context_.spool->lacks(parcel.arrival, arrived_by) ||
                            (leaves && parcel.arrival.earliest <= arrived_by)) {
      if (context_.spool->puts_off()) continue;
      parcel.extent = context_.spool->write(group_, parcel, *parcel.records);
      if (!parcel.extent) continue;
      parcel.arrival.unspooled = never;
      close(parcel);
    }
  }
  if (any_left) join_last_spooled();
}

// Otherwise a slow gateway would keep a label in memory for every few records of a long outage.
void ParcelQueue::join_last_spooled() {
  const std::size_t from = parcels_.size() - std::min(parcels_.size(), short_queue);
  for (std::size_t nth = parcels_.size() - 1; nth > from; --nth) {
    Parcel& first = parcels_[nth - 1];
    const Parcel& next = parcels_[nth];
    if (!may_join(first, next)) continue;
    first.extent->size += next.extent->size;
    first.count += next.count;
    first.all_untimed = first.all_untimed && next.all_untimed;
    first.arrival.include(next.arrival);
    first.greatest_base = std::max(first.greatest_base, next.greatest_base);
    first.left_at = std::max(first.left_at, next.left_at);
    first.left_drained = std::min(first.left_drained, next.left_drained);
    close();
    parcels_.erase(parcels_.begin() + static_cast<std::ptrdiff_t>(nth));
  }
}

void ParcelQueue::shed(std::size_t bytes) {
  close();
  const std::size_t wanted = bytes_ - std::min(bytes, bytes_);
  for (std::size_t nth = parcels_.size(); nth-- > 0 && bytes_ > wanted;) {
    Parcel& parcel = parcels_[nth];
    if (parcel.extent) continue;
    RARE_PATH("gateway: late records are shed");
    count_out(parcel);
    context_.refuse(*parcel.records, Verdict::overloaded,
                    "late records come faster than they can be logged, and there is no room left");
    parcels_.erase(parcels_.begin() + static_cast<std::ptrdiff_t>(nth));
  }
}

Uptime ParcelQueue::oldest() const {
  Uptime oldest = never;
  for (const Parcel& parcel : parcels_) oldest = std::min(oldest, parcel.arrival.earliest);
  return oldest;
}

}  // namespace freezeframe::gateway
