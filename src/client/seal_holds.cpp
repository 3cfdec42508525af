#include "client/seal_holds.h"

#include "runtime/clock.h"

namespace freezeframe {

SealHolds::SealHolds(Gateway& gateway, std::string dataset)
    : gateway_(gateway), dataset_(std::move(dataset)) {
  std::ignore = gateway_.add_source(*this);  // Only a source with a descriptor can fail.
}

SealHolds::Hold SealHolds::hold(std::span<const Instant> times) {
  const CatalogPtr catalog = gateway_.catalog();
  const Dataset* dataset = catalog->find(dataset_);
  if (dataset == nullptr || dataset->archive) return nullptr;
  const Instant now = wall_now();
  Instant least = end_of_time;
  for (const Instant time : times) {
    if (time > now - dataset->lateness && time <= now + dataset->max_skew)
      least = std::min(least, time);
  }
  if (least == end_of_time) return nullptr;
  const std::lock_guard lock(mutex_);
  const auto entry = held_.insert(least + dataset->lateness - 1ns);
  least_ = *held_.begin();
  return {this, [this, entry](void*) {
            const std::lock_guard relock(mutex_);
            held_.erase(entry);
            least_ = held_.empty() ? end_of_time : *held_.begin();
          }};
}

// A hold lasts one turn more, since its record may have been appended just after this turn looked.
Source::Progress SealHolds::poll(Instant now, Intake& /*intake*/) {
  const Instant least = least_;
  const Instant through = std::min(least, std::exchange(last_polled_, least));
  if (through >= now) return {};
  return {.due = through < least ? now : end_of_time, .offered_through = through};
}

}  // namespace freezeframe
