// Carries out a scenario's events on the processes of one machine. Every machine draws the same
// plan from the seed. Events on sensors need nobody: they are part of the fleet's script.
#pragma once

#include <fstream>

#include "admin/admin.h"
#include "bench/faults/fault_plan.h"
#include "bench/run/local_processes.h"
#include "bench/run/schedule.h"

namespace freezeframe::bench {

class FaultInjector {
 public:
  struct Stage {
    const Fleet& fleet;
    Schedule& schedule;
    LocalProcesses& local;
    Admin& admin;
  };

  // Puts every event on the schedule.
  explicit FaultInjector(Stage stage);

 private:
  using Victims = std::vector<ProcessIndex>;

  const Event& event_of(const Strike& strike) const;
  void plan_backup(const Strike& strike);
  Result<> begin(const Strike& strike);
  NodeId node_at(const Seat& seat, const Event& event) const;
  Victims victims_of(const Strike& strike) const;
  void note(const Strike& strike, ProcessIndex process);
  void survey();
  void inflict(const Strike& strike, ProcessIndex process);
  Result<> undo(const Event& event, ProcessIndex process);
  void flip_switches(const Event& event, ProcessIndex process, int sign);
  void stutter(const Strike& strike, ProcessIndex process, Elapsed from);
  std::filesystem::path backup_of(const Strike& strike, ProcessIndex process) const;

  Stage stage_;
  const std::vector<Strike> strikes_;
  std::vector<GroupId> groups_;
  std::ofstream log_;

  // Replicas whose disks were tampered with and that have not been seen to recover, and when each
  // restarts.
  std::map<std::pair<GroupId, NodeId>, Elapsed> damaged_;
  Elapsed surveyed_at_{};
  std::future<ClusterStatus> survey_;

  std::map<std::filesystem::path, std::shared_future<void>> backups_;
};

}  // namespace freezeframe::bench
