#include <fmt/format.h>

#include "base/object_store.h"
#include "directory/decide.h"
#include "freezeframe/extent.h"
#include "freezeframe/reader.h"
#include "log/spans.h"
#include "operator.h"
#include "runtime/clock.h"
#include "text/table.h"
#include "text/time_text.h"
#include "tier/keys.h"

namespace freezeframe::dataset_command {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  OperatorOptions common;
  std::string name;
  std::optional<std::string> lateness;
  std::optional<std::string> max_skew;
  std::optional<std::string> retention;
  std::optional<std::string> frontier;
  std::optional<std::string> after_power_loss;
  std::optional<std::string> tier;
  std::optional<std::string> local_retention;
  std::optional<std::string> rollup;
  std::optional<std::string> rollup_retention;
  std::optional<std::string> sensor_class;
  std::vector<std::string> read_classes;
  bool archive = false;
  bool yes = false;
  std::size_t groups = 1;
};

Result<DatasetOptions> settings_in(const Options& options) {
  DatasetOptions settings;
  if (options.lateness) settings.lateness = TRY(parse_limit("--lateness", *options.lateness));
  if (options.max_skew) settings.max_skew = TRY(parse_limit("--max-skew", *options.max_skew));
  if (options.retention) {
    settings.retention.emplace(TRY(parse_limit("--retention", *options.retention, "forever")));
  }
  if (options.tier)
    settings.tier = *options.tier == "none" ? "" : TRY(StoreUrl::parse(*options.tier)).text();
  if (options.local_retention) {
    settings.local_retention.emplace(
        TRY(parse_limit("--local-retention", *options.local_retention, "forever")));
  }
  if (options.rollup)
    settings.rollup.emplace(TRY(parse_limit("--rollup", *options.rollup, "none")));
  if (options.rollup_retention) {
    settings.rollup_retention.emplace(
        TRY(parse_limit("--rollup-retention", *options.rollup_retention, "forever")));
  }
  if (options.frontier) settings.majority_frontier = *options.frontier == "majority";
  if (options.after_power_loss) settings.trusts_disks = *options.after_power_loss == "trust";
  if (options.read_classes == std::vector<std::string>{"all"}) {
    settings.read_classes.emplace();
  } else if (!options.read_classes.empty()) {
    settings.read_classes = options.read_classes;
  }
  return settings;
}

const char* state_of(const Dataset& dataset) {
  if (dataset.restoring != 0) return "restoring";
  constexpr std::array names{"forming", "open", "finishing", "finished"};
  return names.at(static_cast<std::size_t>(dataset.state));
}

std::string retention_of(const Dataset& dataset) {
  return dataset.retention ? format_duration(*dataset.retention) : "forever";
}

std::string local_retention_of(const Dataset& dataset) {
  return dataset.local_retention ? format_duration(*dataset.local_retention) : "forever";
}

std::string rollup_retention_of(const Dataset& dataset) {
  return dataset.rollup_retention ? format_duration(*dataset.rollup_retention) : "forever";
}

const char* frontier_of(const Dataset& dataset) {
  return dataset.majority_frontier ? "majority" : "members";
}

Json tier_folders_of(const Dataset& dataset) {
  if (dataset.tier.empty()) return Json::array();
  Json folders = Json::array({tier::folder_of(dataset.life)});
  for (const TierSource& source : dataset.tier_sources)
    folders.push_back(tier::folder_of(source.life));
  return folders;
}

std::size_t count_sensors(const Dataset& dataset, const LatenessClass& of) {
  return std::count_if(dataset.sensors.begin(), dataset.sensors.end(), [&](const Sensor& sensor) {
    return dataset.class_of(sensor.group) == of.name;
  });
}

Json classes_of(const Dataset& dataset) {
  Json classes = Json::array();
  if (dataset.archive) return classes;
  for (const LatenessClass& each : dataset.all_classes()) {
    classes.push_back({{"name", each.name},
                       {"lateness", format_duration(each.lateness)},
                       {"groups", dataset.groups_in(each.name)},
                       {"sensors", count_sensors(dataset, each)}});
  }
  return classes;
}

Json needs_of(const Dataset& dataset) {
  Json needs = Json::object();
  for (const auto& [gateway, need] : dataset.lateness_needs) needs[gateway] = format_duration(need);
  return needs;
}

Json json_of(const Dataset& dataset) {
  Json lost = Json::array();
  for (const auto& [after, through] : dataset.lost_spans())
    lost.push_back({{"after", format_instant(after)}, {"through", format_instant(through)}});
  return {{"name", dataset.name},
          {"kind", dataset.archive ? "archive" : "live"},
          {"state", state_of(dataset)},
          {"lateness", dataset.archive ? Json() : Json(format_duration(dataset.lateness))},
          {"lateness_needs", needs_of(dataset)},
          {"classes", classes_of(dataset)},
          {"read_classes", dataset.read_classes.empty() ? Json() : Json(dataset.read_classes)},
          {"max_skew", dataset.archive ? Json() : Json(format_duration(dataset.max_skew))},
          {"retention", retention_of(dataset)},
          {"frontier", dataset.archive ? Json() : Json(frontier_of(dataset))},
          {"after_power_loss", dataset.trusts_disks ? "trust" : "wait"},
          {"groups", dataset.groups},
          {"sensors", dataset.sensors.size()},
          {"holds", dataset.holds.size()},
          {"tier", dataset.tier.empty() ? Json() : Json(dataset.tier)},
          {"local_retention", dataset.tier.empty() ? Json() : Json(local_retention_of(dataset))},
          {"tier_folders", tier_folders_of(dataset)},
          {"rollup", dataset.rollup ? Json(format_duration(*dataset.rollup)) : Json()},
          {"rollup_retention", dataset.rollup ? Json(rollup_retention_of(dataset)) : Json()},
          {"lost", lost}};
}

std::string table_of_classes(const std::vector<const Dataset*>& datasets) {
  Table table({"DATASET", "CLASS", "LATENESS", "GROUPS", "SENSORS"});
  bool any = false;
  for (const Dataset* dataset : datasets) {
    if (dataset->classes.empty()) continue;
    any = true;
    for (const LatenessClass& each : dataset->all_classes()) {
      table.add({printable(dataset->name), printable(each.name), format_duration(each.lateness),
                 std::to_string(dataset->groups_in(each.name).size()),
                 std::to_string(count_sensors(*dataset, each))});
    }
  }
  return any ? "\n" + table.take() : "";
}

std::string table_of(const std::vector<const Dataset*>& datasets) {
  Table table({"DATASET", "KIND", "STATE", "LATENESS", "RETENTION", "GROUPS", "SENSORS"});
  for (const Dataset* dataset : datasets) {
    table.add({printable(dataset->name), dataset->archive ? "archive" : "live", state_of(*dataset),
               dataset->archive ? "-" : format_duration(dataset->lateness), retention_of(*dataset),
               std::to_string(dataset->groups.size()), std::to_string(dataset->sensors.size())});
  }
  std::string text = table.take();
  for (const Dataset* dataset : datasets) {
    if (const std::optional<Duration>& every = dataset->rollup) {
      text += fmt::format("'{}' has rollups of {}, and their retention is {}.\n",
                          printable(dataset->name), format_duration(*every),
                          rollup_retention_of(*dataset));
    }
    if (!dataset->read_classes.empty()) {
      text +=
          fmt::format("A read of '{}' that names no class takes: {}.\n", printable(dataset->name),
                      printable(fmt::to_string(fmt::join(dataset->read_classes, ", "))));
    }
    if (dataset->tier.empty()) continue;
    text += fmt::format("The tier of '{}' is {}, and its local retention is {}.\n",
                        printable(dataset->name), printable(dataset->tier),
                        local_retention_of(*dataset));
  }
  return text + table_of_classes(datasets);
}

Result<> show(const Options& options, const Admin& admin) {
  const CatalogPtr catalog = admin.cached();
  const Dataset* dataset = TRY(catalog->dataset(options.name));
  options.common.print(json_of(*dataset), table_of({dataset}));
  return {};
}

Result<> create(const Options& options) {
  TRY(check_not_months("--retention", options.retention.value_or("")));
  TRY(check_not_months("--rollup-retention", options.rollup_retention.value_or("")));
  const DatasetOptions settings = TRY(settings_in(options));
  const std::unique_ptr<Admin> admin =
      TRY(options.common.connect(options.archive ? Role::writer : Role::admin));
  TRY(admin->create_dataset(options.name, options.archive, settings, options.groups));
  return show(options, *admin);
}

// Up to `at`, and from the latest of the groups' horizons.
Result<std::uint64_t> count_kept(Reader& reader, const Dataset& dataset, Instant at) {
  const Result<Digest> past = reader.digest(at);
  if (!past && past.error().code == ErrorCode::expired) return 0;
  if (!past) return fail(past.error());
  if (past->records == 0 || dataset.least_retention == Duration::max()) return past->records;
  // The old retention does not say which of those are gone, since an outage ages nothing.
  const std::optional<Instant> first = TRY(find_extent(reader)).first;
  if (!first || *first > at) return 0;
  const Result<Digest> gone = reader.digest(*first - 1ns);
  return past->records - (gone ? gone->records : 0);
}

// A group that was down keeps more than the others. If it keeps any record up to `at`, it keeps the
// last.
Result<bool> some_group_keeps(Reader& reader, const Dataset& dataset, Instant at) {
  std::map<std::pair<GroupId, std::vector<GroupId>>, std::vector<SensorId>> by_groups;
  for (const Sensor& sensor : dataset.sensors)
    by_groups[{sensor.group, sensor.former_groups}].push_back(sensor.id);
  for (const auto& [groups, sensors] : by_groups) {
    const ReadOptions options{.sensors = sensors};
    Result<Picture> picture = reader.at(at, options);
    if (picture && picture->records->empty()) continue;
    if (picture) picture = reader.at(std::ranges::max(picture->records->stamp), options);
    if (picture) return true;
    if (picture.error().code != ErrorCode::expired) return fail(picture.error());
  }
  return false;
}

// Those of the late log up to `at`. An entry from the future lasts only as long as the instant when
// it was logged, which no read shows. So it cannot be counted, and neither can a long log, quickly.
Result<std::uint64_t> count_rejected(Reader& reader, Instant at) {
  constexpr std::uint64_t read_max = 1 << 20;
  std::uint64_t read = 0;
  std::uint64_t count = 0;
  const auto each = [&](const Records& page, std::span<const Verdict> reasons) -> Result<> {
    for (std::size_t row = 0; row < page.size(); ++row) {
      if (page.stamp[row] <= at) {
        ++count;
      } else if (reasons[row] == Verdict::future) {
        return fail(ErrorCode::failed, "the age of a record from the future is not known");
      }
    }
    if ((read += page.size()) > read_max) return fail(ErrorCode::overloaded, "there are too many");
    return {};
  };
  TRY(reader.rejected(beginning_of_time, end_of_time - 1ns, {}, each));
  return count;
}

// How many records a shorter retention would delete at once. Some may be kept by a hold. It fails
// if there may be some that it cannot count.
Result<std::uint64_t> records_past(const Options& options, const Dataset& dataset,
                                   Duration retention) {
  constexpr Duration lag_max = 1s;
  const std::unique_ptr<Reader> reader = TRY(Reader::connect(options.common.cluster, dataset.name));
  const Instant frontier = TRY(reader->stable());
  // This clock may be behind. If it is the frontier that is, one group may be holding it back, or
  // history may be ageing on full disks.
  const Instant wanted = std::max(wall_now(), frontier) - retention;
  const Instant at = std::clamp(wanted, beginning_of_time, frontier);
  const std::uint64_t count = TRY(count_kept(*reader, dataset, at));
  if (count == 0 && (wanted > frontier + dataset.lateness + lag_max ||
                     TRY(some_group_keeps(*reader, dataset, at))))
    return fail(ErrorCode::unstable, "the groups differ in what they keep");
  return count + TRY(count_rejected(*reader, at));
}

// Once a retention has been lengthened, older spans may lie beyond expired ones: those of holds
// that were dropped since, and those of a replica that was away. Reads do not find them, so the
// replicas are asked.
bool may_keep_stray_spans(Admin& admin, const Catalog& catalog, const Dataset& dataset,
                          Duration retention) {
  if (dataset.least_retention >= dataset.retention.value_or(Duration::max())) return false;
  std::map<GroupId, Nodes> rosters;
  for (const GroupId id : dataset.groups) rosters[id] = replicas_of(catalog.groups.at(id));
  ClusterStatus status = admin.ask_replicas(rosters, AskStatus{}, timing::status_patience);
  for (const auto& [id, roster] : rosters) {
    Instant horizon = beginning_of_time;
    Instant present = wall_now();
    storage::Spans kept;
    for (const NodeId node : roster) {
      const ReplicaStatus& replica = status[id][node];
      const std::optional<Inventory> has = replica.keeping.value_or(Keeping()).inventory;
      if (!has) return true;
      horizon = std::max(horizon, has->horizon);
      present = std::max({present, replica.clock, replica.frontier});
      kept = storage::either(kept,
                             storage::without({{has->expiry, end_of_time}}, has->without_records));
    }
    const storage::Spans held = storage::merged(directory::settings_for(dataset, id).holds);
    const storage::Spans unheld = storage::without(kept, held);
    if (!unheld.empty() && unheld.front().from < std::min(horizon, present - retention))
      return true;
  }
  return false;
}

Result<> confirm_retention(const Options& options, Admin& admin, Duration retention) {
  const CatalogPtr catalog = TRY(admin.catalog());
  const Dataset& dataset = *TRY(catalog->dataset(options.name));
  if (dataset.archive || retention <= 0ns || retention > end_of_time.time_since_epoch() ||
      retention >= dataset.retention.value_or(Duration::max())) {
    return check_not_months("--retention", *options.retention);
  }
  Result<std::uint64_t> count = records_past(options, dataset, retention);
  if (count && may_keep_stray_spans(admin, *catalog, dataset, retention))
    count = fail(ErrorCode::expired, "some records lie beyond a span that has expired");
  if (count == 0) return check_not_months("--retention", *options.retention);
  return confirm_deletion(fmt::format(
      "{} records of '{}' that are older than {}{}",
      count && dataset.holds.empty() ? fmt::format("the {}", *count) : "any", dataset.name,
      format_duration(retention), dataset.holds.empty() ? "" : ", but for those in a hold,"));
}

Result<> confirm_rollups(const Options& options, const DatasetOptions& settings, Admin& admin) {
  const CatalogPtr catalog = TRY(admin.catalog());
  const Dataset& dataset = *TRY(catalog->dataset(options.name));
  DatasetHead next = dataset;
  next.rollup = settings.rollup.value_or(next.rollup);
  next.rollup_retention = settings.rollup_retention.value_or(next.rollup_retention);
  const Duration kept = directory::rollups_last(next);
  if (kept >= directory::rollups_last(dataset))
    return check_not_months("--rollup-retention", options.rollup_retention.value_or(""));
  return confirm_deletion(
      fmt::format("any rollups of '{}'{}", dataset.name,
                  next.rollup ? " that are older than " + format_duration(kept) : ""));
}

// A class cannot be dropped, so none is made for settings that would then be refused.
Result<> check_with_class(const Options& options, DatasetOptions settings, Admin& admin) {
  Catalog catalog = *TRY(admin.catalog(Admin::default_patience));
  settings.tier.reset();  // Leaving one takes steps of its own first.
  settings.local_retention.reset();
  settings.sensor_class = *options.sensor_class;
  if (!TRY(catalog.dataset(options.name))->lateness_of_class(settings.sensor_class))
    catalog.datasets.at(options.name)
        .classes.push_back({settings.sensor_class, *settings.lateness});
  TRY(directory::decide(catalog, SetDataset{options.name, std::move(settings)}));
  return {};
}

Result<> check_read_classes(const Options& options, const DatasetOptions& settings,
                            const Catalog& catalog) {
  const Dataset& dataset = *TRY(catalog.dataset(options.name));
  if (settings.read_classes && !settings.read_classes->empty() && dataset.read_classes.empty())
    return fail(ErrorCode::unsafe, "--read-classes needs release 0.9.0 on the directory's nodes");
  if (options.sensor_class && *options.sensor_class != default_class && !options.common.json &&
      dataset.read_classes.empty() && dataset.longest_lateness() > dataset.lateness) {
    fmt::print(stderr,
               "A read that names no class, and not only whole names of sensors, waits for the "
               "slowest class. `dataset set {} --read-classes default` spares it that.\n",
               printable(dataset.name));
  }
  return {};
}

Result<> set(const Options& options) {
  if (!options.lateness && !options.max_skew && !options.retention && !options.frontier &&
      !options.tier && !options.local_retention && !options.rollup && !options.rollup_retention &&
      !options.after_power_loss && options.read_classes.empty()) {
    return fail(ErrorCode::usage,
                "give --lateness, --max-skew, --retention, --tier, --local-retention, --rollup, "
                "--read-classes, --rollup-retention, --frontier or --after-power-loss");
  }
  DatasetOptions settings = TRY(settings_in(options));
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
  TRY(admin->current_catalog());  // An older one might not show what this would delete.
  if (!options.yes && settings.retention && *settings.retention) {
    TRY(confirm_retention(options, *admin, **settings.retention));
  }
  if (!options.yes && (settings.rollup || settings.rollup_retention))
    TRY(confirm_rollups(options, settings, *admin));
  if (options.sensor_class) {
    TRY(check_with_class(options, settings, *admin));
    const Duration lateness = *std::exchange(settings.lateness, std::nullopt);
    TRY(admin->set_class(options.name, {*options.sensor_class, lateness}, options.groups));
  }
  TRY(admin->set_dataset(options.name, settings));
  TRY(check_read_classes(options, settings, *admin->cached()));
  return show(options, *admin);
}

Result<> finish(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::writer));
  TRY(admin->finish_dataset(options.name));
  return show(options, *admin);
}

Result<> drop(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
  const CatalogPtr catalog = TRY(admin->catalog());
  const Dataset& dataset = *TRY(directory::dataset_to_drop(*catalog, options.name));
  if (!options.yes) {
    TRY(confirm_deletion(fmt::format("'{}', with all the history of its {} sensors,", dataset.name,
                                     dataset.sensors.size())));
  }
  TRY(admin->drop_dataset(dataset));
  options.common.print({{"dropped", dataset.name}},
                       fmt::format("Dropped '{}'.\n", printable(dataset.name)));
  return {};
}

Result<> list(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::reader));
  const CatalogPtr catalog = TRY(fetch_catalog(*admin));
  std::vector<const Dataset*> datasets;
  Json listed = Json::array();
  for (const auto& [name, dataset] : catalog->datasets) {
    datasets.push_back(&dataset);
    listed.push_back(json_of(dataset));
  }
  options.common.print({{"datasets", listed}}, table_of(datasets));
  return {};
}

void add_name(CLI::App& app, Options& options) {
  app.add_option("NAME", options.name, "The dataset")->required();
}

void add_settings(CLI::App& app, Options& options) {
  add_name(app, options);
  app.add_option("--lateness", options.lateness,
                 "How long after its instant a record is still on time; 2ms at first")
      ->type_name("D");
  app.add_option("--max-skew", options.max_skew,
                 "How far ahead of the clock a record may be; 100ms at first")
      ->type_name("D");
  app.add_option("--retention", options.retention,
                 "How long history is kept, such as 12h or 90d; or `forever`, as it is at first")
      ->type_name("D");
  app.add_option("--tier", options.tier,
                 "An object store for the history: s3://BUCKET/PREFIX, file:///PATH, or `none`")
      ->type_name("URL");
  app.add_option(
         "--local-retention", options.local_retention,
         "How long the nodes keep what is in the tier, such as 1h; or `forever`, as at first")
      ->type_name("D");
  app.add_option(
         "--rollup", options.rollup,
         "The step at which summaries outlive the records, such as 1s; or `none`, as at first")
      ->type_name("D");
  app.add_option("--rollup-retention", options.rollup_retention,
                 "How long those are kept, such as 3650d; or `forever`, as at first")
      ->type_name("D");
  app.add_option(
         "--frontier", options.frontier,
         "Who must hold an instant before it is stable: any majority, as at first, or all members")
      ->check(CLI::IsMember({"members", "majority"}));
  app.add_option("--after-power-loss", options.after_power_loss,
                 "Whether two rebooted replicas wait for the third, as at first; `trust` is your "
                 "word that no disk is ever put back from a copy")
      ->check(CLI::IsMember({"wait", "trust"}));
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  Verbs verbs(app, options->common);
  CLI::App& creating = verbs.add("create", "Make a dataset",
                                 "freezeframe dataset create west --lateness 30ms --retention 90d",
                                 [options] { return create(*options); });
  add_settings(creating, *options);
  creating.add_flag("--archive", options->archive, "For files: it can be read once it is finished");
  creating.add_option("--groups", options->groups, "How many groups store it")
      ->capture_default_str();
  CLI::App& setting = verbs.add("set", "Change a live dataset's settings",
                                "freezeframe dataset set live --lateness 30ms\n"
                                "  freezeframe dataset set live --class slow --lateness 2s\n"
                                "  freezeframe dataset set live --read-classes default",
                                [options] { return set(*options); });
  add_settings(setting, *options);
  CLI::Option* of_class =
      setting
          .add_option("--class", options->sensor_class,
                      "The class whose lateness this is, which is made if it is new [default]")
          ->type_name("CLASS")
          ->needs("--lateness");
  setting
      .add_option("--groups", options->groups, "With --class: give it at least this many groups")
      ->capture_default_str()
      ->needs(of_class);
  setting
      .add_option("--read-classes", options->read_classes,
                  "The classes that a read takes if it names none; or `all`, as at first")
      ->type_name("A,B")
      ->delimiter(',')
      ->allow_extra_args(false);
  setting.add_flag("--yes", options->yes,
                   "Do not ask, even if history or rollups are deleted at once");
  CLI::App& dropping =
      verbs.add("drop", "Delete a dataset and all its history",
                "freezeframe dataset drop event --yes", [options] { return drop(*options); });
  add_name(dropping, *options);
  dropping.add_flag("--yes", options->yes, "Do not ask first");
  add_name(verbs.add("finish", "Make an archive final and readable",
                     "freezeframe dataset finish event", [options] { return finish(*options); }),
           *options);
  verbs.add("list", "List the datasets", "freezeframe dataset list",
            [options] { return list(*options); });
  return verbs;
}

const Command command(Section::operate, "dataset", "Create, change, finish, drop and list datasets",
                      "freezeframe dataset set live --retention 30d", define);

}  // namespace
}  // namespace freezeframe::dataset_command
