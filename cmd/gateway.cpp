#include <nlohmann/json.hpp>

#include "bench/run/schedule.h"
#include "command.h"
#include "devices/device_gateway.h"
#include "runtime/files/whole_file.h"
#include "runtime/monitoring/log.h"
#include "text/json_line.h"
#include "text/time_text.h"

namespace freezeframe::gateway_command {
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

void print_ready(DeviceGateway& gateway, std::size_t devices, bool json) {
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
  struct Count {
    const char* key;
    std::uint64_t number;
    const char* meaning;
  };
  const std::array counts{
      Count{"kept", totals.kept, "records are in the spool, for the next run"},
      Count{"lost", totals.unoffered.lost + totals.records.lost, "records were lost"},
      Count{"retired", totals.unoffered.retired, "records were those of retired sensors"},
      Count{"missing_frames", totals.missing_frames, "reports never came"},
      Count{"damaged_frames", totals.frames.damaged, "frames were damaged"},
      Count{"dropped_frames", totals.frames.undescribed, "frames had no configuration"},
      Count{"foreign_frames", totals.frames.foreign, "frames were another host's or stream's"},
      Count{"kernel_dropped", totals.frames.kernel, "frames were dropped by the kernel"}};
  nlohmann::ordered_json report{
      {"state", "stopped"}, {"saved", totals.records.saved}, {"rejected", totals.records.rejected}};
  std::string text = fmt::format("stopped: {} records saved and {} rejected", totals.records.saved,
                                 totals.records.rejected);
  for (const auto& [key, number, meaning] : counts) {
    report[key] = number;
    if (number > 0) text += fmt::format("; {} {}", number, meaning);
  }
  if (const auto& shed = totals.records.shed_span) {
    report["shed_from"] = format_instant(shed->from);
    report["shed_to"] = format_instant(shed->to);
    text += fmt::format("; frames were shed from {} to {}", format_instant(shed->from),
                        format_instant(shed->to));
  }
  fmt::print("{}", json ? json_line(report) : text + "\n");
}

Result<devices::GatewaySettings> read_settings(const Arguments& arguments) {
  auto settings = TRY(devices::parse_settings(TRY(read_whole_file(arguments.file)), arguments.file,
                                              arguments.standby));
  if (settings.dataset.empty() || arguments.dataset_option->count() > 0)
    settings.dataset = arguments.dataset;
  return settings;
}

// Gives how many devices it has from now on, unless it is left as it was.
std::optional<std::size_t> reload(DeviceGateway& gateway, const Arguments& arguments) {
  const auto settings = read_settings(arguments);
  if (const Result<> done = settings ? gateway.reload(*settings) : fail(settings.error()); !done) {
    log_event(Level::error, "reload_refused", {{"why", done.error().message}});
    return std::nullopt;
  }
  const std::size_t devices = settings->devices.size() + settings->taps.size();
  log_event(Level::info, "reloaded", {{"devices", std::to_string(devices)}});
  return devices;
}

Result<> run(const Arguments& arguments) {
  const bench::Interruptions interruptions;  // An SCL file may take seconds to read.
  const auto settings = TRY(read_settings(arguments));
  std::size_t devices =
      settings.devices.size() + settings.taps.size() + settings.bad_devices.size();
  start_logging();
  for (const devices::BadDevice& bad : settings.bad_devices)
    log_event(Level::error, "device_refused", {{"device", bad.place}, {"why", bad.why}});
  // No wait brings that right, and a service that runs on would seem to be recording.
  if (settings.devices.empty() && !settings.taps.empty()) TRY(devices::open_packet_socket());
  const auto gateway = TRY(DeviceGateway::open(arguments.cluster, settings));
  Result<> outcome;
  for (bool announced = false; outcome;) {
    const int signal = interruptions.next(step_period);
    if (signal != 0 && signal != SIGHUP) break;
    if (signal == SIGHUP) devices = reload(*gateway, arguments).value_or(devices);
    outcome = gateway->step();
    if (gateway->ready() && !std::exchange(announced, true))
      print_ready(*gateway, devices, arguments.json);
  }
  const DeviceGateway::Totals totals = gateway->finish();
  if (outcome || gateway->ready()) print_totals(totals, arguments.json);
  TRY(outcome);
  return totals.finished;
}

Action define(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option(
         "CONFIG", arguments->file,
         R"(A TOML file, such as: devices = ["10.0.0.5:4712", { protocol = "sv", interface = "eth1" }]. )"
         "SIGHUP reads it again")
      ->required();
  add_cluster_option(app, arguments->cluster);
  add_dataset_option(app, arguments->dataset);
  arguments->dataset_option = app.get_option("--dataset");
  app.add_flag("--standby", arguments->standby,
               "Be one of a pair that hear the same devices; give it, and one `slot`, to both");
  app.add_flag("--json", arguments->json, "Print the reports as JSON, one a line");
  return [arguments] { return run(*arguments); };
}

const Command command(Section::write, "gateway", "Record C37.118 devices, Sampled Values and GOOSE",
                      "freezeframe gateway north.toml", define);

}  // namespace
}  // namespace freezeframe::gateway_command
