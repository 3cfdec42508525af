#include "directory/lost_moves.h"

#include <algorithm>

#include "directory/decide.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t moves_per_entry = 2000;

}  // namespace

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

bool LostMoves::are_all_back(const Dataset& dataset) const {
  const auto lost = lost_.find(dataset.groups.front());
  return lost != lost_.end() && lost->second.empty();
}

// From each sensor's first move that the catalogue lacks. A return to a former group may be the
// work of a writer with an old catalogue, so it counts only if that group shows a loss.
LostMoves::Paths LostMoves::find_lost(const Dataset& dataset, const LabelLosses& labels) {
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
    } else if (lost.contains(id) || (!dataset.classes.empty() && labels.is_ahead(dataset, to)) ||
               std::ranges::count(listed, to) == 0) {
      lost[id].push_back({to, after});
    }
  }
  return lost;
}

Edits LostMoves::take_back(const Catalog& catalog, const Dataset& dataset,
                           const LabelLosses& labels, Instant now) {
  auto lost = lost_.find(dataset.groups.front());
  if (lost == lost_.end()) {
    const auto is_known = [&](GroupId id) {
      return has_heard(id) && catalog.find(id)->state == Group::State::ready;
    };
    if (!std::ranges::all_of(dataset.groups, is_known)) return {};
    lost = lost_.emplace(dataset.groups.front(), find_lost(dataset, labels)).first;
  }
  if (lost->second.empty()) return {};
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
      if (labels.is_ahead(dataset, dataset.groups[place]))
        put->head.labels_versions[place] = dataset.labels_version(dataset.groups[place]);
    }
  }
  return std::move(*edits);
}

}  // namespace freezeframe::directory
