#include "bench/scenario.h"

#include <algorithm>
#include <cmath>

namespace freezeframe::bench {

double Scenario::records_per_second() const {
  double total = 0;
  for (const SensorClass& kind : sensors) total += kind.count * kind.rate;
  return total;
}

bool Scenario::has(Fault fault) const {
  return std::ranges::find(events, fault, &Event::fault) != events.end();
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

void Scenario::scale_to(std::uint32_t groups) {
  const double ratio = static_cast<double>(groups) / cluster.groups;
  const auto scale = [ratio](std::uint32_t& count) {
    count = std::max<std::uint32_t>(1, std::lround(count * ratio));
  };
  for (SensorClass& kind : sensors) scale(kind.count);
  scale(cluster.gateways);
  cluster.groups = groups;
}

}  // namespace freezeframe::bench
