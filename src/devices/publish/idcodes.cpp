#include "devices/publish/idcodes.h"

#include <charconv>

#include "devices/sensor_choice.h"

namespace freezeframe::devices {

namespace {

using Changes = std::multimap<SensorId, const LabelChange*>;  // Oldest first.

// Whether the sensor moved to the device that `later` was registered with, and before that had any
// change of its own. Otherwise it may only have taken a twin's place.
bool had_moved_to(const Sensor& sensor, const Sensor& later, const Changes& changes) {
  const auto own = changes.lower_bound(later.id);
  const Instant until = changes.contains(later.id) ? own->second->asked_at : end_of_time;
  for (auto [each, end] = changes.equal_range(sensor.id); each != end; ++each) {
    const auto next = std::next(each);
    if (each->second->asked_at < until &&
        same_source(next != end ? next->second->before.tags : sensor.tags, later.tags))
      return true;
  }
  return false;
}

// Whether `later` is another device that has taken an address which the sensor has left.
bool has_made_way_for(const Sensor& sensor, std::string_view first_name, const Sensor& later) {
  const auto stem = [](std::string_view name) { return name.substr(0, name.rfind('~')); };
  const bool is_its_successor =
      later.name != stem(later.name) && stem(later.name) == stem(first_name);
  return !is_its_successor && !same_source(sensor.tags, later.tags) &&
         stem(sensor.name) != stem(later.name) && !follows(later, sensor);
}

}  // namespace

std::optional<std::uint16_t> tagged_idcode(const Sensor& sensor) {
  const auto tag = std::ranges::find(sensor.tags, "idcode", &Tag::key);
  std::uint16_t id = 0;
  if (tag == sensor.tags.end()) return std::nullopt;
  const char* end = tag->value.data() + tag->value.size();
  const auto [stop, error] = std::from_chars(tag->value.data(), end, id);
  return error == std::errc() && stop == end ? std::optional(id) : std::nullopt;
}

std::vector<PmuIdentity> lasting_identities(const Dataset& dataset) {
  const Dataset registered = dataset.as_of(Instant::min());
  std::vector<PmuIdentity> identities;
  std::vector<bool> taken(UINT16_MAX + 1);
  std::vector<bool> owned(UINT16_MAX + 1);  // By a sensor that was registered with it.
  // Devices are numbered from 1, so counting down leaves a later one its own.
  std::uint16_t spare = idcode_max;
  Changes changes;
  for (const LabelChange& change : dataset.label_changes) changes.emplace(change.sensor, &change);
  std::map<std::pair<std::string_view, std::string_view>, std::vector<const Sensor*>> by_station;
  for (const Sensor& sensor : registered.sensors) {
    const Sensor* former = nullptr;
    const Sensor* moved = nullptr;
    if (!origin_of(sensor.tags).empty()) {
      auto& namesakes = by_station[{sensor.installation.station, sensor.installation.device}];
      for (const Sensor* other : namesakes) {
        if (has_made_way_for(*dataset.find(other->id), other->name, sensor)) continue;
        if (former == nullptr && (same_source(other->tags, sensor.tags) || follows(sensor, *other)))
          former = other;
        if (moved == nullptr && had_moved_to(*dataset.find(other->id), sensor, changes))
          moved = other;
      }
      namesakes.push_back(&sensor);
    }
    if (former != nullptr) {
      identities.push_back(identities[raw(former->id)]);
      continue;
    }
    std::optional<std::uint16_t> idcode = tagged_idcode(sensor);
    const auto displaced_from = idcode && taken[*idcode] && !owned[*idcode] ? idcode : std::nullopt;
    if (idcode) owned[*idcode] = true;
    if (!idcode || taken[*idcode]) {
      while (spare > 0 && taken[spare]) --spare;
      idcode = spare > 0 ? std::optional(spare) : std::nullopt;
    }
    if (idcode) taken[*idcode] = true;
    // A move may come to light at any time, so it frees no IDCODE.
    identities.push_back(moved != nullptr ? identities[raw(moved->id)]
                                          : PmuIdentity{idcode, sensor.id, displaced_from});
  }
  // A tag that was changed since is the operator's word.
  for (const Sensor& sensor : dataset.sensors) {
    const std::optional<std::uint16_t> now = tagged_idcode(sensor);
    if (now && now != tagged_idcode(*registered.find(sensor.id)))
      identities[raw(sensor.id)] = {now, identities[raw(sensor.id)].first};
  }
  return identities;
}

std::vector<std::optional<std::uint16_t>> idcodes_among(std::span<const PmuIdentity> selected) {
  std::vector<bool> taken(UINT16_MAX + 1);
  for (const PmuIdentity& each : selected) {
    if (each.idcode) taken[*each.idcode] = true;
  }
  std::vector<std::optional<std::uint16_t>> idcodes;
  std::uint16_t spare = idcode_max;
  for (const PmuIdentity& each : selected) {
    std::optional<std::uint16_t>& idcode = idcodes.emplace_back(each.idcode);
    if (each.displaced_from && !taken[*each.displaced_from]) idcode = each.displaced_from;
    while (spare > 0 && taken[spare]) --spare;
    if (!idcode && spare > 0) idcode = spare;
    if (idcode) taken[*idcode] = true;
  }
  return idcodes;
}

}  // namespace freezeframe::devices
