#include "wire/stretches.h"

#include <algorithm>

#include "wire/epoch.h"

namespace freezeframe {

Duration step_max_for(const StepPlan& plan, SensorId sensor) {
  const auto next = std::ranges::upper_bound(plan, sensor, {}, &StepRun::first);
  return next == plan.begin() ? any_step : next[-1].step_max;
}

Stretches::Track& Stretches::track_of(SensorId sensor) {
  const auto [entry, fresh] = tracks_.try_emplace(sensor);
  if (fresh) entry->second.step_max = step_max_for(plan_, sensor);
  return entry->second;
}

void Stretches::add(Track& track, const Stretch& stretch) {
  Stretch* last = track.list.empty() ? nullptr : &track.list.back();
  if (last != nullptr && stretch.first - last->last <= track.step_max &&
      last->first - stretch.last <= track.step_max) {
    last->first = std::min(last->first, stretch.first);
    last->last = std::max(last->last, stretch.last);
  } else {
    track.list.push_back(stretch);
    ++size_;
  }
}

void Stretches::add(const Stretch& stretch) { add(track_of(stretch.sensor), stretch); }

void Stretches::add(const Records& records, Instant after, Instant through,
                    std::span<const SensorId> sensors) {
  // Rows come by sensor or by frame, so the track is nearly always the last one or the next.
  auto near = tracks_.begin();
  for (std::size_t row = 0; row < records.size(); ++row) {
    const SensorId sensor = records.sensor[row];
    const Instant stamp = records.stamp[row];
    if (stamp <= after || stamp > through) continue;
    if (near != tracks_.end() && near->first < sensor) ++near;
    if (near == tracks_.end() || near->first != sensor) {
      if (!std::ranges::binary_search(sensors, sensor)) continue;
      track_of(sensor);
      near = tracks_.find(sensor);
    }
    add(near->second, {sensor, stamp, stamp});
  }
}

std::vector<Stretch> Stretches::take() {
  std::vector<Stretch> all;
  for (auto& [sensor, track] : std::exchange(tracks_, {})) {
    std::ranges::sort(track.list, {}, &Stretch::first);
    Track joined{track.step_max};
    for (const Stretch& stretch : track.list) add(joined, stretch);
    all.insert(all.end(), joined.list.begin(), joined.list.end());
  }
  size_ = 0;
  return all;
}

}  // namespace freezeframe
