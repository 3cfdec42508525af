#include <nlohmann/json.hpp>
#include <thread>

#include "command.h"
#include "devices/feed.h"
#include "formats/c37/data.h"
#include "operator.h"
#include "probe_bus.h"
#include "runtime/clock.h"
#include "text/json_line.h"
#include "text/table.h"
#include "text/time_text.h"

namespace freezeframe::probe_command {
namespace {

using devices::Device;
using devices::DeviceSettings;
using devices::Measurement;

struct Arguments {
  std::string address;
  std::string listen;
  std::string interface;
  std::optional<std::uint16_t> id;
  std::string encoding;
  std::string scl;
  double seconds = 2;
  bool udp = false;
  bool config2 = false;
  bool config3 = false;
  bool json = false;
};

Result<DeviceSettings> settings_of(const Arguments& arguments) {
  DeviceSettings settings;
  if (arguments.address.empty() && arguments.listen.empty())
    return fail(ErrorCode::usage, "give a device's ADDRESS, --listen or --interface");
  const bool add_scheme = arguments.udp && arguments.address.find("://") == std::string::npos;
  if (!arguments.address.empty())
    settings = TRY(devices::parse_device((add_scheme ? "udp://" : "") + arguments.address));
  if (!arguments.listen.empty()) settings.listen = TRY(parse_address(arguments.listen));
  if (arguments.id) settings.id = arguments.id;
  settings.interface = arguments.interface;
  if (arguments.config2) settings.asks_for = devices::Asking::config2;
  if (arguments.config3) settings.asks_for = devices::Asking::config3;
  settings.encoding = arguments.encoding;
  return settings;
}

Result<> listen(devices::Feed& feed, const Device& device, Duration span) {
  // One that sends unasked repeats its configuration once a minute.
  Uptime deadline = steady_now() + (device.settings.address ? 1min : 65s);
  for (bool heard = false; steady_now() < deadline && device.link.trouble().empty();) {
    feed.listen();
    std::this_thread::sleep_for(1ms);
    if (device.frames > 0 && !std::exchange(heard, true)) deadline = steady_now() + span;
  }
  if (device.frames > 0) return {};
  const std::string& trouble = device.link.trouble();
  return fail(ErrorCode::unavailable, "{}: {}", device.label,
              trouble.empty() ? "no configuration arrives" : trouble);
}

// From one-way arrivals, a slow clock and a slow path look alike. All that is certain is that no
// frame arrives before it is made, and that no path takes seconds.
std::optional<Duration> clock_error(const Measurement& measured) {
  const Duration least = measured.delay(0);
  if (least < 0s || least > Measurement::delay_max) return -least;
  return std::nullopt;
}

std::string describe_clock(const Measurement& measured) {
  const std::string state =
      measured.unlocked() ? "says that it is NOT locked" : "says that it is locked";
  const auto error = clock_error(measured);
  if (!error)
    return fmt::format("{}; it is at most {} behind", state, describe_duration(measured.delay(0)));
  return fmt::format("{}; it is about {} {} this machine's", state,
                     describe_duration(std::chrono::abs(*error)),
                     *error > 0s ? "ahead of" : "behind");
}

const char* name_of_config(const Device& device) {
  return device.config->kind == formats::c37::FrameKind::config3 ? "CFG-3" : "CFG-2";
}

std::string advised_settings(const Device& device) {
  DeviceSettings settings = device.settings;
  settings.id = device.link.stream();
  const Duration error = std::chrono::abs(clock_error(device.measurement).value_or(0s));
  std::string text;
  if (error > 50ms) {
    text += fmt::format("# Better, mend its clock.\ncorrection_max = \"{}\"\n",
                        format_duration(std::chrono::ceil<std::chrono::seconds>(error) + 1s));
  }
  text += "[[devices]]\n";
  text += settings.address ? fmt::format("address = \"{}\"\n", settings.label())
                           : fmt::format("id = {}\n", settings.id.value_or(0));
  if (settings.listen) text += fmt::format("listen = \"{}\"\n", settings.listen->text());
  if (!device.link.sender().empty()) text += fmt::format("from = \"{}\"\n", device.link.sender());
  if (!settings.interface.empty()) text += fmt::format("interface = \"{}\"\n", settings.interface);
  if (settings.asks_for == devices::Asking::config3) text += "cfg = 3\n";
  if (settings.asks_for == devices::Asking::config2 || device.link.refuses_config3())
    text += "cfg = 2\n";
  if (!settings.encoding.empty()) text += fmt::format("encoding = \"{}\"\n", settings.encoding);
  if (error > 0s) text += "clock = \"tracked\"\n";
  return text;
}

void print_json(const Device& device) {
  using Json = nlohmann::ordered_json;
  const auto in_ms = [](Duration span) {
    return std::chrono::duration<double, std::milli>(span).count();
  };
  Json pmus = Json::array();
  for (const auto& pmu : device.config->pmus) {
    const SensorSpec sensor = sensor_of(pmu, *device.config);
    Json channels = Json::array();
    for (const Channel& channel : sensor.channels)
      channels.push_back(
          {{"name", channel.name}, {"type", name_of(channel.field.type)}, {"unit", channel.unit}});
    pmus.push_back({{"station", sensor.name},
                    {"id", pmu.id},
                    {"nominal_hz", pmu.nominal_hertz},
                    {"channels", channels}});
  }
  const Measurement& measured = device.measurement;
  const auto error = clock_error(measured);
  const Json report{{"device", device.settings.label()},
                    {"stream", device.link.stream().value_or(0)},
                    {"rate", device.config->rate()},
                    {"configuration", name_of_config(device)},
                    {"frames", device.frames},
                    {"damaged_frames", device.link.losses().damaged},
                    {"pmus", pmus},
                    {"delay_ms",
                     {{"min", in_ms(measured.delay(0))},
                      {"p50", in_ms(measured.delay(0.5))},
                      {"max", in_ms(measured.delay(1))}}},
                    {"jitter_ms", in_ms(measured.delay(1) - measured.delay(0))},
                    {"locked", !measured.unlocked()},
                    {"clock_error_ms", error ? Json(in_ms(*error)) : Json()},
                    {"lateness", format_duration(measured.lateness_advised())},
                    {"settings", advised_settings(device)}};
  fmt::print("{}", json_line(report));
}

void print_text(const Device& device) {
  Table table({"SENSOR", "CHANNEL", "TYPE", "UNIT"});
  for (const auto& pmu : device.config->pmus) {
    const SensorSpec sensor = sensor_of(pmu, *device.config);
    for (const Channel& channel : sensor.channels) {
      table.add(
          {sensor.name, channel.name, std::string(name_of(channel.field.type)), channel.unit});
    }
  }
  const Measurement& measured = device.measurement;
  fmt::print("{}\nStream {} at {} frames/s: {} frames heard, {} damaged\n", table.take(),
             device.link.stream().value_or(0), device.config->rate(), device.frames,
             device.link.losses().damaged);
  fmt::print("Scales:   from its {}\n", name_of_config(device));
  fmt::print("Delay:    {} to {} after the stamps, usually {}\n",
             describe_duration(measured.delay(0)), describe_duration(measured.delay(1)),
             describe_duration(measured.delay(0.5)));
  fmt::print("Jitter:   {}\n", describe_duration(measured.delay(1) - measured.delay(0)));
  fmt::print("Clock:    {}\n", describe_clock(measured));

  fmt::print("Lateness: {} suits it; `gateway` sets that unless an operator has chosen one\n",
             format_duration(measured.lateness_advised()));
  fmt::print("\nSettings for `freezeframe gateway`:\n\n{}", advised_settings(device));
}

Result<> run(const Arguments& arguments) {
  const auto span = std::chrono::round<Duration>(std::chrono::duration<double>(arguments.seconds));
  if (!arguments.interface.empty() && arguments.listen.empty()) {
    if (!arguments.address.empty())
      return fail(ErrorCode::usage, "beside an ADDRESS, --interface requires --listen");
    return probe_bus(arguments.interface, arguments.scl, span, arguments.json);
  }
  const auto settings = settings_of(arguments);
  if (!settings) return fail(ErrorCode::usage, "{}", settings.error().message);
  // It measures every frame, and keeps none.
  const auto feed = TRY(devices::Feed::open({*settings}, {.measuring_time = Duration::max()}));
  const Device& device = *feed->visit([](auto& state) { return state.devices.front().get(); });
  TRY(listen(*feed, device, span));
  (arguments.json ? print_json : print_text)(device);
  return {};
}

Action define(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  app.add_option("ADDRESS", arguments->address, "[tcp://|udp://]HOST[:PORT][/IDCODE]");
  app.add_flag("--udp", arguments->udp, "The same as udp://");
  app.add_option("--id", arguments->id, "The stream's IDCODE, which commands carry (default: 1)");
  app.add_option("--listen", arguments->listen, "Where the device sends its datagrams")
      ->type_name("HOST:PORT");
  app.add_option("--interface", arguments->interface,
                 "List the Sampled Values and GOOSE there; or with --listen, join its group there")
      ->type_name("NAME");
  app.add_option("--scl", arguments->scl, "The names and scales of those streams")
      ->type_name("FILE")
      ->needs("--interface")
      ->excludes("--listen");
  app.add_flag("--cfg2", arguments->config2, "Ask only for CFG-2");
  app.add_flag("--cfg3", arguments->config3, "Ask only for CFG-3")->excludes("--cfg2");
  app.add_option("--encoding", arguments->encoding, "Of the names in CFG-2 (default: UTF-8)")
      ->type_name("NAME");
  app.add_option("--seconds", arguments->seconds, "How long to listen (default: 2)")
      ->check(CLI::Range(0.1, 3600.0).description(""));
  app.add_flag("--json", arguments->json, "Print the report as JSON");
  return [arguments] { return run(*arguments); };
}

const Command command(
    Section::write, "probe",
    "Report the channels, delay and clock of a C37.118 device or a substation's bus",
    "freezeframe probe 10.0.0.5:4712/241\n  freezeframe probe --interface eth1", define);

}  // namespace
}  // namespace freezeframe::probe_command
