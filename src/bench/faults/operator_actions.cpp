#include "bench/faults/operator_actions.h"

namespace freezeframe::bench {

OperatorActions::OperatorActions(Stage stage)
    : stage_(stage),
      strikes_(plan_faults(stage.fleet.scenario(), stage.fleet.gateways())),
      groups_(stage.admin.cached()->find("live")->groups) {
  for (const Strike& strike : strikes_) {
    stage_.schedule.at(strike.when.from, [this, &strike] {
      begin(strike);
      return Result<>{};
    });
  }
  const Between<Duration> offset = stage_.fleet.scenario().cluster.clock_offset;
  if (offset.least == 0ns && offset.most == 0ns) return;
  for (std::uint32_t gateway = 0; gateway < stage_.fleet.gateways(); ++gateway) {
    stage_.checker.on_wrong_clock(gateway);
  }
}

const Event& OperatorActions::event_of(const Strike& strike) const {
  return stage_.fleet.scenario().events[strike.when.event];
}

void OperatorActions::begin(const Strike& strike) {
  const Fault fault = event_of(strike).fault;
  Admin& admin = stage_.admin;
  tell_the_checker(strike);
  for (const Seat& seat : strike.seats) {
    const NodeId node = admin.cached()->find(groups_[seat.group])->roster.at(seat.position);
    struck_.insert(node);
    if (fault == Fault::replace) operate([&admin, node] { return admin.replace(node); });
  }
  if (fault == Fault::add_group) {
    operate([&admin]() -> Result<> {
      TRY(admin.add_group("live"));
      TRY(admin.rebalance("live"));
      return {};
    });
  }
  tell_the_read_back(strike);
  stage_.schedule.at(strike.when.until, [this, &strike] {
    tell_the_read_back(strike);
    return Result<>{};
  });
}

void OperatorActions::tell_the_checker(const Strike& strike) {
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
  const bool both = event.target == Target::all && stage_.fleet.scenario().cluster.standby;
  for (std::uint32_t gateway = 0; gateway < stage_.fleet.gateways(); ++gateway) {
    for (const bool standby : {false, true}) {
      const bool struck = std::ranges::count(strike.gateways, gateway) > 0 &&
                          (both || standby == stage_.receiver.standby_writes(gateway));
      if (!deafens && !(struck && silences)) continue;
      stage_.checker.on_outage(
          {gateway, standby, strike.when.from, strike.when.until, kills(event.fault)});
    }
  }
}

void OperatorActions::tell_the_read_back(const Strike& strike) {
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
    const GroupId home = live.find(stage_.ids.all()[sensor])->home();
    groups.insert(std::ranges::find(groups_, home) - groups_.begin());
  }
  for (const std::size_t group : groups) stage_.read_back.on_fault(group, stage_.schedule.now());
}

// An operator's commands block, so they run beside the schedule.
void OperatorActions::operate(std::function<Result<>()> operation) {
  operations_.push_back(std::async(std::launch::async, std::move(operation)));
}

std::set<std::string> OperatorActions::finish() {
  std::set<std::string> refusals;
  for (; !operations_.empty(); operations_.pop_front()) {
    if (const Result<> done = operations_.front().get(); !done) {
      refusals.insert(done.error().message);
    }
  }
  return refusals;
}

}  // namespace freezeframe::bench
