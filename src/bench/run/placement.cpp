#include "bench/run/placement.h"

#include "runtime/scheduling.h"

namespace freezeframe::bench {
namespace {

// As shares of the CPU time of all nodes, measured at Tidewater's load.
constexpr double work_of_gateways = 0.36;
constexpr double work_of_standbys = 0.12;

struct Load {
  ProcessIndex process;
  double work;
};

// Each gateway, then its standby, then its share of the nodes: groups fill in the gateways' order.
std::vector<Load> loads_in_order(const Fleet& fleet) {
  const ClusterShape& cluster = fleet.scenario().cluster;
  const ProcessIndex nodes = cluster.nodes();
  const double replicas = nodes - cluster.spares;
  std::vector<Load> loads;
  ProcessIndex node = 0;
  double fed = 0;
  for (std::uint32_t gateway = 0; gateway < fleet.gateways(); ++gateway) {
    double share = 0;
    for (const SensorIndex sensor : fleet.sensors_of(gateway)) share += fleet[sensor].kind().rate;
    share /= fleet.scenario().records_per_second();
    loads.push_back({nodes + gateway, share * work_of_gateways});
    if (cluster.standby)
      loads.push_back({nodes + fleet.gateways() + gateway, share * work_of_standbys});
    for (fed += share; node + 0.5 < fed * replicas; ++node) loads.push_back({node, 1 / replicas});
  }
  for (; node < nodes; ++node) loads.push_back({node, 1 / replicas});
  return loads;
}

}  // namespace

std::vector<std::uint32_t> deal_to_hosts(const Fleet& fleet, std::size_t hosts) {
  const ClusterShape& cluster = fleet.scenario().cluster;
  std::vector<std::uint32_t> host_of(cluster.nodes() + 2 * fleet.gateways());
  std::uint32_t host = 0;
  for (const Load& load : loads_in_order(fleet)) {
    if (load.process >= cluster.nodes()) {
      host = (load.process - cluster.nodes()) % fleet.gateways() * hosts / fleet.gateways();
    } else if (load.process >= cluster.nodes() - cluster.spares) {
      host = (host + 1) % hosts;
    }
    host_of[load.process] = host;
  }
  const std::uint32_t collectors = cluster.collectors.value_or(0);
  for (std::uint32_t index = 0; index < collectors; ++index)
    host_of.push_back(index * hosts / collectors);
  return host_of;
}

void share_out_cores(const Fleet& fleet, const FaultSwitches& board,
                     std::span<const Duration> measured) {
  if (!runtime::core_for(0, fleet.scenario().cluster.nodes())) return;
  constexpr std::size_t steps = 1'000'000;
  std::vector<Load> loads = loads_in_order(fleet);
  double total = 0;
  for (Load& load : loads) {
    if (!measured.empty()) load.work = static_cast<double>(measured[load.process].count() + 1);
    total += load.work;
  }
  double before = 0;
  for (const Load& load : loads) {
    const double middle = (before + load.work / 2) / total;
    board[load.process].cpu = runtime::core_for(static_cast<std::size_t>(middle * steps), steps);
    before += load.work;
  }
}

}  // namespace freezeframe::bench
