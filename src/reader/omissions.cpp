#include "reader/omissions.h"

#include <utility>

namespace freezeframe::reads {

std::vector<Omission> Omissions::at(const DatasetPtr& latest, Instant at) {
  if (latest->omissions_version == 0) return {};
  const std::lock_guard lock(mutex_);
  if (std::exchange(latest_, latest) != latest || at <= from_ || at > to_) work_out(at);
  return omissions_;
}

void Omissions::work_out(Instant at) {
  from_ = Instant::min();
  to_ = Instant::max();
  const auto has_passed = [&](Instant instant) {
    if (instant < at) from_ = std::max(from_, instant);
    if (instant >= at) to_ = std::min(to_, instant);
    return instant < at;
  };
  // The last change to find a retired sensor in service is the one that retired it.
  const Dataset past = latest_->as_of(at);
  std::vector<std::optional<Instant>> retired_at(past.sensors.size());
  for (const LabelChange& change : past.label_changes) {
    if (has_passed(change.after.value_or(end_of_time)) && !change.before.retired) {
      retired_at[raw(change.sensor)] = change.after;
    }
  }
  omissions_.clear();
  const Sensor* previous = nullptr;
  for (const Sensor& sensor : past.sensors) {
    const std::optional<Instant> through = retired_at[raw(sensor.id)];
    if (!through || !sensor.pictured_until || !has_passed(*sensor.pictured_until)) {
      previous = nullptr;
      continue;
    }
    if (previous == nullptr || omissions_.back().through != *through ||
        previous->group != sensor.group || previous->former_groups != sensor.former_groups) {
      omissions_.push_back({.first = sensor.id, .through = *through});
    }
    omissions_.back().last = sensor.id;
    previous = &sensor;
  }
}

}  // namespace freezeframe::reads
