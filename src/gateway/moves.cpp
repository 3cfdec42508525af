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
#include "wire/amendment_keys.h"

namespace freezeframe::gateway {

using Presence = SensorState::Presence;

// A group that has not acked for this many times `takeover_after` may be out of reach.
constexpr int takeovers_waited = 3;

// For a group that is out of reach. The move is then left to the sensor's next writer.
constexpr Duration last_moves_wait = 500ms;

// Clock streams seal in steps, so two groups with one lateness may be this far apart.
constexpr Duration seals_apart_max = 250ms;

// Acks that take longer are those of a backlog, and not of a long link or a slow disk.
constexpr Duration ack_time_max = 2s;

// If a sensor's former groups answer at all. Past this it is sought in its later ones too, since
// what the spool has for those goes to wait in memory, wherever the sensor is thought to be.
constexpr Duration followed_within = 50ms;

namespace {

bool is_held_up(const Writer& writer, Duration patience, Uptime now) {
  return writer.drafts().unacked_for(
      now >= writer.acked_at() + patience ? patience : std::max(patience, ack_time_max));
}

// Whether the script keeps a stream for the sensor, but has let go of it or has yet to load it.
bool expects_without_holding(const Writer& writer, std::uint32_t index) {
  const SensorState& state = writer.sensors()[index];
  return writer.stream().writer() != nullptr && !writer.stream().closing() &&
         state.claim < SensorState::Claim::held && !state.released && !state.rival;
}

// P10. Another writer may carry out the move of an idle script's sensor, and the script follows the
// note only with its next record. Until it has, the new group must wait for it too.
void keep_room_for(const GroupWriter& from, std::uint32_t index, GroupWriter& to, Instant drained) {
  to.set(StreamReason::room, true);
  if (!to.stream().is_open() || to.sealer().guard()) return;
  if (!from.claims().unsettled().empty()) return to.sealer().guard_seal();
  const Duration lateness = to.stream().lateness();
  const Instant safe = std::min(from.sealer().safe_through(index, lateness), drained - lateness);
  to.holds().take({HoldReason::move, safe});
}

}  // namespace

// P10. A group of a slow class joins its dataset with every instant sealed. Until the lateness has
// passed, a record that its old group would take could be late there. Beside a writer that seals
// the present at once, no wait would help.
bool Core::is_too_new(const Writer& from, const GroupWriter& to) const {
  const Dataset& dataset = *context_.dataset;
  return dataset.class_of(from.group()) == dataset.class_of(to.group()) && to.stream().is_open() &&
         !to.sealer().has_quick_company() &&
         to.drafts().seal() > std::max(from.drafts().seal() + seals_apart_max,
                                       context_.clock - to.stream().lateness());
}

void Core::plan_move(SensorId sensor) {
  const Place place = places_[raw(sensor)];
  if (context_.dataset->find(sensor)->group != place.writer->group()) moves_.try_emplace(sensor);
  if (context_.dataset->archive) return;
  // P10. A sensor is followed from its first group, which may be out. Meanwhile only a stream of
  // this writer keeps the frontier of the group that it is really in from passing its records.
  const bool is_sought = !place.writer->sensors().holds(place.index) &&
                         place.writer->sensors()[place.index].arrived_after == beginning_of_time;
  for (const GroupId group : context_.groups_of(sensor)) {
    if (context_.roster_of(group).empty()) continue;
    if (context_.policy.shares_slot) {
      writer_of(group).set(StreamReason::watch, true);
    } else if (is_sought && group != place.writer->group()) {
      GroupWriter& writer = writer_of(group);
      writer.stream().is_open() ? writer.sealer().guard_seal()
                                : writer.set(StreamReason::visit, true);
    } else if (context_.policy.has_named_slot && !writers_.contains(group)) {
      writer_of(group).set(StreamReason::visit, true);
    }
  }
}

void Core::advance_moves() {
  // A file may have filled an outage's gap, and its rows give way only to records in their group.
  // But a tracked clock's records are logged only after twice `correction_max`, which may be hours.
  const bool waits_for_backlogs = !context_.policy.is_short_lived &&
                                  context_.limits.correction_max <= same_report_corrected_within;
  std::set<const Writer*> logging_a_backlog;
  for (const auto& [group, writer] : writers_) {
    if (waits_for_backlogs && writer.stream().is_open() && writer.has_late() &&
        writer.oldest_pending() < writer.stream().asked_at()) {
      logging_a_backlog.insert(&writer);
    }
  }
  const auto waits = [&](SensorId sensor, const Move& move) {
    return move.to.writer == nullptr && logging_a_backlog.contains(places_[raw(sensor)].writer);
  };
  for (auto move = moves_.begin(); move != moves_.end();) {
    const bool is_over = !waits(move->first, move->second) && advance(move->first, move->second);
    move = is_over ? moves_.erase(move) : std::next(move);
  }
  for (auto& [group, writer] : writers_) {
    writer.holds().release(HoldReason::move);
    writer.set(StreamReason::awaited_sensor, false);
    writer.set(StreamReason::room, group == group_for_new_sensors_);
  }
  for (const auto& [sensor, move] : moves_) {
    if (waits(sensor, move)) continue;  // A stream with no sensor would make its group lag.
    const GroupId group = context_.dataset->find(sensor)->group;
    const Place from = places_[raw(sensor)];
    if (context_.policy.is_short_lived && expects_without_holding(*from.writer, from.index) &&
        !context_.roster_of(group).empty()) {
      keep_room_for(from.live(), from.index, writer_of(group), context_.drained);
    }
    const auto listed = writers_.find(group);
    if (listed != writers_.end()) {
      GroupWriter& to = listed->second;
      // A script that fell idle now would keep its claim there, and neither move nor let go.
      if (to.stream().is_open() && to.stream().writer()->holds(sensor)) {
        from.writer->wake();
        // Another writer has taken the sensor meanwhile, and needs that claim for the move.
        if (context_.policy.is_short_lived &&
            from.writer->sensors()[from.index].claim == SensorState::Claim::denied)
          to.set(StreamReason::barred_move, true);
      }
    }
    // A standby's stream there would keep the other from making the move.
    if (listed != writers_.end() && !from.writer->stream().standing_by())
      listed->second.set(StreamReason::awaited_sensor, true);
    if (move.to.writer != nullptr && move.after) move.to.writer->wake();  // A script is not idle.
    if (!move.after) continue;
    move.to.live().holds().take({HoldReason::move, *move.after});
    if (from.writer->sensors()[from.index].presence == Presence::here)
      from.live().holds().take({HoldReason::move, *move.after});
  }
}

// A script that always ends first would never carry out a move.
void Core::finish_writers() {
  const auto is_under_way = [this](const auto& each) {
    const Place& from = places_[raw(each.first)];
    return from.writer->sensors().holds(from.index);
  };
  if (context_.policy.is_short_lived && context_.now.steady < finish_asked_at_ + last_moves_wait &&
      std::ranges::any_of(moves_, is_under_way)) {
    return;
  }
  finishing_ = true;
  for (auto& [group, writer] : all_writers_) writer->finish();
}

// True once there is nothing more to do.
bool Core::advance(SensorId sensor, Move& move) {
  const Place from = places_[raw(sensor)];
  const SensorState& state = from.writer->sensors()[from.index];
  const GatewayOptions& options = context_.setup.options;
  const Duration patience = takeovers_waited * options.takeover_after;
  const Uptime now = context_.now.steady;
  if (state.presence == Presence::leaving) {
    // Cut off from the old group, this gateway cannot learn whether the note arrived. The other
    // can.
    if (context_.policy.shares_slot && is_held_up(*from.writer, patience, now))
      move.to.live().sealer().make_way();
    // A lone one stops holding the new group, since the old one has stopped waiting for it.
    if (!context_.policy.shares_slot && move.after &&
        cut_off_.is_from(*from.writer, *move.after, *move.to.writer)) {
      move.after.reset();
    }
    return false;
  }
  const std::optional<Instant> chosen = std::exchange(move.after, {});
  const Uptime ready_at = std::exchange(move.ready_at, {}).value_or(context_.now.steady);
  const Sensor& listed = *context_.dataset->find(sensor);
  const bool wanted = listed.group != from.writer->group() && !finishing_;
  // Only the sensor's writer moves it. A standby follows the note.
  const bool able = wanted && from.writer->sensors().holds(from.index);
  if (move.to.writer != nullptr && (!able || move.to.writer->group() != listed.group)) {
    move.to.live().give_up(move.to.index);
    move.to = {};
  }
  if (!able) return !wanted;
  if (move.to.writer == nullptr) {
    GroupWriter& writer = writer_of(listed.group);
    move.to = {&writer, writer.add(listed, Presence::expected)};
  }
  GroupWriter& to = move.to.live();
  const Instant after =
      std::max({from.writer->drafts().seal(), to.drafts().seal(), state.arrived_after + 1ns});
  // The new seal may have been running ahead of this sensor. Expecting it has slowed that seal.
  const bool ended = finish_asked_at_ != never && from.writer->oldest_pending() == never &&
                     !is_too_new(*from.writer, to);
  // The seal of a quicker class waits for it no longer than for any other sensor.
  const bool safe =
      ended || after <= from.live().sealer().safe_through(from.index, to.stream().lateness());
  if (!to.sensors().holds(move.to.index) || !safe) return false;
  // The new class must first be able to tell its readers that their catalogue is too old.
  const Dataset& dataset = *context_.dataset;
  const bool changes_class =
      dataset.class_of(from.writer->group()) != dataset.class_of(listed.group);
  if (changes_class && to.stream().writer()->config()->settings.labels_version <
                           dataset.labels_version(listed.group))
    return false;
  // The new seal stands still until the note is acked, which then may be never.
  // With no other to make way for, it also waits for a fresh ack.
  if (is_held_up(*from.writer, context_.grace() / 2, now) || !from.live().has_room_for_a_move() ||
      (!context_.policy.shares_slot && from.writer->acked_at() <= ready_at)) {
    move.ready_at = ready_at;
    return false;
  }
  if (context_.policy.shares_slot && to.acked_seal() < after) {
    // A gateway that is cut off from the new group must not hold the old one up.
    if (is_held_up(to, patience, now)) return false;
    move.after = after;
    if (chosen != after) to.expect_after(move.to.index, after);
    return false;
  }
  move.after = after;
  // The note may take effect though its ack never comes. The new stream then leaves the silence.
  to.expect_arrival(move.to.index, after, from.writer->is_still_absent(from.index));
  from.live().note_move(from.index, {listed.group, after});
  return false;
}

// True if any is left.
bool Core::lift_guards() {
  bool guarded = false;
  for (auto& [group, writer] : writers_) {
    const SealHold* guard = writer.sealer().guard();
    if (!guard) continue;
    const auto knows = [&](const auto& each) {
      return each.second.standby().knows_moves_through(guard->at - 1ns);
    };
    const auto may_come = [&, &here = group](const auto& each) {
      return each.first != here && !knows(each) && each.second.has_unloaded_sensor_of(here);
    };
    const bool is_old = guard->deadline == never || context_.now.steady >= guard->deadline;
    if (std::ranges::all_of(writers_, knows) ||
        (is_old && std::ranges::none_of(writers_, may_come))) {
      writer.holds().release(HoldReason::guard);
      continue;
    }
    guarded = true;
    if (is_old) writer.holds().take({HoldReason::guard, guard->at, never});
    if (!is_old && context_.now.steady < guard->deadline - context_.grace() + followed_within)
      continue;
    for (const auto& each : writers_) {
      if (may_come(each)) short_cut_.seek(each.second, writer);
    }
  }
  context_.seeks_sensors = guarded && std::ranges::any_of(writers_, [](const auto& each) {
                             const GroupWriter& writer = each.second;
                             return writer.sensors().any_present() && !writer.stream().opened() &&
                                    !writer.stream().standing_by();
                           });
  return guarded;
}

void Core::hand_over(GroupWriter& from) {
  std::map<GroupId, std::set<SensorId>> moved;
  for (const GroupWriter::Departure& departure : from.take_departures()) {
    RARE_PATH("gateway: a sensor moved");
    Migrant sensor = from.release(departure);
    const SensorId id = sensor.state.id;
    GroupWriter& to = writer_of(departure.move.group);
    if (const auto move = moves_.find(id); move != moves_.end()) {
      const Place expected = std::exchange(move->second, {}).to;
      if (expected.writer != nullptr && expected.writer != &to) {
        expected.live().give_up(expected.index);
      }
    }
    if (context_.roster_of(to.group()).empty()) context_.log({Event::Kind::catalog_needed});
    places_[raw(id)] = {&to, to.add(*context_.dataset->find(id), Presence::expected)};
    to.note_times_of(from);
    to.receive(places_[raw(id)].index, std::move(sensor));
    context_.log({Event::Kind::sensor_moved, to.group(), id});
    plan_move(id);
    moved[to.group()].insert(id);
  }
  for (auto& [group, sensors] : moved) {
    if (spool_) spool_->on_moved(sensors, from.group(), group, !from.has_any_past_the_door());
    writer_of(group).take(from.release(std::move(sensors)));
  }
}

}  // namespace freezeframe::gateway
