#include "directory/lost_moves.h"

#include <algorithm>

#include "base/fail.h"
#include "directory/decide.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t moves_per_entry = 2000;

}  // namespace

std::set<GroupId> groups_relabelled_by(const Catalog& catalog, const Edits& edits) {
  std::set<GroupId> groups;
  for (const Edit& edit : edits) {
    const auto* put = std::get_if<PutDataset>(&edit);
    const Dataset* dataset = put != nullptr ? catalog.find(put->head.name) : nullptr;
    if (dataset == nullptr || dataset->classes.empty() ||
        put->head.labels_versions == dataset->labels_versions)
      continue;
    for (const GroupId group : dataset->groups) {
      if (put->head.labels_version(group) != dataset->labels_version(group)) groups.insert(group);
    }
  }
  return groups;
}

bool LostMoves::has_heard(GroupId group) const {
  const auto found = shown_.find(group);
  return found != shown_.end() && found->second.by_majority;
}

void LostMoves::on_shown(NodeId from, GroupId group, const Config& config,
                         std::span<const ReplicaStatus::Move> moves) {
  Shown& shown = shown_[group];
  if (shown.by_majority) return;
  for (const ReplicaStatus::Move& move : moves)
    shown.moves.emplace(move.after, move.sensor, move.to);
  if (!contains(shown.by, from)) shown.by.push_back(from);
  shown.by_majority = config.is_majority(shown.by);
}

void LostMoves::on_labels(GroupId group, std::uint64_t version) {
  if (version != 0) labels_[group] = std::max(labels_[group], version);
}

bool LostMoves::is_ahead(const Dataset& dataset, GroupId group) const {
  const auto shown = labels_.find(group);
  return !dataset.classes.empty() && shown != labels_.end() &&
         shown->second > dataset.labels_version(group);
}

std::uint64_t LostMoves::labels_version(const Dataset& dataset, GroupId group) const {
  return is_ahead(dataset, group) ? labels_.at(group) : dataset.labels_version(group);
}

Result<> LostMoves::check_hide_none(const Catalog& catalog, const Edits& edits) const {
  for (const GroupId group : groups_relabelled_by(catalog, edits)) {
    const Dataset& dataset = *catalog.find(catalog.find(group)->dataset);
    if (!is_ahead(dataset, group)) continue;
    return fail(ErrorCode::unavailable,
                "nothing was changed: the directory has lost changes to the sensors of '{}', and "
                "needs an answer from each of its groups first; see `freezeframe status`",
                dataset.name);
  }
  return {};
}

Edits LostMoves::take_back_labels(const Dataset& dataset) const {
  DatasetHead head = dataset;
  head.labels_versions.clear();
  for (const GroupId id : dataset.groups)
    head.labels_versions.push_back(labels_version(dataset, id));
  head.settings_version = std::max(head.settings_version, std::ranges::max(head.labels_versions));
  return with_new_settings(std::move(head));
}

// From each sensor's first move that the catalogue lacks. A return to a former group may be the
// work of a writer with an old catalogue, so it counts only if that group shows a loss.
LostMoves::Paths LostMoves::find_lost(const Dataset& dataset) {
  decltype(Shown::moves) moves;
  for (const GroupId group : dataset.groups) moves.merge(std::exchange(shown_.at(group).moves, {}));
  Paths lost;
  std::map<SensorId, std::ptrdiff_t> reached;  // The place in its list of groups.
  for (const auto& [after, id, to] : moves) {
    const Sensor* sensor = dataset.find(id);
    if (sensor == nullptr || std::ranges::count(dataset.groups, to) == 0) continue;
    std::vector<GroupId> listed = sensor->former_groups;
    listed.push_back(sensor->group);
    const auto next = std::find(listed.begin() + reached[id], listed.end(), to);
    if (!lost.contains(id) && next != listed.end()) {
      reached[id] = next - listed.begin();
    } else if (lost.contains(id) || is_ahead(dataset, to) || std::ranges::count(listed, to) == 0) {
      lost[id].push_back({to, after});
    }
  }
  return lost;
}

Edits LostMoves::take_back(const Catalog& catalog, const Dataset& dataset, GroupId group,
                           Instant now) {
  auto lost = lost_.find(dataset.groups.front());
  if (lost == lost_.end()) {
    const auto is_known = [&](GroupId id) {
      return has_heard(id) && catalog.find(id)->state == Group::State::ready;
    };
    if (!std::ranges::all_of(dataset.groups, is_known)) return {};
    lost = lost_.emplace(dataset.groups.front(), find_lost(dataset)).first;
  }
  if (lost->second.empty()) return is_ahead(dataset, group) ? take_back_labels(dataset) : Edits();
  MoveSensors change{dataset.name};
  Paths rest = lost->second;
  for (auto& [sensor, path] : rest) {
    if (change.moves.size() == moves_per_entry) break;
    if (!catalog.find(path.front().to)->removed) change.moves.push_back({sensor, path.front().to});
    path.pop_front();
  }
  std::erase_if(rest, [](const auto& each) { return each.second.empty(); });
  Result<Edits> edits = decide(catalog, change, now, 0, false);
  if (!edits) return {};  // Whatever the reason, the same moves are tried again.
  // The instant of a change of class is lost with it, and that of its move is the nearest.
  for (Edit& edit : *edits) {
    auto* put = std::get_if<PutSensor>(&edit);
    if (put != nullptr &&
        dataset.class_of(put->facts.group) != dataset.class_of(dataset.find(put->id)->group))
      put->moved_after = lost->second.at(put->id).front().after;
  }
  lost->second = std::move(rest);
  // Only once the last is back may readers trust the catalogue.
  if (auto* put = edits->empty() ? nullptr : std::get_if<PutDataset>(&edits->back())) {
    for (std::size_t place = 0; place < put->head.labels_versions.size(); ++place) {
      if (is_ahead(dataset, dataset.groups[place]))
        put->head.labels_versions[place] = dataset.labels_version(dataset.groups[place]);
    }
  }
  return std::move(*edits);
}

}  // namespace freezeframe::directory
