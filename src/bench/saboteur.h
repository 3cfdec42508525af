// Carries out a scenario's events on the processes of a run. Events on sensors need nobody: they
// are part of the fleet's script.
#pragma once

#include <list>

#include "bench/agenda.h"
#include "bench/auditor.h"
#include "bench/crew.h"
#include "bench/fault_plan.h"
#include "bench/hearing.h"
#include "client/admin/admin.h"

namespace freezeframe::bench {

Switchboard::Needs hooks_needed(const Scenario& scenario);

class Saboteur {
 public:
  struct Stage {
    const Fleet& fleet;
    const Roll& roll;
    Agenda& agenda;
    Crew& crew;
    Admin& admin;
    const Hearing& hearing;
    Checker& checker;
    Auditor& auditor;
  };

  // Puts every event on the agenda.
  explicit Saboteur(Stage stage);

  // The nodes that any event has struck.
  const std::set<NodeId>& struck() const { return struck_; }

  // Waits for the operations under way, and gives the reasons for any that were refused.
  std::set<std::string> finish();

 private:
  using Processes = std::vector<ProcessIndex>;

  const Event& event_of(const Strike& strike) const;
  void plan_backup(const Strike& strike);
  Result<> begin(const Strike& strike);
  Processes processes_of(const Strike& strike) const;
  void review_damage();
  void tell_the_checker(const Strike& strike, const Processes& processes);
  void tell_the_auditor(const Strike& strike);
  void inflict(const Strike& strike, ProcessIndex process);
  Result<> undo(const Event& event, ProcessIndex process);
  void flip_switches(const Event& event, ProcessIndex process, int sign);
  void stutter(const Strike& strike, ProcessIndex process, Elapsed from);
  void operate(std::function<Result<>()> operation);
  std::filesystem::path backup_of(const Strike& strike, ProcessIndex process) const;

  Stage stage_;
  const std::vector<Strike> strikes_;
  std::vector<GroupId> groups_;
  std::set<NodeId> struck_;

  // For each group, a replica whose disk was tampered with and that has not been seen to recover.
  struct Damage {
    NodeId node{};
    Elapsed restart{};
  };
  std::map<GroupId, Damage> damaged_;
  Elapsed surveyed_at_{};
  std::future<ClusterStatus> survey_;

  std::map<std::filesystem::path, std::shared_future<void>> backups_;
  std::list<std::future<Result<>>> operations_;
};

}  // namespace freezeframe::bench
