#include <unistd.h>

#include <nlohmann/json.hpp>

#include "bench/load/simulation.h"
#include "bench/run/schedule.h"
#include "device_options.h"
#include "scenario_options.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe::simulate_command {
namespace {

using bench::Simulation;

constexpr Duration progress_period = 100ms;

struct Options {
  ScenarioOptions scenario;
  DeviceOptions devices;
  std::string cluster_file;
  std::string dataset;
  bool json = false;
};

// Light enough for a laptop, and for a dataset that keeps everything.
bench::Scenario small_fleet() {
  bench::Scenario scenario{.warmup = 0s, .cluster{.groups = 1, .gateways = 1}};
  scenario.sensors.front().count = 100;
  return scenario;
}

Result<bench::Scenario> scenario_for(const Options& options) {
  bench::Scenario scenario = TRY(options.scenario.load(small_fleet()));
  if (options.scenario.seconds) scenario.warmup = 0s;
  const auto on_processes = [](const bench::Event& event) {
    return event.target != bench::Target::sensors;
  };
  if (std::erase_if(scenario.events, on_processes) > 0) {
    fmt::print(stderr, "leaving out the events that aim at processes; `bench` runs those\n");
  }
  return scenario;
}

// An interruption only ends the run early.
Result<> follow(Simulation& simulation, const bench::Interruptions& interruptions) {
  const bool on_terminal = ::isatty(STDERR_FILENO) != 0;
  Simulation::Totals totals;
  while (!totals.exhausted && interruptions.sleep(progress_period)) {
    totals = TRY(simulation.totals());
    if (!on_terminal) continue;
    fmt::print(stderr, "\r{} saved, {} rejected, {} behind\033[K", totals.saved, totals.rejected,
               describe_duration(totals.behind));
  }
  if (on_terminal) fmt::print(stderr, "\r\033[K");
  return simulation.finish();
}

Result<> run(Options& options) {
  if (options.devices.are_wanted()) return options.devices.run(options.scenario.seconds);
  for (const char* flag : {"--devices", "--rate"}) {
    if (options.devices.command->count(flag) > 0)
      return fail(ErrorCode::usage, "{} requires --c37118 or --sv", flag);
  }
  if (options.cluster_file.empty()) {
    return fail(ErrorCode::usage, "give --cluster, or set FREEZEFRAME_CLUSTER");
  }
  const bench::Interruptions interruptions;
  const auto simulation =
      TRY(Simulation::start(TRY(scenario_for(options)), options.cluster_file, options.dataset));
  const bench::Fleet& fleet = simulation->fleet();
  fmt::print(stderr, "streaming {} to {} at {} records/s for {}; Ctrl-C stops sooner\n",
             fleet.name(0), fleet.name(fleet.size() - 1), fleet.scenario().records_per_second(),
             format_duration(fleet.scenario().end()));
  TRY(follow(*simulation, interruptions));

  const Simulation::Totals totals = TRY(simulation->totals());
  const std::string from = format_instant(simulation->origin());
  const std::string to =
      format_instant(std::min(wall_now(), simulation->origin() + fleet.scenario().end()));
  if (options.json) {
    const nlohmann::ordered_json report{{"sensors", fleet.size()},
                                        {"from", from},
                                        {"to", to},
                                        {"saved", totals.saved},
                                        {"rejected", totals.rejected}};
    fmt::print("{}", json_line(report));
  } else {
    fmt::print("saved {} records of {} sensors, from {} to {}; ack p99 {}\n", totals.saved,
               fleet.size(), from, to, describe_duration(totals.ack.quantile(0.99)));
  }
  if (totals.rejected == 0) return {};
  return fail(ErrorCode::rejected, "{} records, such as: {}", totals.rejected, totals.rejection);
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->scenario.add_to(app, "100 sensors at 1,000 records a second for 30 s");
  add_cluster_option(app, options->cluster_file);
  app.get_option("--cluster")->required(false);
  options->devices.add_to(app);
  add_dataset_option(app, options->dataset);
  app.add_flag("--json", options->json, "Print the report as one JSON object");
  return [options] { return run(*options); };
}

const Command command(Section::write, "simulate", "Stream simulated sensors into a running cluster",
                      "freezeframe simulate --seconds 60", define);

}  // namespace
}  // namespace freezeframe::simulate_command
