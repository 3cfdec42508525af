// Compares a client's catalogue with the one that every entry of the log gives.
#pragma once

#include <fmt/ranges.h>

#include "base/codec.h"
#include "directory/edit.h"
#include "directory/scope.h"

namespace freezeframe::sim {

inline Bytes history_of(const Dataset& dataset, const Sensor& sensor) {
  Bytes bytes = serialize(directory::facts_of(sensor));
  codec::Writer writer(bytes);
  writer.put(sensor.schema->channels);
  writer.put(sensor.former_groups);
  writer.put(sensor.recordings);
  for (std::size_t place = 0; place < dataset.label_changes.size(); ++place) {
    if (dataset.label_changes[place].sensor != sensor.id) continue;
    writer.put(dataset.label_changes[place]);
    writer.put(std::ranges::count(dataset.unfixed_changes, place));
  }
  return bytes;
}

inline bool have_one_head(const Dataset& one, const Dataset& other) {
  const auto rest = [](const Dataset& of) {
    return std::tie(of.life, of.created, of.least_retention, of.doubled_up, of.group_classes,
                    of.idle_groups, of.idle_until, of.lateness_needs);
  };
  return serialize<DatasetHead>(one) == serialize<DatasetHead>(other) && rest(one) == rest(other) &&
         one.sensors.size() == other.sensors.size();
}

// What differs first, or nothing. Both are of one version. The filters are those of the wishes.
inline std::string difference(const Dataset& part, const Dataset& whole,
                              std::span<const SensorFilter> filters) {
  if (!have_one_head(part, whole)) return "its head";
  for (const Sensor& sensor : part.sensors) {
    if (history_of(part, sensor) != history_of(whole, *whole.find(sensor.id))) return sensor.name;
  }
  if (part.is_whole() &&
      (part.sensors.held() != whole.sensors.size() || part.loads != whole.loads ||
       part.in_service != whole.in_service || part.firings.size() != whole.firings.size()))
    return "its counts";
  std::set<Instant> instants{Instant::max()};
  for (const LabelChange& change : whole.label_changes)
    instants.insert(change.after.value_or(end_of_time));
  for (const Instant at : filters.empty() ? std::set<Instant>() : instants) {
    const Dataset part_then = part.as_of(at);
    const Dataset whole_then = whole.as_of(at);
    for (const SensorFilter& filter : filters) {
      if (part_then.select(filter) != whole_then.select(filter) ||
          part_then.has_names(filter) != whole_then.has_names(filter))
        return fmt::format("what '{}' selects", fmt::join(filter.globs, "' or '"));
    }
  }
  return {};
}

inline std::string difference(const Catalog& part, const Catalog& whole,
                              std::span<const SensorFilter> filters = {}) {
  const auto rest = [](const Catalog& of) {
    return std::tie(of.version, of.replace_after, of.racks, of.successors, of.dropped_groups,
                    of.restoring, of.life, of.dropped_lives, of.hosts, of.drained, of.credentials,
                    of.drained_for_now, of.drained_version, of.forced);
  };
  const auto encoded = [](const auto& each) { return serialize(each.second); };
  if (rest(part) != rest(whole) || part.datasets.size() != whole.datasets.size() ||
      !std::ranges::equal(part.groups, whole.groups, {}, encoded, encoded))
    return "the cluster";
  for (const auto& [name, dataset] : whole.datasets) {
    if (part.find(name) == nullptr) return name;
    if (std::string found = difference(*part.find(name), dataset, filters); !found.empty())
      return found;
  }
  return {};
}

}  // namespace freezeframe::sim
