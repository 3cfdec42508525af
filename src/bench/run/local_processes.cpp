#include "bench/run/local_processes.h"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/fail.h"
#include "bench/report/cpu_time.h"
#include "bench/run/placement.h"
#include "runtime/clock.h"
#include "runtime/cluster/local_cluster.h"
#include "runtime/files/data_folder.h"
#include "runtime/files/whole_file.h"
#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

// A node that is still starting cannot answer the power switch, and has little to lose.
constexpr Duration power_loss_patience = 500ms;

Duration cpu_time_of_process(int process) {
  clockid_t clock{};
  return process != 0 && ::clock_getcpuclockid(process, &clock) == 0 ? cpu_time_of(clock) : 0ns;
}

struct Resident {
  std::uint64_t peak = 0;
  std::uint64_t now = 0;
};

Resident resident_memory_of(int process) {
  Resident resident;
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> resident.peak;
    if (word == "RssAnon:" && status >> resident.now) break;
  }
  return {resident.peak * 1024, resident.now * 1024};
}

void bury(int process, Duration patience) {
  for (const Uptime deadline = steady_now() + patience; steady_now() < deadline;) {
    if (child_has_ended(process)) return;
    std::this_thread::sleep_for(2ms);
  }
  ::kill(process, SIGKILL);
  ::waitpid(process, nullptr, 0);
}

// Or else the run would take a stranger for its node, and wait for that to answer.
Result<> check_free(const Address& address) {
  if (!is_listening(address)) return {};
  return fail(ErrorCode::failed,
              "another program listens at {}, which the run needs; a node that listens on all "
              "addresses would, so stop it",
              address.text());
}

std::filesystem::path switches_file_in(const std::filesystem::path& folder) {
  return folder / "switches";
}

FaultSwitches::Needs hooks_needed(const Scenario& scenario, HostPlace berth) {
  const Between<Duration> offset = scenario.cluster.clock_offset;
  const bool power = scenario.has(Fault::power_loss) || scenario.has(Fault::reset);
  return {.disk = power || scenario.has(Fault::slow_disk) || scenario.has(Fault::disk_full),
          .power = power,
          .clock = berth.remote || scenario.has(Fault::clock_step) || offset.least != 0ns ||
                   offset.most != 0ns,
          .rewrite = scenario.cluster.rewrite,
          .narrow = scenario.has(Fault::narrow_link)};
}

}  // namespace

std::uint64_t own_memory() { return resident_memory_of(::getpid()).now; }

Result<std::unique_ptr<LocalProcesses>> LocalProcesses::assemble(const Fleet& fleet,
                                                                 ClusterFile cluster,
                                                                 HostPlace berth) {
  const Scenario& scenario = fleet.scenario();
  const std::vector<std::uint32_t> hosts = deal_to_hosts(fleet, berth.hosts);
  const FaultSwitches board = TRY(FaultSwitches::create(
      switches_file_in(cluster.folder()), hosts.size(), hooks_needed(scenario, berth)));
  std::unique_ptr<LocalProcesses> local(new LocalProcesses(fleet, std::move(cluster), board));
  Dice dice(scenario.seed, Purpose::clocks);
  for (ProcessIndex process = 0; process < hosts.size(); ++process) {
    local->members_[process].here = hosts[process] == berth.host;
    board[process].clock_offset_ns = scenario.cluster.clock_offset.at(dice.uniform()).count();
  }
  if (berth.hosts == 1) share_out_cores(fleet, board);
  return local;
}

LocalProcesses::LocalProcesses(const Fleet& fleet, ClusterFile cluster, FaultSwitches board)
    : cluster_(std::move(cluster)),
      nodes_(fleet.scenario().cluster.nodes()),
      gateways_(fleet.gateways()),
      board_(std::move(board)),
      members_(nodes_ + 2 * gateways_ + cluster_.collectors.size()) {}

LocalProcesses::~LocalProcesses() {
  for (const Member& member : members_) {
    if (member.id != 0) ::kill(member.id, SIGKILL);
  }
  for (const Member& member : members_) {
    if (member.id != 0) ::waitpid(member.id, nullptr, 0);
  }
}

ProcessIndex LocalProcesses::gateway(std::uint32_t index, bool standby) const {
  return nodes_ + index + (standby ? gateways_ : 0);
}

std::filesystem::path LocalProcesses::log_of(const Member& member) const {
  return cluster_.folder() / (member.name + ".log");
}

Result<> LocalProcesses::start_nodes() {
  for (ProcessIndex node = 0; node < nodes_; ++node) {
    Member& member = members_[node];
    member.name = fmt::format("node-{}", node);
    if (member.here) TRY(check_free(cluster_.nodes[node].address));
    member.arguments = {"bench-node", "--id", std::to_string(node)};
    TRY(spawn(member));
  }
  for (std::uint32_t index = 0; index < cluster_.collectors.size(); ++index) {
    Member& member = members_[collector(index)];
    member.name = fmt::format("collector-{}", index);
    if (member.here) TRY(check_free(cluster_.collectors[index].address));
    member.arguments = {"bench-collector", "--id", std::to_string(index), "--process",
                        std::to_string(collector(index))};
    TRY(spawn(member));
  }
  return {};
}

Result<> LocalProcesses::start_gateways(const Address& coordinator, bool standby) {
  for (std::uint32_t index = 0; index < gateways_; ++index) {
    const ProcessIndex process = gateway(index, standby);
    Member& member = members_[process];
    member.name = fmt::format("{}-{}", standby ? "standby" : "gateway", index);
    member.arguments = {"bench-gateway",    "--id",      std::to_string(index),  "--join",
                        coordinator.text(), "--process", std::to_string(process)};
    if (standby) member.arguments.emplace_back("--standby");
    TRY(spawn(member));
  }
  return {};
}

Result<> LocalProcesses::spawn(Member& member) {
  if (!member.here) return {};
  std::vector<std::string> arguments = member.arguments;
  arguments.insert(arguments.end(), {"--cluster", cluster_.path.string(), "--switches",
                                     switches_file_in(cluster_.folder()).string()});
  start_children_at_one_address();
  member.id = TRY(spawn_self(arguments, log_of(member), Lifetime::with_parent));
  if (member.pauses > 0) ::kill(member.id, SIGSTOP);
  return {};
}

void LocalProcesses::pause(ProcessIndex process) {
  Member& member = members_[process];
  if (member.pauses++ == 0 && member.id != 0) ::kill(member.id, SIGSTOP);
}

void LocalProcesses::resume(ProcessIndex process) {
  Member& member = members_[process];
  if (--member.pauses == 0 && member.id != 0) ::kill(member.id, SIGCONT);
}

void LocalProcesses::kill(ProcessIndex process) { take_down(process, false); }

void LocalProcesses::cut_power(ProcessIndex process) { take_down(process, process < nodes_); }

void LocalProcesses::take_down(ProcessIndex process, bool by_power_loss) {
  Member& member = members_[process];
  ++member.kills;
  board_[process].writing = false;
  const int id = member.id.exchange(0);
  if (id == 0) return;
  member.former_cpu += cpu_time_of_process(id);
  if (by_power_loss) ::sem_post(&board_[process].power_fails);
  ::kill(id, by_power_loss ? SIGCONT : SIGKILL);
  member.burial =
      std::async(std::launch::async, bury, id, by_power_loss ? power_loss_patience : 0s);
}

void LocalProcesses::while_down(ProcessIndex process, std::function<void()> tamper) {
  std::future<void>& burial = members_[process].burial;
  burial =
      std::async(std::launch::async, [earlier = std::move(burial), tamper = std::move(tamper)] {
        if (earlier.valid()) earlier.wait();
        tamper();
      });
}

bool LocalProcesses::is_buried(ProcessIndex process) const {
  const std::future<void>& burial = members_[process].burial;
  return !burial.valid() || burial.wait_for(0s) == std::future_status::ready;
}

Result<> LocalProcesses::restart(ProcessIndex process) {
  Member& member = members_[process];
  if (--member.kills > 0) return {};
  if (member.burial.valid()) member.burial.get();
  while (::sem_trywait(&board_[process].power_fails) == 0) continue;
  return spawn(member);
}

Result<> LocalProcesses::check_alive(bool sensors_done) {
  for (ProcessIndex process = 0; process < members_.size(); ++process) {
    if (sensors_done && is_gateway(process)) continue;
    Member& member = members_[process];
    int status = 0;
    if (member.id == 0 || ::waitpid(member.id, &status, WNOHANG) == 0) continue;
    member.id = 0;
    return fail(ErrorCode::failed, "{} ended by itself at {} with {} {}, saying {}", member.name,
                format_instant(wall_now()), WIFSIGNALED(status) ? "signal" : "exit code",
                WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status),
                last_line_of(log_of(member)));
  }
  return {};
}

std::string LocalProcesses::storage() const {
  return is_memory_backed(cluster_.folder()) ? "tmpfs" : "disk";
}

std::string LocalProcesses::scheduling() const {
  const bool real_time = std::ranges::any_of(members_, [](const Member& member) {
    return member.id != 0 && (::sched_getscheduler(member.id) & ~SCHED_RESET_ON_FORK) == SCHED_RR;
  });
  if (!real_time) return "ordinary";
  return board_[nodes_].cpu.load() ? "real-time and pinned" : "real-time";
}

std::vector<Duration> LocalProcesses::cpu_times() const {
  std::vector<Duration> times;
  times.reserve(members_.size());
  for (const Member& member : members_) {
    times.push_back(member.former_cpu + cpu_time_of_process(member.id));
  }
  return times;
}

void LocalProcesses::plan_to_balance(const Fleet& fleet, Schedule& schedule) const {
  const Duration warmup = fleet.scenario().warmup;
  schedule.at(warmup * 3 / 4, [this, &fleet, &schedule, warmup]() -> Result<> {
    schedule.at(warmup * 11 / 12, [this, &fleet, before = cpu_times()]() -> Result<> {
      std::vector<Duration> used = cpu_times();
      std::ranges::transform(used, before, used.begin(), std::minus());
      share_out_cores(fleet, board_, used);
      return {};
    });
    return {};
  });
}

Usage LocalProcesses::usage() const {
  const std::vector<Duration> times = cpu_times();
  Usage usage;
  for (ProcessIndex process = 0; process < times.size(); ++process) {
    Duration& others = is_gateway(process) ? usage.gateway_cpu : usage.collector_cpu;
    (process < nodes_ ? usage.node_cpu : others) += times[process];
    usage.simulator_cpu += Duration{board_[process].simulator_cpu_ns};
    if (process < nodes_) usage.node_messages += board_[process].messages;
  }
  return usage;
}

Memory LocalProcesses::memory() const {
  Memory memory{.total = own_memory()};
  for (ProcessIndex process = 0; process < members_.size(); ++process) {
    if (!has(process)) continue;
    const Resident resident = resident_memory_of(members_[process].id);
    if (process < nodes_) memory.largest_node = std::max(memory.largest_node, resident.peak);
    if (is_gateway(process))
      memory.largest_gateway = std::max(memory.largest_gateway, resident.peak);
    if (process < nodes_) memory.nodes += resident.now;
    memory.total += resident.now;
  }
  return memory;
}

}  // namespace freezeframe::bench
