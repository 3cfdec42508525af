#include <fmt/format.h>

#include <fstream>

#include "base/object_store.h"
#include "bench/run/coordinator.h"
#include "bench/run/forced_stop.h"
#include "scenario_options.h"
#include "text/time_text.h"

namespace freezeframe::bench_command {
namespace {

constexpr std::uint16_t default_port = 7399;

struct Options {
  ScenarioOptions scenario;
  std::string folder;
  std::string tier;
  bool tls = false;
  bool dry_run = false;
  bool keep = false;
  bool json = false;
  std::string plot_file;
  std::string cluster_file;
  std::string listen;
  std::uint32_t hosts = 0;
  std::uint32_t progress_seconds = 0;
};

Result<bench::Report> run_once(const bench::Scenario& scenario, const Options& options) {
  const bench::Interruptions interruptions;
  const bench::RunContext context{interruptions, options.progress_seconds * 1s};
  fmt::print(stderr, "running {} groups at {:.4g} M records/s for {}, after a warm-up of {}\n",
             scenario.cluster.groups, scenario.records_per_second() / 1e6,
             format_duration(scenario.duration), format_duration(scenario.warmup));
  const bool here = options.listen.empty();
  const auto scratch =
      TRY(here ? bench::Scratch::create(options.folder, scenario) : bench::Scratch::create());
  if (here && options.keep) scratch->keep();
  const bench::ForcedStop forced_stop(interruptions, *scratch);
  if (here) return bench::run_here(scenario, scratch->path(), context);
  const Address address = TRY(parse_address(options.listen, default_port));
  if (options.hosts == 0) {
    return bench::run_on_cluster(scenario, options.cluster_file, address, context);
  }
  return bench::run_on_hosts(scenario, options.hosts, address, scratch->path(), context);
}

Result<> describe(const bench::Scenario& scenario) {
  const bench::Fleet fleet(scenario);
  TRY(fleet.check_globs());
  fmt::print("{} nodes, {} gateways{}, {} sensors, {:.4g} M records/s, {} events in {}\n",
             scenario.cluster.nodes(), fleet.gateways(),
             scenario.cluster.standby ? " with a standby each" : "", fleet.size(),
             scenario.records_per_second() / 1e6, scenario.occurrences().size(),
             format_duration(scenario.duration));
  return {};
}

Result<> run(const Options& options) {
  if (!options.listen.empty() && options.cluster_file.empty() && options.hosts == 0) {
    return fail(ErrorCode::usage, "--listen needs --hosts or --cluster");
  }
  const bool sized_by_guess =
      options.scenario.file.empty() && !options.scenario.groups && options.hosts == 0;
  bench::Scenario scenario =
      TRY(options.scenario.load(sized_by_guess ? bench::largest_even_load() : bench::Scenario{}));
  scenario.cluster.tls |= options.tls;
  if (!options.tier.empty()) scenario.cluster.tier = TRY(StoreUrl::parse(options.tier)).text();
  for (const bench::Event& event : scenario.events) {
    if (event.at < scenario.duration) continue;
    fmt::print(stderr, "the run ends before the {} at {}\n", name_of(event.fault),
               format_duration(event.at));
  }
  if (options.dry_run) return describe(scenario);
  std::ofstream plot;
  if (!options.plot_file.empty()) plot.open(options.plot_file);
  if (!plot) return fail_errno("write", options.plot_file);

  bench::Report report = TRY(run_once(scenario, options));
  while (sized_by_guess && !report.kept_its_rate() && scenario.cluster.groups > 1) {
    fmt::print(stderr, "this machine cannot hold that load\n");
    scenario.scale_to(scenario.cluster.groups * 2 / 3);
    report = TRY(run_once(scenario, options));
  }
  fmt::print("{}", options.json ? as_json(report) : as_text(report));
  std::fflush(stdout);
  if (plot.is_open() && !(plot << as_svg(report)).flush()) {
    return fail_errno("write", options.plot_file);
  }
  const std::vector<std::string> failures = report.failures();
  if (failures.empty()) return {};
  return fail(ErrorCode::failed, "{}", fmt::join(failures, "; "));
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->scenario.add_to(app, "the largest even load that this machine holds");
  auto* folder = app.add_option("--dir", options->folder,
                                "Keep the nodes' files under this folder; by default, on tmpfs");
  app.add_option("--tier", options->tier,
                 "Upload the history to s3://BUCKET/PREFIX or file:///PATH, and leave it there")
      ->type_name("URL");
  app.add_flag("--tls", options->tls, "Use mutual TLS on every connection");
  app.add_flag("--dry-run", options->dry_run, "Only check the scenario, and say what it needs");
  auto* keep = app.add_flag("--keep", options->keep, "Leave the nodes' logs and data behind");
  app.add_flag("--json", options->json, "Print the report as one JSON object");
  app.add_option("--plot", options->plot_file, "Write an SVG plot of answer lag over time");
  app.add_option("--progress", options->progress_seconds,
                 "Print the figures so far every so many seconds")
      ->check(CLI::Range(1U, 86'400U));
  auto* hosts =
      app.add_option("--hosts", options->hosts,
                     "Run the nodes and gateways on this many machines, each with a bench-host")
          ->check(CLI::Range(1, 2000));
  auto* cluster = app.add_option("--cluster", options->cluster_file,
                                 "Use this running, empty cluster instead of starting one");
  auto* listen = app.add_option("--listen", options->listen,
                                "The HOST:PORT at which each bench-host or bench-gateway joins");
  cluster->needs(listen)->excludes(folder);
  hosts->needs(listen)->excludes(cluster, folder, keep);
  return [options] { return run(*options); };
}

const Command command(Section::test, "bench",
                      "Start a cluster, run a scenario, check every answer and report",
                      "freezeframe bench scenarios/paused-replica.toml --groups 4", define);

}  // namespace
}  // namespace freezeframe::bench_command
