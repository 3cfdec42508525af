#include "directory/losses.h"

#include <algorithm>

#include "base/codec.h"
#include "directory/decide.h"
#include "log/spans.h"

namespace freezeframe::directory {
namespace {

// While an anchor cannot say which groups were added. It is ten times the full-size cluster's.
constexpr std::uint32_t ids_skipped_in_doubt = 1000;

std::uint64_t checksum_of(const std::string& dataset, const Settings& settings) {
  const Settings keeping{.retention = settings.retention,
                         .holds = settings.holds,
                         .rollup = settings.rollup,
                         .rollup_retention = settings.rollup_retention};
  return checksum(serialize(keeping), checksum(serialize(dataset)));
}

// An operator may have changed the catalogue since the loss, so neither is simply the later.
// Returns whether it keeps more now.
bool keep_all_of(const Settings& lost, DatasetHead& dataset) {
  bool more = dataset.retention && lost.retention.value_or(Duration::max()) > *dataset.retention;
  if (more) dataset.retention = lost.retention;
  if (rollups_last(lost) > rollups_last(dataset)) {
    dataset.rollup = lost.rollup;
    dataset.rollup_retention = lost.rollup_retention;
    more = true;
  }
  for (const Hold& hold : lost.holds) {
    const auto is_same = [&](const EventHold& each) { return hold == Hold{each.from, each.to}; };
    if (std::ranges::any_of(dataset.holds, is_same)) continue;
    dataset.holds.push_back(
        {++dataset.holds_made, hold.from, hold.to, "the directory had lost it"});
    const auto rollups = std::ranges::find(lost.rollup_holds, hold.to, &Hold::to);
    if (rollups != lost.rollup_holds.end()) dataset.holds.back().rollups_from = rollups->from;
    more = true;
  }
  return more;
}

// A picture among lost instants is that of their start, so a hold that begins there needs that too.
std::optional<DatasetHead> with_starts_of_losses_held(const DatasetHead& dataset) {
  std::optional<DatasetHead> head;
  for (const auto& [after, through] : dataset.lost_spans()) {
    for (std::size_t place = 0; place < dataset.holds.size(); ++place) {
      const EventHold& hold = dataset.holds[place];
      if (hold.from <= after || hold.from > through) continue;
      if (!head) head = dataset;
      head->holds[place].from = after;
      head->holds[place].lead = hold.span_from() - after;
    }
  }
  if (head) ++head->settings_version;
  return head;
}

}  // namespace

void Losses::on_entry(const Entry& entry) {
  for (const Edit& edit : entry.edits) {
    const auto* put = std::get_if<PutDataset>(&edit);
    if (put == nullptr || put->head.groups.empty()) continue;
    const Settings settings = settings_for(put->head, put->head.groups.back());
    issued_.put(checksum_of(put->head.name, settings), settings.version);
  }
}

void Losses::on_status(NodeId from, GroupId group, GroupId anchor, const ReplicaStatus& status) {
  if (!status.config) return;
  Shown& shown = shown_[group];
  std::uint64_t& sensors = shown_[anchor].sensors;
  sensors = std::max(sensors, status.config->sensors_claimed);
  if (status.listed) sensors = std::max(sensors, status.listed->sensors);
  if (status.config->settings.groups.size() > shown.groups.size())
    shown.groups = status.config->settings.groups;
  shown.removed |= status.config->settings.idle && status.config->settings.sensor_class.empty();
  if (!status.intact || shown.by_majority) return;
  if (!contains(shown.by, from)) shown.by.push_back(from);
  shown.by_majority = status.config->is_majority(shown.by);
}

void Losses::on_stray(GroupId group, const ReplicaStatus& status) {
  if (is_verified(status))
    strays_[group] = {status.life,
                      status.config->term,
                      status.config->roster,
                      {status.config->settings.sensor_class, status.config->settings.lateness}};
}

const Losses::Shown& Losses::shown_by(GroupId group) const {
  static const Shown nothing;
  const auto found = shown_.find(group);
  return found != shown_.end() ? found->second : nothing;
}

bool Losses::has_heard(GroupId group) const { return shown_by(group).by_majority; }

std::optional<GroupId> Losses::unheard_of(const Dataset& dataset) const {
  for (const GroupId group : dataset.groups) {
    if (!has_heard(group) || lacks_removal(dataset, group)) return group;
  }
  return std::nullopt;
}

bool Losses::lacks_removal(const Dataset& dataset, GroupId group) const {
  return shown_by(group).removed && !dataset.idle_groups.contains(group);
}

std::uint64_t Losses::sensors_shown(const Dataset& dataset) const {
  return shown_by(dataset.groups.front()).sensors;
}

std::optional<GroupId> Losses::lost_group(const Dataset& dataset) const {
  const std::vector<GroupId>& listed = shown_by(dataset.groups.front()).groups;
  // Each review asks this, and unless a group was lost, one list begins with the other.
  for (auto group = std::ranges::mismatch(listed, dataset.groups).in1; group != listed.end();
       ++group) {
    if (std::ranges::count(dataset.groups, *group) == 0) return *group;
  }
  return std::nullopt;
}

std::uint32_t Losses::free_group_id(const Catalog& catalog) const {
  std::uint32_t id = next_group_id(catalog);
  bool in_doubt = false;
  for (const auto& [name, dataset] : catalog.datasets) {
    if (dataset.archive || dataset.state != Dataset::State::open) continue;
    in_doubt = in_doubt || !has_heard(dataset.groups.front());
    for (const GroupId group : shown_by(dataset.groups.front()).groups)
      id = std::max(id, raw(group) + 1);
  }
  return in_doubt ? id + ids_skipped_in_doubt : id;
}

Edits Losses::take_back_group(const Catalog& catalog, const Dataset& dataset) const {
  const std::optional<GroupId> id = lost_group(dataset);
  const auto stray = id ? strays_.find(*id) : strays_.end();
  if (stray == strays_.end() || stray->second.life != dataset.life ||
      catalog.find(*id) != nullptr || catalog.dropped_groups.contains(*id)) {
    return {};
  }
  const auto& [life, term, roster, its_class] = stray->second;
  Group group{
      *id, dataset.name, Group::State::joining, {roster.begin(), roster.end()}, term.counter};
  DatasetHead head = dataset;
  head.groups.push_back(*id);
  if (!its_class.name.empty()) {
    group.sensor_class = its_class.name;
    if (!head.lateness_of_class(its_class.name)) head.classes.push_back(its_class);
  }
  ++head.settings_version;
  return {PutGroup{group}, PutDataset{std::move(head)}};
}

// A version alone does not show it, since those that were lost are given out again.
bool Losses::was_issued(const std::string& dataset, const Settings& settings) const {
  return issued_.find(checksum_of(dataset, settings)) >= settings.version;
}

std::optional<DatasetHead> Losses::take_back_settings(const DatasetHead& dataset,
                                                      const GroupStatus& status) const {
  for (const auto& [node, replica] : status) {
    if (!replica.config || was_issued(dataset.name, replica.config->settings)) continue;
    const Settings& lost = replica.config->settings;
    DatasetHead head = dataset;
    // Otherwise the group would go by settings that the catalogue does not show, and take no
    // others.
    const bool is_later = lost.version >= dataset.settings_version;
    if (!keep_all_of(lost, head) && !is_later) continue;
    if (is_later) {
      if (lost.sensor_class.empty()) head.lateness = lost.lateness;
      for (LatenessClass& each : head.classes) {
        if (each.name == lost.sensor_class) each.lateness = lost.lateness;
      }
      head.max_skew = lost.max_skew;
      head.majority_frontier = lost.majority_frontier;
      head.trusts_disks = lost.trusts_disks;
      if (std::exchange(head.tier, lost.tier.url) != lost.tier.url) head.tier_sources.clear();
      head.local_retention = lost.tier.local_retention;
    }
    head.settings_version = std::max(head.settings_version, lost.version) + 1;
    return head;
  }
  return std::nullopt;
}

std::optional<DatasetHead> with_given_up(const DatasetHead& dataset, const GroupStatus& status) {
  storage::Spans listed;
  for (const auto& [after, through] : dataset.given_up) listed.push_back({after, through});
  storage::Spans all = listed;
  for (const auto& [node, replica] : status) {
    if (!is_verified(replica)) continue;
    // A listed span ends at the first instant that has a picture, which a later range starts from.
    for (const GivenUp& span : replica.config->given_up) {
      if (span.after < span.through) all.push_back({span.after, span.through + Duration(1)});
    }
  }
  all = storage::merged(std::move(all));
  if (all == listed) return with_starts_of_losses_held(dataset);
  DatasetHead head = dataset;
  head.given_up.clear();
  for (const auto& [from, to] : all) head.given_up.push_back({from, to});
  return head;
}

}  // namespace freezeframe::directory
