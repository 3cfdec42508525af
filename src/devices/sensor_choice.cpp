#include "devices/sensor_choice.h"

#include <algorithm>
#include <charconv>
#include <functional>

#include "devices/device.h"
#include "formats/c37/capture.h"
#include "formats/c37/data.h"

namespace freezeframe::devices {
namespace {

constexpr std::size_t sharers_size_max = 512;

// How often its PMU had gone back to an earlier sensor, when it last began to write this one.
constexpr std::string_view returns_tag = "returns";

using formats::tag_in;

// Of one PMU's sensors, the one that it wrote last has the greatest.
using Turn = std::pair<std::uint32_t, SensorId>;

Turn turn_of(const Sensor& sensor) {
  const std::string_view text = tag_in(sensor.tags, returns_tag);
  std::uint32_t returns = 0;
  std::from_chars(text.begin(), text.end(), returns);
  return {returns, sensor.id};
}

// A device that sends unasked is known by its host, since the rest of its label is the gateway's.
bool same_address(std::string_view one, std::string_view other) {
  const auto place = [](std::string_view label) {
    const auto [own, sender] = split_label(label);
    return sender.empty() ? own.substr(0, own.find('/', own.find("//") + 2)) : sender;
  };
  return place(one) == place(other);
}

bool has_same_id(const SensorSpec& spec, const std::vector<Tag>& tags) {
  return std::ranges::count(tags, spec.tags.front()) > 0;
}

// What makes a PMU the same sensor as another. The rate is part of it, since keys count reports.
bool continues(const SensorSpec& spec, const std::vector<Channel>& channels,
               const std::vector<Tag>& tags, const Timing& timing) {
  const std::string_view scales = tag_in(tags, c37::scales_tag);
  return std::ranges::equal(spec.channels, channels, &Channel::agrees_with) &&
         !formats::differ_in({"destination"}, spec.tags, tags) &&
         (scales.empty() || scales == tag_in(spec.tags, c37::scales_tag)) &&
         tag_in(spec.tags, c37::twins_tag) == tag_in(tags, c37::twins_tag) &&
         spec.timing.rate == timing.rate && has_same_id(spec, tags);
}

bool continues(const SensorSpec& spec, const Sensor& sensor) {
  return continues(spec, sensor.schema->channels, sensor.tags, sensor.timing);
}

// Whether that is the sensor's name or its prefix, as depends on the number of a device's PMUs.
bool is_named_after(std::string_view sensor, const std::string& name) {
  return sensor == name || sensor.starts_with(name + "/") || sensor.starts_with(name + "~");
}

}  // namespace

void keep_judgements(std::vector<Tag>& tags, const Sensor& sensor) {
  keep_doubts(tags, sensor.tags);
  std::erase_if(tags, [](const Tag& tag) { return tag.key == config_tag; });
  if (const std::string_view value = tag_in(sensor.tags, config_tag); !value.empty())
    tags.push_back({std::string(config_tag), std::string(value)});
}

std::string numeric_host_of(const std::vector<Tag>& tags) {
  const auto [label, sender] = split_label(origin_of(tags));
  const Result<DeviceSettings> device = parse_device(label);
  const std::string host(sender.empty() && device ? device->address->host : sender);
  const auto address = resolve_numeric({host});
  return address && !host.empty() ? host_of(*address) : "";
}

SensorChooser::SensorChooser(const Dataset& dataset, const GatewaySettings& settings,
                             const std::set<std::string>& gateways)
    : dataset_(dataset), gateway_(settings.gateway), gateways_(gateways), taps_(settings.taps) {
  for (const DeviceSettings& device : settings.devices) devices_[device.label()] = &device;
  for (const Sensor& sensor : dataset.sensors) {
    if (origin_of(sensor.tags).empty()) continue;
    (sensor.retired ? retired_by_station_ : by_station_)
        .insert({{sensor.installation.station, sensor.installation.device}, &sensor});
  }
  for (std::size_t place = 0; place < dataset.label_changes.size(); ++place) {
    const LabelChange& change = dataset.label_changes[place];
    if (change.before.name != dataset.find(change.sensor)->name)
      former_names_.emplace(change.sensor, change.before.name);
  }
}

bool SensorChooser::was_named_after(const Sensor& sensor, const std::string& name) const {
  const auto [first, end] = former_names_.equal_range(sensor.id);
  return is_named_after(sensor.name, name) || std::any_of(first, end, [&](const auto& each) {
           return is_named_after(each.second, name);
         });
}

bool SensorChooser::is_own(const Sensor& sensor) const {
  return gateways_.contains(std::string(tag_in(sensor.tags, gateway_tag)));
}

bool SensorChooser::has_own_sensors() const {
  return std::ranges::any_of(by_station_,
                             [this](const auto& each) { return is_own(*each.second); });
}

std::vector<const Sensor*> SensorChooser::own_sensors_from(std::string_view scheme) const {
  std::vector<const Sensor*> own;
  for (const auto& [station, sensor] : by_station_) {
    if (origin_of(sensor->tags).starts_with(scheme) && is_own(*sensor)) own.push_back(sensor);
  }
  return own;
}

std::vector<const Sensor*> SensorChooser::own_retired_sensors() const {
  std::vector<const Sensor*> own;
  for (const auto& [station, sensor] : retired_by_station_) {
    if (is_own(*sensor)) own.push_back(sensor);
  }
  return own;
}

bool SensorChooser::has_former_name(const Sensor& sensor) const {
  return is_own(sensor) && tag_in(sensor.tags, gateway_tag) != gateway_;
}

bool SensorChooser::is_shared(const Sensor& sensor) const {
  return std::ranges::any_of(sharers_in(sensor.tags),
                             [this](const std::string& name) { return gateways_.contains(name); });
}

// The tag `gateway` passes to a gateway as soon as its frames are seen to be the sensor's, while
// the first may still be the writer. So that evidence is kept, for the first one's next start.
void SensorChooser::note_sharers(Choice& choice) const {
  if (choice.known == nullptr || !tag_in(choice.spec.tags, sharers_tag).empty()) return;
  std::vector<std::string> sharers = sharers_in(choice.known->tags);
  if (choice.taken_over) {
    if (!choice.foreign && choice.former_name.empty()) return;  // The device has moved here.
    sharers.emplace(sharers.begin(), tag_in(choice.known->tags, gateway_tag));
  }
  std::string list;
  for (const std::string& name : sharers) {
    if (!gateways_.contains(name) && list.size() + name.size() <= sharers_size_max)
      list += fmt::format("{}{}", list.empty() ? "" : sharers_separator, name);
  }
  if (!list.empty()) choice.spec.tags.push_back({std::string(sharers_tag), list});
}

// Ids show the order of a PMU's sensors only until it goes back to one.
void SensorChooser::note_turn(const PmuFacts& pmu, bool current, Choice& choice) const {
  if (!tag_in(choice.spec.tags, returns_tag).empty()) return;
  std::optional<Turn> latest;
  const Installation& site = pmu.spec.installation;
  for (const auto* sensors : {&by_station_, &retired_by_station_}) {
    for (auto [each, end] = sensors->equal_range({site.station, site.device}); each != end;
         ++each) {
      const Sensor& other = *each->second;
      if (&other != choice.known && has_same_id(pmu.spec, other.tags) &&
          match(pmu, other) >= Match::shared && !is_heard_at(pmu.device, other))
        latest = std::max(latest, std::optional(turn_of(other)));
    }
  }
  std::uint32_t returns = latest ? latest->first : 0;
  if (choice.known != nullptr) {
    const Turn own = turn_of(*choice.known);
    returns = current && latest > own ? returns + 1 : own.first;
  }
  if (returns > 0) choice.spec.tags.push_back({std::string(returns_tag), std::to_string(returns)});
}

// The other PMUs that its device is sending, and that its name and id do not tell it from.
std::vector<const PmuFacts*> SensorChooser::namesakes_beside(const PmuFacts& pmu) const {
  std::vector<const PmuFacts*> namesakes;
  for (const PmuFacts* other : heard_) {
    if (other != &pmu && other->device == pmu.device && !is_of_bus(pmu.device) &&
        has_same_id(pmu.spec, other->spec.tags) &&
        other->spec.installation.station == pmu.spec.installation.station)
      namesakes.push_back(other);
  }
  return namesakes;
}

// Those of its device that have its id, and its station or the name that it asks for. A stream's
// `device` is only the revision of its configuration.
std::vector<const Sensor*> SensorChooser::former_sensors_of(const PmuFacts& pmu) const {
  std::vector<const Sensor*> former;
  const auto add = [&](const Sensor& sensor) {
    if (!sensor.retired && (is_of_bus(pmu.device) || has_same_id(pmu.spec, sensor.tags)) &&
        match(pmu, sensor) >= Match::shared)
      former.push_back(&sensor);
  };
  const std::string_view station = pmu.spec.installation.station;
  for (auto each = by_station_.lower_bound({station, ""});
       each != by_station_.end() && each->first.first == station; ++each)
    add(*each->second);
  for (std::size_t number = 1; former.empty(); ++number) {
    const Sensor* named = dataset_.find(c37::numbered_name(pmu.spec.name, number));
    if (named == nullptr) break;
    add(*named);
  }
  return former;
}

// The sensor whose place a new one takes. Null if there is none, or nothing shows which it is.
const Sensor* SensorChooser::replaced_by(const PmuFacts& pmu, const Choice& choice) const {
  std::vector<const Sensor*> former = former_sensors_of(pmu);
  if (former.empty()) former = choice.moved;
  const bool is_current = std::ranges::count(heard_, &pmu) > 0;
  for (const PmuFacts* other : namesakes_beside(pmu)) {
    const Sensor* its = sensor_of(*other);
    if (its == nullptr && is_current) return nullptr;  // Either may be the one that has changed.
    if (its != nullptr && is_current) {
      const std::vector<SensorId> kin = with_kin(dataset_, {its->id});
      std::erase_if(former,
                    [&](const Sensor* each) { return std::ranges::count(kin, each->id) > 0; });
    }
  }
  const auto has_ended = [this](const Sensor* each) { return has_just_ended(*each); };
  if (std::ranges::any_of(former, has_ended)) std::erase_if(former, std::not_fn(has_ended));
  if (former.empty()) return nullptr;
  const Sensor* last =
      std::ranges::max(former, {}, [](const Sensor* each) { return turn_of(*each); });
  if (!tag_in(last->tags, c37::twins_tag).empty()) return nullptr;
  if (former.size() == 1) return last;
  const std::vector<SensorId> kin = with_kin(dataset_, {last->id});
  const auto is_kin = [&](const Sensor* each) { return std::ranges::binary_search(kin, each->id); };
  return std::ranges::all_of(former, is_kin) ? last : nullptr;
}

// A tag that the settings give is the operator's word.
void SensorChooser::note_kin(const PmuFacts& pmu, Choice& choice) const {
  const auto put = [&](std::string_view key, const std::string& value) {
    if (!value.empty() && tag_in(choice.spec.tags, key).empty())
      choice.spec.tags.push_back({std::string(key), value});
  };
  if (choice.known == nullptr) {
    if (const Sensor* former = replaced_by(pmu, choice))
      put(follows_tag, std::to_string(raw(former->id)));
    return;
  }
  put(follows_tag, std::string(tag_in(choice.known->tags, follows_tag)));
  std::string beside(tag_in(choice.known->tags, beside_tag));
  const bool is_current = std::ranges::count(heard_, &pmu) > 0;
  for (const PmuFacts* other : namesakes_beside(pmu)) {
    const Sensor* its = is_current ? sensor_of(*other) : nullptr;
    if (its != nullptr && its != choice.known &&
        std::ranges::binary_search(with_kin(dataset_, {choice.known->id}), its->id))
      beside += fmt::format("{}{}", beside.empty() ? "" : ",", raw(its->id));
  }
  put(beside_tag, beside);
}

// Empty unless it was last heard from one of this gateway's devices.
std::string SensorChooser::device_of(const Sensor& sensor) const {
  const std::string_view origin = origin_of(sensor.tags);
  for (const TapSettings& tap : taps_) {
    if (origin.starts_with(name_of(tap.protocol))) return tap.label();
  }
  auto device = devices_.find(origin);
  if (device == devices_.end()) device = devices_.find(split_label(origin).first);
  return device != devices_.end() ? device->first : "";
}

std::set<std::string> SensorChooser::scaled_by_config3() const {
  std::set<std::string> labels;
  for (const auto& [station, sensor] : by_station_) {
    if (tag_in(sensor->tags, c37::scales_tag) != c37::scales_of_config3) continue;
    if (is_own(*sensor) || is_shared(*sensor)) labels.insert(device_of(*sensor));
    for (const auto& [label, device] : devices_) {
      if (device->formerly == origin_of(sensor->tags)) labels.insert(label);
    }
  }
  return labels;
}

// Twins had the same address, so `formerly` alone does not say which of them has moved.
bool SensorChooser::has_word_on_another(const PmuFacts& pmu, const Sensor& sensor) const {
  const Installation& site = pmu.spec.installation;
  const auto [first, end] = by_station_.equal_range({site.station, site.device});
  return std::any_of(first, end, [&](const auto& each) {
    const Sensor& other = *each.second;
    return &other != &sensor && origin_of(other.tags) == origin_of(sensor.tags) &&
           continues(pmu.spec, other);
  });
}

// That device is still at its address, under another name. So no other PMU is this sensor's.
bool SensorChooser::was_left_by_its_device(const Sensor& sensor) const {
  const auto device = devices_.find(device_of(sensor));
  return device != devices_.end() && !device->second->name.empty() &&
         !is_named_after(sensor.name, device->second->name);
}

// That device sends other PMUs, and no longer this one. A PMU like it may have moved from there, or
// be its twin, so it is kept apart unless the operator says which.
bool SensorChooser::was_dropped_by_its_device(const Sensor& sensor) const {
  const std::string device = device_of(sensor);
  const auto is_it = [&](const SensorSpec& spec) {
    return has_same_id(spec, sensor.tags) &&
           spec.installation.station == sensor.installation.station;
  };
  bool sends_any = false;
  for (const PmuFacts* pmu : heard_) {
    if (pmu->device != device) continue;
    if (is_it(pmu->spec) || (pmu->by_config2 && is_it(*pmu->by_config2))) return false;
    sends_any = true;
  }
  return sends_any;
}

bool SensorChooser::has_just_ended(const Sensor& sensor) const {
  const auto holder = holders_.find(sensor.name);
  return recorded_.contains(sensor.id) && (holder == holders_.end() || !holder->second.current);
}

bool SensorChooser::is_heard_at(const std::string& device, const Sensor& sensor) const {
  return std::ranges::any_of(heard_, [&](const PmuFacts* pmu) {
    return pmu->device == device && continues(pmu->spec, sensor);
  });
}

// A tag that a sensor lacks, as those of earlier versions do, is no reason to leave it.
SensorChooser::Match SensorChooser::match(const PmuFacts& pmu, const Sensor& sensor) const {
  const std::string_view origin = origin_of(sensor.tags);
  const auto device = devices_.find(pmu.device);
  if (origin.empty()) return Match::gateway;
  // No two substations have one MAC address, so a stream is the same wherever it is heard.
  if (is_of_bus(pmu.device) || is_of_bus(origin)) {
    const bool is_it = origin == origin_of(pmu.spec.tags) &&
                       sensor.installation.station == pmu.spec.installation.station;
    return is_it ? Match::both : Match::nothing;
  }
  const std::string_view gateway = tag_in(sensor.tags, gateway_tag);
  const bool own =
      is_own(sensor) || (gateway.empty() ? !device_of(sensor).empty()
                                         : gateway == tag_in(pmu.spec.tags, gateway_tag));
  if (own && (device_of(sensor) == pmu.device || origin == origin_of(pmu.spec.tags)))
    return has_former_name(sensor) ? Match::former_name : Match::both;
  if (device != devices_.end() && device->second->formerly == origin) {
    const bool named = !device->second->name.empty() && sensor.name == pmu.spec.name;
    if (named || !has_word_on_another(pmu, sensor)) return Match::operators_word;
  }
  if (own) {
    const bool is_apart = was_left_by_its_device(sensor) || was_dropped_by_its_device(sensor);
    return is_apart ? Match::nothing : Match::gateway;
  }
  if (same_address(origin, origin_of(pmu.spec.tags)))
    return is_shared(sensor) ? Match::shared : Match::address;
  return gateway.empty() ? Match::unknown_gateway : Match::nothing;
}

void SensorChooser::reserve(const std::string& name, const std::string& device, bool current) {
  Holder& holder = holders_.try_emplace(name, Holder{device}).first->second;
  if (current) holder = {device, true};
}

SensorChooser::Choice SensorChooser::find_by_either_frame(const PmuFacts& pmu,
                                                          const std::set<SensorId>& others) const {
  Choice choice = find(pmu, others);
  if (choice.known != nullptr || !pmu.by_config2) return choice;
  Choice earlier = find({*pmu.by_config2, pmu.device, pmu.data_rate}, others);
  return earlier.known != nullptr || earlier.retired ? earlier : choice;
}

const Sensor* SensorChooser::sensor_of(const PmuFacts& pmu) const {
  const Choice choice = find_by_either_frame(pmu, {});
  return choice.foreign ? nullptr : choice.known;
}

std::set<SensorId> SensorChooser::all_sensors_of(const PmuFacts& pmu) const {
  std::set<SensorId> all;
  if (const Sensor* present = sensor_of(pmu)) all.insert(present->id);
  const Installation& site = pmu.spec.installation;
  for (const auto* sensors : {&by_station_, &retired_by_station_}) {
    for (auto [each, end] = sensors->equal_range({site.station, site.device}); each != end;
         ++each) {
      const Sensor& sensor = *each->second;
      if (match(pmu, sensor) >= Match::shared && continues(pmu.spec, sensor)) all.insert(sensor.id);
    }
  }
  if (pmu.by_config2) all.merge(all_sensors_of({*pmu.by_config2, pmu.device, pmu.data_rate}));
  return all;
}

SensorChooser::Choice SensorChooser::choose(const PmuFacts& pmu, bool regular, bool current,
                                            const std::set<SensorId>& others) {
  Choice choice = find_by_either_frame(pmu, others);
  if (choice.retired) return choice;
  if (tag_in(choice.spec.tags, gateway_tag).empty())
    choice.spec.tags.push_back({std::string(gateway_tag), gateway_});
  note_sharers(choice);
  note_turn(pmu, current, choice);
  if (choice.known != nullptr) {
    keep_judgements(choice.spec.tags, *choice.known);
  } else if (!pmu.config_tag.empty() && tag_in(choice.spec.tags, config_tag).empty()) {
    choice.spec.tags.push_back({std::string(config_tag), pmu.config_tag});
  }
  note_kin(pmu, choice);
  if (const std::string rival = rival_of(pmu, choice, current); !rival.empty()) {
    choice.refusal = fmt::format(
        "its PMU '{}' has the name, id and channels of one at {}, and is not recorded: {}",
        choice.spec.name, rival,
        rival == pmu.device ? "change one's IDCODE" : "give one of the devices a name");
    return choice;
  }
  // This decides how its frames are keyed, so it never changes: both of a pair must agree.
  const auto planned = planned_.find(choice.spec.name);
  choice.spec.timing.rising =
      choice.known != nullptr
          ? choice.known->timing.rising && pmu.data_rate != 0
          : regular && (planned == planned_.end() || planned->second.timing.rising);
  planned_[choice.spec.name] = choice.spec;
  reserve(choice.spec.name, pmu.device, current);
  return choice;
}

// None unless its entry gives it a name. A stream may as well be heard first by another entry.
std::vector<std::string> SensorChooser::names_for(const PmuFacts& pmu) const {
  std::vector<std::string> names;
  if (const auto device = devices_.find(pmu.device); device != devices_.end())
    names.push_back(device->second->name);
  const auto tap = std::ranges::find(taps_, pmu.device, &TapSettings::label);
  for (const TapSettings& each : taps_) {
    if (tap != taps_.end() && !tap->name.empty() && each.protocol == tap->protocol)
      names.push_back(each.name);
  }
  std::erase(names, "");
  return names;
}

// Its sensors are STATION, STATION~2 and so on, since one sensor's channels never change.
SensorChooser::Choice SensorChooser::find(const PmuFacts& pmu,
                                          const std::set<SensorId>& others) const {
  Choice choice{pmu.spec};
  Match best = Match::nothing;
  const auto match_of = [&](const Sensor& sensor) {
    return others.contains(sensor.id) ? Match::nothing : match(pmu, sensor);
  };
  const auto has_its_station = [&](const Sensor* sensor) {
    return sensor != nullptr && sensor->installation.station == pmu.spec.installation.station;
  };
  const auto consider = [&](const Sensor& sensor, Match least) {
    const Match found = match_of(sensor);
    // The PMUs of one concentrator may differ in nothing else.
    const bool is_better =
        std::pair(found, has_its_station(&sensor)) > std::pair(best, has_its_station(choice.known));
    if (found < least || !is_better || !continues(pmu.spec, sensor)) return;
    best = found;
    choice.known = &sensor;
  };
  std::optional<Turn> same_retired;  // The latest that it would have continued.
  bool all_retired = false;  // Only then is a PMU that has changed not meant to be recorded.
  const auto was_its_sensor = [&](const Sensor& sensor) {
    return has_same_id(pmu.spec, sensor.tags) && match_of(sensor) >= Match::shared;
  };
  for (std::size_t number = 1;; ++number) {
    choice.spec.name = c37::numbered_name(pmu.spec.name, number);
    const Sensor* sensor = dataset_.find(choice.spec.name);
    const auto planned = planned_.find(choice.spec.name);
    if (sensor == nullptr) {
      if (planned == planned_.end()) break;
      const SensorSpec& other = planned->second;
      if (!continues(pmu.spec, other.channels, other.tags, other.timing)) continue;
      if (is_of_bus(pmu.device) && origin_of(other.tags) != origin_of(pmu.spec.tags)) continue;
      same_retired.reset();
      all_retired = false;
      break;
    }
    if (match_of(*sensor) == Match::nothing) continue;
    if (!sensor->retired) consider(*sensor, Match::unknown_gateway);
    // Another substation may have the same private addresses.
    if (match_of(*sensor) != Match::address && continues(pmu.spec, *sensor))
      same_retired = std::max(same_retired, std::optional(turn_of(*sensor)));
    all_retired = all_retired || (sensor->retired && was_its_sensor(*sensor));
  }
  // A sensor keeps its PMU under whatever name it has been given since, unless the settings give a
  // name that it has never had.
  const std::vector<std::string> names = names_for(pmu);
  const Installation& site = pmu.spec.installation;
  const auto keeps_it = [&](const Sensor& sensor) {
    const bool is_its_own = is_own(sensor) && device_of(sensor) == pmu.device;
    const auto is_its_name = [&](const std::string& name) { return was_named_after(sensor, name); };
    return names.empty() ||
           ((is_its_own || is_of_bus(pmu.device)) && std::ranges::any_of(names, is_its_name));
  };
  std::optional<SensorId> retired_here;
  for (auto [each, end] = retired_by_station_.equal_range({site.station, site.device}); each != end;
       ++each) {
    const Sensor& sensor = *each->second;
    if (!was_its_sensor(sensor) || !continues(pmu.spec, sensor) || !keeps_it(sensor)) continue;
    same_retired = std::max(same_retired, std::optional(turn_of(sensor)));
    retired_here = std::max(retired_here, std::optional(sensor.id));
  }
  std::vector<const Sensor*> moved;
  for (auto [each, end] = by_station_.equal_range({site.station, site.device}); each != end;
       ++each) {
    const Sensor& sensor = *each->second;
    if (was_its_sensor(sensor) && !continues(pmu.spec, sensor)) {
      all_retired = false;
      // It has gone back to its former settings, unless that sensor is of another PMU beside it.
      if (same_retired && (has_just_ended(sensor) ||
                           (turn_of(sensor) > *same_retired && !is_heard_at(pmu.device, sensor))))
        same_retired.reset();
    }
    if (keeps_it(sensor) || match_of(sensor) == Match::operators_word)
      consider(sensor, Match::address);
    // Its device is no longer at that address, so it may have moved to this one.
    const auto is_its_name = [&](const std::string& name) { return was_named_after(sensor, name); };
    if (!device_of(sensor).empty() ||
        !(is_its_name(pmu.spec.name) || std::ranges::any_of(names, is_its_name)) ||
        match_of(sensor) != Match::gateway)
      continue;
    if (has_same_id(pmu.spec, sensor.tags)) moved.push_back(&sensor);
  }
  // Nothing shows which of two twins has moved here, unless only one was still being recorded.
  std::vector<const Sensor*> alike = moved;
  std::erase_if(alike, [&](const Sensor* each) { return !continues(pmu.spec, *each); });
  if (!alike.empty() && best <= Match::gateway) {
    // One that was kept apart from these in a later sensor stays retired with that.
    const auto was_left = [&](const Sensor* each) {
      return each->id < retired_here && !recorded_.contains(each->id);
    };
    if (std::ranges::all_of(alike, was_left)) {
      alike.clear();
    } else {
      same_retired.reset();
    }
    if (alike.size() > 1)
      std::erase_if(alike, [&](const Sensor* each) { return !recorded_.contains(each->id); });
    choice.known = alike.size() == 1 ? alike.front() : nullptr;
    best = choice.known != nullptr ? Match::gateway : Match::nothing;
  }
  if (choice.known == nullptr) choice.moved = std::move(moved);
  if (choice.known != nullptr) choice.spec.name = choice.known->name;
  choice.retired = choice.known == nullptr && (same_retired.has_value() || all_retired);
  choice.taken_over = choice.known != nullptr && !is_own(*choice.known) &&
                      !tag_in(choice.known->tags, gateway_tag).empty();
  choice.foreign = best == Match::address || best == Match::unknown_gateway;
  if (choice.known != nullptr && (best == Match::shared || has_former_name(*choice.known)))
    choice.former_name = tag_in(choice.known->tags, gateway_tag);
  return choice;
}

// The device that the sensor was last heard from keeps it, whichever answers first this time.
std::string SensorChooser::rival_of(const PmuFacts& pmu, const Choice& choice, bool current) const {
  if (const auto holder = holders_.find(choice.spec.name); holder != holders_.end()) {
    const auto& [device, is_current] = holder->second;
    const bool was_dropped =
        !is_current && choice.known != nullptr && was_dropped_by_its_device(*choice.known);
    const bool has_moved =
        (current || is_of_bus(device)) && (!devices_.contains(device) || was_dropped);
    const bool shares = (device == pmu.device || has_moved) && !(current && is_current);
    return shares ? "" : device;
  }
  const auto rival = devices_.find(choice.known != nullptr ? device_of(*choice.known) : "");
  if (rival == devices_.end() || rival->first == pmu.device ||
      was_dropped_by_its_device(*choice.known))
    return "";
  // Unless that device has been given another name since.
  return choice.spec.name.starts_with(rival->second->name) ? rival->first : "";
}

}  // namespace freezeframe::devices
