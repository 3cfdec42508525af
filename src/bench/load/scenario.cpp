#include "bench/load/scenario.h"

#include <algorithm>
#include <cmath>

#include "base/fail.h"

namespace freezeframe::bench {

double Scenario::records_per_second() const {
  double total = 0;
  for (const SensorClass& kind : sensors) total += kind.count * kind.rate;
  return total;
}

double Scenario::records_per_second(std::string_view dataset_class) const {
  double total = 0;
  for (const SensorClass& kind : sensors) {
    if (kind.dataset_class() == dataset_class) total += kind.count * kind.rate;
  }
  return total;
}

Duration Scenario::class_lateness_max() const {
  Duration longest{};
  for (const SensorClass& kind : sensors) longest = std::max(longest, kind.lateness.value_or(0ns));
  return longest;
}

bool Scenario::has(Fault fault) const {
  return std::ranges::find(events, fault, &Event::fault) != events.end();
}

Result<> Scenario::check_limits() const {
  constexpr double records_per_sensor_max = 4e9;  // Numbers have 32 bits.
  constexpr double planned_max = 5e7;             // Hops and events are planned in memory.
  const double seconds = std::chrono::duration<double>(end()).count();
  double pace = 1;
  double planned = 0;
  for (const Event& event : events) {
    if (event.fault == Fault::burst) pace = std::max(pace, event.factor);
    if (event.every > 0s) planned += static_cast<double>(duration / event.every);
  }
  for (const ChainClass& kind : chains) planned += kind.rate * kind.hops * seconds;
  if (planned > planned_max) {
    return fail(ErrorCode::invalid, "a run may have {:g} hops and events, and this has {:.3g}",
                planned_max, planned);
  }
  for (const SensorClass& kind : sensors) {
    if (kind.rate * pace * seconds <= records_per_sensor_max) continue;
    return fail(ErrorCode::invalid,
                "a sensor may take {:g} records in a run; shorten it, or slow {}",
                records_per_sensor_max, kind.name);
  }
  return {};
}

std::vector<Occurrence> Scenario::occurrences() const {
  std::vector<Occurrence> all;
  for (std::size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    for (Elapsed from = warmup + event.at; from < end(); from += event.every) {
      all.push_back({index, from, event.lasts ? from + *event.lasts : forever});
      if (event.every == 0s) break;
    }
  }
  std::ranges::stable_sort(all, {}, &Occurrence::from);
  return all;
}

Scenario Scenario::without_chains() const {
  Scenario plain = *this;
  plain.chains.clear();
  return plain;
}

void Scenario::scale_to(std::uint32_t groups) {
  const double ratio = static_cast<double>(groups) / cluster.groups;
  const auto scale = [ratio](std::uint32_t& count) {
    count = std::max<std::uint32_t>(1, std::lround(count * ratio));
  };
  for (SensorClass& kind : sensors) scale(kind.count);
  // Rounding down would give a gateway more than it had.
  cluster.gateways = (cluster.gateways * groups + cluster.groups - 1) / cluster.groups;
  cluster.groups = groups;
}

}  // namespace freezeframe::bench
