#include "bench/saboteur.h"

#include "bench/tampering.h"
#include "runtime/local_cluster.h"

namespace freezeframe::bench {
namespace {

bool kills(Fault fault) { return fault >= Fault::kill && fault <= Fault::corrupt; }

bool destroys_data(const Event& event) {
  return event.fault >= Fault::wipe && event.fault <= Fault::corrupt;
}

void add_to_parties(std::array<std::atomic<int>, party_count>& counts, Counterpart from, int sign) {
  if (from != Counterpart::gateways) counts[raw(Party::replica)] += sign;
  if (from != Counterpart::replicas) counts[raw(Party::gateway)] += sign;
  if (from == Counterpart::all) counts[raw(Party::other)] += sign;
}

}  // namespace

Switchboard::Needs hooks_needed(const Scenario& scenario) {
  const Between<Duration> offset = scenario.cluster.clock_offset;
  const bool power = scenario.has(Fault::power_loss);
  return {.disk = power || scenario.has(Fault::slow_disk) || scenario.has(Fault::disk_full),
          .power = power,

          .clock = scenario.has(Fault::clock_step) || offset.least != 0ns || offset.most != 0ns};
}

Saboteur::Saboteur(Stage stage)
    : stage_(stage),
      strikes_(plan_faults(stage.fleet.scenario(), stage.fleet.gateways())),
      groups_(stage.admin.cached()->find("live")->groups) {
  for (const Strike& strike : strikes_) {
    if (event_of(strike).fault == Fault::old_disk) plan_backup(strike);
    stage_.agenda.at(strike.when.from, [this, &strike] { return begin(strike); });
  }
  stage_.agenda.every(500ms, [this] {
    review_damage();
    return Result<>{};
  });
  for (std::uint32_t gateway = 0; gateway < stage_.fleet.gateways(); ++gateway) {
    if (stage_.crew.switches(stage_.crew.gateway(gateway, false)).clock_offset_ns != 0) {
      stage_.checker.on_wrong_clock(gateway);
    }
  }
}

const Event& Saboteur::event_of(const Strike& strike) const {
  return stage_.fleet.scenario().events[strike.when.event];
}

std::filesystem::path Saboteur::backup_of(const Strike& strike, ProcessIndex process) const {
  return stage_.crew.cluster().folder() /
         fmt::format("backup-{}-of-node-{}", &strike - strikes_.data(), process);
}

void Saboteur::plan_backup(const Strike& strike) {
  stage_.agenda.at(strike.when.from - event_of(strike).age, [this, &strike] {
    for (const ProcessIndex process : processes_of(strike)) {
      const std::filesystem::path backup = backup_of(strike, process);
      backups_[backup] = std::async(std::launch::async, back_up_folder,
                                    data_folder_of(stage_.crew.cluster(), NodeId{process}), backup);
    }
    return Result<>{};
  });
}

Saboteur::Processes Saboteur::processes_of(const Strike& strike) const {
  const Event& event = event_of(strike);
  const CatalogPtr catalog = stage_.admin.cached();
  Processes processes;
  for (const Seat& seat : strike.seats) {
    const std::vector<NodeId>& roster = catalog->find(groups_[seat.group])->roster;
    // The plan allows time for recovery, but on a slow machine that may not have been enough.
    const auto damage = damaged_.find(groups_[seat.group]);
    const bool drawn = event.target == Target::replica || event.target == Target::rack;
    const bool again = drawn && destroys_data(event) && damage != damaged_.end() &&
                       std::ranges::count(roster, damage->second.node) > 0;
    processes.push_back(raw(again ? damage->second.node : roster.at(seat.position)));
  }
  const bool both = event.target == Target::all && stage_.fleet.scenario().cluster.standby;
  for (const std::uint32_t gateway : strike.gateways) {
    const bool standby = stage_.hearing.standby_writes(gateway);
    processes.push_back(stage_.crew.gateway(gateway, standby));
    if (both) processes.push_back(stage_.crew.gateway(gateway, !standby));
  }
  return processes;
}

Result<> Saboteur::begin(const Strike& strike) {
  const Event& event = event_of(strike);
  const Processes processes = processes_of(strike);
  tell_the_checker(strike, processes);
  for (std::size_t seat = 0; destroys_data(event) && seat < strike.seats.size(); ++seat) {
    Damage& damage = damaged_[groups_[strike.seats[seat].group]];
    damage = {NodeId{processes[seat]}, std::max(damage.restart, strike.when.until)};
  }
  for (const ProcessIndex process : processes) {
    if (process < stage_.fleet.scenario().cluster.nodes()) struck_.insert(NodeId{process});
    inflict(strike, process);
  }
  if (event.fault == Fault::add_group) {
    operate([&admin = stage_.admin]() -> Result<> {
      TRY(admin.add_group("live"));
      TRY(admin.rebalance("live"));
      return {};
    });
  }
  tell_the_auditor(strike);
  stage_.agenda.at(strike.when.until, [this, &strike, processes]() -> Result<> {
    tell_the_auditor(strike);
    for (const ProcessIndex process : processes) TRY(undo(event_of(strike), process));
    return {};
  });
  return {};
}

void Saboteur::review_damage() {
  using Role = ReplicaStatus::Role;
  if (survey_.valid() && survey_.wait_for(0s) != std::future_status::ready) return;
  ClusterStatus status = survey_.valid() ? survey_.get() : ClusterStatus{};
  std::erase_if(damaged_, [&](const auto& entry) {
    const Role role = status[entry.first][entry.second.node].role;
    return entry.second.restart < surveyed_at_ && (role == Role::member || role == Role::learner);
  });
  if (damaged_.empty()) return;
  surveyed_at_ = stage_.agenda.now();
  survey_ = std::async(std::launch::async, [&admin = stage_.admin] { return admin.status(); });
}

void Saboteur::tell_the_checker(const Strike& strike, const Processes& processes) {
  const Event& event = event_of(strike);
  for (const std::uint32_t gateway : strike.gateways) {
    if (event.fault == Fault::clock_step) stage_.checker.on_wrong_clock(gateway);
  }
  const bool cut = event.fault == Fault::cut;
  const bool mutes = cut && event.direction != Direction::in && event.from != Counterpart::gateways;
  const bool silences = event.fault == Fault::pause || kills(event.fault) || mutes;
  // A group that hears no gateway cannot tell that from their deaths.
  const bool deafens = cut && event.direction != Direction::out &&
                       event.from == Counterpart::gateways && event.target == Target::group &&
                       event.count == 3;
  for (std::uint32_t gateway = 0; gateway < stage_.fleet.gateways(); ++gateway) {
    for (const bool standby : {false, true}) {
      const bool struck = std::ranges::count(processes, stage_.crew.gateway(gateway, standby)) > 0;
      if (!deafens && !(struck && silences)) continue;
      stage_.checker.on_outage(
          {gateway, standby, strike.when.from, strike.when.until, kills(event.fault)});
    }
  }
}

void Saboteur::tell_the_auditor(const Strike& strike) {
  const Event& event = event_of(strike);
  std::vector<SensorIndex> sensors;
  if (event.target == Target::sensors) sensors = stage_.fleet.matching(event.sensors);
  for (const std::uint32_t gateway : strike.gateways) {
    const std::vector<SensorIndex>& own = stage_.fleet.sensors_of(gateway);
    sensors.insert(sensors.end(), own.begin(), own.end());
  }
  std::set<std::size_t> groups;
  for (const Seat& seat : strike.seats) groups.insert(seat.group);
  const CatalogPtr catalog = stage_.admin.cached();
  const Dataset& live = *catalog->find("live");
  for (const SensorIndex sensor : sensors) {
    const GroupId home = live.find(stage_.roll.ids()[sensor])->home();
    groups.insert(std::ranges::find(groups_, home) - groups_.begin());
  }
  for (const std::size_t group : groups) stage_.auditor.on_fault(group, stage_.agenda.now());
}

void Saboteur::inflict(const Strike& strike, ProcessIndex process) {
  const Event& event = event_of(strike);
  Crew& crew = stage_.crew;
  const std::filesystem::path folder = data_folder_of(crew.cluster(), NodeId{process});
  if (kills(event.fault) && event.fault != Fault::power_loss) crew.kill(process);
  switch (event.fault) {
    case Fault::pause:
      return crew.pause(process);
    case Fault::stutter:
      return stutter(strike, process, strike.when.from);
    case Fault::power_loss:
      return crew.cut_power(process);
    case Fault::wipe:
      return crew.while_down(process, [folder] { wipe_folder(folder); });
    case Fault::old_disk: {
      const std::filesystem::path backup = backup_of(strike, process);
      auto made = backups_.extract(backup);
      return crew.while_down(
          process, [folder, backup, made = made ? made.mapped() : std::shared_future<void>()] {
            if (made.valid()) made.wait();
            restore_folder(folder, backup);
          });
    }
    case Fault::corrupt: {
      const Dice dice(stage_.fleet.scenario().seed, Purpose::faults, strike.when.from.count());
      return crew.while_down(process, [folder, dice] { corrupt_folder(folder, dice); });
    }
    case Fault::replace:
      return operate([&admin = stage_.admin, process] { return admin.replace(NodeId{process}); });
    default:
      return flip_switches(event, process, 1);
  }
}

Result<> Saboteur::undo(const Event& event, ProcessIndex process) {
  if (kills(event.fault)) return stage_.crew.restart(process);
  if (event.fault == Fault::pause) stage_.crew.resume(process);
  flip_switches(event, process, -1);
  return {};
}

void Saboteur::flip_switches(const Event& event, ProcessIndex process, int sign) {
  Switches& switches = stage_.crew.switches(process);
  if (event.fault == Fault::slow_disk) switches.sync_delay_ns += sign * event.delay.count();
  if (event.fault == Fault::slow_link) switches.link_delay_ns += sign * event.delay.count();
  if (event.fault == Fault::clock_step) switches.clock_offset_ns += sign * event.by.count();
  if (event.fault == Fault::disk_full) switches.disk_full += sign;
  if (event.fault == Fault::cut) {
    if (event.direction != Direction::out) add_to_parties(switches.deaf_to, event.from, sign);
    if (event.direction != Direction::in) add_to_parties(switches.mute_to, event.from, sign);
  }
}

void Saboteur::stutter(const Strike& strike, ProcessIndex process, Elapsed from) {
  if (from >= std::min(strike.when.until, stage_.fleet.scenario().end())) return;
  const Event& event = event_of(strike);
  stage_.crew.pause(process);
  stage_.agenda.at(from + event.stop, [this, process] {
    stage_.crew.resume(process);
    return Result<>{};
  });
  stage_.agenda.at(from + event.period, [this, &strike, process, next = from + event.period] {
    stutter(strike, process, next);
    return Result<>{};
  });
}

// An operator's commands block, so they run beside the agenda.
void Saboteur::operate(std::function<Result<>()> operation) {
  operations_.push_back(std::async(std::launch::async, std::move(operation)));
}

std::set<std::string> Saboteur::finish() {
  std::set<std::string> refusals;
  for (; !operations_.empty(); operations_.pop_front()) {
    if (const Result<> done = operations_.front().get(); !done) {
      refusals.insert(done.error().message);
    }
  }
  return refusals;
}

}  // namespace freezeframe::bench
