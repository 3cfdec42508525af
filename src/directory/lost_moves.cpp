#include "directory/lost_moves.h"

#include <algorithm>

#include "directory/decide.h"

namespace freezeframe::directory {
namespace {

constexpr std::size_t moves_per_entry = 2000;

}  // namespace

void LostMoves::on_shown(GroupId group, std::vector<ReplicaStatus::Move> moves) {
  shown_.try_emplace(group, std::move(moves));
}

// From each sensor's first move to a group that it is not known to have been in.
LostMoves::Paths LostMoves::find_lost(const Dataset& dataset) {
  std::vector<ReplicaStatus::Move> moves;
  for (const GroupId group : dataset.groups)
    std::ranges::copy(std::exchange(shown_.at(group), {}), std::back_inserter(moves));
  std::ranges::stable_sort(moves, {}, &ReplicaStatus::Move::after);
  Paths lost;
  for (const auto& [after, id, to] : moves) {
    const Sensor* sensor = dataset.find(id);
    if (sensor == nullptr || std::ranges::count(dataset.groups, to) == 0) continue;
    if (lost.contains(id) ||
        (sensor->group != to && std::ranges::count(sensor->former_groups, to) == 0)) {
      lost[id].push_back(to);
    }
  }
  return lost;
}

Edits LostMoves::take_back(const Catalog& catalog, const Dataset& dataset, Instant now) {
  auto lost = lost_.find(dataset.groups.front());
  if (lost == lost_.end()) {
    const auto is_known = [&](GroupId id) {
      return has_heard(id) && catalog.find(id)->state == Group::State::ready;
    };
    if (!std::ranges::all_of(dataset.groups, is_known)) return {};
    lost = lost_.emplace(dataset.groups.front(), find_lost(dataset)).first;
  }
  MoveSensors change{dataset.name};
  for (auto& [sensor, path] : lost->second) {
    if (change.moves.size() == moves_per_entry) break;
    if (!catalog.find(path.front())->removed) change.moves.push_back({sensor, path.front()});
    path.pop_front();
  }
  std::erase_if(lost->second, [](const auto& each) { return each.second.empty(); });
  return change.moves.empty() ? Edits() : decide(catalog, change, now).value_or(Edits());
}

}  // namespace freezeframe::directory
