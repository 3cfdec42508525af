#include "admin/draining.h"
#include "admin/holdup.h"
#include "class_moves.h"
#include "directory/group_loads.h"
#include "directory/rebalancing.h"
#include "freezeframe/reader.h"
#include "operator.h"
#include "text/table.h"

namespace freezeframe::rebalance_command {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration sample_span = 2s;

struct Options {
  OperatorOptions common;
  std::string dataset;
  std::optional<std::string> sensor_class;
  unsigned add_groups = 0;
  unsigned remove_groups = 0;
  bool dry_run = false;
};

void print(const Options& options, const Dataset& before,
           const std::vector<MoveSensors::Move>& moves, const std::set<NodeId>& freed) {
  std::map<GroupId, std::uint64_t> old_loads = before.loads;
  std::map<GroupId, std::uint64_t> new_loads = before.loads;
  Json moved = Json::array();
  for (const auto& [id, to] : moves) {
    const Sensor* sensor = before.find(id);
    const std::uint64_t load = sensor->retired ? 0 : sensor->timing.load();
    new_loads[sensor->group] -= load;
    new_loads[to] += load;
    moved.push_back({{"sensor", sensor->name}, {"from", sensor->group}, {"to", to}});
  }
  Table table({"GROUP", "RECORDS/S BEFORE", "AFTER"});
  Json groups = Json::array();
  for (const GroupId id : before.groups) {
    table.add(
        {std::to_string(raw(id)), std::to_string(old_loads[id]), std::to_string(new_loads[id])});
    groups.push_back({{"id", id}, {"rate_before", old_loads[id]}, {"rate", new_loads[id]}});
  }
  std::string summary = moves.empty()
                            ? "The load is as even as it can usefully be."
                            : fmt::format("{} {} sensors. History stays where it is.",
                                          options.dry_run ? "Would move" : "Moving", moves.size());
  if (!freed.empty()) {
    summary += fmt::format(
        "\nNo replica {} left on {}. Keep such a node as a spare, or `drain` it and switch it off.",
        options.dry_run ? "would be" : "is", describe_nodes({freed.begin(), freed.end()}));
  }
  options.common.print({{"groups", groups}, {"moves", moved}, {"freed", freed}},
                       fmt::format("{}{}\n", table.take(), summary));
}

// A sensor may have no nominal rate, or report far more often than it says.
Result<std::map<SensorId, double>> measure_rates(const Options& options, const Dataset& dataset) {
  const Duration span = std::min(sample_span, dataset.retention.value_or(Duration::max()) / 2);
  const std::unique_ptr<Reader> reader = TRY(Reader::connect(options.common.cluster, dataset.name));
  const Instant end = TRY(reader->stable());
  std::map<SensorId, double> rates;
  TRY(reader->summary(end - span, end, 1, {}, [&](const Summary& summary) -> Result<> {
    std::uint64_t count = summary.bad.front();
    for (const Summary::Cell& cell : summary.cells) count = std::max(count, cell.count + cell.bad);
    rates[summary.sensor] =
        static_cast<double>(count) / std::chrono::duration<double>(span).count();
    return {};
  }));
  return rates;
}

// Pictures ask a removed group until it has noted that each of its sensors has left.
Result<> empty_removed_groups(const Options& options, Admin& admin) {
  const CatalogPtr catalog = TRY(fetch_catalog(admin));
  const auto is_removed = [&](GroupId group) { return catalog->find(group)->removed; };
  std::vector<SensorId> leaving;
  for (const Sensor& sensor : TRY(catalog->dataset(options.dataset))->sensors) {
    if (std::ranges::any_of(sensor.former_groups, is_removed)) leaving.push_back(sensor.id);
  }
  if (const Result<> left = carry_out_moves(options.common, admin, options.dataset, leaving); !left)
    fmt::print(stderr, "Pictures still ask a removed group, since {}.\n", left.error().message);
  return {};
}

Result<> check_can_grow(const Options& options, Admin& admin, const std::string& sensor_class) {
  const CatalogPtr catalog = TRY(fetch_catalog(admin));
  const Dataset& dataset = *TRY(catalog->dataset(options.dataset));
  const Duration lateness = TRY(dataset.lateness_of_class(sensor_class));
  if (dataset.archive || !directory::is_long(lateness)) return {};
  const std::map<SensorId, double> rates = TRY(measure_rates(options, dataset));
  return directory::check_can_keep_busy(*catalog, directory::with_rates(dataset, rates),
                                        sensor_class, options.add_groups,
                                        directory::traffic_of({}, rates));
}

Result<> run(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
  if (!options.dry_run) TRY(admin->learn_nodes());
  const std::string resized = options.sensor_class.value_or(std::string(default_class));
  if (options.add_groups > 0) TRY(check_can_grow(options, *admin, resized));
  for (unsigned i = 0; i < options.add_groups; ++i) {
    fmt::print(stderr, "Added {}.\n",
               describe_group(TRY(admin->add_group(options.dataset, resized))));
  }
  std::vector<GroupId> removed;
  if (options.remove_groups > 0 && !options.dry_run)
    removed = TRY(remove_groups(*admin, options.dataset, options.remove_groups, resized));
  Catalog catalog = *TRY(fetch_catalog(*admin));
  Dataset dataset = *TRY(catalog.dataset(options.dataset));
  TRY(dataset.lateness_of_class(resized));
  if (options.dry_run) {
    removed = TRY(groups_to_remove(catalog, dataset, options.remove_groups, resized));
    catalog = without_groups(catalog, removed);
  }
  for (const GroupId group : removed)
    fmt::print(stderr, "{} {}.\n", options.dry_run ? "Would remove" : "Removed",
               describe_group(group));
  std::map<SensorId, double> rates;
  if (!dataset.archive) rates = TRY(measure_rates(options, dataset));
  dataset = directory::with_rates(dataset, rates);
  std::vector<MoveSensors::Move> moves = TRY(
      directory::plan_rebalance(catalog, dataset, directory::traffic_of(admin->status(), rates)));
  if (options.sensor_class)
    std::erase_if(moves, [&](const auto& move) { return dataset.class_of(move.to) != resized; });
  if (!options.dry_run) TRY(admin->move_within_classes(options.dataset, moves));
  // These also complete a removal that was interrupted.
  if (!options.dry_run) TRY(empty_removed_groups(options, *admin));
  const std::set<NodeId> freed = nodes_to_free(catalog, dataset);
  if (!freed.empty() && !options.dry_run) {
    TRY(begin_drain(*admin, freed, /*for_now=*/true));
    TRY(await_drain(*admin, freed,
                    [](const std::string& line) { fmt::print(stderr, "{}\n", line); }));
    TRY(undo_drain(*admin, freed, /*for_now=*/true));
  }
  print(options, dataset, moves, freed);
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  add_dataset_option(app, options->dataset);
  CLI::Option* add =
      app.add_option("--add-groups", options->add_groups, "First form this many groups from spares")
          ->type_name("N");
  app.add_option("--remove-groups", options->remove_groups,
                 "Move all sensors out of this many groups, and free their nodes")
      ->type_name("N")
      ->excludes(add);
  app.add_option(
         "--class", options->sensor_class,
         "Only this class. Without it each is evened out, and `default` gains or loses the groups")
      ->type_name("CLASS");
  app.add_flag("--dry-run", options->dry_run, "Only say what would move")->excludes(add);
  return [options] { return run(*options); };
}

const Command command(Section::operate, "rebalance",
                      "Move sensors, under load, until the groups are evenly busy",
                      "freezeframe rebalance --add-groups 1", define);

}  // namespace
}  // namespace freezeframe::rebalance_command
