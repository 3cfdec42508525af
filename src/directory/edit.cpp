#include "directory/edit.h"

#include <algorithm>

#include "base/fail.h"
#include "base/overloaded.h"
#include "directory/dataset_index.h"
#include "directory/labels.h"
#include "directory/scope.h"

namespace freezeframe::directory {
namespace {

Result<Dataset*> dataset_to_edit(Catalog& catalog, const std::string& name) {
  const auto found = catalog.datasets.find(name);
  if (found == catalog.datasets.end()) {
    return fail(ErrorCode::damaged, "an edit names the unknown dataset '{}'", name);
  }
  return &found->second;
}

void tally(const SensorFacts& facts, Dataset& dataset) {
  if (facts.retired) return;
  dataset.loads[facts.group] += facts.timing.load();
  ++dataset.in_service[facts.group];
}

void set_facts(Dataset& dataset, Sensor& sensor, const SensorFacts& facts) {
  sensor.name = facts.name;
  sensor.tags = facts.tags;
  sensor.timing = facts.timing;
  sensor.group = facts.group;
  sensor.retired = facts.retired;
  sensor.installation = facts.installation;
  sensor.pictured_until = facts.pictured_until;
  std::ranges::copy(facts.new_recordings, std::back_inserter(sensor.recordings));
  index_sensor(dataset, sensor);
}

bool is_in_scope(const Dataset& dataset, SensorId id, const SensorFacts& facts) {
  if (dataset.is_whole() || dataset.scope->takes(id, facts)) return true;
  if (!facts.named_after) return false;
  SensorFacts before = facts;
  before.name = name_until_reused(facts.name, id);
  return dataset.scope->takes(id, before);
}

Result<> apply_edit(const PutNodes& edit, Catalog& catalog) {
  for (const PutNodes::Node& node : edit.nodes) {
    catalog.racks[node.id] = node.rack;
    if (!node.host.empty()) catalog.hosts[node.id] = node.host;
    if (node.drained == true) catalog.drained.insert(node.id);
    if (node.drained == false) catalog.drained.erase(node.id);
    if (!node.drained) continue;
    ++catalog.drained_version;
    catalog.drained_for_now.erase(node.id);
    if (*node.drained && node.for_now) catalog.drained_for_now.insert(node.id);
  }
  return {};
}

Result<> apply_edit(const SetReplaceAfter& edit, Catalog& catalog) {
  catalog.replace_after = edit.after;
  return {};
}

Result<> apply_edit(const SetRestoring& edit, Catalog& catalog) {
  catalog.restoring = edit.restore;
  return {};
}

void drop_dataset(const std::string& name, Catalog& catalog) {
  for (const auto& [id, group] : catalog.groups) {
    if (group.dataset != name) continue;
    catalog.dropped_lives[id] = catalog.life_of(id);
    std::vector<NodeId>& nodes = catalog.dropped_groups[id] = group.roster;
    if (group.replacement) nodes.push_back(group.replacement->joining);
  }
  catalog.datasets.erase(name);
  std::erase_if(catalog.groups, [&](const auto& each) { return each.second.dataset == name; });
}

// An earlier release does not say for whom it raises the lateness.
void note_need(const PutDataset& edit, Dataset& dataset) {
  if (!edit.need) {
    if (edit.head.lateness > dataset.lateness) dataset.lateness_needs[""] = edit.head.lateness;
  } else if (edit.need->lateness > Duration::zero()) {
    dataset.lateness_needs[edit.need->gateway] = edit.need->lateness;
  } else {
    dataset.lateness_needs.erase(edit.need->gateway);
  }
  if (edit.head.lateness_pinned) dataset.lateness_needs.clear();
}

Result<> apply_edit(const PutDataset& edit, Catalog& catalog) {
  if (edit.head.state == Dataset::State::dropped) {
    drop_dataset(edit.head.name, catalog);
    return {};
  }
  Dataset& dataset = catalog.datasets[edit.head.name];
  note_need(edit, dataset);
  static_cast<DatasetHead&>(dataset) = edit.head;
  if (dataset.retention)
    dataset.least_retention = std::min(dataset.least_retention, *dataset.retention);
  if (dataset.state == Dataset::State::finished) dataset.imports.clear();
  for (const Firing& firing : edit.new_firings) {
    if (dataset.is_whole()) dataset.firings.push_back(firing);
  }
  if (edit.labels_known) note_fixed(dataset, *edit.labels_known);
  return {};
}

// The groups that a dataset or a class is made with, and an operator's choice of node, are meant to
// share.
void note_doubling(const Group& group, Catalog& catalog) {
  const auto found = catalog.datasets.find(group.dataset);
  if (found == catalog.datasets.end() || found->second.archive || group.removed ||
      group.sensor_class != default_class)
    return;
  Dataset& dataset = found->second;
  const Group before = catalog.find(group.id) != nullptr ? *catalog.find(group.id) : Group();
  const auto has = [](const Group* of, NodeId node) {
    return of != nullptr && !of->removed && std::ranges::count(of->roster, node) != 0;
  };
  for (const NodeId node : before.roster) {
    const auto doubled = dataset.doubled_up.find(node);
    if (!has(&group, node) && doubled != dataset.doubled_up.end() && --doubled->second == 0)
      dataset.doubled_up.erase(doubled);
  }
  if (before.replacement && before.replacement->cause == Group::Replacement::Cause::asked) return;
  for (const NodeId node : group.roster) {
    const auto has_it = [&](GroupId id) {
      return dataset.class_of(id) == default_class && has(catalog.find(id), node);
    };
    if (!has(&before, node) && std::ranges::any_of(dataset.groups, has_it))
      ++dataset.doubled_up[node];
  }
}

// P10. An idle group seals up to the present, so a new one is idle only in a class that may be too
// slow to wait for. The directory's writer may be of 0.6.0 otherwise, and would leave it idle.
void note_role(const Group& group, Dataset& dataset) {
  if (group.sensor_class != default_class) dataset.group_classes[group.id] = group.sensor_class;
  if (group.removed ||
      (group.state != Group::State::ready && group.sensor_class != default_class)) {
    dataset.idle_groups.insert(group.id);
  } else {
    dataset.idle_groups.erase(group.id);
  }
}

// Only the request for a group has a time. The group is ready a moment later.
void note_idleness(const Group& group, Instant now, Catalog& catalog) {
  const auto dataset = catalog.datasets.find(group.dataset);
  if (dataset != catalog.datasets.end() && dataset->second.idle_groups.contains(group.id))
    dataset->second.idle_until[group.id] = now;
}

Result<> apply_edit(const PutGroup& edit, Catalog& catalog) {
  if (catalog.dropped_groups.contains(edit.group.id)) return {};  // From a writer of 0.1.
  note_doubling(edit.group, catalog);
  const Group& group = catalog.groups[edit.group.id] = edit.group;
  if (const auto dataset = catalog.datasets.find(group.dataset); dataset != catalog.datasets.end())
    note_role(group, dataset->second);
  // A node that is put to use again starts afresh.
  if (group.state == Group::State::forming) {
    for (const NodeId node : group.roster) catalog.successors.erase(node);
  }
  if (group.replacement) {
    catalog.successors.erase(group.replacement->joining);
    if (group.replacement->cause < Group::Replacement::Cause::spread)
      catalog.successors[group.replacement->leaving] = group.replacement->joining;
  }
  return {};
}

Result<> apply_edit(const AddSensors& edit, Catalog& catalog) {
  Dataset& dataset = *TRY(dataset_to_edit(catalog, edit.dataset));
  const auto schema =
      std::make_shared<const Schema>(Schema{edit.channels, layout_of(edit.channels)});
  for (const SensorFacts& facts : edit.sensors) {
    const auto id = static_cast<SensorId>(dataset.sensors.size());
    tally(facts, dataset);
    dataset.sensors.grow_to(raw(id) + 1UL);
    if (!is_in_scope(dataset, id, facts)) continue;
    set_facts(dataset, dataset.sensors.put(raw(id), {.id = id, .schema = schema}), facts);
    if (facts.named_after) note_reused_name(dataset, id, *facts.named_after);
  }
  return {};
}

Result<> apply_edit(const PutSensor& edit, Catalog& catalog) {
  Dataset& dataset = *TRY(dataset_to_edit(catalog, edit.dataset));
  if (raw(edit.id) >= dataset.sensors.size()) {
    return fail(ErrorCode::damaged, "an edit names the unknown sensor {}", raw(edit.id));
  }
  if (dataset.find(edit.id) == nullptr) return {};
  if (edit.timing) note_change(dataset, edit.id, *edit.timing);
  if (edit.moved_after) note_lost_change_of_class(dataset, edit.id, *edit.moved_after);
  Sensor& sensor = dataset.sensors.edit(raw(edit.id));
  if (!sensor.retired) {
    dataset.loads[sensor.group] -= sensor.timing.load();
    --dataset.in_service[sensor.group];
  }
  tally(edit.facts, dataset);
  if (sensor.group != edit.facts.group) sensor.former_groups.push_back(sensor.group);
  set_facts(dataset, sensor, edit.facts);
  return {};
}

Result<> apply_edit(const NoteImports& edit, Catalog& catalog) {
  Dataset& dataset = *TRY(dataset_to_edit(catalog, edit.dataset));
  if (!dataset.is_whole()) return {};
  for (const ImportedRows& rows : edit.imports) {
    std::vector<ImportedRows>& noted = dataset.imports[rows.sensor];
    const auto same = std::ranges::find_if(
        noted, [&](const ImportedRows& each) { return id_of(each) == id_of(rows); });
    if (same != noted.end()) {
      same->saved = same->saved || rows.saved;
    } else {
      noted.push_back(rows);
    }
  }
  return {};
}

}  // namespace

SensorFacts facts_of(const Sensor& sensor) {
  return {sensor.name,         sensor.tags, sensor.timing,        sensor.group, sensor.retired,
          sensor.installation, {},          sensor.pictured_until};
}

std::string dataset_in(const Edit& edit) {
  const Overloaded name_it{[](const PutDataset& put) { return put.head.name; },
                           [](const PutGroup& put) { return put.group.dataset; },
                           [](const auto& other) {
                             if constexpr (requires { other.dataset; }) {
                               return other.dataset;
                             } else {
                               return std::string();
                             }
                           }};
  return std::visit(name_it, edit);
}

// An edit does not say what it changes, so any may change the counts.
bool needs_another_sensor(const Entry& entry, const Catalog& catalog, bool counts) {
  return std::ranges::any_of(entry.edits, [&](const Edit& edit) {
    const auto* put = std::get_if<PutSensor>(&edit);
    const Dataset* dataset = put != nullptr ? catalog.find(put->dataset) : nullptr;
    if (dataset == nullptr || dataset->is_whole() || dataset->find(put->id) != nullptr)
      return false;
    const bool changes_class = put->moved_after || (put->timing && put->timing->changes_class);
    return counts || dataset->scope->takes(put->id, put->facts) ||
           (changes_class && dataset->scope->takes_class_movers());
  });
}

// A life is the random id of the request that began it, which every release has logged.
Result<> apply_entry(const Entry& entry, Catalog& catalog) {
  const Life life{raw(entry.request)};
  if (catalog.life == Life{}) catalog.life = life;
  for (const Edit& edit : entry.edits) {
    const auto* put = std::get_if<PutDataset>(&edit);
    if (put != nullptr && catalog.find(put->head.name) == nullptr) {
      catalog.datasets[put->head.name].life = life;
      catalog.datasets[put->head.name].created = entry.time;
    }
    TRY(std::visit([&](const auto& each) { return apply_edit(each, catalog); }, edit));
    if (const auto* group = std::get_if<PutGroup>(&edit); group != nullptr && entry.time)
      note_idleness(group->group, *entry.time, catalog);
  }
  catalog.forced.insert(entry.recovered.begin(), entry.recovered.end());
  for (const auto& each : entry.credentials) catalog.credentials[each.serial] = each.revoked;
  ++catalog.version;
  return {};
}

}  // namespace freezeframe::directory
