#include "devices/publish/idcodes.h"

#include <charconv>

#include "devices/sensor_choice.h"

namespace freezeframe::devices {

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
  // Devices are numbered from 1, so counting down leaves a later one its own.
  std::uint16_t spare = idcode_max;
  std::multimap<std::tuple<std::string_view, std::string_view, std::string_view>, const Sensor*>
      by_device;
  for (const Sensor& sensor : registered.sensors) {
    const auto key = std::tuple<std::string_view, std::string_view, std::string_view>(
        origin_of(sensor.tags), sensor.installation.station, sensor.installation.device);
    const auto [from, to] = by_device.equal_range(key);
    const auto former = std::find_if(
        from, to, [&](const auto& each) { return same_source(each.second->tags, sensor.tags); });
    if (former != to) {
      identities.push_back(identities[raw(former->second->id)]);
      continue;
    }
    if (!origin_of(sensor.tags).empty()) by_device.emplace(key, &sensor);
    std::optional<std::uint16_t> idcode = tagged_idcode(sensor);
    if (!idcode || taken[*idcode]) {
      while (spare > 0 && taken[spare]) --spare;
      idcode = spare > 0 ? std::optional(spare) : std::nullopt;
    }
    if (idcode) taken[*idcode] = true;
    identities.push_back({idcode, sensor.id});
  }
  // A tag that was changed since is the operator's word.
  for (const Sensor& sensor : dataset.sensors) {
    const std::optional<std::uint16_t> now = tagged_idcode(sensor);
    if (now && now != tagged_idcode(*registered.find(sensor.id)))
      identities[raw(sensor.id)].idcode = now;
  }
  return identities;
}

}  // namespace freezeframe::devices
