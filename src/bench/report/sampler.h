// Watches a run from the side: the replicas' counters, and the processes' memory and traces.
#pragma once

#include <set>

#include "admin/admin.h"
#include "bench/report/report.h"

namespace freezeframe::bench {

// Its calls to the cluster block, so it has a thread of its own.
class Sampler {
 public:
  // `processes` is null if somebody else runs them, and `local` unless they are all on this
  // machine.
  Sampler(const Scenario& scenario, Instant origin, Admin& admin, Lags& lags,
          const Processes* processes, const LocalProcesses* local);

  // Takes a last reading.
  void finish(const std::set<NodeId>& struck, Report& report);

 private:
  void watch(const std::stop_token& stop);
  void weigh(Elapsed time);
  void break_down(const LiveAnswer& answer);

  const Scenario& scenario_;
  Instant origin_;
  Admin& admin_;
  Lags& lags_;
  const Processes* processes_;
  const LocalProcesses* local_;
  Stages stages_;
  ClusterStatus first_;
  ClusterStatus loaded_;  // Just before the load ends, if the log must be rewritten.
  Memory memory_;
  std::uint64_t early_memory_ = 0;
  std::jthread thread_;
};

}  // namespace freezeframe::bench
