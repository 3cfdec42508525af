#include "bench/run/coordinator.h"

#include <malloc.h>
#include <sys/resource.h>

#include "bench/faults/fault_injector.h"
#include "bench/faults/operator_actions.h"
#include "bench/report/cpu_time.h"
#include "bench/report/progress.h"
#include "bench/report/sampler.h"
#include "bench/run/host.h"
#include "bench/run/hosts.h"
#include "bench/run/placement.h"
#include "runtime/cluster/host_list.h"
#include "runtime/cluster/local_cluster.h"
#include "runtime/scheduling.h"
#include "text/time_text.h"

namespace freezeframe::bench {
namespace {

constexpr const char* dataset = "live";
constexpr Duration start_patience = 2min;
constexpr Duration drain_patience = 10s;
constexpr Duration housekeeping_period = 250ms;

void prepare_this_process() {
  // Each reader has a connection to each node.
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);

  // The checker keeps answers for a while. Giving their memory back to the kernel, only to fault it
  // in again, would charge the readers for that.
  constexpr int megabyte = 1 << 20;
  ::mallopt(M_MMAP_THRESHOLD, 32 * megabyte);
  ::mallopt(M_TRIM_THRESHOLD, 256 * megabyte);
}

std::vector<Selection> sensors_by_group(const Dataset& live, const FleetIds& ids) {
  std::map<GroupId, std::vector<SensorIndex>> members;
  for (SensorIndex sensor = 0; sensor < ids.all().size(); ++sensor) {
    members[live.find(ids.all()[sensor])->home()].push_back(sensor);
  }
  std::vector<Selection> groups;
  groups.reserve(live.groups.size());
  for (const GroupId group : live.groups) {
    groups.push_back(std::make_shared<std::vector<SensorIndex>>(std::move(members[group])));
  }
  return groups;
}

// A reader's threads inherit the scheduling of the thread that makes it.
Result<std::unique_ptr<Reader>> connect_in_the_background(const std::string& cluster_file) {
  return std::async(std::launch::async,
                    [&] {
                      const sched_param none{};
                      ::pthread_setschedparam(::pthread_self(), SCHED_BATCH, &none);
                      return Reader::connect(cluster_file, dataset, 1);
                    })
      .get();
}

Result<> check_fit(const Fleet& fleet, std::uint32_t hosts, const Address& address) {
  const ClusterShape& cluster = fleet.scenario().cluster;
  if (cluster.tls) return fail(ErrorCode::usage, "a run with --hosts cannot use TLS");
  if (hosts > fleet.gateways()) {
    return fail(ErrorCode::usage, "each host needs a gateway, and the scenario has {} for {} hosts",
                fleet.gateways(), hosts);
  }
  const std::uint32_t servers = cluster.nodes() + cluster.collectors.value_or(0);
  if (std::in_range<std::uint16_t>(address.port + servers)) return {};
  return fail(ErrorCode::usage, "the nodes take the {} ports after {}, and the last is 65535",
              servers, address.port);
}

Scenario fitted_to(std::uint32_t hosts, Scenario scenario) {
  std::vector<NodeEntry> nodes;
  nodes.reserve(scenario.cluster.nodes());
  for (std::uint32_t node = 0; node < scenario.cluster.nodes(); ++node) {
    nodes.push_back({.address = {std::to_string(node % hosts)}});
  }
  if (!scenario.cluster.collectors) scenario.cluster.collectors = collectors_advised(nodes);
  if (scenario.has(Fault::replace) && scenario.cluster.spares > 0) scenario.cluster.spares += hosts;
  return scenario;
}

Result<> wait_until_listening(const ClusterFile& cluster, Processes& processes,
                              const Interruptions& interruptions) {
  for (const NodeEntry& node : cluster.servers()) {
    const bool up = TRY(interruptions.wait_for(start_patience, [&]() -> Result<bool> {
      if (is_listening(node.address)) return true;
      TRY(processes.check_alive(false));
      return false;
    }));
    if (up) continue;
    return fail(ErrorCode::unavailable, "{} does not listen at {} after {}", name_of(node.id),
                node.address.text(), format_duration(start_patience));
  }
  return {};
}

// Who runs the nodes and gateways. With neither, it is somebody outside the run.
struct Runners {
  LocalProcesses* local = nullptr;
  Hosts* hosts = nullptr;
};

// The members are in the order in which a run needs them, and end in the reverse.
class Coordinator {
 public:
  Coordinator(const Fleet& fleet, std::string cluster_file, Runners runners,
              const RunContext& context)
      : fleet_(fleet),
        scenario_(fleet.scenario()),
        cluster_file_(std::move(cluster_file)),
        local_(runners.local),
        hosts_(runners.hosts),
        processes_(local_ != nullptr ? static_cast<Processes*>(local_) : hosts_),
        interruptions_(context.interruptions),
        progress_period_(context.progress_period),
        report_{.scenario = scenario_, .gateways = fleet.gateways(), .storage = "remote"},
        lags_(scenario_, fleet.gateways()) {}

  ~Coordinator() { receiver_.reset(); }  // It calls the checker.

  Result<Report> run(const Address& address) {
    std::vector<SensorId> ids = TRY(form_the_cluster());
    receiver_ = TRY(VerdictReceiver::listen(address, fleet_, {scenario_, ids, dataset}));
    TRY(gather_gateways(false));
    if (scenario_.cluster.standby) TRY(gather_gateways(true));
    TRY(start(std::move(ids)));
    TRY(schedule_->run_until(scenario_.warmup));
    count_cpu(-1);
    if (progress_period_ > 0s)
      schedule_->every(progress_period_, [this] { return show_progress(); });
    {
      // Or on a full machine a pause of 100 ms would last seconds, and faults would come in heaps.
      const runtime::LivePriority priority;
      TRY(schedule_->run_until(scenario_.end()));
    }
    count_cpu(1);
    sampler_->finish(operator_ ? operator_->struck() : std::set<NodeId>{}, report_);
    TRY(drain());
    return finish();
  }

 private:
  Result<std::vector<SensorId>> form_the_cluster() {
    admin_ = TRY(Admin::connect(cluster_file_));
    admin_->set_patience(start_patience);
    DatasetOptions options{.lateness = scenario_.cluster.lateness};
    options.retention.emplace(scenario_.cluster.retention);
    options.majority_frontier = scenario_.cluster.majority_frontier;
    if (!scenario_.cluster.tier.empty()) options.tier = scenario_.cluster.tier;
    TRY(admin_->bootstrap(scenario_.cluster.groups, options));
    if (!TRY(admin_->catalog())->find(dataset)->sensors.empty()) {
      return fail(ErrorCode::unsafe,
                  "this cluster has sensors already, and a run needs an empty one; start its nodes "
                  "on empty folders");
    }
    if (processes_ == nullptr) TRY(admin_->set_dataset(dataset, options));
    for (const SensorClass& kind : scenario_.sensors) {
      if (!kind.lateness) continue;
      const double share = scenario_.records_per_second(kind.name) / scenario_.records_per_second();
      const auto groups = static_cast<std::size_t>(std::ceil(share * scenario_.cluster.groups));
      TRY(admin_->set_class(dataset, {kind.name, *kind.lateness}, groups));
    }
    std::vector<SensorId> ids = TRY(register_fleet(*admin_, dataset, fleet_));
    admin_->set_patience(Admin::default_patience);
    return ids;
  }

  Result<> gather_gateways(bool standby) {
    if (local_ != nullptr) {
      TRY(local_->start_gateways(receiver_->address(), standby));
    } else if (hosts_ == nullptr) {
      fmt::print(stderr, "waiting for {} {} to join at {}\n", fleet_.gateways(),
                 standby ? "standbys" : "gateways", receiver_->address().text());
    }
    const bool gathered = TRY(interruptions_.wait_for(start_patience, [&]() -> Result<bool> {
      if (processes_ != nullptr) TRY(processes_->check_alive(false));
      return receiver_->ready(standby) == fleet_.gateways();
    }));
    if (gathered) return {};
    return fail(ErrorCode::unavailable, "only {} of {} gateways were ready after {}",
                receiver_->ready(standby), fleet_.gateways(), format_duration(start_patience));
  }

  Result<> start(std::vector<SensorId> ids) {
    std::vector<std::pair<const ReaderClass*, std::unique_ptr<Reader>>> connected;
    for (const ReaderClass& kind : scenario_.readers) {
      for (std::uint32_t left = kind.rate > 0 ? kind.count : 0; left > 0; --left) {
        connected.emplace_back(&kind,
                               TRY(SimulatedReader::connect(cluster_file_, dataset, kind, fleet_)));
      }
    }
    ReadBack::Readers for_read_back;
    for (auto& reader : for_read_back) reader = TRY(connect_in_the_background(cluster_file_));

    ids_.emplace(std::move(ids), choose_origin(scenario_, wall_now()));
    checker_.emplace(fleet_, *ids_);
    if (hosts_ != nullptr) TRY(hosts_->start(ids_->origin()));
    receiver_->start(ids_->origin(), *checker_);
    const ReadContext context{fleet_, *ids_, *checker_};
    for (auto& [kind, reader] : connected) {
      const Dice dice(scenario_.seed, Purpose::readers, readers_.size());
      readers_.emplace_back(std::move(reader), *kind, dice, context, lags_);
    }
    read_back_.emplace(std::move(for_read_back),
                       sensors_by_group(*admin_->cached()->find(dataset), *ids_), context);
    if (processes_ == nullptr) {
      receiver_->tell_of_deaths([this](const Death& death) { read_back_->on_death(death); });
    }
    sampler_.emplace(scenario_, ids_->origin(), *admin_, lags_, processes_, local_);
    schedule_.emplace(interruptions_, ids_->origin());
    schedule_->every(housekeeping_period, [this] { return housekeeping(); });
    if (processes_ != nullptr) {
      std::vector<std::uint32_t> host_of;
      if (hosts_ != nullptr) host_of = deal_to_hosts(fleet_, hosts_->addresses().size());
      operator_.emplace(OperatorActions::Stage{fleet_, *ids_, *schedule_, *admin_, *receiver_,
                                               *checker_, *read_back_, std::move(host_of)});
    }
    if (local_ != nullptr) {
      injector_.emplace(FaultInjector::Stage{fleet_, *schedule_, *local_, *admin_});
      local_->plan_to_balance(fleet_, *schedule_);
    }
    return {};
  }

  Result<> housekeeping() {
    const Elapsed now = schedule_->now();
    Elapsed oldest_wanted =
        std::min(read_back_->oldest_wanted(), now - 1s - scenario_.class_lateness_max());
    for (const SimulatedReader& reader : readers_) {
      oldest_wanted = std::min(oldest_wanted, reader.oldest_wanted());
    }
    checker_->retire_before(oldest_wanted);
    if (processes_ != nullptr) {
      const Result<> alive = processes_->check_alive(now >= scenario_.end());
      if (!alive) report_.mishaps.push_back(alive.error().message);
    }
    return {};
  }

  Result<> show_progress() {
    Report so_far = report_;
    so_far.reads = lags_.finish(schedule_->now());
    so_far.writes = receiver_->so_far();
    so_far.checks = checker_->so_far();
    so_far.read_backs_missed = read_back_->missed_so_far();
    if (processes_ != nullptr) so_far.memory = processes_->memory();
    fmt::print(stderr, "{}", progress_.describe(schedule_->now(), so_far));
    return {};
  }

  // Called with -1 at the start of the measured time, and with 1 at its end.
  void count_cpu(int sign) {
    const Usage usage = processes_ != nullptr ? processes_->usage() : Usage{};
    const Duration checker = checker_->cpu_time() + receiver_->cpu_time();
    report_.usage.add(usage, sign);
    report_.checker_cpu += sign * checker;
    report_.reader_cpu += sign * (cpu_time_of(CLOCK_PROCESS_CPUTIME_ID) - checker);
  }

  // Waits for the last verdicts and answers. A gateway that is paused for good never ends.
  Result<> drain() {
    const Elapsed deadline = scenario_.end() + drain_patience + scenario_.class_lateness_max();
    while (!std::ranges::all_of(readers_, &SimulatedReader::done) || !read_back_->done() ||
           !receiver_->all_done()) {
      if (schedule_->now() > deadline) break;
      TRY(schedule_->run_until(schedule_->now() + 20ms));
    }
    return housekeeping();
  }

  Report finish() {
    if (operator_) report_.refused_operations = operator_->finish();
    readers_.clear();
    report_.read_backs_missed = read_back_->missed();
    receiver_->tell_of_deaths({});
    read_back_.reset();
    report_.reads = lags_.finish(scenario_.end());
    report_.writes = receiver_->finish();
    report_.checks = checker_->finish();
    if (processes_ != nullptr) {
      report_.storage = processes_->storage();
      report_.scheduling = processes_->scheduling();
    }
    if (hosts_ != nullptr) report_.writes.clock_error_bound = hosts_->clock_error_bound();
    return report_;
  }

  const Fleet& fleet_;
  const Scenario& scenario_;
  std::string cluster_file_;
  LocalProcesses* local_;
  Hosts* hosts_;
  Processes* processes_;  // Whichever of those there is.
  const Interruptions& interruptions_;
  Duration progress_period_;
  Progress progress_;
  Report report_;
  Lags lags_;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<VerdictReceiver> receiver_;
  std::optional<FleetIds> ids_;
  std::optional<Checker> checker_;
  std::list<SimulatedReader> readers_;
  std::optional<ReadBack> read_back_;
  std::optional<Sampler> sampler_;
  std::optional<Schedule> schedule_;
  std::optional<OperatorActions> operator_;
  std::optional<FaultInjector> injector_;
};

}  // namespace

Result<Report> run_here(const Scenario& scenario, const std::filesystem::path& folder,
                        const RunContext& context) {
  prepare_this_process();
  const Fleet fleet(scenario);
  TRY(fleet.check_globs());
  const LocalPlan plan{.nodes = scenario.cluster.nodes(),
                       .host = private_loopback_host(),
                       .tls = scenario.cluster.tls,
                       .collectors = scenario.cluster.collectors.value_or(0)};
  const ClusterFile cluster = TRY(plan_local_cluster(folder, plan));
  const std::unique_ptr<LocalProcesses> local = TRY(LocalProcesses::assemble(fleet, cluster, {}));
  TRY(local->start_nodes());
  TRY(wait_until_listening(cluster, *local, context.interruptions));
  const Address address{plan.host, static_cast<std::uint16_t>(plan.port - 1 - plan.collectors)};
  Result<Report> report =
      Coordinator(fleet, cluster.path, {.local = local.get()}, context).run(address);
  if (!report) TRY(local->check_alive(true));
  return report;
}

Result<Report> run_on_hosts(const Scenario& scenario, std::uint32_t count, const Address& address,
                            const std::filesystem::path& folder, const RunContext& context) {
  prepare_this_process();
  const Fleet fleet(fitted_to(count, scenario));
  TRY(fleet.check_globs());
  TRY(check_fit(fleet, count, address));
  fmt::print(stderr, "waiting for {} hosts to join at {}\n", count, address.text());
  const std::unique_ptr<Hosts> hosts = TRY(Hosts::gather(address, count, context.interruptions));
  const Assignment assignment{fleet.scenario(), new_cluster_id(), hosts->addresses(),
                              static_cast<std::uint16_t>(address.port + 1)};
  const ClusterFile cluster = TRY(write_cluster_file_of(assignment, fleet, folder));
  TRY(hosts->assign(assignment));
  const bool ready = TRY(context.interruptions.wait_for(start_patience, [&]() -> Result<bool> {
    TRY(hosts->check_alive(false));
    return hosts->ready();
  }));
  if (!ready)
    return fail(ErrorCode::unavailable, "a host had not started its nodes after {}",
                format_duration(start_patience));
  TRY(wait_until_listening(cluster, *hosts, context.interruptions));
  Report report =
      TRY(Coordinator(fleet, cluster.path, {.hosts = hosts.get()}, context).run(address));
  report.hosts = count;
  return report;
}

Result<Report> run_on_cluster(const Scenario& scenario, const std::string& cluster_file,
                              const Address& address, const RunContext& context) {
  for (const Event& event : scenario.events) {
    if (event.target == Target::sensors) continue;
    return fail(ErrorCode::usage,
                "with --cluster, the run does not own the processes, so it cannot do \"{}\"; use "
                "--hosts, or take the event out and cause the fault from outside",
                name_of(event.fault));
  }
  if (scenario.cluster.rewrite) {
    return fail(ErrorCode::usage,
                "with --cluster, the run does not start the nodes, so it cannot set `rewrite`; use "
                "--hosts, or take it out and give a retention of over a minute");
  }
  prepare_this_process();
  const Fleet fleet(scenario);
  TRY(fleet.check_globs());
  return Coordinator(fleet, cluster_file, {}, context).run(address);
}

}  // namespace freezeframe::bench
