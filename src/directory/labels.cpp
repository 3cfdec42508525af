#include "directory/labels.h"

#include <algorithm>
#include <boost/range/adaptor/map.hpp>
#include <unordered_map>
#include <unordered_set>

#include "base/check.h"
#include "base/fail.h"
#include "directory/dataset_index.h"
#include "wire/name_mark.h"

namespace freezeframe::directory {
namespace {

// Every config of the dataset's groups has them. A script that has missed more waits.
constexpr std::size_t passed_names_max = 64;

Labels labels_in(const SensorFacts& facts) {
  return {facts.name,         facts.tags,    facts.timing.rate,
          facts.installation, facts.retired, facts.pictured_until};
}

using HeldUntil = std::unordered_map<std::string_view, Instant>;

// Two groups fix their changes apart, and yet no name may pass to one sensor before it has left
// another.
Result<> find_last_held(const Dataset& dataset, HeldUntil& names, std::optional<SensorId> taker) {
  for (const std::size_t place : changes_of_bearers(dataset, boost::adaptors::keys(names))) {
    const LabelChange& change = dataset.label_changes[place];
    const std::string& name = change.before.name;
    const auto until = names.find(name);
    if (until == names.end() || change.sensor == taker) continue;
    if (!change.after) {
      return fail(
          ErrorCode::unavailable,
          "sensor {} gives up the name '{}' only once group {} has heard of it; see `status`",
          raw(change.sensor), name, raw(dataset.find(change.sensor)->home()));
    }
    until->second = std::max(until->second, *change.after);
  }
  return {};
}

Result<Instant> last_held(const Dataset& dataset, const std::string& name, SensorId taker) {
  HeldUntil names{{name, beginning_of_time}};
  TRY(find_last_held(dataset, names, taker));
  return names.at(name);
}

bool is_known(const Dataset& dataset, const LabelChange& change, const LabelsKnown& known) {
  return change.version <= known.version && dataset.find(change.sensor)->home() == known.group;
}

void announce_to(GroupId group, DatasetHead& head) {
  head.labels_versions.resize(head.groups.size());
  head.labels_versions[std::ranges::find(head.groups, group) - head.groups.begin()] =
      head.settings_version;
}

// A script that is cut off from the directory can learn only from the group that it writes that its
// names are old. That is any of these, since a move may be yet to come.
void announce_to_groups_of(const Sensor& sensor, DatasetHead& head) {
  for (const GroupId group : sensor.former_groups) announce_to(group, head);
  announce_to(sensor.group, head);
}

struct FormerHolder {
  const Sensor* sensor = nullptr;
  std::uint64_t name_mark = 0;
};

// The sensors that once had a name which these edits give to another. A script may still be writing
// each by that name.
std::vector<FormerHolder> former_holders(const Catalog& catalog, const Edits& edits) {
  const Dataset* dataset = edits.empty() ? nullptr : catalog.find(dataset_in(edits.front()));
  if (dataset == nullptr || dataset->archive || dataset->label_changes.empty()) return {};
  std::unordered_map<std::string_view, std::optional<SensorId>> takers;
  for (const Edit& edit : edits) {
    const auto* put = std::get_if<PutSensor>(&edit);
    if (put != nullptr && put->facts.name != dataset->find(put->id)->name)
      takers.emplace(put->facts.name, put->id);
    if (const auto* added = std::get_if<AddSensors>(&edit)) {
      for (const SensorFacts& facts : added->sensors) {
        if (facts.named_after) takers.emplace(facts.name, std::nullopt);
      }
    }
  }
  std::vector<FormerHolder> holders;
  for (const std::size_t place : changes_of_bearers(*dataset, boost::adaptors::keys(takers))) {
    const LabelChange& change = dataset->label_changes[place];
    const auto taker = takers.find(change.before.name);
    if (taker != takers.end() && taker->second != change.sensor)
      holders.push_back({dataset->find(change.sensor), mark_of_name(change.before.name)});
  }
  return holders;
}

void unlist_as_passed(SensorId sensor, std::uint64_t name_mark, DatasetHead& head) {
  std::erase_if(head.name_changes.passed, [&](const NameChanges::Passed& each) {
    return each.former == sensor && each.name_mark == name_mark;
  });
}

void list_as_passed(const FormerHolder& holder, DatasetHead& head) {
  std::vector<NameChanges::Passed>& passed = head.name_changes.passed;
  unlist_as_passed(holder.sensor->id, holder.name_mark, head);
  passed.push_back({holder.sensor->id, holder.name_mark, head.settings_version});
  if (passed.size() <= passed_names_max) return;
  head.name_changes.unlisted_version = passed.front().version;
  passed.erase(passed.begin());
}

Sensor once_moved(Sensor sensor, GroupId group) {
  sensor.former_groups.push_back(std::exchange(sensor.group, group));
  return sensor;
}

// Of the classes that the sensor is in, or ever was.
std::set<GroupId> anchors_of(const Dataset& dataset, const Sensor& sensor) {
  std::set<GroupId> anchors;
  for (const GroupId anchor : class_anchors(dataset)) {
    const std::string name(dataset.class_of(anchor));
    if (dataset.was_in({&name, 1}, sensor)) anchors.insert(anchor);
  }
  return anchors;
}

bool began_in_a_removed_group(const Dataset& dataset, const Sensor& sensor) {
  return dataset.idle_groups.contains(sensor.home()) &&
         dataset.class_of(sensor.home()) == default_class;
}

// A read that leaves out the sensor's home group asks one of these.
std::set<GroupId> stand_ins_for(const Dataset& dataset, const Sensor& sensor) {
  std::set<GroupId> groups = anchors_of(dataset, sensor);
  if (!began_in_a_removed_group(dataset, sensor)) return groups;
  groups.insert(sensor.former_groups.begin(), sensor.former_groups.end());
  groups.insert(sensor.group);
  groups.erase(sensor.home());
  return groups;
}

// The step in which the group took that version. Release 0.8.0 notes none, and then a config that
// is later only has a later bound.
LabelsStep step_with(std::uint64_t version, const Config& config) {
  const auto step =
      std::ranges::lower_bound(config.labels_steps, version, {}, &LabelsStep::version);
  if (step != config.labels_steps.end()) return *step;
  return {config.settings.labels_version, config.bound, config.bound, end_of_time};
}

// The latest instant that any of those may have answered without telling of the change. Empty until
// they have all heard of it.
std::optional<Instant> bound_of_stand_ins(const Dataset& dataset, const LabelChange& change,
                                          const std::map<GroupId, const Config*>& stand_ins) {
  Instant bound = beginning_of_time;
  for (const GroupId group : stand_ins_for(dataset, *dataset.find(change.sensor))) {
    const auto shown = stand_ins.find(group);
    if (shown == stand_ins.end() || shown->second->settings.labels_version <
                                        std::min(change.version, dataset.labels_version(group)))
      return std::nullopt;
    bound = std::max(bound, step_with(change.version, *shown->second).bound);
  }
  return bound;
}

}  // namespace

std::set<GroupId> groups_tied_by(const Catalog& catalog, const Edits& edits) {
  std::set<GroupId> tied;
  for (const FormerHolder& holder : former_holders(catalog, edits))
    tied.insert(holder.sensor->group);
  std::optional<std::set<SensorId>> unfixed;
  for (const Edit& edit : edits) {
    const auto* put = std::get_if<PutSensor>(&edit);
    const Dataset* dataset = put != nullptr ? catalog.find(put->dataset) : nullptr;
    if (dataset == nullptr || dataset->classes.empty()) continue;
    if (!unfixed) {
      unfixed.emplace();
      for (const std::size_t place : dataset->unfixed_changes)
        unfixed->insert(dataset->label_changes[place].sensor);
    }
    if (!put->timing && !unfixed->contains(put->id)) continue;
    const Sensor sensor = once_moved(*dataset->find(put->id), put->facts.group);
    std::set<GroupId> anchors = anchors_of(*dataset, sensor);
    if (anchors.size() < 2) continue;
    tied.merge(anchors);
    tied.insert(sensor.home());
  }
  return tied;
}

std::vector<GroupId> class_anchors(const Dataset& dataset) {
  std::vector<GroupId> anchors;
  if (dataset.classes.empty()) return anchors;
  std::set<std::string_view> seen;
  for (const GroupId group : dataset.groups) {
    if (seen.insert(dataset.class_of(group)).second) anchors.push_back(group);
  }
  return anchors;
}

std::vector<GroupId> possible_stand_ins(const Dataset& dataset) {
  return dataset.idle_groups.empty() ? class_anchors(dataset) : dataset.groups;
}

Edits let_rest(const Dataset& dataset, Group group) {
  if (!group.removed || group.rests_with || group.sensor_class != default_class ||
      !dataset.unfixed_changes.empty())
    return {};
  const auto served = dataset.in_service.find(group.id);
  if (served != dataset.in_service.end() && served->second > 0) return {};
  std::uint64_t began = 0;
  for (const Sensor& sensor : dataset.sensors) {
    if (sensor.group == group.id) return {};
    began += sensor.home() == group.id ? 1 : 0;
  }
  RARE_PATH("directory: a removed group may rest");
  group.rests_with = began;
  // So that a reader which is running fetches this catalogue.
  DatasetHead head = dataset;
  head.omissions_version = ++head.settings_version;
  announce_to(group.id, head);
  return {PutGroup{std::move(group)}, PutDataset{std::move(head)}};
}

Result<> announce_labels(const Catalog& catalog, Edits& edits, Instant now, bool dates_classes) {
  std::optional<DatasetHead> head;
  for (Edit& edit : edits) {
    auto* put = std::get_if<PutSensor>(&edit);
    if (put == nullptr) continue;
    const Dataset& dataset = *catalog.find(put->dataset);
    const Sensor& sensor = *dataset.find(put->id);
    const bool relabelled = labels_in(facts_of(sensor)) != labels_in(put->facts);
    const bool changes_class = dataset.class_of(sensor.group) != dataset.class_of(put->facts.group);
    if (!relabelled && !changes_class) continue;
    if (!head) ++head.emplace(dataset).settings_version;
    // A reader that selects by its catalogue must know that the sensor is now in this class.
    if (changes_class) announce_to(put->facts.group, *head);
    const bool is_dated = changes_class && dates_classes;
    if (!relabelled && !is_dated) continue;
    announce_to(sensor.home(), *head);
    if (sensor.name != put->facts.name || sensor.retired != put->facts.retired)
      announce_to_groups_of(sensor, *head);
    // A script that never heard that the name was away is right again.
    if (sensor.name != put->facts.name)
      unlist_as_passed(sensor.id, mark_of_name(put->facts.name), *head);
    // Any other class may be down, with a version that the directory has lost.
    for (const GroupId group :
         stand_ins_for(dataset, is_dated ? once_moved(sensor, put->facts.group) : sensor))
      announce_to(group, *head);
    if (put->facts.retired && !sensor.retired)
      head->name_changes.retired_version = head->settings_version;
    // Even a read that selects no sensors must hear of these.
    if (sensor.pictured_until != put->facts.pictured_until || is_dated) {
      head->omissions_version = head->settings_version;
    }
    // Nothing of an open archive has been read, so there a change applies from the start.
    if (dataset.archive && dataset.state == Dataset::State::open) continue;
    put->timing = {.version = head->settings_version, .asked_at = now, .changes_class = is_dated};
    if (sensor.name != put->facts.name) {
      put->timing->not_before = TRY(last_held(dataset, put->facts.name, sensor.id));
    }
  }
  for (const FormerHolder& holder : former_holders(catalog, edits)) {
    if (!head) ++head.emplace(*catalog.find(dataset_in(edits.front()))).settings_version;
    announce_to_groups_of(*holder.sensor, *head);
    list_as_passed(holder, *head);
  }
  if (head) edits.emplace_back(PutDataset{std::move(*head)});
  return {};
}

bool awaits_a_name(const Catalog& catalog, const Change& change) {
  const auto* asked = std::get_if<RegisterSensors>(&change);
  const Dataset* dataset = asked != nullptr ? catalog.find(asked->dataset) : nullptr;
  if (dataset == nullptr || dataset->unfixed_changes.empty()) return false;
  HeldUntil names;
  for (const SensorSpec& spec : asked->sensors) {
    if (dataset->find(spec.name) == nullptr) names.emplace(spec.name, beginning_of_time);
  }
  return !names.empty() && !find_last_held(*dataset, names, std::nullopt);
}

Result<> check_names_stand(const Dataset& dataset, const RegisterSensors& change) {
  if (!change.names_version || *change.names_version >= dataset.settings_version) return {};
  std::unordered_set<std::string_view> names;
  for (const SensorSpec& spec : change.sensors) names.insert(spec.name);
  for (const std::size_t place : changes_of_bearers(dataset, names)) {
    const LabelChange& each = dataset.label_changes[place];
    if (each.version <= *change.names_version) continue;
    const std::string& was = each.before.name;
    const std::string& is = dataset.find(each.sensor)->name;
    if (was != is && (names.contains(was) || names.contains(is)))
      return fail(ErrorCode::unavailable, "sensor '{}' has just been renamed to '{}'", was, is);
  }
  return {};
}

Result<> date_reused_names(const Dataset& dataset, Edits& edits) {
  std::vector<SensorFacts*> fresh;
  HeldUntil names;
  for (Edit& edit : edits) {
    auto* added = std::get_if<AddSensors>(&edit);
    if (added == nullptr) continue;
    for (SensorFacts& facts : added->sensors) {
      fresh.push_back(&facts);
      names.emplace(facts.name, beginning_of_time);
    }
  }
  TRY(find_last_held(dataset, names, std::nullopt));
  for (SensorFacts* facts : fresh) {
    const Instant until = names.at(facts->name);
    if (until > beginning_of_time) facts->named_after = until;
  }
  return {};
}

std::string name_until_reused(const std::string& name, SensorId sensor) {
  return fmt::format("{}~id{}", name, raw(sensor));
}

void note_reused_name(Dataset& dataset, SensorId sensor, Instant after) {
  Labels before = labels_in(facts_of(*dataset.find(sensor)));
  before.name = name_until_reused(before.name, sensor);
  add_change(dataset, {sensor, std::move(before), 0, after, after, after});
}

std::optional<Edit> fix_labels(const Dataset& dataset, GroupId group, const ReplicaStatus& replica,
                               const std::map<GroupId, const Config*>& stand_ins) {
  // Its bound may be from before an outage, and the next client will give it the time.
  if (replica.awaits_time && !replica.clocks_in_doubt) return std::nullopt;
  LabelsKnown known{group, replica.config->settings.labels_version};
  const auto waits = [&](std::size_t place) {
    return is_known(dataset, dataset.label_changes[place], known);
  };
  const auto oldest = std::ranges::find_if(dataset.unfixed_changes, waits);
  if (oldest == dataset.unfixed_changes.end()) return std::nullopt;
  const std::uint64_t version = dataset.label_changes[*oldest].version;
  const LabelsStep step = step_with(version, *replica.config);
  // Each version may have reached the other groups in a step of its own.
  const bool is_alone = dataset.classes.empty() && !dataset.idle_groups.contains(group);
  known = {group, is_alone ? step.version : version, step.bound,
           replica.awaits_time ? step.bound : std::min(step.clock, replica.clock)};
  for (const std::size_t place : dataset.unfixed_changes) {
    if (!waits(place)) continue;
    const std::optional<Instant> of_others =
        bound_of_stand_ins(dataset, dataset.label_changes[place], stand_ins);
    if (!of_others) return std::nullopt;
    known.bound = std::max(known.bound, *of_others);
  }
  return PutDataset{dataset, known};
}

void note_change(Dataset& dataset, SensorId sensor, const LabelTiming& timing) {
  LabelChange change{sensor, labels_in(facts_of(*dataset.find(sensor))), timing.version,
                     timing.asked_at, timing.not_before};
  if (timing.changes_class) change.former_class = dataset.class_of(dataset.find(sensor)->group);
  if (dataset.archive) change.after = end_of_time;
  add_change(dataset, std::move(change));
}

void note_lost_change_of_class(Dataset& dataset, SensorId sensor, Instant after) {
  const Sensor& moved = *dataset.find(sensor);
  add_change(dataset, {sensor, labels_in(facts_of(moved)), 0, after, after, after,
                       std::string(dataset.class_of(moved.group))});
}

// The bound may lie well before the request. The change does not reach back so far, unless the
// replica's clock says that the directory's is ahead.
void note_fixed(Dataset& dataset, const LabelsKnown& known) {
  std::erase_if(dataset.unfixed_changes, [&](std::size_t place) {
    if (!is_known(dataset, dataset.label_changes[place], known)) return false;
    LabelChange& change = dataset.label_changes.edit(place);
    change.after =
        std::max({known.bound, change.not_before, std::min(change.asked_at, known.clock)});
    dataset.labels_changed = std::max(dataset.labels_changed, *change.after);
    return true;
  });
}

}  // namespace freezeframe::directory
