// Runs a scenario from start to end. The readers and the checker live in this process.
#pragma once

#include "bench/report/report.h"
#include "bench/run/schedule.h"

namespace freezeframe::bench {

struct RunContext {
  const Interruptions& interruptions;
  Duration progress_period{};  // Zero: say nothing until the end.
};

// Starts the nodes and gateways on this machine, with their files in `folder`, and ends them.
Result<Report> run_here(const Scenario& scenario, const std::filesystem::path& folder,
                        const RunContext& context);

// Waits at `address` for `count` hosts, which start the nodes and gateways. Only the cluster file
// goes in `folder`.
Result<Report> run_on_hosts(const Scenario& scenario, std::uint32_t count, const Address& address,
                            const std::filesystem::path& folder, const RunContext& context);

// Uses a cluster whose nodes somebody else has started, and waits at `address` for gateways that
// somebody else starts. The scenario may have events on sensors, but none on processes.
Result<Report> run_on_cluster(const Scenario& scenario, const std::string& cluster_file,
                              const Address& address, const RunContext& context);

}  // namespace freezeframe::bench
