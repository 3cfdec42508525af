// The coordinator's part in a scenario's events: it warns the checker and the read-back of each,
// and acts as the operator. FaultInjector strikes the processes.
#pragma once

#include <future>
#include <list>

#include "admin/admin.h"
#include "bench/check/read_back.h"
#include "bench/check/verdict_receiver.h"
#include "bench/faults/fault_plan.h"
#include "bench/run/schedule.h"

namespace freezeframe::bench {

class OperatorActions {
 public:
  struct Stage {
    const Fleet& fleet;
    const FleetIds& ids;
    Schedule& schedule;
    Admin& admin;
    const VerdictReceiver& receiver;
    Checker& checker;
    ReadBack& read_back;
    std::vector<std::uint32_t> host_of;  // By node.
  };

  // Puts every event on the schedule.
  explicit OperatorActions(Stage stage);

  // The nodes that any event has struck.
  const std::set<NodeId>& struck() const { return struck_; }

  // Waits for the operations under way, and gives the reasons for any that were refused.
  std::set<std::string> finish();

 private:
  const Event& event_of(const Strike& strike) const;
  std::optional<NodeId> spare_beside(NodeId node) const;
  void begin(const Strike& strike);
  void tell_the_checker(const Strike& strike);
  std::vector<Outage> outages_of(const Strike& strike) const;
  Outage span_of(const Strike& strike) const;
  void hold_the_ends_of(const Strike& burst);
  void tell_the_read_back(const Strike& strike, Elapsed time);
  void operate(std::function<Result<>()> operation);

  Stage stage_;
  const std::vector<Strike> strikes_;
  std::vector<GroupId> groups_;
  std::set<NodeId> struck_;
  std::list<std::future<Result<>>> operations_;
};

}  // namespace freezeframe::bench
