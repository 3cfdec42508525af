#include "admin/sensor_listing.h"
#include "class_moves.h"
#include "directory/placement.h"
#include "directory/scope.h"
#include "operator.h"
#include "text/cells.h"
#include "web/read_arguments.h"

namespace freezeframe::sensors_command {
namespace {

constexpr std::size_t sensors_per_request = 2000;

struct Options {
  OperatorOptions common;
  std::string dataset;
  std::vector<std::string> globs;
  std::vector<std::string> tags;
  std::vector<std::string> add;
  double rate = 0;
  bool free_running = false;
  std::optional<std::string> rename;
  std::vector<std::string> angles;
  bool retire = false;
  bool restore = false;
  std::optional<std::uint32_t> move_to;
  std::optional<std::string> move_to_class;
  std::vector<std::string> classes;

  bool changes_some() const {
    return rename || !angles.empty() || retire || restore || move_to || move_to_class;
  }
};

Result<Channel> parse_channel(const std::string& given) {
  using enum ChannelType;
  const std::size_t colon = given.rfind(':');
  if (colon == std::string::npos) return Channel{given, field_of(float64)};
  const std::size_t star = given.find('*', colon);
  const auto type = channel_type_named(given.substr(colon + 1, star - colon - 1));
  if (!type || is_bytes(*type)) {
    return fail(ErrorCode::usage,
                "--add {}: the types are float32, float64, int16, int32, int64, uint16 and bool",
                given);
  }
  Channel channel{given.substr(0, colon), field_of(*type)};
  if (star == std::string::npos) return channel;
  char* rest = nullptr;
  channel.scaling.scale = std::strtod(&given[star + 1], &rest);
  if (*rest == '+' || *rest == '-') channel.scaling.offset = std::strtod(rest, &rest);
  if (*rest == '\0' && channel.scaling.scale != 0) return channel;
  return fail(ErrorCode::usage, "--add {}: write a scale and an offset as in int16*0.1-40", given);
}

Result<std::vector<SensorId>> add(const Options& options, Admin& admin) {
  SensorSpec spec{.tags = TRY(parse_tags(options.tags)),
                  .timing{.rate = options.rate,
                          .clock = options.free_running ? ClockKind::tracked : ClockKind::trusted}};
  if (options.classes.size() > 1) return fail(ErrorCode::usage, "--add takes one --class");
  if (!options.classes.empty()) spec.sensor_class = options.classes.front();
  for (const std::string& text : options.add) spec.channels.push_back(TRY(parse_channel(text)));
  std::vector<SensorSpec> specs;
  for (const std::string& name : options.globs) {
    spec.name = name;
    specs.push_back(spec);
  }
  return admin.register_sensors(options.dataset, specs);
}

Result<> check_angles(const Options& options, const Dataset& dataset, std::span<const SensorId> ids,
                      Admin& admin) {
  for (const AngleSetting& setting : TRY(parse_angle_settings(options.angles))) {
    const auto has_it = [&](SensorId id) {
      return std::ranges::any_of(dataset.find(id)->schema->channels, [&](const Channel& channel) {
        return may_be_an_angle(channel) && setting_for(channel, {&setting, 1}) != nullptr;
      });
    };
    if (std::ranges::any_of(ids, has_it)) continue;
    return fail(ErrorCode::not_found,
                "none of those sensors has a channel of numbers that matches '{}'",
                setting.channel);
  }
  ClusterStatus status = admin.status();
  const ReplicaStatus* directory = best_informed(status[directory_group]);
  if (directory == nullptr) return fail(ErrorCode::unavailable, "the directory does not answer");
  if (directory->config->level >= FeatureLevel::release_0_9) return {};
  return fail(ErrorCode::unsafe, "--angle needs release 0.9 on every node of the directory");
}

Result<Change> change_of(const Options& options, std::span<const SensorId> ids) {
  if (!options.angles.empty()) {
    return SetAngles{
        options.dataset, {ids.begin(), ids.end()}, TRY(parse_angle_settings(options.angles))};
  }
  if (options.rename) return RenameSensor{options.dataset, ids.front(), *options.rename};
  if (!options.move_to)
    return RetireSensors{options.dataset, {ids.begin(), ids.end()}, options.retire};
  MoveSensors change{options.dataset};
  for (const SensorId id : ids) change.moves.push_back({id, GroupId{*options.move_to}});
  return change;
}

Result<std::vector<SensorId>> select_and_change(const Options& options, Admin& admin) {
  const SensorFilter filter{options.globs, TRY(parse_tags(options.tags))};
  admin.wish(options.dataset, directory::wish_for(filter));
  const CatalogPtr catalog =
      TRY(options.changes_some() ? admin.current_catalog() : fetch_catalog(admin));
  const Dataset& dataset = *TRY(catalog->dataset(options.dataset));
  std::vector<SensorId> ids = TRY(select_in_classes(dataset, filter, options.classes));
  if (!options.changes_some()) return ids;
  if (ids.empty()) return fail(ErrorCode::not_found, "no sensor of '{}' matches", options.dataset);
  if (options.rename && ids.size() > 1) {
    return fail(ErrorCode::usage, "--rename takes one sensor, and {} match", ids.size());
  }
  if (!options.angles.empty()) TRY(check_angles(options, dataset, ids, admin));
  if (options.move_to_class) {
    TRY(admin.move_sensors(options.dataset, TRY(directory::plan_class_change(
                                                *catalog, dataset, ids, *options.move_to_class))));
    return ids;
  }
  for (std::span<const SensorId> rest = ids; !rest.empty();) {
    const std::size_t count = std::min(rest.size(), sensors_per_request);
    TRY(admin.change(TRY(change_of(options, rest.first(count)))));
    rest = rest.subspan(count);
  }
  return ids;
}

Result<> run(const Options& options) {
  const bool adding = !options.add.empty();
  if (options.globs.empty() && (adding || (options.changes_some() && options.tags.empty()))) {
    return fail(ErrorCode::usage, "name the sensors to add or change");
  }
  const Role role = options.changes_some() ? Role::admin : adding ? Role::writer : Role::reader;
  const std::unique_ptr<Admin> admin = TRY(
      options.move_to_class ? options.common.connect(role) : options.common.connect_lightly(role));
  const std::vector<SensorId> ids =
      TRY(adding ? add(options, *admin) : select_and_change(options, *admin));
  if (options.rename || !options.angles.empty() || options.retire || options.restore || adding ||
      options.move_to || options.move_to_class) {
    std::vector<SensorId> sorted = ids;
    std::ranges::sort(sorted);
    TRY(admin->await_labels(options.dataset, sorted));
  }
  if ((adding && !options.classes.empty()) || options.move_to || options.move_to_class)
    TRY(carry_out_moves(options.common, *admin, options.dataset, ids));
  const CatalogPtr catalog = admin->cached();
  const Dataset& dataset = *TRY(catalog->dataset(options.dataset));
  if (options.rename && dataset.archive && dataset.state != Dataset::State::open) {
    fmt::print(stderr,
               "The archive is finished, so only reads with --current-names use this name.\n");
  }
  if (!options.angles.empty() && !(dataset.archive && dataset.state == Dataset::State::open)) {
    fmt::print(stderr, "Final answers do not change, so {} only with --current-names.\n",
               dataset.archive ? "a read of this finished archive goes by this"
                               : "a read that ends before now goes by this");
  }
  const SensorListing listing(
      dataset, admin->stale() ? std::vector<GatewayReport>()
                              : admin->reports().value_or(std::vector<GatewayReport>()));
  fmt::print("{}", options.common.json ? listing.json(ids) : listing.table(ids));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  add_dataset_option(app, options->dataset);
  take_as_typed(app.add_option("GLOB", options->globs, "The sensors; all, by default"));
  app.add_option("--tag", options->tags, "Only those with this tag; with --add, a tag to give them")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  app.add_option("--class", options->classes,
                 "Only those of this class; with --add, the class to put them in")
      ->type_name("CLASS")
      ->allow_extra_args(false);
  CLI::App* change = app.add_option_group("Changes")->require_option(0, 1);
  CLI::Option* add = change->add_option("--add", options->add, "Register them, with these channels")
                         ->type_name("NAME[:TYPE[*SCALE[+OFFSET]]],...")
                         ->delimiter(',')
                         ->allow_extra_args(false);
  change->add_option("--rename", options->rename, "Give one sensor a new name")->type_name("NAME");
  change
      ->add_option(
          "--angle", options->angles,
          "Say whether a channel, or each that a glob matches, is an angle: deg, rad or none")
      ->type_name("CHANNEL=UNIT")
      ->allow_extra_args(false);
  change->add_flag("--retire", options->retire, "Let no new writer take them. Their history stays");
  change->add_flag("--restore", options->restore, "Undo --retire");
  change->add_option("--move-to", options->move_to, "Have their new records go to this group")
      ->type_name("GROUP");
  change
      ->add_option("--move-to-class", options->move_to_class,
                   "Have their new records go to this class")
      ->type_name("CLASS");
  app.add_option("--rate", options->rate, "With --add: records a second")->needs(add);
  app.add_flag("--free-running", options->free_running, "With --add: always correct their clocks")
      ->needs(add);
  return [options] { return run(*options); };
}

const Command command(Section::read, "sensors", "The catalogue, with each clock's state",
                      "freezeframe sensors 'north/*'\n"
                      "  freezeframe sensors relay-7 --add tripped:bool,amps --tag site=north",
                      define);

}  // namespace
}  // namespace freezeframe::sensors_command
