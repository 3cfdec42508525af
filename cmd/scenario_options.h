// The options with which `bench` and `simulate` choose a scenario and override it.
#pragma once

#include <cmath>

#include "bench/load/scenario.h"
#include "command.h"

namespace freezeframe {

struct ScenarioOptions {
  std::string file;
  std::optional<std::uint32_t> groups;
  std::optional<double> seconds;
  std::optional<std::uint64_t> seed;

  void add_to(CLI::App& app, const std::string& by_default) {
    app.add_option("scenario", file, "A scenario file; by default, " + by_default);
    app.add_option("--groups", groups, "Scale the scenario to this many groups")
        ->check(CLI::Range(1, 2000));
    app.add_option("--seconds", seconds, "Run for this long")->check(CLI::Range(0.001, 2.5e6));
    app.add_option("--seed", seed, "Draw everything random from this seed")
        ->check(CLI::NonNegativeNumber);
  }

  // `scenario` is what applies if there is no file.
  Result<bench::Scenario> load(bench::Scenario scenario) const {
    if (!file.empty()) scenario = TRY(bench::load_scenario(file));
    if (groups) scenario.scale_to(*groups);
    if (seconds && std::isnan(*seconds)) return fail(ErrorCode::usage, "--seconds needs a number");
    if (seconds) {
      scenario.duration = std::chrono::round<Duration>(std::chrono::duration<double>(*seconds));
    }
    scenario.seed = seed.value_or(scenario.seed);
    TRY(scenario.check_limits());
    return scenario;
  }
};

}  // namespace freezeframe
