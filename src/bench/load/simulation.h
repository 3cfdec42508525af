// A whole fleet streaming into a running cluster from this process, with no checker.
#pragma once

#include "bench/load/simulated_gateway.h"

namespace freezeframe::bench {

class Simulation {
 public:
  // Registers the sensors and opens their gateways. They run until the scenario's end.
  static Result<std::unique_ptr<Simulation>> start(Scenario scenario,
                                                   const std::string& cluster_file,
                                                   const std::string& dataset);

  const Fleet& fleet() const { return fleet_; }
  Instant origin() const { return origin_; }

  struct Totals {
    std::uint64_t saved = 0;
    std::uint64_t rejected = 0;
    Histogram ack;
    std::string rejection;  // The gateway's words on the first.
    Duration behind{};      // How far the simulator now trails its sensors.
    bool exhausted = false;
  };

  // Call it every second or so: verdicts are kept until then. Fails if a gateway has stopped.
  Result<Totals> totals();

  // Stops the sensors, waits for the last verdicts and closes the streams.
  Result<> finish();

 private:
  explicit Simulation(Scenario scenario) : fleet_(std::move(scenario)) {}

  const Fleet fleet_;
  const TrueClock clock_;
  Instant origin_;
  Totals totals_;
  std::vector<std::unique_ptr<SimulatedGateway>> gateways_;
};

}  // namespace freezeframe::bench
