// The processes that take part in a run, beside the one that coordinates it.
#pragma once

#include <filesystem>

#include "bench/faults/fault_switches.h"
#include "runtime/network/address.h"

namespace freezeframe::bench {

// A storage node with the hooks that the fault switches ask for.
Result<> run_bench_node(const std::string& cluster_file, NodeId node,
                        const std::filesystem::path& switches_file);

Result<> run_bench_collector(const std::string& cluster_file, std::uint32_t number,
                             const std::filesystem::path& switches_file, ProcessIndex process);

struct GatewayPart {
  std::string cluster_file;
  Address coordinator;
  std::uint32_t gateway = 0;
  bool standby = false;
  // Set if the run started this process. If not, it keeps true time for itself.
  std::filesystem::path switches_file;
  ProcessIndex process = 0;
};

// Gets the scenario from the coordinator, feeds one gateway until the end, and reports its
// verdicts.
Result<> run_bench_gateway(const GatewayPart& part);

}  // namespace freezeframe::bench
