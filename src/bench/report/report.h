// What a run found. docs/benchmarks.md defines each figure.
#pragma once

#include <set>

#include "bench/check/checker.h"
#include "bench/check/coverage.h"
#include "bench/check/verdict_receiver.h"
#include "bench/report/lags.h"
#include "bench/run/local_processes.h"

namespace freezeframe::bench {

// Over the measured part of the run, from the replicas' own counters.
struct GroupFigures {
  std::uint64_t epoch_changes = 0;
  std::uint64_t false_evictions = 0;  // Of replicas that no event struck.
  Duration time_as_learner{};
  std::uint64_t written_bytes = 0;   // By one replica of each group.
  std::uint32_t blocks_overdue = 0;  // The most, as the load ended, of a replica that none struck.
  // With a tier, as the load ended. The lag is the age of the oldest record that no block there
  // has.
  std::uint64_t uploaded_bytes = 0;
  Duration upload_lag{};
  std::string tier_trouble;
};

// The steps from an instant to its answer. Each ends when the slowest process has taken it.
constexpr std::array stage_names{"seal", "network", "sync", "stability", "assembly"};
using Stages = std::array<Histogram, stage_names.size()>;

struct Report {
  Scenario scenario;
  std::uint32_t gateways = 0;
  std::string storage;  // "tmpfs", "disk", or "remote" if the run did not start the nodes.
  std::string scheduling = "unknown";
  CheckerReport checks;
  GatewayFigures writes;
  LagFigures reads;
  MissedReadBacks read_backs_missed;
  Stages stages;
  GroupFigures groups;
  Usage usage;
  Duration reader_cpu{};
  Duration checker_cpu{};
  Memory memory;                     // Its total is the greatest seen.
  std::uint64_t early_memory = 0;    // The greatest total in the first half of the run.
  std::vector<std::string> mishaps;  // Whatever kept the run from going as the scenario says.
  std::set<std::string> refused_operations;
  std::uint32_t hosts = 0;  // Other machines, on which the run started its processes.

  std::uint64_t offered() const;

  // Records that were taken and not lost on the way, yet have no verdict and are not stored.
  std::uint64_t unaccounted() const;
  bool kept_its_rate() const;

  // Planned read-backs that were not made, and that no fault accounts for.
  std::uint64_t read_backs_owed() const;

  // Why the run fails. It passes if there is no reason.
  std::vector<std::string> failures() const;
};

std::string as_text(const Report& report);
std::string as_json(const Report& report);

// Answer lag over time, with the events marked.
std::string as_svg(const Report& report);

}  // namespace freezeframe::bench
