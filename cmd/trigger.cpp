#include <fmt/ranges.h>

#include <set>

#include "admin/timing.h"
#include "client/conditions.h"
#include "client/event_walk.h"
#include "directory/health.h"
#include "directory/triggers.h"
#include "frontend/report_stream.h"
#include "frontend/triggers/alarm_rule.h"
#include "frontend/triggers/watcher.h"
#include "operator.h"
#include "text/firing_printer.h"
#include "text/table.h"
#include "text/time_text.h"
#include "web/read_arguments.h"

namespace freezeframe::trigger_command {
namespace {

using Json = nlohmann::ordered_json;

struct Options {
  OperatorOptions common;
  std::string dataset;
  std::string name;
  std::string condition;
  std::string before;
  std::string after;
  std::string lasting;
  std::string clear;
  std::vector<std::string> notify;
  ReadArguments read{.wait = "10s"};
};

Json json_of(const Trigger& trigger, const Dataset& dataset) {
  Json tags = Json::object();
  for (const auto& [key, value] : trigger.filter.tags) tags[key] = value;
  // Those of a class that was down are logged after the others'.
  std::vector<EventHold> by_start = dataset.holds;
  std::ranges::stable_sort(by_start, {}, &EventHold::span_from);
  std::vector<const Firing*> by_stamp;
  for (const Firing& firing : dataset.firings) {
    if (firing.trigger == trigger.id) by_stamp.push_back(&firing);
  }
  std::ranges::stable_sort(by_stamp, {}, &Firing::stamp);
  Json holds = Json::array();
  for (const EventHold& hold : by_start) {
    if (hold.trigger != trigger.id) continue;
    holds.push_back({{"id", hold.id},
                     {"from", format_instant(hold.span_from())},
                     {"to", format_instant(hold.span_to())}});
  }
  Json firings = Json::array();
  const FiringNames names(dataset);
  for (const Firing* firing : by_stamp) {
    if (dataset.find(firing->sensor) == nullptr) continue;
    firings.push_back({{"stamp", format_instant(firing->stamp)},
                       {"sensor", names.of(*firing)},
                       {"channel", firing->channel},
                       {"value", firing->value},
                       {"hold", firing->hold}});
  }
  Json missed = Json::array();
  for (const auto& [after, through, cause] : trigger.missed) {
    missed.push_back(
        {{"from", format_instant(after)},
         {"to", format_instant(through)},
         {"why", cause == MissedSpan::Cause::expired    ? "expired"
                 : cause == MissedSpan::Cause::restored ? "lost in a restore"
                                                        : "lost in a forced recovery"}});
  }
  Json listed{{"name", trigger.name},
              {"where", trigger.condition},
              {"before", format_duration(trigger.before)},
              {"after", format_duration(trigger.after)},
              {"sensors", trigger.filter.globs},
              {"tags", tags},
              {"derive", trigger.derive},
              {"classes", trigger.classes},
              {"with_late", trigger.with_late},
              {"full", directory::is_full(trigger, dataset)},
              {"holds", holds},
              {"firings", firings},
              {"checked_through", format_instant(trigger.noted_through)},
              {"missed", missed}};
  if (const auto rule = triggers::AlarmRule::in(trigger.condition)) {
    listed["where"] = rule->where;
    listed["for"] = format_duration(rule->lasting);
    listed["clear"] = rule->clear;
    listed["notify"] = rule->notify;
  }
  return listed;
}

// A list is shown by its length.
std::string table_of(const Json& rows, std::vector<std::string> headings,
                     const std::vector<std::string>& keys) {
  Table table(std::move(headings));
  for (const Json& row : rows) {
    std::vector<std::string> cells;
    for (const std::string& key : keys) {
      const Json& cell = row[key];
      cells.push_back(cell.is_string()  ? printable(cell.get<std::string>())
                      : cell.is_array() ? std::to_string(cell.size())
                                        : cell.dump());
    }
    table.add(std::move(cells));
  }
  return table.take();
}

std::string table_of(const Json& triggers) {
  const std::string all =
      table_of(triggers, {"TRIGGER", "WHERE", "BEFORE", "AFTER", "FIRINGS", "HOLDS", "FULL"},
               {"name", "where", "before", "after", "firings", "holds", "full"});
  Json alarms = Json::array();
  for (Json each : triggers) {
    if (!each.contains("notify")) continue;
    each["notify"] =
        fmt::format("{}", fmt::join(each["notify"].get<std::vector<std::string>>(), " "));
    alarms.push_back(std::move(each));
  }
  return alarms.empty() ? all
                        : all + "\n" +
                              table_of(alarms, {"ALARM", "FOR", "CLEAR", "NOTIFY"},
                                       {"name", "for", "clear", "notify"});
}

struct WatchedClasses {
  std::vector<std::string> up;    // As in a Trigger, so it may be empty for all.
  std::vector<std::string> down;  // Empty unless another is up.
};

WatchedClasses classes_watched(const Trigger& trigger, const Dataset& dataset, Admin& admin) {
  if (dataset.classes.empty()) return {trigger.classes};
  std::set<GroupId> working;
  const auto works = [&](GroupId group) { return working.contains(group); };
  // One that is only slow must not be passed over.
  for (const Duration wait : {timing::answer_wait, timing::status_patience}) {
    if (std::ranges::all_of(dataset.groups, works)) break;
    for (const auto& [group, status] : admin.status(wait)) {
      if (std::ranges::count_if(status, is_verified, &GroupStatus::value_type::second) > 1)
        working.insert(group);
    }
  }
  WatchedClasses watched;
  for (const LatenessClass& each : dataset.all_classes()) {
    if (!trigger.classes.empty() && std::ranges::count(trigger.classes, each.name) == 0) continue;
    (std::ranges::all_of(dataset.groups_in(each.name), works) ? watched.up : watched.down)
        .push_back(each.name);
  }
  return watched.up.empty() || watched.down.empty() ? WatchedClasses{trigger.classes} : watched;
}

// The stable instant, unless that is in a lost span, or a quicker class is about to delete what
// the trigger would hold before it.
Instant start_of(const Trigger& trigger, const Dataset& dataset, Instant stable,
                 ClusterStatus status, const std::vector<std::string>& down) {
  for (const LostSpan& lost : dataset.lost_spans()) stable = std::max(stable, lost.through);
  if (!dataset.retention) return stable;
  const Duration spare =
      std::max(*dataset.retention - trigger.before - directory::time_to_hold, Duration());
  Instant present = beginning_of_time;
  for (const GroupId group : dataset.groups)
    present = std::max(present, frontier_of(status[group]) + dataset.lateness_of(group));
  for (const GroupId group : dataset.groups) {
    const Instant frontier = !down.empty() && dataset.is_in(down, group)
                                 ? present - dataset.lateness_of(group)
                                 : frontier_of(status[group]);
    if (frontier > stable + spare) stable = frontier - spare;
  }
  return stable;
}

// `if_none_fits` says what follows from a condition that fits no sensor yet.
Result<> try_out(const Trigger& trigger, Reader& reader, Instant at, Duration wait,
                 std::string_view if_none_fits) {
  const auto walk = triggers::walk_for(trigger, reader, at, wait);
  const Result<> read = walk->read_to(at, [](auto) { return Result<>(); });
  if (!reads::is_gone(read)) TRY(read);
  ReadOptions its{.filter = trigger.filter, .wait = wait, .classes = trigger.classes};
  its.derive = trigger.derive;
  // Its sensors may still be to come.
  if (const Result<CatalogView> view = reader.catalog_at(at, its))
    TRY(reads::check_has_one_meaning(trigger.condition, *view));
  const std::optional<Error>& misfit = walk->misfit();
  if (!misfit) return {};
  if (!walk->watches_any() && misfit->code != ErrorCode::not_found) return fail(*misfit);
  fmt::print(stderr, "{}: {}\n",
             walk->watches_any() ? "It does not fit every sensor" : if_none_fits, misfit->message);
  return {};
}

// Empty for a plain trigger.
Result<std::optional<triggers::AlarmRule>> alarm_rule_of(const Options& options) {
  const bool holds = options.notify.empty() || !options.before.empty() || !options.after.empty();
  if (holds && (options.before.empty() || options.after.empty())) {
    return fail(ErrorCode::usage,
                "--before and --after are both required, unless --notify is given with neither");
  }
  if (options.lasting.empty() && options.clear.empty() && options.notify.empty())
    return std::optional<triggers::AlarmRule>();
  if (options.read.with_late) {
    return fail(ErrorCode::usage,
                "an alarm goes by final records: add a plain trigger beside it for --with-late");
  }
  triggers::AlarmRule rule{options.condition, {}, options.clear, options.notify, holds};
  if (!options.lasting.empty())
    rule.lasting = TRY(parse_limit("--for", options.lasting)).value_or(0s);
  TRY(rule.check());
  return std::optional(rule);
}

Result<> add(const Options& options) {
  const ReadOptions read = TRY(options.read.parse());
  const std::optional<triggers::AlarmRule> rule = TRY(alarm_rule_of(options));
  Trigger trigger{options.name, options.condition, read.derive, read.filter};
  trigger.classes = read.classes;
  trigger.with_late = read.with_late;
  if (!rule || rule->holds) {
    trigger.before = TRY(parse_limit("--before", options.before)).value_or(0s);
    trigger.after = TRY(parse_limit("--after", options.after)).value_or(0s);
  }
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
  const std::unique_ptr<Reader> reader =
      TRY(Reader::connect(options.common.cluster, options.dataset));
  const CatalogPtr catalog = TRY(fetch_catalog(*admin));
  const Dataset& dataset = *TRY(catalog->dataset(options.dataset));
  for (const std::string& name : trigger.classes) TRY(dataset.lateness_of_class(name));
  const auto [up, down] = classes_watched(trigger, dataset, *admin);
  Instant stable;
  if (!dataset.archive) {
    stable = TRY(reader->stable({.wait = read.wait, .classes = up}));
    Trigger of_those_up = trigger;
    of_those_up.classes = up;
    Result<> tried =
        try_out(of_those_up, *reader, stable, read.wait, "It cannot fire until a sensor fits it");
    if (tried && !options.clear.empty()) {
      of_those_up.condition = options.clear;
      tried = try_out(of_those_up, *reader, stable, read.wait,
                      "--clear has no effect until a sensor fits it");
    }
    // The condition may name a sensor of a class that is down.
    if (!tried && (down.empty() || !is_stall(tried.error()))) return fail(tried.error());
  }
  const ClusterStatus status = admin->status();
  if (const auto own = status.find(directory_group);
      (trigger.with_late || rule) &&
      (own == status.end() || level_reached(own->second) < FeatureLevel::release_0_10))
    return fail(ErrorCode::unsafe, "{} needs release 0.10 on every node of the directory",
                rule ? "an alarm" : "--with-late");
  if (rule) trigger.condition = rule->as_condition();
  trigger.noted_through = start_of(trigger, dataset, stable, status, down);
  TRY(admin->add_trigger({options.dataset, trigger}, up));
  if (!down.empty()) {
    fmt::print(stderr, "The class '{}' is down. The trigger checks it once it is back.\n",
               printable(fmt::format("{}", fmt::join(down, "' and '"))));
  }
  const Json added = json_of(trigger, Dataset());
  options.common.print(added, table_of(Json::array({added})));
  return {};
}

Result<> list(const Options& options) {
  const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::reader));
  const CatalogPtr catalog = TRY(fetch_catalog(*admin));
  const Dataset& dataset = *TRY(catalog->dataset(options.dataset));
  Json listed = Json::array();
  for (const Trigger& trigger : dataset.triggers) {
    if (options.name.empty() || options.name == trigger.name)
      listed.push_back(json_of(trigger, dataset));
  }
  std::string text = table_of(listed);
  if (!options.name.empty()) {
    if (listed.empty())
      return fail(ErrorCode::not_found, "'{}' has no trigger '{}'", dataset.name, options.name);
    text += "\n" + table_of(listed[0]["firings"], {"FIRED", "SENSOR", "CHANNEL", "VALUE", "HOLD"},
                            {"stamp", "sensor", "channel", "value", "hold"});
  }
  for (const Json& trigger : listed) {
    if (trigger["missed"].empty()) continue;
    text += fmt::format("\n'{}' may have missed faults in these spans:\n{}",
                        printable(trigger["name"].get<std::string>()),
                        table_of(trigger["missed"], {"FROM", "TO", "WHY"}, {"from", "to", "why"}));
  }
  options.common.print({{"triggers", listed}}, text);
  return {};
}

Result<> drop(const Options& options) {
  TRY(TRY(options.common.connect(Role::admin))->change(DropTrigger{options.dataset, options.name}));
  options.common.print({{"dropped", options.name}},
                       fmt::format("Dropped trigger '{}'. Its holds stay until `hold drop`.\n",
                                   printable(options.name)));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  Verbs verbs(app, options->common);
  CLI::App& adding = verbs.add(
      "add", "Hold the span around each time that a condition begins",
      "freezeframe trigger add overcurrent --where 'rms(Ia) > 2000' --before 1s --after 2s",
      [options] { return add(*options); });
  adding.add_option("NAME", options->name, "What to call it")->required();
  adding.add_option("--where", options->condition, "The condition, as for `events`")
      ->type_name("EXPR")
      ->required();
  adding.add_option("--before", options->before, "How much to hold before each firing")
      ->type_name("DURATION");
  adding.add_option("--after", options->after, "And after it. With --notify, both may be left out")
      ->type_name("DURATION");
  adding.add_option("--for", options->lasting, "Fire only once the condition has lasted so long")
      ->type_name("DURATION");
  adding
      .add_option("--clear", options->clear, "What must hold before it clears and can fire again")
      ->type_name("EXPR");
  const auto add_list = [&](const char* flag, std::vector<std::string>& values, const char* type,
                            const std::string& help) {
    adding.add_option(flag, values, help + "; may be repeated")
        ->type_name(type)
        ->allow_extra_args(false);
  };
  add_list("--notify", options->notify, "URL",
           "Post each raising and clearing to this Alertmanager");
  add_list("--sensors", options->read.globs, "GLOB", "Watch only sensors whose name matches");
  add_list("--tag", options->read.tags, "KEY=VALUE", "Watch only sensors that have this tag");
  add_list("--class", options->read.classes, "CLASS",
           "Watch only this class, and wait for no other");
  add_list("--derive", options->read.derive, "'NAME = EXPR'", "A channel for the condition to use");
  adding.add_flag("--with-late", options->read.with_late,
                  "Also check late records, such as a substation's backlog, when they come");
  CLI::App& listing =
      verbs.add("list", "List the triggers, or one's firings",
                "freezeframe trigger list overcurrent", [options] { return list(*options); });
  listing.add_option("NAME", options->name, "Only this one, with its firings");
  CLI::App& dropping =
      verbs.add("drop", "End a trigger, and leave its holds",
                "freezeframe trigger drop overcurrent", [options] { return drop(*options); });
  dropping.add_option("NAME", options->name, "As `trigger list` shows it")->required();
  for (CLI::App* verb : {&adding, &listing, &dropping}) add_dataset_option(*verb, options->dataset);
  return verbs;
}

const Command command(
    Section::operate, "trigger", "Keep each fault past retention, or raise an alarm, by a rule",
    "freezeframe trigger add overcurrent --where 'rms(Ia) > 2000' --before 1s --after 2s", define);

}  // namespace
}  // namespace freezeframe::trigger_command
