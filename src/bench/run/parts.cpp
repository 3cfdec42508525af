#include "bench/run/parts.h"

#include <csignal>
#include <thread>

#include "bench/check/outages.h"
#include "bench/faults/faulty_disk.h"
#include "bench/faults/faulty_link.h"
#include "bench/report/cpu_time.h"
#include "bench/run/coordinator_link.h"
#include "bench/run/kept_hops.h"
#include "runtime/cluster/local_cluster.h"
#include "runtime/run_server.h"
#include "runtime/scheduling.h"

namespace freezeframe::bench {
namespace {

constexpr std::uint64_t reports_per_histogram = 25;  // It is larger than the verdicts.

constexpr std::uint32_t prompt_gateways_max = 20;

// Long enough for a batch or two to be written and never synced.
constexpr Duration brownout = 3ms;

void await_power_loss(Switches& switches, FaultyDisk& disk) {
  sigset_t all;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  while (::sem_wait(&switches.power_fails) != 0) continue;
  disk.stall_syncs();
  std::this_thread::sleep_for(brownout);
  const auto dark = disk.lose_power(Dice(random_seed()));
  ::kill(::getpid(), SIGKILL);
}

Hooks link_and_clock_hooks(const FaultSwitches& board, ProcessIndex process,
                           std::optional<NodeId> node) {
  Switches& switches = board[process];
  Hooks hooks{.network = [&switches, node, narrow = board.needs().narrow] {
    return make_faulty_link(switches, node, narrow);
  }};
  if (switches.cpu.load()) hooks.cpu = [&switches] { return switches.cpu.load().value_or(0); };
  if (board.needs().clock) {
    hooks.wall_clock = [&switches, clock = board.true_clock()](Instant /*own*/) {
      return clock.now() + Duration{switches.clock_offset_ns};
    };
  }
  return hooks;
}

// Beside the cluster file, which a run keeps in its own folder. The two of a pair may share that.
std::string spool_folder(const GatewayPart& part) {
  const std::filesystem::path folder = std::filesystem::path(part.cluster_file).parent_path();
  return folder / (part.standby ? "standby-spool" : "spool");
}

// Only a run that starts its own gateways has a folder that no other run has used.
Result<Welcome> join(CoordinatorLink& link, const GatewayPart& part) {
  if (part.switches_file.empty()) return link.ask<Welcome>(Join{part.gateway, part.standby});
  const std::filesystem::path file = std::filesystem::path(part.switches_file).parent_path() /
                                     fmt::format("hops-{}", part.process);
  std::optional<Hops> kept = kept_hops(file);
  auto welcome = TRY(link.ask<Welcome>(Join{part.gateway, part.standby, kept.has_value()}));
  if (!kept) TRY(keep_hops(file, welcome.hops));
  if (kept) welcome.hops = std::move(*kept);
  return welcome;
}

// Reports a gateway's verdicts as they come.
class Reporter {
 public:
  // `switches` is null if the run did not start this process.
  Reporter(CoordinatorLink& link, const TrueClock& clock, Instant origin, Switches* switches,
           std::uint64_t unreported_before, Duration period)
      : link_(link),
        clock_(clock),
        origin_(origin),
        switches_(switches),
        unreported_before_(unreported_before),
        period_(period) {}

  // Only a sleep that overran while no other thread worked is a freeze. A gateway that is too busy
  // to answer has no excuse.
  void rest() {
    const Uptime start = steady_now();
    const Duration worked = cpu_time_of(CLOCK_PROCESS_CPUTIME_ID);
    std::this_thread::sleep_for(period_);
    const bool idle = cpu_time_of(CLOCK_PROCESS_CPUTIME_ID) - worked < 4 * report_period;
    if (idle) frozen_for_ = steady_now() - start;
  }

  Result<> report(SimulatedGateway& gateway, const GatewayStatus& status, bool last) {
    const Elapsed now = clock_.now() - origin_;
    if (switches_ != nullptr) switches_->writing = status.groups_writing > 0;
    SimulatedGateway::News news = gateway.take_news();
    // With no switches, nothing outlives this process to count them.
    const std::uint64_t unreported = switches_ == nullptr ? 4 * news.old : 0;
    const std::uint64_t before = std::exchange(unreported_before_, 0);
    const std::uint64_t told = before + news.old;
    acks_.merge(std::exchange(news.ack, {}));
    if (last || ++reports_ % reports_per_histogram == 0) std::swap(news.ack, acks_);
    const bool shares_the_readers_link = clock_.is_of_another_machine();
    if (shares_the_readers_link) news.runs.take_differences();
    TRY(link_.tell(VerdictReport{.news = std::move(news),
                                 .pending = status.pending,
                                 .unreported = unreported,
                                 .unreported_before = before,
                                 .writing = status.groups_writing > 0,
                                 .full = status.buffered_bytes >= GatewayOptions{}.buffer_bytes,
                                 .behind = gateway.behind(),
                                 .frozen_for = std::exchange(frozen_for_, {}),
                                 .now = now,
                                 .clock_error_bound = link_.clock_error_bound(),
                                 .last = last},
                   shares_the_readers_link));
    if (switches_ != nullptr) switches_->unreported -= told;
    if (switches_ != nullptr) count_simulator_cpu(gateway);
    return {};
  }

 private:
  // This thread does nothing but report, which a real gateway has no need of.
  void count_simulator_cpu(const SimulatedGateway& gateway) {
    const Duration used = gateway.simulator_cpu() + cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
    switches_->simulator_cpu_ns += (used - std::exchange(cpu_counted_, used)).count();
  }

  CoordinatorLink& link_;
  const TrueClock& clock_;
  Instant origin_;
  Switches* switches_;
  std::uint64_t unreported_before_;
  Duration period_;
  Duration frozen_for_{};
  Duration cpu_counted_ = cpu_time_of(CLOCK_THREAD_CPUTIME_ID);
  Histogram acks_;
  std::uint64_t reports_ = 0;
};

// Reports until every record has been offered and has its verdict. The coordinator hangs up on a
// gateway that is not done when it stops waiting.
Result<> serve(Reporter reporter, SimulatedGateway& gateway) {
  while (!gateway.exhausted() || gateway.gateway().status().pending > 0) {
    reporter.rest();
    const GatewayStatus status = gateway.gateway().status();
    TRY(reporter.report(gateway, status, false));
    if (status.stopped) {
      return fail(status.trouble.value_or(Error{ErrorCode::failed, "the gateway has stopped"}));
    }
  }
  TRY(reporter.report(gateway, gateway.gateway().status(), true));
  return gateway.gateway().finish();
}

}  // namespace

Result<> run_bench_node(const std::string& cluster_file, NodeId node,
                        const std::filesystem::path& switches_file) {
  const ClusterFile cluster = TRY(read_cluster_file(cluster_file));
  const std::filesystem::path folder = data_folder_of(cluster, node);
  const FaultSwitches board = TRY(FaultSwitches::open(switches_file));
  Hooks hooks = link_and_clock_hooks(board, raw(node), node);
  if (board.needs().disk) {
    hooks.disk = [&](std::unique_ptr<Disk> real) {
      Switches& switches = board[raw(node)];
      const bool mortal = board.needs().power;
      auto disk = std::make_unique<FaultyDisk>(std::move(real), folder, switches, mortal);
      if (mortal) std::thread(await_power_loss, std::ref(switches), std::ref(*disk)).detach();
      return disk;
    };
  }
  // A run puts many machines' worth of nodes on a few, and means each group to share one.
  hooks.host = name_of(node, '-');
  hooks.rewrites_all = board.needs().rewrite;
  return run_node(cluster, node, folder, hooks);
}

Result<> run_bench_collector(const std::string& cluster_file, std::uint32_t number,
                             const std::filesystem::path& switches_file, ProcessIndex process) {
  const FaultSwitches board = TRY(FaultSwitches::open(switches_file));
  return run_collector(TRY(read_cluster_file(cluster_file)), number, {},
                       link_and_clock_hooks(board, process, collector_id(number)));
}

Result<> run_bench_gateway(const GatewayPart& part) {
  std::optional<runtime::StartingPriority> starting(std::in_place);  // As `gateway` has.
  const std::unique_ptr<CoordinatorLink> link = TRY(CoordinatorLink::dial(part.coordinator));
  Welcome welcome = TRY(join(*link, part));
  std::optional<FaultSwitches> board;
  TrueClock clock;
  Hooks hooks;
  if (part.switches_file.empty()) {
    // In the field a time service would keep the gateway's clock true.
    TRY(link->steer(clock));
    hooks.wall_clock = [&clock](Instant /*own*/) { return clock.now(); };
  } else {
    board = TRY(FaultSwitches::open(part.switches_file));
    clock = board->true_clock();
    hooks = link_and_clock_hooks(*board, part.process, std::nullopt);
  }
  link->listen();
  Fleet fleet(welcome.scenario.without_chains());
  fleet.set_hops_of(part.gateway, std::move(welcome.hops));
  const GatewayOptions options{.dataset = welcome.dataset,
                               .standby = fleet.scenario().cluster.standby,
                               .patience = 24h,
                               .hooks = &hooks,
                               .spool = spool_folder(part)};
  Switches* const switches = board ? &(*board)[part.process] : nullptr;
  const std::uint64_t unreported_before = switches != nullptr ? switches->unreported.load() : 0;
  // A gateway that restarts while the directory is down keeps trying, as its supervisor would.
  Result<std::unique_ptr<SimulatedGateway>> opened;
  const Uptime deadline = steady_now() + CoordinatorLink::patience;
  do {
    opened = SimulatedGateway::open(part.cluster_file, options, fleet, welcome.ids, part.gateway,
                                    clock, switches != nullptr ? &switches->unreported : nullptr);
  } while (!opened && opened.error().code == ErrorCode::unavailable && steady_now() < deadline);
  const std::unique_ptr<SimulatedGateway> gateway = TRY(std::move(opened));
  const Instant origin = TRY(TRY(link->report_ready()).get());
  TRY(gateway->start(origin, fleet.scenario().end() + run_on));
  starting.reset();
  // Reports count as the gateways' CPU, and many light ones would spend most of theirs on them.
  const bool in_no_hurry = switches == nullptr || (fleet.gateways() > prompt_gateways_max &&
                                                   fleet.scenario().events.empty());
  const Duration period = in_no_hurry ? remote_report_period : report_period;
  return serve({*link, clock, origin, switches, unreported_before, period}, *gateway);
}

}  // namespace freezeframe::bench
