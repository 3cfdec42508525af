#include "bench/conductor.h"

#include <malloc.h>
#include <sys/resource.h>
#include "bench/placement.h"

#include "bench/cpu_time.h"
#include "bench/gauges.h"
#include "bench/saboteur.h"
#include "runtime/data_folder.h"
#include "runtime/local_cluster.h"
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

std::vector<Selection> sensors_by_group(const Dataset& live, const Roll& roll) {
  std::map<GroupId, std::vector<SensorIndex>> members;
  for (SensorIndex sensor = 0; sensor < roll.ids().size(); ++sensor) {
    members[live.find(roll.ids()[sensor])->home()].push_back(sensor);
  }
  std::vector<Selection> groups;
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

// The members are in the order in which a run needs them, and end in the reverse.
class Conductor {
 public:
  Conductor(const Fleet& fleet, std::string cluster_file, Crew* crew,
            const Interruptions& interruptions)
      : fleet_(fleet),
        scenario_(fleet.scenario()),
        cluster_file_(std::move(cluster_file)),
        crew_(crew),
        interruptions_(interruptions),
        lags_(scenario_) {}

  ~Conductor() { hearing_.reset(); }  // It calls the checker.

  Result<Report> run(const Address& address) {
    std::vector<SensorId> ids = TRY(form_the_cluster());
    hearing_ = TRY(Hearing::listen(address, fleet_, {scenario_, ids, dataset}));
    TRY(gather_gateways(false));
    if (scenario_.cluster.standby) TRY(gather_gateways(true));
    TRY(start(std::move(ids)));
    TRY(agenda_->run_until(scenario_.warmup));
    count_cpu(-1);
    TRY(agenda_->run_until(scenario_.end()));
    count_cpu(1);
    gauges_->finish(saboteur_ ? saboteur_->struck() : std::set<NodeId>{}, report_);
    TRY(drain());
    return finish();
  }

 private:
  Result<std::vector<SensorId>> form_the_cluster() {
    admin_ = TRY(Admin::connect(cluster_file_));
    admin_->set_patience(start_patience);
    DatasetOptions options{.lateness = scenario_.cluster.lateness};
    options.retention.emplace(scenario_.cluster.retention);
    TRY(admin_->bootstrap(scenario_.cluster.groups, options));
    if (!TRY(admin_->catalog())->find(dataset)->sensors.empty()) {
      return fail(ErrorCode::unsafe,
                  "this cluster has sensors already, and a run needs an empty one; start its nodes "
                  "on empty folders");
    }
    if (crew_ == nullptr) TRY(admin_->set_dataset(dataset, options));
    std::vector<SensorId> ids = TRY(register_fleet(*admin_, dataset, fleet_));
    admin_->set_patience(Admin::default_patience);
    return ids;
  }

  Result<> gather_gateways(bool standby) {
    if (crew_ != nullptr) {
      TRY(crew_->start_gateways(hearing_->address(), standby));
    } else {
      fmt::print(stderr, "waiting for {} {} to join at {}\n", fleet_.gateways(),
                 standby ? "standbys" : "gateways", hearing_->address().text());
    }
    const bool gathered = TRY(interruptions_.wait_for(start_patience, [&]() -> Result<bool> {
      if (crew_ != nullptr) TRY(crew_->check_alive(false));
      return hearing_->ready(standby) == fleet_.gateways();
    }));
    if (gathered) return {};
    return fail(ErrorCode::unavailable, "only {} of {} gateways were ready after {}",
                hearing_->ready(standby), fleet_.gateways(), format_duration(start_patience));
  }

  Result<> start(std::vector<SensorId> ids) {
    std::vector<std::pair<const ReaderClass*, std::unique_ptr<Reader>>> connected;
    for (const ReaderClass& kind : scenario_.readers) {
      for (std::uint32_t left = kind.rate > 0 ? kind.count : 0; left > 0; --left) {
        connected.emplace_back(&kind, TRY(Reader::connect(cluster_file_, dataset)));
      }
    }
    std::unique_ptr<Reader> for_audit = TRY(connect_in_the_background(cluster_file_));

    roll_.emplace(std::move(ids), choose_origin(scenario_, wall_now()));
    checker_.emplace(fleet_, *roll_);
    hearing_->start(roll_->origin(), *checker_);
    const ReadContext context{fleet_, *roll_, *checker_};
    for (auto& [kind, reader] : connected) {
      const Dice dice(scenario_.seed, Purpose::readers, readers_.size());
      readers_.emplace_back(std::move(reader), *kind, dice, context, lags_);
    }
    auditor_.emplace(std::move(for_audit),
                     sensors_by_group(*admin_->cached()->find(dataset), *roll_), context);
    gauges_.emplace(scenario_, roll_->origin(), *admin_, lags_, crew_);
    agenda_.emplace(interruptions_, roll_->origin());
    agenda_->every(housekeeping_period, [this] { return keep_house(); });
    if (crew_ != nullptr) {
      saboteur_.emplace(Saboteur::Stage{fleet_, *roll_, *agenda_, *crew_, *admin_, *hearing_,
                                        *checker_, *auditor_});
    }
    return {};
  }

  Result<> keep_house() {
    const Elapsed now = agenda_->now();
    Elapsed oldest_wanted = std::min(auditor_->oldest_wanted(), now - 1s);
    for (const SimulatedReader& reader : readers_) {
      oldest_wanted = std::min(oldest_wanted, reader.oldest_wanted());
    }
    checker_->retire_before(oldest_wanted);
    if (crew_ != nullptr) {
      const Result<> alive = crew_->check_alive(now >= scenario_.end());
      if (!alive) report_.mishaps.push_back(alive.error().message);
    }
    return {};
  }

  // Called with -1 at the start of the measured time, and with 1 at its end.
  void count_cpu(int sign) {
    const Usage usage = crew_ != nullptr ? crew_->usage() : Usage{};
    const Duration checker = checker_->cpu_time() + hearing_->cpu_time();
    report_.usage.node_cpu += sign * usage.node_cpu;
    report_.usage.gateway_cpu += sign * usage.gateway_cpu;
    report_.checker_cpu += sign * checker;
    report_.reader_cpu += sign * (cpu_time_of(CLOCK_PROCESS_CPUTIME_ID) - checker);
  }

  // Waits for the last verdicts and answers. A gateway that is paused for good never ends.
  Result<> drain() {
    const Elapsed deadline = scenario_.end() + drain_patience;
    while (!std::ranges::all_of(readers_, &SimulatedReader::done) || !auditor_->done() ||
           !hearing_->all_done()) {
      if (agenda_->now() > deadline) break;
      TRY(agenda_->run_until(agenda_->now() + 20ms));
    }
    return keep_house();
  }

  Report finish() {
    if (saboteur_) report_.refused_operations = saboteur_->finish();
    readers_.clear();
    report_.read_backs_missed = auditor_->missed();
    auditor_.reset();
    report_.scenario = scenario_;
    report_.gateways = fleet_.gateways();
    report_.reads = lags_.finish(scenario_.end());
    report_.writes = hearing_->finish();
    report_.checks = checker_->finish();
    return report_;
  }

  const Fleet& fleet_;
  const Scenario& scenario_;
  std::string cluster_file_;
  Crew* crew_;  // Null if somebody else runs the processes.
  const Interruptions& interruptions_;
  Report report_;
  Lags lags_;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<Hearing> hearing_;
  std::optional<Roll> roll_;
  std::optional<Checker> checker_;
  std::list<SimulatedReader> readers_;
  std::optional<Auditor> auditor_;
  std::optional<Gauges> gauges_;
  std::optional<Agenda> agenda_;
  std::optional<Saboteur> saboteur_;
};

Result<Switchboard> make_switchboard(const Fleet& fleet, const std::filesystem::path& folder) {
  const Scenario& scenario = fleet.scenario();
  const ProcessIndex processes = scenario.cluster.nodes() + 2 * fleet.gateways();
  Switchboard board =
      TRY(Switchboard::create(Crew::switchboard_in(folder), processes, hooks_needed(scenario)));
  Dice dice(scenario.seed, Purpose::clocks);
  for (ProcessIndex process = 0; process < processes; ++process) {
    board[process].clock_offset_ns = scenario.cluster.clock_offset.at(dice.uniform()).count();
  }
  share_out_cores(fleet, board);
  return board;
}

}  // namespace

Result<Report> run_here(const Scenario& scenario, const std::filesystem::path& folder,
                        const Interruptions& interruptions) {
  prepare_this_process();
  const Fleet fleet(scenario);
  TRY(fleet.check_globs());
  const LocalPlan plan{.nodes = scenario.cluster.nodes(),
                       .host = private_loopback_host(),
                       .tls = scenario.cluster.tls};
  const ClusterFile cluster = TRY(plan_local_cluster(folder, plan));
  Crew crew(cluster, scenario, fleet.gateways(), TRY(make_switchboard(fleet, folder)));
  TRY(crew.start_nodes());
  if (const Result<> up = wait_until_listening(cluster, start_patience); !up) {
    TRY(crew.check_alive(false));
    return fail(up.error());
  }
  const Address address{plan.host, static_cast<std::uint16_t>(plan.port - 1)};
  Result<Report> report = Conductor(fleet, cluster.path, &crew, interruptions).run(address);
  if (!report) {
    TRY(crew.check_alive(true));
    return report;
  }
  report->storage = is_memory_backed(folder) ? "tmpfs" : "disk";
  report->scheduling = crew.scheduling();
  return report;
}

Result<Report> run_on_cluster(const Scenario& scenario, const std::string& cluster_file,
                              const Address& address, const Interruptions& interruptions) {
  for (const Event& event : scenario.events) {
    if (event.target == Target::sensors) continue;
    return fail(ErrorCode::usage,
                "with --cluster, the run does not own the processes, so it cannot do \"{}\"; take "
                "the event out, and cause the fault from outside",
                name_of(event.fault));
  }
  prepare_this_process();
  const Fleet fleet(scenario);
  TRY(fleet.check_globs());
  Report report = TRY(Conductor(fleet, cluster_file, nullptr, interruptions).run(address));
  report.storage = "remote";
  return report;
}

}  // namespace freezeframe::bench
