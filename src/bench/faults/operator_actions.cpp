#include "bench/faults/operator_actions.h"

#include <boost/range/adaptor/reversed.hpp>

#include "directory/placement.h"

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
    if (event_of(strike).fault == Fault::burst) hold_the_ends_of(strike);
  }
  const Between<Duration> offset = stage_.fleet.scenario().cluster.clock_offset;
  if (offset.least == 0ns && offset.most == 0ns) return;
  for (std::uint32_t gateway = 0; gateway < stage_.fleet.gateways(); ++gateway) {
    stage_.checker.on_wrong_clock(gateway, std::max(-offset.least, offset.most));
  }
}

const Event& OperatorActions::event_of(const Strike& strike) const {
  return stage_.fleet.scenario().events[strike.when.event];
}

// Hosts keep a group's batches off the network. An hour of replacements must not undo that.
std::optional<NodeId> OperatorActions::spare_beside(NodeId node) const {
  if (stage_.host_of.empty()) return {};
  for (const NodeId spare : directory::spares_of(*stage_.admin.cached())) {
    if (stage_.host_of.at(raw(spare)) == stage_.host_of.at(raw(node))) return spare;
  }
  return {};
}

void OperatorActions::begin(const Strike& strike) {
  const Fault fault = event_of(strike).fault;
  Admin& admin = stage_.admin;
  tell_the_checker(strike);
  for (const Seat& seat : strike.seats) {
    const NodeId node = admin.cached()->find(groups_[seat.group])->roster.at(seat.position);
    struck_.insert(node);
    if (fault != Fault::replace) continue;
    operate([&admin, node, spare = spare_beside(node)] { return admin.replace(node, spare); });
  }
  if (fault == Fault::add_group) {
    operate([&admin]() -> Result<> {
      TRY(admin.add_group("live"));
      TRY(admin.rebalance("live"));
      return {};
    });
  }
  // The sensors keep to the plan, and a burst may keep this thread from its core.
  if (fault == Fault::burst) {
    for (const Elapsed time : {strike.when.from, strike.when.until})
      tell_the_read_back(strike, time);
    return;
  }
  tell_the_read_back(strike, stage_.schedule.now());
  stage_.schedule.at(strike.when.until, [this, &strike] {
    tell_the_read_back(strike, stage_.schedule.now());
    return Result<>{};
  });
}

// A burst may fill the machine on purpose. Ranges then give way to live work, for longer than a
// short retention keeps their records. The holds of a burst that recurs would pile up.
void OperatorActions::hold_the_ends_of(const Strike& burst) {
  if (event_of(burst).every > 0s || !stage_.fleet.scenario().cluster.retention) return;
  for (const Elapsed time : {burst.when.from, burst.when.until}) {
    if (time > stage_.fleet.scenario().end()) continue;
    operate([&admin = stage_.admin, span = stage_.read_back.count_on_a_hold(time)]() -> Result<> {
      TRY(admin.add_hold({"live", span.from, span.to, "to be read back"}));
      return {};
    });
  }
}

void OperatorActions::tell_the_checker(const Strike& strike) {
  const Event& event = event_of(strike);
  // The clocks of two nodes can outvote a gateway's.
  for (std::uint32_t gateway = 0;
       event.fault == Fault::clock_step && gateway < stage_.fleet.gateways(); ++gateway) {
    if (strike.seats.size() < 2 && std::ranges::count(strike.gateways, gateway) == 0) continue;
    stage_.checker.on_wrong_clock(gateway, std::chrono::abs(event.by));
  }
  const std::vector<Outage> outages = outages_of(strike);
  for (const Outage& outage : outages) stage_.checker.on_outage(outage);
  // On a busy machine it may end later than planned.
  stage_.schedule.at(strike.when.until, [this, outages] {
    for (Outage outage : outages) {
      outage.until = stage_.schedule.now();
      stage_.checker.on_outage(outage);
    }
    return Result<>{};
  });
}

// With the faults that run into it, of those that can stop a group or slow a gateway's acks.
Outage OperatorActions::span_of(const Strike& strike) const {
  const auto stalls = [this](const Strike& other) {
    const Event& event = event_of(other);
    const auto shares_a_group = [&](const Strike& third) {
      return &third != &other && third.when.from <= other.when.until &&
             other.when.from <= third.when.until &&
             std::ranges::find_first_of(third.seats, other.seats, {}, &Seat::group, &Seat::group) !=
                 third.seats.end();
    };
    return event.target == Target::group || event.target == Target::all ||
           event.target == Target::gateway || std::ranges::any_of(strikes_, shares_a_group);
  };
  Elapsed first = strike.when.from;
  for (const Strike& other : boost::adaptors::reverse(strikes_)) {
    if (other.when.from < first && first <= other.when.until + reopening && stalls(other))
      first = other.when.from;
  }
  Elapsed last = strike.when.until;
  for (const Strike& other : strikes_) {
    const bool holds_this_one = !other.seats.empty() || other.gateways == strike.gateways;
    if (other.when.from <= last + reopening && last < other.when.until && holds_this_one &&
        stalls(other))
      last = other.when.until;
  }
  return {.from = strike.when.from,
          .until = strike.when.until,
          .dead = kills(event_of(strike).fault),
          .stalled_before = strike.when.from - first,
          .stalled_after = last - strike.when.until};
}

std::vector<Outage> OperatorActions::outages_of(const Strike& strike) const {
  const Event& event = event_of(strike);
  std::vector<Outage> outages;
  const bool cut = event.fault == Fault::cut;
  // A gateway that hears nothing learns of no cause, and falls silent once an effect waits.
  const bool has_causes = !stage_.fleet.scenario().chains.empty();
  const bool mutes = cut && event.from != Counterpart::gateways &&
                     (event.direction != Direction::in || has_causes);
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
      Outage& outage = outages.emplace_back(span_of(strike));
      outage.gateway = gateway;
      outage.standby = standby;
    }
  }
  return outages;
}

void OperatorActions::tell_the_read_back(const Strike& strike, Elapsed time) {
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
  for (const std::size_t group : groups) stage_.read_back.on_fault(group, time);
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
