#include "gateway/backlog.h"

namespace freezeframe::gateway {
namespace {

// About as many as are dropped at a time.
constexpr std::size_t spare_parcels_max = 16;

}  // namespace

void Backlog::close_parcel() {
  closed_bytes_ = bytes();
  last_ = nullptr;
}

void Backlog::start_parcel() {
  close_parcel();
  if (spare_.empty())
    spare_.push_back(std::make_unique<Parcel>(Parcel{RunTable(context_.layouts)}));
  last_ = parcels_.emplace_back(std::move(spare_.back())).get();
  spare_.pop_back();
  last_->records.clear();
  last_->since = context_.now.steady;
  last_->least_base = end_of_time;
  last_->greatest_base = beginning_of_time;
  last_->overheard = false;
}

void Backlog::mark_overheard() {
  close_parcel();
  for (const auto& parcel : parcels_) parcel->overheard = true;
}

void Backlog::pop_front() {
  if (parcels_.size() == 1) close_parcel();
  closed_bytes_ -= front().records.bytes();
  if (spare_.size() < spare_parcels_max) spare_.push_back(std::move(parcels_.front()));
  parcels_.pop_front();
}

Instant Backlog::least_base() const {
  Instant least = end_of_time;
  for (const auto& parcel : parcels_) least = std::min(least, parcel->least_base);
  return least;
}

}  // namespace freezeframe::gateway
