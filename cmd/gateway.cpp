#include <nlohmann/json.hpp>

#include "bench/run/schedule.h"
#include "command.h"
#include "devices/device_gateway.h"
#include "runtime/log.h"
#include "runtime/whole_file.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

using devices::DeviceGateway;

constexpr Duration step_period = 10ms;

struct Arguments {
  std::string file;
  std::string cluster;
  std::string dataset;
  const CLI::Option* dataset_option = nullptr;
  bool standby = false;
  bool json = false;
};

void print_ready(const DeviceGateway& gateway, std::size_t devices, bool json) {
  const std::string lateness = format_duration(gateway.lateness());
  if (json) {
    const nlohmann::ordered_json report{{"state", "ready"},
                                        {"devices", gateway.devices_admitted()},
                                        {"sensors", gateway.sensors()},
                                        {"lateness", lateness}};
    fmt::print("{}", json_line(report));
  } else {
    fmt::print("ready: {} sensors from {} of {} devices, with a lateness of {}; Ctrl-C stops\n",
               gateway.sensors(), gateway.devices_admitted(), devices, lateness);
  }
  std::fflush(stdout);
}

void print_totals(const DeviceGateway::Totals& totals, bool json) {
  if (json) {
    const nlohmann::ordered_json report{{"state", "stopped"},
                                        {"saved", totals.records.saved},
                                        {"rejected", totals.records.rejected},
                                        {"damaged_frames", totals.damaged_frames},
                                        {"dropped_frames", totals.dropped_frames}};
    fmt::print("{}", json_line(report));
  } else {
    fmt::print(
        "stopped: {} records saved and {} rejected; {} frames were damaged, and {} could not be "
        "read\n",
        totals.records.saved, totals.records.rejected, totals.damaged_frames,
        totals.dropped_frames);
  }
}

Result<> run(const Arguments& arguments) {
  auto settings =
      TRY(devices::parse_settings(TRY(read_whole_file(arguments.file)), arguments.file));
  if (settings.dataset.empty() || arguments.dataset_option->count() > 0)
    settings.dataset = arguments.dataset;
  settings.standby = settings.standby || arguments.standby;

  const bench::Interruptions interruptions;
  start_logging();
  const auto gateway = TRY(DeviceGateway::open(arguments.cluster, settings));
  for (bool announced = false; interruptions.sleep(step_period);) {
    TRY(gateway->step());
    if (announced || !gateway->ready()) continue;
    print_ready(*gateway, settings.devices.size(), arguments.json);
    announced = true;
  }
  print_totals(TRY(gateway->finish()), arguments.json);
  return {};
}

Action define(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("CONFIG", arguments->file,
                 R"(A TOML file, such as: devices = ["10.0.0.5:4712", "udp://10.0.0.6/241"])")
      ->required();
  add_cluster_option(app, arguments->cluster);
  add_dataset_option(app, arguments->dataset);
  arguments->dataset_option = app.get_option("--dataset");
  app.add_flag("--standby", arguments->standby,
               "Be one of a pair that hear the same devices; give it to both");
  app.add_flag("--json", arguments->json, "Print the reports as JSON, one a line");
  return [arguments] { return run(*arguments); };
}

const Command command(Section::write, "gateway", "Take records from C37.118 devices",
                      "freezeframe gateway north.toml", define);

}  // namespace
}  // namespace freezeframe
