// What an Admin does to move sensors from group to group, and to follow them.
#include "admin/admin.h"
#include "admin/directory_link.h"
#include "admin/timing.h"
#include "base/fail.h"

namespace freezeframe {

Result<> Admin::move_within_classes(const std::string& dataset,
                                    std::vector<MoveSensors::Move>& moves) {
  TRY(move_sensors(dataset, moves, true));
  const CatalogPtr latest = TRY(catalog());
  const Dataset& now = *TRY(latest->dataset(dataset));
  std::erase_if(moves, [&](const MoveSensors::Move& move) {
    const Sensor* sensor = now.find(move.sensor);
    return sensor == nullptr || now.class_of(sensor->group) != now.class_of(move.to);
  });
  return {};
}

std::optional<NotedMoves> Admin::noted_moves(GroupId group, std::span<const SensorId> sensors) {
  constexpr std::size_t sensors_per_poll = 2000;
  const CatalogPtr known = cached();
  if (known->find(group) == nullptr) return std::nullopt;
  NotedMoves moves;
  while (!sensors.empty()) {
    const auto some = sensors.first(std::min(sensors_per_poll, sensors.size()));
    std::optional<NotedMoves> noted =
        link_->poll_moves(*known->find(group), some, timing::status_patience);
    if (!noted) return std::nullopt;
    moves.merge(*noted);
    sensors = sensors.subspan(some.size());
  }
  return moves;
}

}  // namespace freezeframe
