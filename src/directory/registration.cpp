#include "directory/registration.h"

#include <algorithm>
#include <unordered_set>

#include "base/fail.h"
#include "directory/doubt_intervals.h"
#include "directory/labels.h"
#include "directory/names.h"
#include "directory/origins.h"
#include "directory/placement.h"
#include "wire/angle_setting.h"

namespace freezeframe::directory {
namespace {

constexpr double dataset_rate_max = 1e15;

constexpr std::uint64_t in_service_max = 4'000'000;

// Neighbours with the same channels share one edit, and then one Schema.
Result<> add_sensors(const std::string& dataset, const std::vector<const SensorSpec*>& specs,
                     const std::vector<GroupId>& groups, Edits& edits) {
  AddSensors* run = nullptr;
  for (std::size_t i = 0; i < specs.size(); ++i) {
    const SensorSpec& spec = *specs[i];
    if (run == nullptr || run->channels != spec.channels) {
      TRY(check_channels(spec.name, spec.channels));
      run = &std::get<AddSensors>(edits.emplace_back(AddSensors{dataset, spec.channels}));
    }
    run->sensors.push_back(
        {spec.name, spec.tags, spec.timing, groups[i], false, spec.installation, spec.recordings});
  }
  return {};
}

bool has_tag(const std::vector<Tag>& tags, std::string_view key) {
  return std::ranges::count(tags, key, &Tag::key) > 0;
}

// A group of its class for each.
Result<std::vector<GroupId>> place(const Catalog& catalog, const Dataset& dataset,
                                   const std::vector<const SensorSpec*>& specs,
                                   const RegisterSensors& change, Instant now) {
  std::map<std::string_view, std::vector<std::size_t>> by_class;
  for (std::size_t i = 0; i < specs.size(); ++i)
    by_class[specs[i]->sensor_class.empty() ? default_class : specs[i]->sensor_class].push_back(i);
  // Counting looks at every sensor, which a script that registers a million in parts must not pay.
  const bool is_of_a_gateway = !specs.empty() && has_tag(specs.front()->tags, "gateway");
  const GatewayCounts gateways = is_of_a_gateway ? count_gateways(dataset) : GatewayCounts();
  std::vector<GroupId> groups(specs.size());
  for (const auto& [sensor_class, places] : by_class) {
    TRY(check_takes_sensors(catalog, dataset, sensor_class));
    std::vector<std::uint64_t> loads;
    for (const std::size_t i : places) loads.push_back(specs[i]->timing.load());
    auto next = places.begin();
    for (const GroupId group :
         place_sensors(catalog, dataset, loads, change.dataset_rate, change.beside, sensor_class,
                       gateways, now, {change.earlier_load, change.later_load}))
      groups[*next++] = group;
  }
  return groups;
}

bool describe_a_device(const std::vector<Tag>& tags) {
  const auto has_address = [&](std::string_view scheme) {
    return std::ranges::any_of(tags, [&](const Tag& tag) { return tag.value.starts_with(scheme); });
  };
  return (has_tag(tags, "idcode") && (has_address("tcp://") || has_address("udp://"))) ||
         (has_tag(tags, "conf_rev") && (has_address("sv://") || has_address("goose://")));
}

// A gateway knows a device's sensor by its tags and rate, keys its frames by its timing, and
// declares all of them afresh at each start.
bool is_a_gateways(const Sensor& sensor) {
  return describe_a_device(sensor.tags) && has_tag(sensor.tags, "gateway");
}

bool says_nothing_new(const SensorSpec& spec, const Sensor& sensor) {
  const auto is_known = [&](const Tag& tag) { return std::ranges::count(sensor.tags, tag) > 0; };
  const Timing& given = spec.timing;
  return std::ranges::all_of(spec.tags, is_known) &&
         (given.rate == 0 || given.rate == sensor.timing.rate) &&
         (given.clock == ClockKind::trusted || given.clock == sensor.timing.clock) &&
         (!given.path_delay || given.path_delay == sensor.timing.path_delay);
}

// A gateway changes a tag by sending them all, with nothing else, as its catalogue has them.
// Another gateway may have taken the sensor to another device since, and would wait for it for
// ever.
bool is_of_a_former_gateway(const SensorSpec& spec, const Sensor& sensor) {
  const auto gateway = std::ranges::find(spec.tags, devices::gateway_tag, &Tag::key);
  return is_a_gateways(sensor) && describe_a_device(spec.tags) && spec.timing == Timing{} &&
         spec.installation == Installation{} && gateway != spec.tags.end() &&
         std::ranges::count(sensor.tags, *gateway) == 0 &&
         devices::origin_of(spec.tags) != devices::origin_of(sensor.tags);
}

// A gateway may learn only after a sensor was retired that its last values are in doubt.
bool only_judges_values(const SensorSpec& spec, const Sensor& sensor) {
  const auto other_tags = [](std::vector<Tag> tags) {
    std::erase_if(tags,
                  [](const Tag& tag) { return tag.key == doubt_tag || tag.key == config_tag; });
    return tags;
  };
  std::vector<Tag> tags = spec.tags;
  keep_doubts(tags, sensor.tags);
  return !spec.tags.empty() && !std::ranges::is_permutation(tags, sensor.tags) &&
         other_tags(tags) == other_tags(sensor.tags) && spec.timing == Timing{} &&
         spec.installation == Installation{} && spec.recordings.empty() &&
         spec.sensor_class.empty();
}

}  // namespace

Result<SensorFacts> facts_after_registering(const Sensor& sensor, const SensorSpec& spec) {
  if (sensor.retired && !only_judges_values(spec, sensor)) {
    return fail(ErrorCode::invalid,
                "sensor '{}' is retired; use `sensors --restore`, or rename it to free the name",
                sensor.name);
  }
  if (!std::ranges::equal(sensor.schema->channels, spec.channels, &Channel::agrees_with)) {
    return fail(ErrorCode::invalid,
                "sensor '{}' has the channels ({}), not ({}). Channels, their units and their "
                "ratios never change: use a new name, or rename the old sensor",
                sensor.name, describe_channels(sensor.schema->channels),
                describe_channels(spec.channels));
  }
  SensorFacts facts = facts_of(sensor);
  if (is_of_a_former_gateway(spec, sensor)) {
    keep_doubts(facts.tags, spec.tags);
  } else if (!is_a_gateways(sensor) || describe_a_device(spec.tags)) {
    if (!spec.tags.empty()) facts.tags = keeping_angle_tags(spec.tags, sensor.tags);
    keep_doubts(facts.tags, sensor.tags);
    if (spec.timing != Timing{}) facts.timing = spec.timing;
  } else if (!says_nothing_new(spec, sensor)) {
    return fail(ErrorCode::invalid,
                "sensor '{}' has its rate from its device, and its tags and clock from its "
                "gateway: set `tags` or `clock` in that gateway's file",
                sensor.name);
  }
  if (spec.installation != Installation{}) facts.installation = spec.installation;
  for (const RecordingFacts& recording : spec.recordings) {
    if (std::ranges::count(sensor.recordings, recording) == 0)
      facts.new_recordings.push_back(recording);
  }
  return facts;
}

bool changes_class(const Dataset& dataset, const Sensor& sensor, const SensorSpec& spec) {
  return !spec.sensor_class.empty() && spec.sensor_class != dataset.class_of(sensor.group);
}

Result<> check_class(const Dataset& dataset, const SensorSpec& spec) {
  if (spec.sensor_class.empty() || dataset.lateness_of_class(spec.sensor_class)) return {};
  return fail(ErrorCode::invalid,
              "there is no class '{0}' for sensor '{1}'; make it with `freezeframe dataset set {2} "
              "--class {0} --lateness D`",
              spec.sensor_class, spec.name, dataset.name);
}

std::string stand_in_name(std::uint64_t id) { return fmt::format("lost-{}", id); }

Result<> check_ids_are_new(const Dataset& dataset, const Edits& edits, std::uint64_t claimed) {
  std::uint64_t id = dataset.sensors.size();
  for (const Edit& edit : edits) {
    const auto* added = std::get_if<AddSensors>(&edit);
    if (added == nullptr) continue;
    for (const SensorFacts& facts : added->sensors) {
      if (id >= claimed || facts.name == stand_in_name(id++)) continue;
      return fail(
          ErrorCode::unsafe,
          "the directory has lost sensors of '{}', and a new one would show their records; {}",
          dataset.name,
          dataset.archive ? "import into a new archive"
                          : "run `freezeframe recover --trust-disks`");
    }
  }
  return {};
}

// A node of release 0.9.0 takes no id past the limit of those in service.
Result<> check_room_for_sensors(const Dataset& dataset, const Edits& edits, FeatureLevel level) {
  std::uint64_t fresh = 0;
  for (const Edit& edit : edits) {
    if (const auto* added = std::get_if<AddSensors>(&edit)) fresh += added->sensors.size();
  }
  if (fresh == 0) return {};
  std::uint64_t in_service = fresh;
  for (const auto& [group, count] : dataset.in_service) in_service += count;
  if (in_service > in_service_max) {
    return fail(ErrorCode::invalid,
                "dataset '{}' would pass the limit of {} sensors that are not retired",
                dataset.name, in_service_max);
  }
  const bool is_upgraded = level >= FeatureLevel::release_0_10;
  const std::uint64_t ids_max = is_upgraded ? sensors_max : in_service_max;
  if (dataset.sensors.size() + fresh <= ids_max) return {};
  return fail(ErrorCode::invalid,
              "dataset '{}' would pass the limit of {} sensors, retired or not{}", dataset.name,
              ids_max, is_upgraded ? "" : "; upgrade every node to raise it");
}

Result<Edits> decide_registration(const Catalog& catalog, const Dataset& dataset,
                                  const RegisterSensors& change, Instant now) {
  if (const bool sane = change.dataset_rate >= 0 && change.dataset_rate <= dataset_rate_max;
      !sane) {
    return fail(ErrorCode::invalid, "the dataset's rate cannot be {}", change.dataset_rate);
  }
  if (static_cast<double>(std::max(change.earlier_load, change.later_load)) > dataset_rate_max)
    return fail(ErrorCode::invalid, "the rates of these sensors add up to too much");
  TRY(check_names_stand(dataset, change));
  Edits edits;
  std::unordered_set<std::string_view> seen;
  std::vector<const SensorSpec*> fresh;
  std::vector<const SensorSpec*> moving;
  for (const SensorSpec& spec : change.sensors) {
    TRY(check_sensor(spec));
    TRY(check_class(dataset, spec));
    if (!seen.insert(spec.name).second) {
      return fail(ErrorCode::invalid, "sensor '{}' is listed twice", spec.name);
    }
    if (const Sensor* sensor = dataset.find(spec.name)) {
      if (change.known && raw(sensor->id) >= *change.known) continue;
      const SensorFacts facts = TRY(facts_after_registering(*sensor, spec));
      if (changes_class(dataset, *sensor, spec)) {
        moving.push_back(&spec);
      } else if (facts != facts_of(*sensor)) {
        edits.emplace_back(PutSensor{dataset.name, sensor->id, facts});
      }
    } else {
      fresh.push_back(&spec);
    }
  }
  const std::vector<GroupId> destinations = TRY(place(catalog, dataset, moving, change, now));
  for (std::size_t i = 0; i < moving.size(); ++i) {
    const Sensor& sensor = *dataset.find(moving[i]->name);
    SensorFacts facts = TRY(facts_after_registering(sensor, *moving[i]));
    facts.group = destinations[i];
    edits.emplace_back(PutSensor{dataset.name, sensor.id, std::move(facts)});
  }
  TRY(add_sensors(dataset.name, fresh, TRY(place(catalog, dataset, fresh, change, now)), edits));
  TRY(date_reused_names(dataset, edits));
  return edits;
}

}  // namespace freezeframe::directory
