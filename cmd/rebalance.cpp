#include "directory/placement.h"
#include "operator.h"
#include "text/table.h"

namespace freezeframe {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  OperatorOptions common;
  std::string dataset;
  unsigned add_groups = 0;
  bool dry_run = false;
};

void print(const Options& options, const Dataset& before,
           const std::vector<MoveSensors::Move>& moves) {
  std::map<GroupId, std::uint64_t> old_loads = before.loads;
  std::map<GroupId, std::uint64_t> new_loads = before.loads;
  Json moved = Json::array();
  for (const auto& [id, to] : moves) {
    const Sensor* sensor = before.find(id);
    if (sensor == nullptr) continue;  // It was registered a moment ago.
    new_loads[sensor->group] -= sensor->timing.load();
    new_loads[to] += sensor->timing.load();
    moved.push_back({{"sensor", sensor->name}, {"from", sensor->group}, {"to", to}});
  }
  Table table({"GROUP", "RECORDS/S BEFORE", "AFTER"});
  Json groups = Json::array();
  for (const GroupId id : before.groups) {
    table.add(
        {std::to_string(raw(id)), std::to_string(old_loads[id]), std::to_string(new_loads[id])});
    groups.push_back({{"id", id}, {"rate_before", old_loads[id]}, {"rate", new_loads[id]}});
  }
  const std::string summary =
      moves.empty() ? "The load is as even as it can usefully be."
                    : fmt::format("{} {} sensors. History stays where it is.",
                                  options.dry_run ? "Would move" : "Moving", moves.size());
  options.common.print({{"groups", groups}, {"moves", moved}},
                       fmt::format("{}{}\n", table.take(), summary));
}

Result<> run(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
  for (unsigned i = 0; i < options.add_groups; ++i) {
    fmt::print(stderr, "Added {}.\n", describe_group(TRY(admin->add_group(options.dataset))));
  }
  const CatalogPtr catalog = TRY(fetch_catalog(*admin));
  const Dataset& before = *TRY(catalog->dataset(options.dataset));
  print(options, before,
        TRY(options.dry_run ? directory::plan_rebalance(*catalog, before)
                            : admin->rebalance(options.dataset)));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  add_dataset_option(app, options->dataset);
  CLI::Option* add =
      app.add_option("--add-groups", options->add_groups, "First form this many groups from spares")
          ->type_name("N");
  app.add_flag("--dry-run", options->dry_run, "Only say what would move")->excludes(add);
  return [options] { return run(*options); };
}

const Command command(Section::operate, "rebalance",
                      "Move sensors, under load, until the groups are evenly busy",
                      "freezeframe rebalance --add-groups 1", define);

}  // namespace
}  // namespace freezeframe
