// The processes of a run on this machine: nodes, gateways, standbys and collectors.
#pragma once

#include <future>

#include "bench/faults/fault_switches.h"
#include "bench/load/fleet.h"
#include "bench/report/process_stats.h"
#include "bench/run/schedule.h"
#include "runtime/cluster/cluster_file.h"

namespace freezeframe::bench {

// Which of a run's machines this is.
struct HostPlace {
  std::uint32_t host = 0;
  std::uint32_t hosts = 1;
  bool remote = false;  // True time is another machine's.
};

// Resident, in bytes.
std::uint64_t own_memory();

// Processes die with the thread that starts them, so that is the one for all calls but `memory`.
// Pauses and kills are counted: a process runs once each has been undone.
class LocalProcesses : public Processes {
 public:
  // Starts nothing yet. The files go beside the cluster file.
  static Result<std::unique_ptr<LocalProcesses>> assemble(const Fleet& fleet, ClusterFile cluster,
                                                          HostPlace berth);
  ~LocalProcesses() override;

  const ClusterFile& cluster() const { return cluster_; }
  ProcessIndex size() const { return static_cast<ProcessIndex>(members_.size()); }
  ProcessIndex gateway(std::uint32_t index, bool standby) const;
  ProcessIndex collector(std::uint32_t index) const { return nodes_ + 2 * gateways_ + index; }
  Switches& switches(ProcessIndex process) const { return board_[process]; }
  TrueClock true_clock() const { return board_.true_clock(); }

  // The calls below that take a process are only for those that are here.
  bool has(ProcessIndex process) const { return members_[process].here; }

  const std::string& name_of(ProcessIndex process) const { return members_[process].name; }

  Result<> start_nodes();  // And the collectors.
  Result<> start_gateways(const Address& coordinator, bool standby);

  void pause(ProcessIndex process);
  void resume(ProcessIndex process);
  void kill(ProcessIndex process);
  void cut_power(ProcessIndex process);
  bool is_buried(ProcessIndex process) const;
  Result<> restart(ProcessIndex process);

  // Runs `tamper` on another thread once the process is dead. It restarts only after that.
  void while_down(ProcessIndex process, std::function<void()> tamper);

  // Measures each process near the end of the warm-up, and shares the cores out again by that.
  void plan_to_balance(const Fleet& fleet, Schedule& schedule) const;

  Result<> check_alive(bool sensors_done) override;
  Usage usage() const override;
  Memory memory() const override;
  std::string storage() const override;
  std::string scheduling() const override;

 private:
  struct Member {
    bool here = false;
    std::string name;
    std::vector<std::string> arguments;
    std::atomic<int> id = 0;  // Zero unless it is meant to be running or paused.
    int pauses = 0;
    int kills = 0;
    Duration former_cpu{};
    std::future<void> burial;  // Its end, and whatever is then done to its disk.
  };

  LocalProcesses(const Fleet& fleet, ClusterFile cluster, FaultSwitches board);

  bool is_gateway(ProcessIndex process) const {
    return process >= nodes_ && process < collector(0);
  }
  std::vector<Duration> cpu_times() const;
  Result<> spawn(Member& member);
  void take_down(ProcessIndex process, bool by_power_loss);
  std::filesystem::path log_of(const Member& member) const;

  ClusterFile cluster_;
  ProcessIndex nodes_;
  std::uint32_t gateways_;
  FaultSwitches board_;
  std::vector<Member> members_;
};

}  // namespace freezeframe::bench
