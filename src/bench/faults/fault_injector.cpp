#include "bench/faults/fault_injector.h"

#include <algorithm>

#include "base/fail.h"
#include "bench/faults/tampering.h"
#include "runtime/clock.h"
#include "runtime/cluster/local_cluster.h"
#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

constexpr Duration survey_period = 500ms;

// A process may take seconds to die on a full machine, and other faults must not wait for that.
constexpr Duration burial_poll = 2ms;

bool destroys_data(const Event& event) {
  return event.fault >= Fault::wipe && event.fault <= Fault::corrupt;
}

void add_to_parties(std::array<std::atomic<int>, party_count>& counts, Counterpart from, int sign) {
  if (from != Counterpart::gateways) counts[raw(Party::replica)] += sign;
  if (from != Counterpart::replicas) counts[raw(Party::gateway)] += sign;
  if (from == Counterpart::all) counts[raw(Party::other)] += sign;
}

}  // namespace

FaultInjector::FaultInjector(Stage stage)
    : stage_(stage),
      strikes_(plan_faults(stage.fleet.scenario(), stage.fleet.gateways())),
      groups_(stage.admin.cached()->find("live")->groups),
      log_(stage.local.cluster().folder() / "faults.log") {
  for (const Strike& strike : strikes_) {
    if (event_of(strike).fault == Fault::old_disk) plan_backup(strike);
    stage_.schedule.at(strike.when.from, [this, &strike] { return begin(strike); });
  }
  stage_.schedule.every(survey_period, [this] {
    survey();
    return Result<>{};
  });
}

const Event& FaultInjector::event_of(const Strike& strike) const {
  return stage_.fleet.scenario().events[strike.when.event];
}

std::filesystem::path FaultInjector::backup_of(const Strike& strike, ProcessIndex process) const {
  return stage_.local.cluster().folder() /
         fmt::format("backup-{}-of-node-{}", &strike - strikes_.data(), process);
}

void FaultInjector::plan_backup(const Strike& strike) {
  stage_.schedule.at(strike.when.from - event_of(strike).age, [this, &strike] {
    for (const ProcessIndex process : victims_of(strike)) {
      const std::filesystem::path backup = backup_of(strike, process);
      backups_[backup] =
          std::async(std::launch::async, back_up_folder,
                     data_folder_of(stage_.local.cluster(), NodeId{process}), backup);
    }
    return Result<>{};
  });
}

// The plan allows time for recovery, but on a slow machine that may not have been enough. Then a
// damaged replica is struck again, in place of a second. Machines may differ on whether it has
// recovered, so only the one that has the drawn replica decides, and it strikes no other machine.
NodeId FaultInjector::node_at(const Seat& seat, const Event& event) const {
  const GroupId group = groups_[seat.group];
  const std::vector<NodeId> roster = stage_.admin.cached()->find(group)->roster;
  const NodeId node = roster.at(seat.position);
  const bool drawn = event.target == Target::replica || event.target == Target::rack ||
                     event.target == Target::survivor;
  if (!drawn || !destroys_data(event) || !stage_.local.has(raw(node))) return node;
  const auto damaged = std::ranges::find_if(roster, [&](NodeId other) {
    return damaged_.contains({group, other});
  });
  return damaged == roster.end() ? node : *damaged;
}

FaultInjector::Victims FaultInjector::victims_of(const Strike& strike) const {
  const Event& event = event_of(strike);
  const LocalProcesses& local = stage_.local;
  Victims victims;
  for (const Seat& seat : strike.seats) victims.push_back(raw(node_at(seat, event)));
  const bool both = event.target == Target::all && stage_.fleet.scenario().cluster.standby;
  for (const std::uint32_t gateway : strike.gateways) {
    const bool standby = local.switches(local.gateway(gateway, true)).writing;
    victims.push_back(local.gateway(gateway, standby));
    if (both) victims.push_back(local.gateway(gateway, !standby));
  }
  for (const std::uint32_t index : strike.collectors) victims.push_back(local.collector(index));
  std::erase_if(victims, [&](ProcessIndex process) { return !local.has(process); });
  return victims;
}

Result<> FaultInjector::begin(const Strike& strike) {
  const Event& event = event_of(strike);
  const Victims victims = victims_of(strike);
  for (std::size_t index = 0; destroys_data(event) && index < strike.seats.size(); ++index) {
    const Seat& seat = strike.seats[index];
    // A target of several replicas is never redirected, so noting one does not change the next.
    Elapsed& restart = damaged_[{groups_[seat.group], node_at(seat, event)}];
    restart = std::max(restart, strike.when.until);
  }
  for (const ProcessIndex process : victims) {
    inflict(strike, process);
    note(strike, process);
  }
  stage_.schedule.at(strike.when.until, [this, &event, victims]() -> Result<> {
    for (const ProcessIndex process : victims) TRY(undo(event, process));
    return {};
  });
  return {};
}

void FaultInjector::note(const Strike& strike, ProcessIndex process) {
  const std::chrono::duration<double> at = strike.when.from - stage_.fleet.scenario().warmup;
  log_ << fmt::format("{} {:.3f} {} {}", format_instant(wall_now()), at.count(),
                      name_of(event_of(strike).fault), stage_.local.name_of(process))
       << std::endl;  // NOLINT(*-avoid-endl): it is read while the run goes on.
}

// Learns which damaged replicas have recovered, and which nodes a replacement has brought in.
void FaultInjector::survey() {
  using Role = ReplicaStatus::Role;
  if (survey_.valid() && survey_.wait_for(0s) != std::future_status::ready) return;
  ClusterStatus status = survey_.valid() ? survey_.get() : ClusterStatus{};
  const CatalogPtr catalog = stage_.admin.cached();
  std::erase_if(damaged_, [&](const auto& entry) {
    const auto [group, node] = entry.first;
    const Role role = status[group][node].role;
    return std::ranges::count(catalog->find(group)->roster, node) == 0 ||
           (entry.second < surveyed_at_ && (role == Role::member || role == Role::learner));
  });
  std::map<GroupId, Nodes> replicas;
  for (const auto& [replica, restart] : damaged_) replicas[replica.first].push_back(replica.second);
  const bool rosters_change = stage_.fleet.scenario().cluster.spares > 0;
  if (replicas.empty() && !rosters_change) return;
  surveyed_at_ = stage_.schedule.now();
  survey_ = std::async(std::launch::async, [&admin = stage_.admin, replicas, rosters_change] {
    if (rosters_change) std::ignore = admin.catalog();
    return admin.ask_replicas(replicas, AskStatus{}, survey_period);
  });
}

void FaultInjector::inflict(const Strike& strike, ProcessIndex process) {
  const Event& event = event_of(strike);
  LocalProcesses& local = stage_.local;
  const std::filesystem::path folder = data_folder_of(local.cluster(), NodeId{process});
  if (kills(event.fault) && event.fault != Fault::power_loss && event.fault != Fault::reset)
    local.kill(process);
  switch (event.fault) {
    case Fault::pause:
      return local.pause(process);
    case Fault::stutter:
      return stutter(strike, process, strike.when.from);
    case Fault::power_loss:
      return local.cut_power(process);
    case Fault::reset:
      local.cut_power(process);
      return local.while_down(process, [folder] { forget_notes(folder); });
    case Fault::wipe:
      return local.while_down(process, [folder] { wipe_folder(folder); });
    case Fault::old_disk: {
      const std::filesystem::path backup = backup_of(strike, process);
      auto made = backups_.extract(backup);
      return local.while_down(
          process, [folder, backup, made = made ? made.mapped() : std::shared_future<void>()] {
            if (made.valid()) made.wait();
            restore_folder(folder, backup);
          });
    }
    case Fault::corrupt: {
      const Dice dice(stage_.fleet.scenario().seed, Purpose::faults, strike.when.from.count());
      return local.while_down(process, [folder, dice] { corrupt_folder(folder, dice); });
    }
    default:
      return flip_switches(event, process, 1);
  }
}

Result<> FaultInjector::undo(const Event& event, ProcessIndex process) {
  if (kills(event.fault) && !stage_.local.is_buried(process)) {
    stage_.schedule.at(stage_.schedule.now() + burial_poll,
                       [this, &event, process] { return undo(event, process); });
    return {};
  }
  if (kills(event.fault)) return stage_.local.restart(process);
  if (event.fault == Fault::pause) stage_.local.resume(process);
  flip_switches(event, process, -1);
  return {};
}

void FaultInjector::flip_switches(const Event& event, ProcessIndex process, int sign) {
  Switches& switches = stage_.local.switches(process);
  if (event.fault == Fault::slow_disk) switches.sync_delay_ns += sign * event.delay.count();
  if (event.fault == Fault::slow_link) switches.link_delay_ns += sign * event.delay.count();
  if (event.fault == Fault::narrow_link) {
    if (sign > 0) switches.link_width = event.width;
    switches.narrowings += sign;
  }
  if (event.fault == Fault::clock_step) switches.clock_offset_ns += sign * event.by.count();
  if (event.fault == Fault::disk_full) switches.disk_full += sign;
  if (event.fault == Fault::cut) {
    if (event.direction != Direction::out) add_to_parties(switches.deaf_to, event.from, sign);
    if (event.direction != Direction::in) add_to_parties(switches.mute_to, event.from, sign);
  }
}

void FaultInjector::stutter(const Strike& strike, ProcessIndex process, Elapsed from) {
  if (from >= std::min(strike.when.until, stage_.fleet.scenario().end())) return;
  const Event& event = event_of(strike);
  stage_.local.pause(process);
  stage_.schedule.at(from + event.stop, [this, process] {
    stage_.local.resume(process);
    return Result<>{};
  });
  stage_.schedule.at(from + event.period, [this, &strike, process, next = from + event.period] {
    stutter(strike, process, next);
    return Result<>{};
  });
}

}  // namespace freezeframe::bench
