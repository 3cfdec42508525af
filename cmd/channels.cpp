#include "base/glob.h"
#include "directory/channel_tags.h"
#include "directory/health.h"
#include "directory/scope.h"
#include "operator.h"
#include "reader/aliases.h"
#include "reader/choice.h"
#include "text/rows.h"
#include "web/read_arguments.h"

namespace freezeframe::channels_command {
namespace {

constexpr std::size_t sensors_per_request = 500;

struct Options {
  OperatorOptions common;
  std::string dataset;
  std::optional<std::string> sensor;
  std::string channel = "*";
  std::vector<std::string> tags;
  std::optional<std::string> alias;
  std::optional<std::string> description;

  bool changes_some() const { return alias || description; }

  // As for a read's `--alias`, "VA" matches "VA.mag" too. Nothing, if the channel does not match.
  std::optional<std::string> alias_for(const Channel& own) const {
    return reads::name_by({alias.value_or(""), channel}, own.name);
  }
};

std::vector<Tag> changes_for(const Options& options, const Sensor& sensor) {
  std::vector<Tag> changes;
  for (const Channel& channel : sensor.schema->channels) {
    const std::optional<std::string> alias = options.alias_for(channel);
    if (!alias) continue;
    if (options.alias)
      changes.push_back(alias_tag(channel.name, options.alias->empty() ? "" : *alias));
    if (options.description) changes.push_back(description_tag(channel.name, *options.description));
  }
  return changes;
}

// An earlier directory would drop the tags when a writer next registers the sensor.
Result<> check_directory(Admin& admin) {
  const ClusterStatus status = admin.status();
  const auto own = status.find(directory_group);
  if (own != status.end() && level_reached(own->second) >= FeatureLevel::release_0_11) return {};
  return fail(ErrorCode::unsafe, "this needs release 0.11 on every node of the directory");
}

Result<> store(const Options& options, const Dataset& dataset, const std::vector<SensorId>& ids,
               Admin& admin) {
  std::vector<SetChannelTags> requests;
  for (const SensorId id : ids) {
    std::vector<Tag> changes = changes_for(options, *dataset.find(id));
    TRY(with_channel_tags(*dataset.find(id), changes));  // So that a mistake changes no sensor.
    if (requests.empty() || requests.back().sensors.size() == sensors_per_request)
      requests.push_back({options.dataset});
    requests.back().sensors.push_back({id, std::move(changes)});
  }
  TRY(check_directory(admin));
  for (const SetChannelTags& request : requests) TRY(admin.change(request));
  TRY(admin.await_labels(options.dataset, ids));
  if (options.alias && !(dataset.archive && dataset.state == Dataset::State::open)) {
    fmt::print(stderr, "Final answers do not change, so {} only with --current-names.\n",
               dataset.archive ? "a read of this finished archive goes by this"
                               : "a read that ends before now goes by this");
  }
  return {};
}

void print(const Options& options, const Dataset& dataset, const std::vector<SensorId>& ids) {
  RowPrinter rows(options.common.json ? Notation::json : Notation::table,
                  {"sensor", "channel", "alias", "type", "unit", "description"});
  for (const SensorId id : ids) {
    const Sensor& sensor = *dataset.find(id);
    for (const Channel& channel : sensor.schema->channels) {
      if (!options.alias_for(channel)) continue;
      const auto [alias, description] = notes_of(sensor, channel.name);
      rows.add({rows.text(sensor.name), rows.text(channel.name), rows.text(alias),
                rows.text(name_of(channel.field.type)), rows.text(channel.unit),
                rows.text(description)});
    }
    fmt::print("{}", rows.take_ready());
  }
  fmt::print("{}", rows.take());
}

Result<> run(const Options& options) {
  SensorFilter filter{.tags = TRY(parse_tags(options.tags))};
  if (options.sensor) filter.globs = {*options.sensor};
  TRY(check_patterns(std::array{options.channel}));
  const auto admin =
      TRY(options.common.connect_lightly(options.changes_some() ? Role::admin : Role::reader));
  admin->wish(options.dataset, directory::wish_for(filter));
  const CatalogPtr catalog =
      TRY(options.changes_some() ? admin->current_catalog() : fetch_catalog(*admin));
  const Dataset& dataset = *TRY(catalog->dataset(options.dataset));
  TRY(reads::check_filter(dataset, filter));
  std::vector<SensorId> ids = dataset.select(filter);
  if (ids.empty() && !filter.takes_all())
    return fail(ErrorCode::not_found, "no sensor of '{}' matches", options.dataset);
  const auto lacks_it = [&](SensorId id) {
    return std::ranges::none_of(dataset.find(id)->schema->channels, [&](const Channel& each) {
      return options.alias_for(each).has_value();
    });
  };
  if (std::erase_if(ids, lacks_it) > 0 && ids.empty()) {
    return fail(ErrorCode::not_found, "none of those sensors has a channel that matches '{}'",
                options.channel);
  }
  if (options.changes_some()) TRY(store(options, dataset, ids, *admin));
  const CatalogPtr latest = admin->cached();
  print(options, *TRY(latest->dataset(options.dataset)), ids);
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.get_option("--json")->description("Print a line of JSON for each channel");
  add_dataset_option(app, options->dataset);
  app.add_option("SENSOR", options->sensor, "A name or a glob; all, by default");
  CLI::Option* channel = app.add_option(
      "CHANNEL", options->channel,
      "A channel's own name, or a glob; VA stands for VA.mag and VA.angle too. All, by default");
  app.add_option("--tag", options->tags, "Only sensors with this tag")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  app.add_option("--alias", options->alias, "The name that reads give it from now on; '' for none")
      ->type_name("NAME")
      ->needs(channel);
  app.add_option("--description", options->description, "What it measures; '' for none")
      ->type_name("TEXT")
      ->needs(channel);
  return [options] { return run(*options); };
}

const Command command(Section::read, "channels",
                      "List channels, or store an alias or a description",
                      "freezeframe channels 'SUB*' '*_V1' --alias V --description 'Bus voltage'\n"
                      "  freezeframe channels SUB030",
                      define);

}  // namespace
}  // namespace freezeframe::channels_command
