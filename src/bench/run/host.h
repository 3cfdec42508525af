// One of several machines that run the nodes and gateways of a scenario.
#pragma once

#include <filesystem>

#include "bench/run/control_messages.h"
#include "bench/run/schedule.h"
#include "runtime/cluster/cluster_file.h"

namespace freezeframe::bench {

// The same on every machine, but for the `folder` in which it is written.
Result<ClusterFile> write_cluster_file_of(const Assignment& assignment, const Fleet& fleet,
                                          const std::filesystem::path& folder);

struct HostPart {
  Address coordinator;
  std::filesystem::path folder;  // As for Scratch.
  bool keep = false;
};

// Gets the scenario from the coordinator, starts this machine's share of its processes, and carries
// out the events that fall on them. It ends them when the coordinator hangs up.
Result<> run_bench_host(const HostPart& part);

}  // namespace freezeframe::bench
