// The deterministic simulation. docs/testing.md explains it.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "campaign.h"
#include "run.h"
#include "story.h"

namespace freezeframe::sim {
namespace {

int run_command_line(int argc, char** argv) {
  CLI::App app{
      "Runs the real protocol code in a simulated world of faults, and checks every promise."};
  Campaign campaign{.jobs = std::max(1U, std::thread::hardware_concurrency())};
  std::optional<std::uint64_t> seed;
  std::string story;
  bool beyond = false;
  bool unprompted = false;
  bool tiered = false;
  bool many_writers = false;
  bool lost_site = false;
  bool lost_history = false;
  std::string only;
  int verbosity = 0;
  app.add_option("--seed", seed, "Replay one seed");
  app.add_flag("-v", verbosity, "Print the faults; twice, every message too");
  app.add_option("--seeds", campaign.count, "How many seeds to run")->check(CLI::PositiveNumber);
  app.add_option("--first", campaign.first, "The first of them");
  app.add_option("--jobs", campaign.jobs, "How many at a time")->check(CLI::PositiveNumber);
  app.add_option("--failures", campaign.failures_max, "Stop after this many failures");
  app.add_flag("--paths", campaign.lists_rare_paths, "List how often each rare path was reached");
  app.add_flag("--beyond", beyond, "Harm more disks than the promises allow, and demand refusals");
  app.add_option("--only", only, "Strike only these, and demand that on-time records are saved")
      ->check(CLI::IsMember({"storage", "gateways", "both"}))
      ->excludes("--beyond");
  app.add_flag("--unprompted", unprompted, "Demand that groups recover with no operator's help")
      ->excludes("--beyond");
  app.add_flag("--tier", tiered, "Give every live dataset a tier, and not one in five");
  app.add_flag("--many-writers", many_writers, "Add nine gateways, of which most seal ahead")
      ->excludes("--tier");
  app.add_flag("--lost-site", lost_site, "Then force a recovery, and let the old roster return")
      ->excludes("--beyond", "--only", "--tier", "--many-writers");
  app.add_flag("--lost-history", lost_history, "Then force one on a newcomer that has no files")
      ->excludes("--beyond", "--only", "--tier", "--many-writers", "--lost-site");
  app.add_option("--story", story, "Play this story, with only its timing drawn from the seed")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);

  const auto play = [&](World& world) {
    if (!story.empty()) return play_story(world, story);
    using enum Faults::Reach;
    const Operator kind = unprompted ? Operator::absent : Operator::prompt;
    const Theme theme = tiered ? Theme::tier : many_writers ? Theme::many_writers : Theme::none;
    if (lost_site) return run(world, within_model, kind, Theme::lost_site);
    if (lost_history) return run(world, within_model, kind, Theme::lost_history);
    if (only == "both") return run(world, both, kind, theme);
    if (!only.empty())
      return run(world, only == "storage" ? storage_only : gateways_only, kind, theme);
    run(world, beyond ? beyond_model : within_model, kind, theme);
  };
  if (seed) {
    World world(*seed, static_cast<World::Verbosity>(std::min(verbosity, 2)));
    play(world);
    fmt::print("seed {} passed: {} events in {} ms, fingerprint {:016x}\n", *seed, world.events(),
               show(world.now()), world.fingerprint());
    return 0;
  }
  campaign.replay =
      fmt::format("sim{}{}{}{}{}{}{}{} --seed", lost_site ? " --lost-site" : "",
                  lost_history ? " --lost-history" : "", tiered ? " --tier" : "",
                  many_writers ? " --many-writers" : "", beyond ? " --beyond" : "",
                  unprompted ? " --unprompted" : "", only.empty() ? "" : " --only " + only,
                  story.empty() ? "" : " --story " + story);
  campaign.run = [&](std::uint64_t each) {
    World world(each, World::Verbosity::quiet);
    play(world);
    return world.fingerprint();
  };
  return run_campaign(campaign) ? 0 : 1;
}

}  // namespace
}  // namespace freezeframe::sim

// NOLINTNEXTLINE(bugprone-exception-escape): an exception here should end the program.
int main(int argc, char** argv) { return freezeframe::sim::run_command_line(argc, argv); }
