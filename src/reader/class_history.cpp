#include "reader/class_history.h"

#include <algorithm>

namespace freezeframe::reads {
namespace {

std::size_t count_changes_of_class(const Dataset& dataset, const Sensor& sensor) {
  std::size_t count = 0;
  for (auto group = sensor.former_groups.begin(); group != sensor.former_groups.end(); ++group) {
    const GroupId next = group + 1 != sensor.former_groups.end() ? group[1] : sensor.group;
    count += dataset.class_of(*group) != dataset.class_of(next) ? 1 : 0;
  }
  return count;
}

bool is_among(std::span<const std::string> classes, const std::string& name) {
  return std::ranges::find(classes, name) != classes.end();
}

}  // namespace

bool ClassHistory::Roll::is_member(SensorId sensor) const {
  return std::ranges::binary_search(members, sensor);
}

bool ClassHistory::Roll::is_other(SensorId sensor) const {
  return std::ranges::binary_search(others, sensor);
}

ClassHistory::ClassHistory(const Dataset& dataset) {
  if (dataset.classes.empty()) return;
  for (const LabelChange& change : dataset.label_changes) {
    if (change.former_class.empty()) continue;
    std::vector<Change>& changes = pasts_[change.sensor].changes;
    if (!changes.empty()) changes.back().to = change.former_class;
    changes.push_back({change.sensor, change.version, change.after.value_or(end_of_time),
                       change.former_class,
                       std::string(dataset.class_of(dataset.find(change.sensor)->group))});
  }
  for (auto& [sensor, past] : pasts_) {
    past.has_undated = count_changes_of_class(dataset, *dataset.find(sensor)) > past.changes.size();
    std::ranges::copy_if(past.changes, std::back_inserter(unfixed_),
                         [](const Change& change) { return change.after == end_of_time; });
  }
}

ClassHistory::Roll ClassHistory::roll(std::span<const std::string> classes, Instant at) const {
  Roll roll;
  if (classes.empty()) return roll;
  for (const auto& [sensor, past] : pasts_) {
    const std::string* name = past.has_undated ? nullptr : &past.changes.front().from;
    for (const Change& change : past.changes) {
      if (change.after >= at) {
        roll.to = std::min(roll.to, change.after);
        break;
      }
      roll.from = std::max(roll.from, change.after);
      name = &change.to;
    }
    if (name != nullptr) (is_among(classes, *name) ? roll.members : roll.others).push_back(sensor);
  }
  return roll;
}

bool ClassHistory::awaits_an_instant(std::span<const std::string> classes, std::uint64_t version,
                                     const std::optional<std::vector<SensorId>>& among) const {
  return std::ranges::any_of(unfixed_, [&](const Change& change) {
    return change.version <= version &&
           (is_among(classes, change.from) || is_among(classes, change.to)) &&
           (!among || std::ranges::binary_search(*among, change.sensor));
  });
}

}  // namespace freezeframe::reads
