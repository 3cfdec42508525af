#include "bench/run/host.h"

#include "bench/faults/fault_injector.h"
#include "bench/run/coordinator_link.h"
#include "bench/run/forced_stop.h"
#include "bench/run/placement.h"
#include "runtime/scheduling.h"

namespace freezeframe::bench {
namespace {

constexpr Duration stats_period = 250ms;

class Host {
 public:
  Host(const Fleet& fleet, LocalProcesses& local, std::unique_ptr<CoordinatorLink> link,
       const Interruptions& interruptions)
      : fleet_(fleet), local_(local), interruptions_(interruptions), link_(std::move(link)) {}

  Result<> run(const Address& coordinator) {
    TRY(link_->steer(local_.true_clock()));
    link_->listen();
    TRY(local_.start_nodes());
    TRY(local_.start_gateways(coordinator, false));
    if (fleet_.scenario().cluster.standby) TRY(local_.start_gateways(coordinator, true));
    const std::unique_ptr<Admin> admin = TRY(Admin::connect(local_.cluster().path));
    Schedule schedule(interruptions_, TRY(await_start()), local_.true_clock());
    TRY(admin->catalog(CoordinatorLink::patience));
    const FaultInjector injector({fleet_, schedule, local_, *admin});
    const Elapsed end = fleet_.scenario().end();
    // Or on a full machine a pause of 100 ms would last seconds.
    const runtime::LivePriority priority;
    while (!link_->dismissed()) {
      report(schedule.now() >= end);
      TRY(schedule.run_until(schedule.now() + stats_period));
    }
    if (schedule.now() >= end) return {};
    return fail(ErrorCode::unavailable, "the benchmark hung up before the end of the run");
  }

 private:
  Result<Instant> await_start() {
    std::future<Result<Instant>> start = TRY(link_->report_ready());
    do {
      report(false);
      TRY(interruptions_.sleep(0s));
    } while (start.wait_for(stats_period) != std::future_status::ready);
    return start.get();
  }

  void report(bool sensors_done) {
    const Result<> alive = local_.check_alive(sensors_done);
    // If the line has failed, the link is about to be dismissed.
    std::ignore = link_->tell(ProcessStats{.usage = local_.usage(),
                                           .memory = local_.memory(),
                                           .storage = local_.storage(),
                                           .scheduling = local_.scheduling(),
                                           .clock_error_bound = link_->clock_error_bound(),
                                           .mishap = alive ? "" : alive.error().message});
  }

  const Fleet& fleet_;
  LocalProcesses& local_;
  const Interruptions& interruptions_;
  std::unique_ptr<CoordinatorLink> link_;  // It steers a clock among the fault switches.
};

}  // namespace

Result<ClusterFile> write_cluster_file_of(const Assignment& assignment, const Fleet& fleet,
                                          const std::filesystem::path& folder) {
  const std::vector<std::uint32_t> hosts = deal_to_hosts(fleet, assignment.addresses.size());
  ClusterFile cluster{.path = folder / "cluster.toml", .id = assignment.cluster, .insecure = true};
  for (ProcessIndex node = 0; node < fleet.scenario().cluster.nodes(); ++node) {
    const auto port = static_cast<std::uint16_t>(assignment.first_port + node);
    // With no racks, no replica moves unless the scenario has a fault for it.
    cluster.nodes.push_back({NodeId{node}, {assignment.addresses[hosts[node]], port}});
  }
  const ProcessIndex nodes = fleet.scenario().cluster.nodes();
  for (std::uint32_t index = 0; index < fleet.scenario().cluster.collectors.value_or(0); ++index) {
    const std::string& host = assignment.addresses[hosts[nodes + 2 * fleet.gateways() + index]];
    const auto port = static_cast<std::uint16_t>(assignment.first_port + nodes + index);
    cluster.collectors.push_back({collector_id(index), {host, port}, host});
  }
  TRY(write_cluster_file(cluster));
  return cluster;
}

Result<> run_bench_host(const HostPart& part) {
  std::unique_ptr<CoordinatorLink> link = TRY(CoordinatorLink::dial(part.coordinator));
  const auto assignment = TRY(link->ask<Assignment>(Enlist{}));
  const auto hosts = static_cast<std::uint32_t>(assignment.addresses.size());
  if (assignment.host >= hosts) return fail(ErrorCode::invalid, "the benchmark has no such host");
  const Interruptions interruptions;
  const Fleet fleet(assignment.scenario.without_chains());

  Scenario share = fleet.scenario();
  share.scale_to((share.cluster.groups + hosts - 1) / hosts);
  const auto scratch = TRY(Scratch::create(part.folder, share));
  if (part.keep) scratch->keep();
  const ForcedStop forced_stop(interruptions, *scratch);
  const std::unique_ptr<LocalProcesses> local = TRY(LocalProcesses::assemble(
      fleet, TRY(write_cluster_file_of(assignment, fleet, scratch->path())),
      {.host = assignment.host, .hosts = hosts, .remote = true}));
  return Host(fleet, *local, std::move(link), interruptions).run(part.coordinator);
}

}  // namespace freezeframe::bench
