#include "directory/decide.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "base/object_store.h"
#include "base/overloaded.h"
#include "base/version.h"
#include "directory/health.h"
#include "directory/hold_margins.h"
#include "directory/labels.h"
#include "directory/names.h"
#include "directory/placement.h"
#include "directory/registration.h"
#include "directory/settings_fit.h"
#include "directory/triggers.h"

namespace freezeframe::directory {
namespace {

// Each hold travels in every config of the dataset's groups.
constexpr std::size_t holds_max = 1000;
constexpr std::size_t groups_max = 10'000;
constexpr std::size_t classes_max = 16;
constexpr std::size_t lateness_needs_max = 10'000;
constexpr std::uint32_t ids_skipped_max = 100'000;  // So that no request can use up the ids.
constexpr Duration lateness_max = std::chrono::hours(1);

Result<const Dataset*> open_dataset(const Catalog& catalog, const std::string& name) {
  const Dataset* dataset = TRY(catalog.dataset(name));
  if (dataset->state == Dataset::State::forming) {
    return fail(ErrorCode::unavailable, "dataset '{}' is still being made; see `status`", name);
  }
  if (dataset->state != Dataset::State::open) {
    return fail(ErrorCode::unsafe, "archive '{}' is finished, so it can never change", name);
  }
  return dataset;
}

Result<const Dataset*> live_dataset(const Catalog& catalog, const std::string& name) {
  if (TRY(catalog.dataset(name))->archive) {
    return fail(ErrorCode::invalid, "'{}' is an archive, and this applies only to live datasets",
                name);
  }
  return open_dataset(catalog, name);
}

Result<const Sensor*> sensor_in(const Dataset& dataset, SensorId id) {
  if (const Sensor* sensor = dataset.find(id)) return sensor;
  return fail(ErrorCode::not_found, "dataset '{}' has no sensor {}", dataset.name, raw(id));
}

Result<> take_tier(const DatasetOptions& options, DatasetHead& head) {
  if (head.archive && (options.tier || options.local_retention))
    return fail(ErrorCode::usage, "only a live dataset can have a tier");
  std::string url = options.tier.value_or(head.tier);
  if (!url.empty()) url = TRY(StoreUrl::parse(url)).text();
  if (url != head.tier) {
    // O6. The client has also asked the replicas what they have.
    if (head.local_retention)
      return fail(ErrorCode::unsafe,
                  "the tier of '{}' cannot change while it has a local retention", head.name);
    head.tier = url;
    head.tier_sources.clear();
  }
  head.local_retention = options.local_retention.value_or(head.local_retention);
  if (!head.local_retention) return {};
  if (head.tier.empty())
    return fail(ErrorCode::usage, "a local retention needs a tier: give --tier URL");
  if (*head.local_retention < Duration::zero() ||
      *head.local_retention > end_of_time.time_since_epoch())
    return fail(ErrorCode::usage, "local retention must be from 0 to 146 years, or `forever`");
  return {};
}

Result<> take_lateness(const std::string& sensor_class, Duration lateness, DatasetHead& head) {
  TRY(head.lateness_of_class(sensor_class));
  if (lateness < Duration::zero() || lateness > lateness_max)
    return fail(ErrorCode::usage, "lateness must be from 0 to 1h");
  if (sensor_class == default_class) {
    head.lateness = lateness;
    head.lateness_pinned = true;
  } else {
    std::ranges::find(head.classes, sensor_class, &LatenessClass::name)->lateness = lateness;
  }
  return {};
}

Result<> take_rollup(const DatasetOptions& options, DatasetHead& head) {
  using namespace std::chrono_literals;
  if (head.archive && (options.rollup || options.rollup_retention))
    return fail(ErrorCode::usage, "an archive keeps all its records, so it has no rollups");
  head.rollup = options.rollup.value_or(head.rollup);
  if (!head.rollup) head.rollup_retention.reset();
  head.rollup_retention = options.rollup_retention.value_or(head.rollup_retention);
  if (head.rollup && (*head.rollup < 1ms || 24h % *head.rollup != 0ns))
    return fail(ErrorCode::usage,
                "a rollup must be 1ms or more, and divide a day, as 1s and 10m do");
  if (!head.rollup_retention) return {};
  if (!head.rollup)
    return fail(ErrorCode::usage, "a rollup retention needs rollups: give --rollup 1s");
  if (*head.rollup_retention <= 0ns || *head.rollup_retention > end_of_time.time_since_epoch())
    return fail(ErrorCode::usage,
                "rollup retention must be above 0 and under 146 years, or `forever`");
  return {};
}

Result<> take_read_classes(std::vector<std::string> names, DatasetHead& head) {
  if (head.archive) return fail(ErrorCode::usage, "an archive has no classes");
  for (const std::string& name : names) TRY(head.lateness_of_class(name));
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  head.read_classes = std::move(names);
  return {};
}

Result<> take_options(const DatasetOptions& options, DatasetHead& head) {
  if (head.archive && (options.lateness || options.max_skew || options.retention)) {
    return fail(ErrorCode::usage, "an archive has no lateness, skew or retention");
  }
  if (head.archive && options.majority_frontier) {
    return fail(ErrorCode::usage, "an archive has no frontier");
  }
  TRY(take_tier(options, head));
  TRY(take_rollup(options, head));
  head.trusts_disks = options.trusts_disks.value_or(head.trusts_disks);
  head.majority_frontier = options.majority_frontier.value_or(head.majority_frontier);
  if (options.lateness) TRY(take_lateness(options.sensor_class, *options.lateness, head));
  if (options.read_classes) TRY(take_read_classes(*options.read_classes, head));
  head.max_skew = options.max_skew.value_or(head.max_skew);
  head.retention = options.retention.value_or(head.retention);
  if (head.max_skew <= Duration::zero() || head.max_skew > lateness_max) {
    return fail(ErrorCode::usage, "the maximum skew must be above 0, and at most 1h");
  }
  if (head.retention &&
      (*head.retention <= Duration::zero() || *head.retention > end_of_time.time_since_epoch())) {
    return fail(ErrorCode::usage, "retention must be above 0 and under 146 years, or `forever`");
  }
  return {};
}

Result<> check_node(const Catalog& catalog, NodeId node) {
  if (catalog.drained.contains(node)) {
    return fail(ErrorCode::unsafe,
                "node {0} is drained, and takes no replica until `freezeframe drain --undo {0}`",
                raw(node));
  }
  if (catalog.racks.contains(node)) return {};
  return fail(ErrorCode::not_found, "the cluster has no node {}", raw(node));
}

// The `index`th new group of one change.
Result<Group> new_group(const Catalog& catalog, const std::string& dataset, const Nodes& roster,
                        std::uint32_t least_id, std::size_t index) {
  if (roster.size() != roster_size ||
      std::set(roster.begin(), roster.end()).size() != roster_size) {
    return fail(ErrorCode::invalid, "a group needs three different nodes");
  }
  for (const NodeId node : roster) TRY(check_node(catalog, node));
  const std::size_t count = catalog.groups.size() - catalog.groups.count(directory_group) + index;
  const std::size_t id = std::max(next_group_id(catalog), least_id) + index;
  if (count >= groups_max) {
    return fail(ErrorCode::invalid, "a cluster has at most {} groups", groups_max);
  }
  return Group{
      .id = static_cast<GroupId>(id), .dataset = dataset, .roster{roster.begin(), roster.end()}};
}

Result<Edits> edits_for(const Catalog& catalog, const PutNodes& change) {
  PutNodes news;
  std::set<NodeId> left = nodes_of(catalog);
  for (const PutNodes::Node& node : change.nodes) {
    if (!node.rack.empty()) TRY(check_text("a rack's name", node.rack));
    if (!node.host.empty()) TRY(check_text("a host's name", node.host));
    if (node.for_now && catalog.drained.contains(node.id) &&
        !catalog.drained_for_now.contains(node.id)) {
      continue;
    }
    if (node.drained == true && left.erase(node.id) != 0 && left.size() < roster_size) {
      return fail(ErrorCode::unsafe, "fewer than three nodes would be left; add nodes first");
    }
    if (is_news(catalog, node)) news.nodes.push_back(node);
  }
  return news.nodes.empty() ? Edits() : Edits{news};
}

Result<Edits> edits_for(const Catalog& /*catalog*/, const SetReplaceAfter& change) {
  if (change.after &&
      (*change.after < std::chrono::seconds(1) || *change.after > end_of_time.time_since_epoch())) {
    return fail(ErrorCode::usage, "the wait before a replacement must be at least 1s, or `never`");
  }
  return Edits{change};
}

Result<Edits> edits_for(const Catalog& catalog, const CreateDataset& change,
                        std::uint32_t least_id) {
  TRY(check_text("a dataset's name", change.name));
  if (catalog.find(change.name) != nullptr) {
    return fail(ErrorCode::invalid, "dataset '{}' exists already", change.name);
  }
  if (change.rosters.empty()) return fail(ErrorCode::usage, "a dataset needs at least one group");
  if (change.rosters.size() > catalog.racks.size()) {
    return fail(ErrorCode::usage, "this cluster can give a dataset from 1 to {} groups",
                catalog.racks.size());
  }
  DatasetHead head{.name = change.name, .archive = change.archive, .settings_version = 1};
  head.majority_frontier = !change.archive;
  TRY(take_options(change.options, head));
  Edits edits;
  for (const Nodes& roster : change.rosters) {
    Group group = TRY(new_group(catalog, change.name, roster, least_id, edits.size()));
    head.groups.push_back(group.id);
    edits.emplace_back(PutGroup{std::move(group)});
  }
  edits.emplace_back(PutDataset{std::move(head)});
  return edits;
}

Result<Edits> edits_for(const Catalog& catalog, const SetDataset& change) {
  DatasetHead head = *TRY(live_dataset(catalog, change.name));
  TRY(take_options(change.options, head));
  return with_new_settings(std::move(head));
}

Result<Edits> edits_for(const Catalog& catalog, const RaiseLateness& change) {
  const Dataset& dataset = *TRY(live_dataset(catalog, change.dataset));
  DatasetHead head = dataset;
  if (change.lateness <= head.lateness && (head.lateness_pinned || change.gateway.empty()))
    return Edits();
  if (head.lateness_pinned) {
    return fail(ErrorCode::unsafe,
                "an operator set the lateness of '{0}' to {1} ms, but {2} ms is needed; run "
                "`freezeframe dataset set {0} --lateness {2}ms`",
                head.name, in_milliseconds(head.lateness), in_milliseconds(change.lateness));
  }
  if (!change.gateway.empty()) TRY(check_text("a gateway's name", change.gateway));
  const auto& needs = dataset.lateness_needs;
  if (needs.size() >= lateness_needs_max && !change.gateway.empty() &&
      !needs.contains(change.gateway))
    return edits_for(catalog, RaiseLateness{change.dataset, change.lateness});
  Duration most = std::max(change.lateness, DatasetHead().lateness);
  for (const auto& [gateway, need] : needs) {
    if (gateway != change.gateway) most = std::max(most, need);
  }
  TRY(take_options({.lateness = most}, head));
  head.lateness_pinned = false;
  if (most != dataset.lateness) ++head.settings_version;
  return Edits{
      PutDataset{.head = std::move(head), .need = LatenessNeed{change.gateway, change.lateness}}};
}

Result<> check_imports_ended(const Dataset& dataset) {
  std::set<std::string_view> origins;
  for (const auto& [sensor, imports] : dataset.imports) {
    for (const ImportedRows& rows : imports) {
      if (!rows.saved) origins.insert(rows.origin);
    }
  }
  if (origins.empty()) return {};
  std::string names;
  std::size_t left = origins.size();
  for (auto origin = origins.begin(); left > 0 && names.size() < 500; ++origin, --left) {
    names += fmt::format("{}{}", names.empty() ? "" : ", ", *origin);
  }
  if (left > 0) names += fmt::format(" and {} more", left);
  return fail(ErrorCode::unsafe,
              "the archive '{}' stays open, because an import was interrupted or is still running, "
              "and may have saved only a part. Import again: {}",
              dataset.name, names);
}

Result<Edits> edits_for(const Catalog& catalog, const NoteImports& change) {
  const Dataset& dataset = *TRY(open_dataset(catalog, change.dataset));
  if (!dataset.archive) return fail(ErrorCode::unsafe, "'{}' is not an archive", dataset.name);
  for (const ImportedRows& rows : change.imports) TRY(sensor_in(dataset, rows.sensor));
  std::map<SensorId, std::set<ImportId>> all;
  for (const ImportedRows& rows : change.imports) all[rows.sensor].insert(id_of(rows));
  for (const auto& [sensor, count] : change.known) {
    const auto noted = dataset.imports.find(sensor);
    if (noted == dataset.imports.end()) continue;
    for (const ImportedRows& rows : noted->second) all[sensor].insert(id_of(rows));
    if (all[sensor].size() <= count) continue;
    return fail(ErrorCode::unsafe,
                "another import has meanwhile brought rows of '{}', which could be stored twice; "
                "run this one again",
                dataset.find(sensor)->name);
  }
  return Edits{NoteImports{change.dataset, change.imports}};
}

Result<Edits> edits_for(const Catalog& catalog, const FinishDataset& change) {
  DatasetHead head = *TRY(catalog.dataset(change.name));
  if (!head.archive) {
    return fail(ErrorCode::unsafe, "'{}' is live, and only an archive can be finished", head.name);
  }
  if (head.state > Dataset::State::open) return Edits();
  TRY(check_imports_ended(*TRY(open_dataset(catalog, change.name))));
  head.state = Dataset::State::finishing;
  return Edits{PutDataset{std::move(head)}};
}

Result<Edits> edits_for(const Catalog& catalog, const DropDataset& change) {
  DatasetHead head = *TRY(dataset_to_drop(catalog, change.name));
  if (head.groups.front() != change.anchor) {
    return fail(ErrorCode::unsafe, "'{}' has meanwhile been dropped and made again", head.name);
  }
  head.state = Dataset::State::dropped;
  return Edits{PutDataset{std::move(head)}};
}

Result<Edits> edits_for(const Catalog& catalog, const RegisterSensors& change, Instant now) {
  return decide_registration(catalog, *TRY(open_dataset(catalog, change.dataset)), change, now);
}

Result<Edits> edits_for(const Catalog& catalog, const RenameSensor& change) {
  const Dataset& dataset = *TRY(catalog.dataset(change.dataset));
  SensorFacts facts = facts_of(*TRY(sensor_in(dataset, change.sensor)));
  TRY(check_text("a sensor's name", change.name));
  if (facts.name == change.name) return Edits();
  if (dataset.find(change.name) != nullptr) {
    return fail(ErrorCode::invalid, "another sensor is named '{}'", change.name);
  }
  facts.name = change.name;
  return Edits{PutSensor{dataset.name, change.sensor, std::move(facts)}};
}

Result<Edits> edits_for(const Catalog& catalog, const SetAngles& change) {
  const Dataset& dataset = *TRY(catalog.dataset(change.dataset));
  if (std::ranges::any_of(change.settings,
                          [](const auto& each) { return each.unit > AngleUnit::degrees; }))
    return fail(ErrorCode::invalid, "the unit of an angle is unknown");
  Edits edits;
  for (const SensorId id : change.sensors) {
    const Sensor& sensor = *TRY(sensor_in(dataset, id));
    SensorFacts facts = facts_of(sensor);
    facts.tags = tags_with_angles(sensor, change.settings);
    if (facts.tags == sensor.tags) continue;
    TRY(check_sensor({.name = sensor.name, .tags = facts.tags}));
    edits.emplace_back(PutSensor{dataset.name, id, std::move(facts)});
  }
  return edits;
}

Result<Edits> edits_for(const Catalog& catalog, const RetireSensors& change, Instant now) {
  const Dataset& dataset = *TRY(live_dataset(catalog, change.dataset));
  Edits edits;
  for (const SensorId id : change.sensors) {
    SensorFacts facts = facts_of(*TRY(sensor_in(dataset, id)));
    if (std::exchange(facts.retired, change.retired) == change.retired) continue;
    facts.pictured_until.reset();
    if (change.retired && dataset.retention) {
      facts.pictured_until = std::min(now, end_of_time - *dataset.retention) + *dataset.retention;
    }
    edits.emplace_back(PutSensor{dataset.name, id, std::move(facts)});
  }
  return edits;
}

Result<Edits> edits_for(const Catalog& catalog, const MoveSensors& change) {
  const Dataset& dataset = *TRY(live_dataset(catalog, change.dataset));
  Edits edits;
  for (const auto& [id, to] : change.moves) {
    const Group* group = catalog.find(to);
    if (group == nullptr || group->dataset != dataset.name || group->state != Group::State::ready) {
      return fail(ErrorCode::invalid, "'{}' has no group {} that is ready", dataset.name, raw(to));
    }
    if (group->removed) return fail(ErrorCode::invalid, "group {} was removed", raw(to));
    SensorFacts facts = facts_of(*TRY(sensor_in(dataset, id)));
    if (change.keeps_classes && dataset.class_of(facts.group) != dataset.class_of(to)) continue;
    if (std::exchange(facts.group, to) == to) continue;
    edits.emplace_back(PutSensor{dataset.name, id, std::move(facts)});
  }
  return edits;
}

Result<Edits> edits_for(const Catalog& catalog, const AddGroup& change, std::uint32_t least_id) {
  DatasetHead head = *TRY(live_dataset(catalog, change.dataset));
  Edits edits;
  if (const Result<Duration> known = head.lateness_of_class(change.sensor_class); !known) {
    if (!change.lateness) return fail(known.error());
    TRY(check_text("a class's name", change.sensor_class));
    if (head.all_classes().size() >= classes_max)
      return fail(ErrorCode::invalid, "a dataset has at most {} classes", classes_max);
    head.classes.push_back({change.sensor_class});
    TRY(take_lateness(change.sensor_class, *change.lateness, head));
    edits = with_new_settings(std::move(head));
  }
  Group group = TRY(new_group(catalog, change.dataset, change.roster, least_id, 0));
  const std::set<NodeId> spares = spares_of(catalog);
  for (const NodeId node : change.spares) {
    if (spares.contains(node)) continue;
    return fail(ErrorCode::unsafe, "node {} has meanwhile been given a replica; run this again",
                raw(node));
  }
  group.sensor_class = change.sensor_class;
  edits.emplace_back(PutGroup{std::move(group)});
  return edits;
}

Result<Edits> edits_for(const Catalog& catalog, const RemoveGroup& change) {
  const Group* found = catalog.find(change.group);
  if (found == nullptr || found->state != Group::State::ready)
    return fail(ErrorCode::not_found, "there is no group {} that is ready", raw(change.group));
  const Dataset& dataset = *TRY(live_dataset(catalog, found->dataset));
  if (dataset.groups_in(found->sensor_class).front() == change.group) {
    return fail(ErrorCode::unsafe, "the first group of '{}', or of a class, cannot be removed",
                found->dataset);
  }
  Group group = *found;
  if (std::exchange(group.removed, true))
    return fail(ErrorCode::unsafe, "someone else has meanwhile removed group {}", raw(group.id));
  Edits edits = with_new_settings(dataset);
  edits.emplace_back(PutGroup{std::move(group)});
  return edits;
}

Result<Edits> edits_for(const Catalog& /*catalog*/, const NoteCredentials& change) {
  for (const auto& [serial, name, role, revoked] : change.credentials) {
    for (const std::string* text : {&serial, &name, &role}) TRY(check_text("a credential", *text));
  }
  return Edits();
}

Result<Edits> edits_for(const Catalog& catalog, const ReplaceReplica& change) {
  const Group* found = catalog.find(change.group);
  if (found == nullptr || std::ranges::count(found->roster, change.leaving) == 0) {
    return fail(ErrorCode::not_found, "node {} has no replica of group {}", raw(change.leaving),
                raw(change.group));
  }
  TRY(check_node(catalog, change.joining));
  if (std::ranges::count(found->roster, change.joining) != 0) {
    return fail(ErrorCode::unsafe, "node {} has a replica of group {} already", raw(change.joining),
                raw(change.group));
  }
  Group group = *found;
  group.replacement = {change.leaving, change.joining, Group::Replacement::Cause::asked};
  if (const auto& begun = found->replacement; begun && change.judged_beside &&
                                              begun != *change.judged_beside &&
                                              begun != group.replacement) {
    // The directory's own gives way if it only spreads the copies, or moves the same replica.
    using enum Group::Replacement::Cause;
    if (begun->cause == asked || (begun->cause != spread && begun->leaving != change.leaving)) {
      return fail(ErrorCode::unsafe,
                  "{} has meanwhile begun to replace node {}; wait until `status` shows it done",
                  describe_group(group.id), raw(begun->leaving));
    }
  }
  return Edits{PutGroup{std::move(group)}};
}

Result<Edits> edits_for(const Catalog& catalog, const AddHold& change) {
  DatasetHead head = *TRY(live_dataset(catalog, change.dataset));
  TRY(check_text("the reason for a hold", change.why));
  if (change.to < change.from) return fail(ErrorCode::usage, "the hold ends before it begins");
  if (head.holds.size() >= holds_max) {
    return fail(ErrorCode::invalid, "'{}' has {} holds, which is the limit", head.name, holds_max);
  }
  if (std::min(change.lead, change.trail) < Duration() || change.lead > hold_lead ||
      change.trail > hold_trail)
    return fail(ErrorCode::invalid, "the hold's margins are out of range");
  head.holds.push_back({.id = ++head.holds_made,
                        .from = change.from,
                        .to = change.to,
                        .why = change.why,
                        .lead = change.lead,
                        .trail = change.trail});
  return with_new_settings(std::move(head));
}

template <class OfTrigger>
requires requires(const Dataset& dataset, const OfTrigger& change) {
  trigger_edits(dataset, change);
}
Result<Edits> edits_for(const Catalog& catalog, const OfTrigger& change) {
  return trigger_edits(*TRY(live_dataset(catalog, change.dataset)), change);
}

Result<Edits> edits_for(const Catalog& catalog, const DropHold& change) {
  DatasetHead head = *TRY(live_dataset(catalog, change.dataset));
  if (std::erase_if(head.holds, [&](const EventHold& hold) { return hold.id == change.id; }) == 0) {
    return fail(ErrorCode::not_found, "'{}' has no hold {}; see `hold list`", head.name, change.id);
  }
  return with_new_settings(std::move(head));
}

Result<Edits> edits_for(const Catalog& /*catalog*/, const NoteRecovery& /*change*/) {
  return Edits();
}

// It may touch nothing of any other dataset, present or dropped.
Result<bool> fits_beside(const Catalog& catalog, const RestoreEntry& change, const Entry& entry) {
  TRY(check_text("a dataset's name", change.beside));
  const auto is_its_own = [&](const Edit& edit) {
    const auto* put = std::get_if<PutGroup>(&edit);
    const Group* group = put != nullptr ? catalog.find(put->group.id) : nullptr;
    return dataset_in(edit) == change.beside &&
           (group == nullptr || group->dataset == change.beside) &&
           (put == nullptr || !catalog.dropped_groups.contains(put->group.id));
  };
  const Dataset* dataset = catalog.find(change.beside);
  return catalog.restoring == 0 && std::ranges::all_of(entry.edits, is_its_own) &&
         (dataset == nullptr ? change.begins_at.has_value() : dataset->restoring == change.restore);
}

bool is_from_a_tier(const Edit& edit) {
  const auto* put = std::get_if<PutDataset>(&edit);
  return put != nullptr && !put->head.tier_sources.empty();
}

Result<Edits> edits_for(const Catalog& catalog, const RestoreEntry& change) {
  Entry entry = TRY(deserialize<Entry>(change.entry.span()));
  // U2. That of 0.8.0 sees only a tier's first branch, and asks just as those up to 0.10 do.
  if (change.level < FeatureLevel::release_0_11 &&
      std::ranges::any_of(entry.edits, is_from_a_tier)) {
    return fail(ErrorCode::unsafe,
                "this `restore` may take an old cut of the tier for the latest. Use that of "
                "release {}, which the nodes run",
                release_version());
  }
  bool fits =
      change.begins_at ? catalog.version == *change.begins_at : catalog.restoring == change.restore;
  if (!change.beside.empty()) fits = TRY(fits_beside(catalog, change, entry));
  if (change.restore == 0 || !fits) {
    return fail(ErrorCode::unsafe, "someone else is changing the cluster, or restoring it");
  }
  Catalog after = catalog;
  TRY(apply_entry(entry, after));
  for (const auto& [name, dataset] : after.datasets) {
    const auto exists = [&](GroupId group) { return after.find(group) != nullptr; };
    if (dataset.groups.empty() || !std::ranges::all_of(dataset.groups, exists)) {
      return fail(ErrorCode::invalid, "the entry leaves '{}' without its groups", name);
    }
  }
  return std::move(entry.edits);
}

}  // namespace

Result<Edits> decide(const Catalog& catalog, const Change& change, Instant now,
                     std::uint32_t least_group_id, bool dates_classes) {
  if (const auto* restore = std::get_if<RestoreEntry>(&change)) return edits_for(catalog, *restore);
  if (!is_one_of<PutNodes, ReplaceReplica, NoteRecovery>(change))
    TRY(catalog.check_not_restoring());
  const auto least_id = [&](std::uint32_t asked) {
    return std::max(least_group_id, std::min(asked, next_group_id(catalog) + ids_skipped_max));
  };
  const Overloaded decide_it{
      [&](const RetireSensors& retire) { return edits_for(catalog, retire, now); },
      [&](const RegisterSensors& sensors) { return edits_for(catalog, sensors, now); },
      [&](const CreateDataset& create) {
        return edits_for(catalog, create, least_id(create.least_group_id));
      },
      [&](const AddGroup& add) { return edits_for(catalog, add, least_id(add.least_group_id)); },
      [&](const auto& other) { return edits_for(catalog, other); }};
  Edits edits = TRY(std::visit(decide_it, change));
  TRY(check_settings_fit(catalog, edits));
  TRY(announce_labels(catalog, edits, now, dates_classes));
  return edits;
}

Edits with_new_settings(DatasetHead head) {
  ++head.settings_version;
  return {PutDataset{std::move(head)}};
}

// Ids have gaps where the directory has lost groups.
std::uint32_t next_group_id(const Catalog& catalog) {
  const auto above = [](const auto& groups) {
    const auto end = groups.lower_bound(directory_group);
    return end == groups.begin() ? 0 : raw(std::prev(end)->first) + 1;
  };
  return std::max(above(catalog.groups), above(catalog.dropped_groups));
}

Result<const Dataset*> dataset_to_drop(const Catalog& catalog, const std::string& name) {
  // The source of an interrupted restore still has all of it.
  if (const Dataset* found = catalog.find(name); found != nullptr && found->restoring != 0)
    return found;
  const Dataset* dataset = TRY(catalog.dataset(name));
  if (dataset->holds.empty()) return dataset;
  return fail(ErrorCode::unsafe, "hold {} keeps a part of '{}' ({}); see `freezeframe hold list`",
              dataset->holds.front().id, name, dataset->holds.front().why);
}

Settings settings_for(const DatasetHead& dataset, GroupId group) {
  Settings settings{.version = dataset.settings_version,
                    .kind = dataset.archive ? DatasetKind::archive : DatasetKind::live,
                    .lateness = dataset.lateness,
                    .max_skew = dataset.max_skew,
                    .retention = dataset.retention,
                    .labels_version = dataset.labels_version(group),
                    .majority_frontier = dataset.majority_frontier,
                    .omissions_version = dataset.omissions_version};
  for (const EventHold& hold : dataset.holds) {
    settings.holds.push_back({hold.from, hold.to});
    if (hold.rollups_from) settings.rollup_holds.push_back({*hold.rollups_from, hold.to});
  }
  if (group == dataset.groups.front()) settings.groups = dataset.groups;
  for (const auto& [after, through] : dataset.lost) settings.lost.push_back({after, through});
  if (dataset.retention) settings.unchecked_from = unchecked_from(dataset);
  settings.name_changes = dataset.name_changes;
  settings.trusts_disks = dataset.trusts_disks;
  settings.rollup = dataset.rollup;
  settings.rollup_retention = dataset.rollup_retention;
  settings.tier = {dataset.tier, dataset.local_retention};
  for (const auto& [life, groups, pin] : dataset.tier_sources) {
    const std::size_t place = std::ranges::find(dataset.groups, group) - dataset.groups.begin();
    if (place < groups.size()) settings.tier.sources.push_back({life, groups[place], pin});
  }
  return settings;
}

Settings settings_for(const Dataset& dataset, GroupId group) {
  Settings settings = settings_for(static_cast<const DatasetHead&>(dataset), group);
  if (!dataset.tier.empty()) settings.tier.life = dataset.life;
  settings.idle = dataset.idle_groups.contains(group);
  if (dataset.class_of(group) == default_class) return settings;
  settings.sensor_class = dataset.class_of(group);
  settings.lateness = dataset.lateness_of(group);
  std::vector<GroupId> of_class = dataset.groups_in(settings.sensor_class);
  if (!of_class.empty() && of_class.front() == group) settings.groups = std::move(of_class);
  return settings;
}

bool settings_agree(const Settings& held, const Settings& wanted) {
  const auto content = [](const Settings& each) {
    return std::tie(each.idle, each.lateness, each.max_skew, each.retention, each.holds,
                    each.groups, each.labels_version, each.majority_frontier, each.tier,
                    each.rollup, each.rollup_retention, each.lost, each.unchecked_from,
                    each.trusts_disks);
  };
  return held.version >= wanted.version || content(held) == content(wanted);
}

}  // namespace freezeframe::directory
