// Moving a sensor to the group that the catalogue gives it, with no record late or lost.
//
// The new stream claims the sensor first. Then the old one notes the move, above both seals. While
// that note is on its way the sensor's records wait and the new seal stands still.
//
// The other of a pair may take the new group over at any moment, knowing nothing of the move. So a
// pair notes a move only once the new stream's acked seal has reached it. Then it is at or beneath
// any successor's floor, and the successor guards that floor until it has heard of such moves.
#include "base/check.h"
#include "gateway/gateway_core.h"

namespace freezeframe::gateway {

using Presence = SensorState::Presence;

// A group that has not acked for this many times `takeover_after` may be out of reach.
constexpr int takeovers_waited = 3;

void Core::plan_move(SensorId sensor) {
  if (context_.dataset->find(sensor)->group != places_[raw(sensor)].outlet->group()) {
    moves_.try_emplace(sensor);
  }
}

void Core::advance_moves() {
  for (auto move = moves_.begin(); move != moves_.end();) {
    move = advance(move->first, move->second) ? moves_.erase(move) : std::next(move);
  }
  for (auto& [group, outlet] : outlets_) outlet.sealer().unpin();
  for (const auto& [sensor, move] : moves_) {
    if (!move.after) continue;
    move.to.outlet->sealer().pin(*move.after);
    const Place from = places_[raw(sensor)];
    if (from.outlet->sensors()[from.index].presence == Presence::here) {
      from.outlet->sealer().pin(*move.after);
    }
  }
}

// True once there is nothing more to do.
bool Core::advance(SensorId sensor, Move& move) {
  const Place from = places_[raw(sensor)];
  const SensorState& state = from.outlet->sensors()[from.index];
  const GatewayOptions& options = context_.setup.options;
  const Duration patience = takeovers_waited * options.takeover_after;
  if (state.presence == Presence::leaving) {
    // Cut off from the old group, this gateway cannot learn whether the note arrived. The other
    // can.
    if (options.standby && from.outlet->unacked_for(patience)) move.to.outlet->sealer().make_way();
    return false;
  }
  const std::optional<Instant> chosen = std::exchange(move.after, {});
  const Sensor& listed = *context_.dataset->find(sensor);
  const bool wanted = listed.group != from.outlet->group() && !finishing_;
  // Only the sensor's writer moves it. A standby follows the note.
  const bool able = wanted && from.outlet->sensors().holds(from.index);
  if (move.to.outlet != nullptr && (!able || move.to.outlet->group() != listed.group)) {
    move.to.outlet->give_up(move.to.index);
    move.to = {};
  }
  if (!able) return !wanted;
  if (move.to.outlet == nullptr) {
    Outlet& outlet = outlet_of(listed.group);
    move.to = {&outlet, outlet.add(listed, Presence::expected)};
  }
  Outlet& to = *move.to.outlet;
  const Instant after = std::max({from.outlet->seal(), to.seal(), state.arrived_after + 1ns});
  // The new seal may have been running ahead of this sensor. Expecting it has slowed that seal.
  const bool archive = context_.dataset->archive;
  const bool safe = archive || after <= from.outlet->sealer().safe_through(from.index);
  if (!to.sensors().holds(move.to.index) || !safe) return false;
  if (options.standby && !archive && to.acked_seal() < after) {
    // A gateway that is cut off from the new group must not hold the old one up.
    if (to.unacked_for(patience)) return false;
    move.after = after;
    if (chosen != after) to.expect_after(move.to.index, after);
    return false;
  }
  move.after = after;
  from.outlet->note_move(from.index, {listed.group, after});
  return false;
}

void Core::lift_guards() {
  for (auto& [group, outlet] : outlets_) {
    const std::optional<Instant> floor = outlet.sealer().guard();
    const auto knows = [&](const auto& each) {
      return each.second.standby().knows_moves_through(*floor);
    };
    if (floor && std::ranges::all_of(outlets_, knows)) outlet.sealer().lift_guard();
  }
}

void Core::hand_over(Outlet& from) {
  for (const Outlet::Departure& departure : from.take_departures()) {
    RARE_PATH("gateway: a sensor moved");
    Migrant sensor = from.release(departure);
    const SensorId id = sensor.state.id;
    Outlet& to = outlet_of(departure.move.group);
    if (const auto move = moves_.find(id); move != moves_.end()) {
      const Place expected = std::exchange(move->second, {}).to;
      if (expected.outlet != nullptr && expected.outlet != &to) {
        expected.outlet->give_up(expected.index);
      }
    }
    if (context_.roster_of(to.group()).empty()) context_.log({Event::Kind::catalog_needed});
    places_[raw(id)] = {&to, to.add(*context_.dataset->find(id), Presence::expected)};
    to.receive(places_[raw(id)].index, std::move(sensor));
    context_.log({Event::Kind::sensor_moved, to.group(), id});
    plan_move(id);
  }
}

}  // namespace freezeframe::gateway
