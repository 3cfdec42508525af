// The options with which `simulate` acts as C37.118 devices, and needs no cluster.
#pragma once

#include "bench/run/schedule.h"
#include "command.h"
#include "devices/simulated.h"
#include "runtime/clock.h"

namespace freezeframe {

struct DeviceOptions {
  std::string address;  // Empty unless devices are wanted.
  devices::SimulatedDevices devices;

  void add_to(CLI::App& app) {
    CLI::Option* wanted = app.add_option("--c37118", address,
                                         "Act as C37.118 devices, at this port and the next ones")
                              ->type_name("HOST:PORT");
    const auto add = [&](const char* flag, unsigned& number, unsigned greatest, const char* help) {
      app.add_option(flag, number, help)
          ->capture_default_str()
          ->check(CLI::Range(1U, greatest))
          ->needs(wanted);
    };
    add("--devices", devices.count, 10'000, "How many devices");
    add("--pmus", devices.pmus, 100, "PMUs in each device");
    add("--rate", devices.rate, 10'000, "Frames a second");
  }

  // With no `seconds`, until it is interrupted.
  Result<> run(std::optional<double> seconds) {
    const bench::Interruptions interruptions;
    devices.first = TRY(parse_address(address, 4712));
    const auto end = steady_now() + std::chrono::duration<double>(seconds.value_or(INFINITY));
    bool announced = false;
    const std::uint64_t records = TRY(serve(devices, [&] {
      if (!std::exchange(announced, true)) print_settings();
      return steady_now() < end && interruptions.sleep(0s);
    }));
    fmt::print(stderr, "sent {} records\n", records);
    return {};
  }

  // What `gateway` needs in order to hear them.
  void print_settings() const {
    fmt::print("devices = [\n");
    for (Address each = devices.first;
         each.port != static_cast<std::uint16_t>(devices.first.port + devices.count); ++each.port) {
      fmt::print("  \"{}\",\n", each.text());
    }
    fmt::print("]\n");
    std::fflush(stdout);
  }
};

}  // namespace freezeframe
