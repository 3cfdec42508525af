// The options with which `simulate` acts as devices, and needs no cluster.
#pragma once

#include "bench/run/schedule.h"
#include "command.h"
#include "devices/bus/simulated_bays.h"
#include "devices/simulated.h"
#include "runtime/clock.h"
#include "text/time_text.h"

namespace freezeframe {

struct DeviceOptions {
  std::string address;  // Empty unless C37.118 devices are wanted.
  devices::SimulatedDevices devices;
  devices::SimulatedBays bays;
  std::string fault_after;
  const CLI::App* command = nullptr;

  bool are_wanted() const { return !address.empty() || !bays.interface.empty(); }

  void add_to(CLI::App& app) {
    CLI::Option* wanted = app.add_option("--c37118", address,
                                         "Act as C37.118 devices, at this port and the next ones")
                              ->type_name("HOST:PORT");
    CLI::Option* sampled =
        app.add_option("--sv", bays.interface,
                       "Act as merging units and a relay, which send Sampled Values and GOOSE. "
                       "Never use a network that has real relays")
            ->type_name("INTERFACE")
            ->excludes(wanted);
    app.add_option("--fault-after", fault_after,
                   "The first of them has an earth fault this long after the start")
        ->type_name("DURATION")
        ->needs(sampled);
    command = &app;
    const auto add = [&](const char* flag, unsigned& number, unsigned greatest, const char* help) {
      return app.add_option(flag, number, help)
          ->capture_default_str()
          ->check(CLI::Range(1U, greatest));
    };
    add("--devices", devices.count, 10'000, "How many devices");
    add("--pmus", devices.pmus, 100, "PMUs in each device")->needs(wanted);
    add("--asdus", bays.together, 8, "Samples in each frame")->needs(sampled);
    add("--rate", devices.rate, 15'360, "Reports a second; with --sv, 4000 by default");
  }

  // With no `seconds`, until it is interrupted.
  Result<> run(std::optional<double> seconds) {
    const bench::Interruptions interruptions;
    const auto end = steady_now() + std::chrono::duration<double>(seconds.value_or(INFINITY));
    bool announced = false;
    const auto goes_on = [&] {
      if (!std::exchange(announced, true)) print_settings();
      return steady_now() < end && interruptions.sleep(0s);
    };
    if (address.empty()) {
      bays.count = devices.count;
      if (command->count("--rate") > 0) bays.rate = devices.rate;
      if (!fault_after.empty()) bays.fault_after = parse_duration(fault_after).value_or(-1s);
      if (bays.fault_after.value_or(0s) < 0s || bays.fault_after > 24h)
        return fail(ErrorCode::usage, "--fault-after needs a duration of up to a day, such as 5s");
    } else {
      devices.first = TRY(parse_address(address, 4712));
    }
    const std::uint64_t records =
        TRY(address.empty() ? serve(bays, goes_on) : serve(devices, goes_on));
    fmt::print(stderr, "sent {} records\n", records);
    return {};
  }

  // What `gateway` needs in order to hear them.
  void print_settings() const {
    fmt::print("devices = [\n");
    if (address.empty()) {
      fmt::print(
          "  {{ protocol = \"sv\", interface = \"{0}\", rate = {1}, nominal_hz = {2} }},\n"
          "  {{ protocol = \"goose\", interface = \"{0}\" }},\n",
          bays.interface, bays.rate, bays.nominal_hertz());
    }
    for (Address each = devices.first;
         !address.empty() &&
         each.port != static_cast<std::uint16_t>(devices.first.port + devices.count);
         ++each.port) {
      fmt::print("  \"{}\",\n", each.text());
    }
    fmt::print("]\n");
    std::fflush(stdout);
  }
};

}  // namespace freezeframe
