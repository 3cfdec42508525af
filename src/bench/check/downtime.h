// When a scenario's faults leave a group or a gateway really out. Only that excuses a refused read.
#pragma once

#include <span>

#include "bench/faults/fault_plan.h"

namespace freezeframe::bench {

// A gateway's grace. Its outage holds the frontier for no longer (P12).
constexpr Duration gateway_grace = 500ms;

// For processes to start, and for a group to pass through a term.
constexpr Duration recovery_allowed = 500ms;

// Every read is taken to need every group and gateway, as it does if chains link them.
class Downtime {
 public:
  Downtime(const Scenario& scenario, std::span<const Strike> strikes);

  // Whether a read that waited from `from` until `until` spent no more than `recovery_allowed` of
  // that with nothing out.
  bool excuses(Elapsed from, Elapsed until) const;

 private:
  struct Span {
    Elapsed from{};
    Elapsed until{};
  };

  void add(Elapsed from, Elapsed until);

  double spare_speed_;       // By so much more than real time must a frontier move to catch up.
  std::vector<Span> spans_;  // In order of their starts.
};

}  // namespace freezeframe::bench
