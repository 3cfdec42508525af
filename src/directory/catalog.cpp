#include "freezeframe/catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <utility>

#include "base/fail.h"
#include "base/glob.h"

namespace freezeframe {
namespace {

bool has_tags(const Sensor& sensor, const std::vector<Tag>& tags) {
  return std::all_of(tags.begin(), tags.end(), [&](const Tag& tag) {
    return std::find(sensor.tags.begin(), sensor.tags.end(), tag) != sensor.tags.end();
  });
}

}  // namespace

AngleUnit Channel::angle_unit() const {
  const auto is_any_of = [this](std::initializer_list<std::string_view> names) {
    return std::ranges::any_of(names, [this](auto each) { return boost::iequals(unit, each); });
  };
  if (is_bytes(field.type) || field.type == ChannelType::boolean || is_scaled())
    return AngleUnit::none;
  if (is_any_of({"rad", "rad.", "rads", "radian", "radians", "in rad", "in radians"}))
    return AngleUnit::radians;
  if (is_any_of({"deg",    "degs", "degree", "degrees", "°",      "º",      "˚",          "∘",
                 "⁰",      "deg.", "degr",   "degr.",   "dg",     "in deg", "in degrees", "el. deg",
                 "el.deg", "°el",  "degré",  "degrés",  "grados", "graus",  "gradi"}))
    return AngleUnit::degrees;
  return AngleUnit::none;
}

Channel Channel::in_units() const {
  Channel shown = *this;
  if (is_scaled()) shown.field = field_of(ChannelType::float64);
  shown.scaling = {};
  return shown;
}

bool Channel::agrees_with(const Channel& other) const {
  const auto agree = []<class Fact>(const Fact& one, const Fact& another) {
    return one == another || one == Fact{} || another == Fact{};
  };
  return name == other.name && field == other.field && scaling == other.scaling &&
         agree(unit, other.unit) && agree(transformer, other.transformer) &&
         agree(phase, other.phase) && agree(circuit, other.circuit) && agree(bit, other.bit);
}

Layout layout_of(const std::vector<Channel>& channels) {
  Layout layout;
  layout.reserve(channels.size());
  for (const Channel& channel : channels) layout.push_back(channel.field);
  return layout;
}

std::uint64_t Timing::load() const {
  return rate > 1 ? static_cast<std::uint64_t>(std::llround(rate)) : 1;
}

const Sensor* NameIndex::find(const SharedVector<Sensor>& sensors, const std::string& name) const {
  const Sensor* found = nullptr;
  index_.for_each(SharedIndex::hash_of(name), [&](std::uint32_t id) {
    const Sensor& sensor = sensors[id];
    if (sensor.name == name && (found == nullptr || sensor.id < found->id)) found = &sensor;
  });
  return found;
}

void NameIndex::add(std::string_view name, SensorId id) {
  index_.add(SharedIndex::hash_of(name), raw(id));
}

void NameIndex::add_bearers(std::string_view name, std::vector<SensorId>& bearers) const {
  index_.for_each(SharedIndex::hash_of(name),
                  [&](std::uint32_t id) { bearers.push_back(SensorId{id}); });
}

std::uint64_t DatasetHead::labels_version(GroupId group) const {
  const auto place = static_cast<std::size_t>(std::ranges::find(groups, group) - groups.begin());
  return place < labels_versions.size() ? labels_versions[place] : 0;
}

std::vector<LostSpan> DatasetHead::lost_spans() const {
  std::vector<LostSpan> spans = lost;
  spans.insert(spans.end(), given_up.begin(), given_up.end());
  std::ranges::stable_sort(spans, {}, &LostSpan::after);
  return spans;
}

std::vector<LatenessClass> DatasetHead::all_classes() const {
  std::vector<LatenessClass> all{{std::string(default_class), lateness}};
  all.insert(all.end(), classes.begin(), classes.end());
  return all;
}

Result<Duration> DatasetHead::lateness_of_class(std::string_view sensor_class) const {
  if (sensor_class == default_class) return lateness;
  const auto found = std::ranges::find(classes, sensor_class, &LatenessClass::name);
  if (found != classes.end()) return found->lateness;
  std::string known(default_class);
  for (const LatenessClass& each : classes) known += ", " + each.name;
  return fail(ErrorCode::not_found, "there is no class '{}'; dataset '{}' has: {}", sensor_class,
              name, known);
}

Duration DatasetHead::longest_lateness(std::span<const std::string> among) const {
  Duration longest{};
  for (const LatenessClass& each : all_classes()) {
    if (among.empty() || std::ranges::count(among, each.name) > 0)
      longest = std::max(longest, each.lateness);
  }
  return longest;
}

std::string_view Dataset::class_of(GroupId group) const {
  const auto found = group_classes.find(group);
  return found == group_classes.end() ? default_class : found->second;
}

Duration Dataset::lateness_of(GroupId group) const {
  return classes.empty() ? lateness : lateness_of_class(class_of(group)).value_or(lateness);
}

std::vector<GroupId> Dataset::groups_in(std::string_view sensor_class) const {
  std::vector<GroupId> found = groups;
  std::erase_if(found, [&](GroupId group) { return class_of(group) != sensor_class; });
  return found;
}

bool Dataset::is_in(std::span<const std::string> among, GroupId group) const {
  return among.empty() || std::ranges::count(among, class_of(group)) > 0;
}

bool Dataset::was_in(std::span<const std::string> among, const Sensor& sensor) const {
  const auto is_among = [&](GroupId group) { return is_in(among, group); };
  return is_among(sensor.group) || std::ranges::any_of(sensor.former_groups, is_among);
}

const Sensor* Dataset::find(SensorId id) const { return sensors.find(raw(id)); }

const Sensor* Dataset::find(const std::string& sensor_name) const {
  return names.find(sensors, sensor_name);
}

Dataset Dataset::as_of(Instant at) const {
  Dataset past = *this;
  for (std::size_t place = label_changes.size(); place-- > 0;) {
    const LabelChange& change = label_changes[place];
    if (change.after.value_or(end_of_time) < at) continue;
    Sensor& sensor = past.sensors.edit(raw(change.sensor));
    sensor.tags = change.before.tags;
    sensor.timing.rate = change.before.rate;
    sensor.installation = change.before.installation;
    sensor.retired = change.before.retired;
    sensor.pictured_until = change.before.pictured_until;
    if (std::exchange(sensor.name, change.before.name) != change.before.name) {
      past.names.add(past.sensors, sensor.id);
    }
  }
  return past;
}

bool Dataset::knows_labels(std::uint64_t version, std::span<const SensorId> among) const {
  return settings_version >= version &&
         std::ranges::none_of(unfixed_changes, [&](std::size_t place) {
           const LabelChange& change = label_changes[place];
           return change.version <= version &&
                  (among.empty() || std::ranges::binary_search(among, change.sensor));
         });
}

bool Dataset::has_names(const SensorFilter& filter) const {
  const auto is_name = [this](const std::string& glob) { return find(glob) != nullptr; };
  return !filter.globs.empty() && std::ranges::all_of(filter.globs, is_name);
}

std::vector<SensorId> Dataset::select(const SensorFilter& filter) const {
  std::vector<SensorId> selected;
  std::vector<std::string_view> patterns;
  for (const std::string& glob : filter.globs) {
    if (const Sensor* sensor = find(glob)) {
      selected.push_back(sensor->id);
    } else {
      patterns.emplace_back(glob);
    }
  }
  const bool in_order = selected.empty();
  if (!has_names(filter)) {
    for (const Sensor& sensor : sensors) {
      const auto fits = [&](std::string_view glob) { return glob_matches(glob, sensor.name); };
      if (filter.globs.empty() || std::ranges::any_of(patterns, fits))
        selected.push_back(sensor.id);
    }
  }
  if (!in_order) std::ranges::sort(selected);
  selected.erase(std::unique(selected.begin(), selected.end()), selected.end());
  std::erase_if(selected, [&](SensorId id) { return !has_tags(sensors[raw(id)], filter.tags); });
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

std::string_view Catalog::host_of(NodeId node) const {
  const auto found = hosts.find(node);
  return found == hosts.end() ? std::string_view() : found->second;
}

Life Catalog::life_of(GroupId id) const {
  if (id == directory_group) return life;
  if (const auto dropped = dropped_lives.find(id); dropped != dropped_lives.end()) {
    return dropped->second;
  }
  const Group* group = find(id);
  const Dataset* dataset = group != nullptr ? find(group->dataset) : nullptr;
  return dataset != nullptr ? dataset->life : Life{};
}

Result<> Catalog::check_not_restoring() const {
  if (restoring == 0) return {};
  return fail(ErrorCode::unavailable,
              "a restore is under way, or was interrupted; run `freezeframe restore` to its end");
}

bool Catalog::is_restoring(const Group& group) const {
  const Dataset* dataset = find(group.dataset);
  return group.id != directory_group &&
         (restoring != 0 || (dataset != nullptr && dataset->restoring != 0));
}

Result<const Dataset*> Catalog::dataset(const std::string& name) const {
  TRY(check_not_restoring());
  if (const Dataset* found = find(name)) {
    if (found->restoring == 0) return found;
    return fail(ErrorCode::unavailable,
                "the restore of '{}' is under way, or was interrupted; run `freezeframe restore` "
                "to its end",
                name);
  }
  std::vector<std::string_view> names;
  names.reserve(datasets.size());
  for (const auto& [known, dataset] : datasets) names.push_back(known);
  return fail(ErrorCode::not_found, "there is no dataset '{}'; the cluster has: {}", name,
              fmt::join(names, ", "));
}

}  // namespace freezeframe
