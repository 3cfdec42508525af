#include "bench/load/fleet.h"

#include <fnmatch.h>

#include <algorithm>
#include <map>

#include "base/fail.h"

namespace freezeframe::bench {
namespace {

// A hop before it has its number.
struct PlannedHop {
  Elapsed taken;
  SensorIndex sensor;
  std::size_t chain;
  bool first;
  bool last;
};

// Prefers a sensor of another gateway than the last hop's.
SensorIndex draw_next(const Fleet& fleet, const std::vector<SensorIndex>& among,
                      SensorIndex previous, Dice& dice) {
  constexpr int tries = 16;
  SensorIndex next = previous;
  for (int attempt = 0; attempt < tries; ++attempt) {
    next = among[dice.below(among.size())];
    if (fleet[next].gateway() != fleet[previous].gateway()) break;
  }
  return next;
}

std::vector<PlannedHop> plan_hops(const Fleet& fleet) {
  const Scenario& scenario = fleet.scenario();
  Dice dice(scenario.seed, Purpose::chains);
  std::vector<PlannedHop> hops;
  std::size_t chain = 0;
  for (const ChainClass& kind : scenario.chains) {
    const std::vector<SensorIndex> among = fleet.matching(kind.sensors);
    if (kind.rate == 0 || among.empty()) continue;
    const std::chrono::duration<double> period(1 / kind.rate);
    for (double slot = 0; (slot + 1) * period + kind.hops * kind.gap <= scenario.duration;
         ++slot, ++chain) {
      const Elapsed start =
          scenario.warmup + std::chrono::duration_cast<Duration>((slot + dice.uniform()) * period);
      SensorIndex sensor = among[dice.below(among.size())];
      for (std::uint32_t hop = 0; hop < kind.hops; ++hop) {
        hops.push_back({start + hop * kind.gap, sensor, chain, hop == 0, hop + 1 == kind.hops});
        sensor = draw_next(fleet, among, sensor, dice);
      }
    }
  }
  std::ranges::stable_sort(hops, {}, &PlannedHop::taken);
  return hops;
}

}  // namespace

Fleet::Fleet(Scenario scenario)
    : scenario_(std::move(scenario)), poisson_patterns_(make_poisson_patterns(scenario_.seed)) {
  for (const SensorClass& kind : scenario_.sensors) {
    for (std::uint32_t index = 0; index < kind.count; ++index) {
      names_.push_back(fmt::format("{}-{:05}", kind.name, index));
    }
  }
  const std::vector<std::uint32_t> gateway = deal_to_gateways();
  const std::vector<const Script*> script = write_scripts();
  sensors_.reserve(names_.size());
  for (const SensorClass& kind : scenario_.sensors) {
    std::map<const Script*, const Cohort*> cohort_with;
    for (std::uint32_t left = kind.count; left > 0; --left) {
      const SensorIndex index = size();
      const Cohort*& cohort = cohort_with[script[index]];
      if (cohort == nullptr) {
        cohort =
            &cohorts_.emplace_back(Cohort{kind, script[index], poisson_patterns_, scenario_.seed});
      }
      sensors_.emplace_back(*cohort, index, gateway[index]);
    }
  }
  add_chains();
}

// Each gateway takes a run of each class. Returns each sensor's gateway.
std::vector<std::uint32_t> Fleet::deal_to_gateways() {
  const Zipf shares(scenario_.cluster.gateways, scenario_.cluster.gateway_skew);
  by_gateway_.resize(scenario_.cluster.gateways);
  SensorIndex sensor = 0;
  for (const SensorClass& kind : scenario_.sensors) {
    for (std::uint32_t index = 0; index < kind.count; ++index) {
      by_gateway_[shares.rank_at((index + 0.5) / kind.count)].push_back(sensor++);
    }
  }
  std::erase_if(by_gateway_, [](const auto& sensors) { return sensors.empty(); });
  std::vector<std::uint32_t> gateway_of(sensor);
  for (std::uint32_t gateway = 0; gateway < gateways(); ++gateway) {
    for (const SensorIndex index : by_gateway_[gateway]) gateway_of[index] = gateway;
  }
  return gateway_of;
}

// Sensors at which the same events aim share a script. Returns each sensor's.
std::vector<const Script*> Fleet::write_scripts() {
  std::vector<std::vector<std::size_t>> events_of(names_.size());
  for (std::size_t event = 0; event < scenario_.events.size(); ++event) {
    if (scenario_.events[event].target != Target::sensors) continue;
    for (const SensorIndex sensor : matching(scenario_.events[event].sensors)) {
      events_of[sensor].push_back(event);
    }
  }
  std::map<std::vector<std::size_t>, const Script*> written{{{}, nullptr}};
  std::vector<const Script*> script_of;
  for (const std::vector<std::size_t>& events : events_of) {
    auto [entry, is_new] = written.try_emplace(events);
    if (is_new) {
      std::vector<Occurrence> occurrences = scenario_.occurrences();
      std::erase_if(occurrences, [&](const Occurrence& occurrence) {
        return !std::ranges::binary_search(events, occurrence.event);
      });
      entry->second = &scripts_.emplace_back(scenario_, occurrences);
    }
    script_of.push_back(entry->second);
  }
  return script_of;
}

void Fleet::add_chains() {
  std::map<std::size_t, std::pair<SensorIndex, Number>> latest_of_chain;
  for (const PlannedHop& planned : plan_hops(*this)) {
    auto& [sensor, number] = latest_of_chain[planned.chain];
    number = sensors_[planned.sensor].add_hop({.taken = planned.taken,
                                               .cause_sensor = sensor,
                                               .cause_number = number,
                                               .has_cause = !planned.first,
                                               .has_effect = !planned.last});
    sensor = planned.sensor;
    if (planned.last) latest_of_chain.erase(planned.chain);
  }
}

std::vector<std::vector<Hop>> Fleet::hops_of(std::uint32_t gateway) const {
  std::vector<std::vector<Hop>> hops;
  for (const SensorIndex sensor : sensors_of(gateway)) {
    hops.emplace_back(sensors_[sensor].hops().begin(), sensors_[sensor].hops().end());
  }
  return hops;
}

void Fleet::set_hops_of(std::uint32_t gateway, std::vector<std::vector<Hop>> hops) {
  for (std::size_t index = 0; index < hops.size(); ++index) {
    sensors_[sensors_of(gateway).at(index)].set_hops(std::move(hops[index]));
  }
}

std::vector<SensorIndex> Fleet::matching(const std::string& glob) const {
  std::vector<SensorIndex> found;
  for (SensorIndex index = 0; index < names_.size(); ++index) {
    if (::fnmatch(glob.c_str(), names_[index].c_str(), 0) == 0) found.push_back(index);
  }
  return found;
}

Result<> Fleet::check_globs() const {
  std::vector<std::pair<const char*, std::string>> globs;
  globs.reserve(scenario_.chains.size());
  for (const ChainClass& kind : scenario_.chains) globs.emplace_back("chains", kind.sensors);
  for (const ReaderClass& kind : scenario_.readers) globs.emplace_back("readers", kind.sensors);
  for (const Event& event : scenario_.events) {
    if (event.target == Target::sensors) globs.emplace_back("events", event.sensors);
  }
  for (const auto& [table, glob] : globs) {
    if (!matching(glob).empty()) continue;
    return fail(ErrorCode::invalid, "[[{}]]: \"{}\" matches no sensor; they run from {} to {}",
                table, glob, names_.front(), names_.back());
  }
  return {};
}

}  // namespace freezeframe::bench
