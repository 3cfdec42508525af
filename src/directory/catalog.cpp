#include "freezeframe/catalog.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cmath>

#include "base/fail.h"

namespace freezeframe {
namespace {

bool has_tags(const Sensor& sensor, const std::vector<Tag>& tags) {
  return std::all_of(tags.begin(), tags.end(), [&](const Tag& tag) {
    return std::find(sensor.tags.begin(), sensor.tags.end(), tag) != sensor.tags.end();
  });
}

}  // namespace

Layout layout_of(const std::vector<Channel>& channels) {
  Layout layout;
  layout.reserve(channels.size());
  for (const Channel& channel : channels) layout.push_back(channel.field);
  return layout;
}

std::uint64_t Timing::load() const {
  return rate > 1 ? static_cast<std::uint64_t>(std::llround(rate)) : 1;
}

std::uint64_t DatasetHead::labels_version(GroupId group) const {
  const auto place = static_cast<std::size_t>(std::ranges::find(groups, group) - groups.begin());
  return place < labels_versions.size() ? labels_versions[place] : 0;
}

const Sensor* Dataset::find(SensorId id) const {
  return raw(id) < sensors.size() ? &sensors[raw(id)] : nullptr;
}

const Sensor* Dataset::find(const std::string& sensor_name) const {
  const auto found = ids_by_name.find(sensor_name);
  return found == ids_by_name.end() ? nullptr : find(found->second);
}

bool Dataset::has_names(const SensorFilter& filter) const {
  const auto is_name = [this](const std::string& glob) { return ids_by_name.contains(glob); };
  return !filter.globs.empty() && std::ranges::all_of(filter.globs, is_name);
}

std::vector<SensorId> Dataset::select(const SensorFilter& filter) const {
  std::vector<bool> named(sensors.size(), filter.globs.empty());
  for (const std::string& glob : filter.globs) {
    if (const Sensor* sensor = find(glob)) {
      named[raw(sensor->id)] = true;
      continue;
    }
    for (const Sensor& sensor : sensors) {
      if (fnmatch(glob.c_str(), sensor.name.c_str(), 0) == 0) named[raw(sensor.id)] = true;
    }
  }
  std::vector<SensorId> selected;
  for (const Sensor& sensor : sensors) {
    if (named[raw(sensor.id)] && has_tags(sensor, filter.tags)) selected.push_back(sensor.id);
  }
  return selected;
}

const Group* Catalog::find(GroupId id) const {
  const auto found = groups.find(id);
  return found == groups.end() ? nullptr : &found->second;
}

const Dataset* Catalog::find(const std::string& dataset) const {
  const auto found = datasets.find(dataset);
  return found == datasets.end() ? nullptr : &found->second;
}

Result<const Dataset*> Catalog::dataset(const std::string& name) const {
  if (const Dataset* found = find(name)) return found;
  std::vector<std::string_view> names;
  for (const auto& [known, dataset] : datasets) names.push_back(known);
  return fail(ErrorCode::not_found, "there is no dataset '{}'; the cluster has: {}", name,
              fmt::join(names, ", "));
}

}  // namespace freezeframe
