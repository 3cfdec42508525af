// The processes of a run on this machine: nodes, gateways and standbys.
#pragma once

#include <future>

#include "bench/switchboard.h"
#include "runtime/cluster_file.h"

namespace freezeframe::bench {

struct Usage {
  Duration node_cpu{};
  Duration gateway_cpu{};
};

// In bytes of resident memory. A log on tmpfs is not counted.
struct Memory {
  std::uint64_t largest_node = 0;  // At its peak.
  std::uint64_t largest_gateway = 0;
  std::uint64_t total = 0;  // Now, with this process.
};

// Processes die with the thread that starts them, so one thread makes all calls but `memory`.
// Pauses and kills are counted: a process runs once each has been undone.
class Crew {
 public:
  Crew(ClusterFile cluster, const Scenario& scenario, std::uint32_t gateways, Switchboard board);
  ~Crew();

  static std::filesystem::path switchboard_in(const std::filesystem::path& folder);

  const ClusterFile& cluster() const { return cluster_; }
  ProcessIndex size() const { return static_cast<ProcessIndex>(members_.size()); }
  ProcessIndex gateway(std::uint32_t index, bool standby) const;
  Switches& switches(ProcessIndex process) const { return board_[process]; }

  Result<> start_nodes();
  Result<> start_gateways(const Address& conductor, bool standby);

  void pause(ProcessIndex process);
  void resume(ProcessIndex process);
  void kill(ProcessIndex process);
  void cut_power(ProcessIndex process);
  Result<> restart(ProcessIndex process);

  // Runs `tamper` on another thread once the process is dead. It restarts only after that.
  void while_down(ProcessIndex process, std::function<void()> tamper);

  // Fails, with its last words, if a process has ended unasked. Gateways may once `sensors_done`.
  Result<> check_alive(bool sensors_done);

  // What the kernel granted the nodes: "ordinary", "real-time" or "real-time and pinned".
  std::string scheduling() const;

  Usage usage() const;
  Memory memory() const;

 private:
  struct Member {
    std::string name;
    std::vector<std::string> arguments;
    std::atomic<int> id = 0;  // Zero unless it is meant to be running or paused.
    int pauses = 0;
    int kills = 0;
    Duration former_cpu{};
    std::future<void> burial;  // Its end, and whatever is then done to its disk.
  };

  Result<> spawn(Member& member);
  void take_down(ProcessIndex process, bool by_power_loss);
  std::filesystem::path log_of(const Member& member) const;

  ClusterFile cluster_;
  ProcessIndex nodes_;
  std::uint32_t gateways_;
  Switchboard board_;
  std::vector<Member> members_;
};

}  // namespace freezeframe::bench
