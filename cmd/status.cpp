#include "admin/credential_warnings.h"
#include "admin/diagnosis.h"
#include "admin/lag_ranking.h"
#include "directory/scope.h"
#include "operator.h"
#include "text/table.h"
#include "text/time_text.h"
#include "write/line_protocol.h"

namespace freezeframe::status_command {
namespace {

// Longer lists show only what is out of the ordinary, unless --all is given.
constexpr std::size_t rows_max = 24;

struct Options {
  OperatorOptions common;
  std::string dataset;
  bool all = false;
  std::optional<std::string> why;
};

std::string list_of(const Nodes& nodes) {
  std::string text;
  for (const NodeId node : nodes) text += (text.empty() ? "" : " ") + std::to_string(raw(node));
  return text.empty() ? "-" : text;
}

std::string describe_frontier(const Diagnosis& diagnosis) {
  const std::string name = printable(diagnosis.dataset);
  std::string text = fmt::format("No instant of '{}' is known to be stable.\n", name);
  if (diagnosis.frontier == end_of_time) {
    text = fmt::format("Archive '{}' is finished, so every instant is stable.\n", name);
  } else if (diagnosis.lag && diagnosis.lateness) {
    text = fmt::format("'{}' is stable up to {}, {} ago. Its {}lateness is {}.\n", name,
                       format_instant(diagnosis.frontier), describe_duration(*diagnosis.lag),
                       diagnosis.classes.size() > 1 ? "longest " : "",
                       format_duration(*diagnosis.lateness));
  }
  if (diagnosis.behind) text += describe(*diagnosis.behind) + "\n";
  if (!diagnosis.held_by) return text + "Nothing holds the frontier back.\n";
  return text + fmt::format("Held back: {}.\n", printable(diagnosis.held_by->why));
}

std::vector<std::string> row_of(const GroupDiagnosis& group) {
  const bool directory = group.id == directory_group;
  const std::string sensors =
      group.removed && group.sensors == 0 ? "removed" : std::to_string(group.sensors);
  return {
      directory ? "directory" : std::to_string(raw(group.id)),
      group.epoch ? fmt::format("{}.{}", group.epoch->term.counter, group.epoch->view.number) : "-",
      list_of(group.members),
      list_of(group.learners),
      directory ? "-" : sensors,
      group.lag ? describe_duration(*group.lag) : "-"};
}

std::vector<std::string> row_of(const NodeDiagnosis& node) {
  return {std::to_string(raw(node.id)),
          node.machine.address,
          printable(node.machine.rack),
          node.machine.pid ? std::to_string(*node.machine.pid) : "-",
          std::string(node.state),
          node.free_bytes ? describe_bytes(node.stored_bytes) : "-",
          node.free_bytes ? describe_bytes(*node.free_bytes) : "-",
          node.full_in ? describe_duration(*node.full_in) : "-",
          node.machine.version.empty() ? "-" : printable(node.machine.version)};
}

bool is_ordinary(const GroupDiagnosis& group) { return group.learners.empty() && !group.holdup; }
bool is_ordinary(const NodeDiagnosis& node) { return node.state == "member"; }

template <class T>
std::string tabulate(Table table, const std::vector<T>& items, const char* what, bool all) {
  std::size_t hidden = 0;
  for (const T& item : items) {
    if (all || items.size() <= rows_max || !is_ordinary(item)) {
      table.add(row_of(item));
    } else {
      ++hidden;
    }
  }
  const std::string rows = hidden < items.size() ? table.take() : "";
  if (hidden == 0) return "\n" + rows;
  return fmt::format("\n{}{} {} are well; --all lists them.\n", rows, hidden, what);
}

std::string describe_rejections(const std::vector<Rejections>& all, bool in_full) {
  if (all.empty()) return {};
  std::string text = "\nRecords rejected in the last minute:\n";
  const std::size_t shown = in_full ? all.size() : std::min<std::size_t>(all.size(), 5);
  for (const Rejections& each : std::span(all).first(shown)) {
    text += fmt::format("  {} ({} in all, by gateway '{}'): {}\n", printable(each.sensor),
                        each.report.count, printable(each.gateway), printable(each.report.message));
  }
  if (shown < all.size())
    text += fmt::format("  and {} more sensors; --all lists them\n", all.size() - shown);
  return text;
}

std::string describe_classes(const std::vector<ClassDiagnosis>& classes) {
  if (classes.size() < 2) return {};
  Table table({"CLASS", "LATENESS", "GROUPS", "SENSORS", "LAG", "HELD BACK"});
  for (const ClassDiagnosis& each : classes) {
    table.add({printable(each.name), format_duration(each.lateness),
               std::to_string(each.groups.size()), std::to_string(each.sensors),
               each.lag ? describe_duration(*each.lag) : "-",
               each.held_by ? printable(each.held_by->why) : "-"});
  }
  return "\n" + table.take();
}

std::string describe(const Diagnosis& diagnosis, bool all) {
  std::string text = describe_frontier(diagnosis);
  text += diagnosis.stopped ? fmt::format("Too many replicas are out, so {} has stopped.\n",
                                          describe_group(*diagnosis.stopped))
                            : describe_survival(diagnosis.survival) + ".\n";
  for (const std::string& warning : diagnosis.warnings) {
    text += fmt::format("Warning: {}.\n", printable(warning));
  }
  for (const std::string& note : diagnosis.notes) text += fmt::format("Note: {}.\n", note);
  text += describe_rejections(diagnosis.rejections, all);
  text += describe_classes(diagnosis.classes);
  std::vector<GroupDiagnosis> groups = diagnosis.groups;
  groups.push_back(diagnosis.directory);
  text += tabulate(Table({"GROUP", "EPOCH", "MEMBERS", "LEARNERS", "SENSORS", "LAG"}), groups,
                   "groups", all);
  text += tabulate(
      Table({"NODE", "ADDRESS", "RACK", "PID", "STATE", "STORED", "FREE", "FULL IN", "VERSION"}),
      diagnosis.nodes, "nodes", all);
  if (diagnosis.collectors.empty()) return text;
  Table collectors({"COLLECTOR", "ADDRESS", "RACK", "PID", "STATE", "VERSION"});
  for (const auto& [id, machine] : diagnosis.collectors) {
    collectors.add({std::to_string(number_of(id)), machine.address, printable(machine.rack),
                    machine.pid ? std::to_string(*machine.pid) : "-",
                    machine.running ? "up" : "down",
                    machine.running ? printable(machine.version) : "-"});
  }
  return text + "\n" + collectors.take();
}

std::string describe(const LagRanking& ranking, bool all) {
  std::string text;
  if (ranking.lags.all.samples > 0) {
    text = fmt::format(
        "In the last {}, the frontier of '{}' was within {} of the clock half of the time, within "
        "{} "
        "for 99%, and {} behind at worst.\n",
        format_duration(ranking.span), printable(ranking.dataset),
        describe_duration(lag_within(ranking.lags, 0.5)),
        describe_duration(lag_within(ranking.lags, 0.99)),
        describe_duration(ranking.lags.all.greatest));
    if (ranking.watched < ranking.span * 9 / 10)
      text += fmt::format("Only {} of that was watched.\n", describe_duration(ranking.watched));
    if (ranking.rows.empty())
      text += fmt::format("Nothing held it back by over {}.\n", format_duration(unheld_lag_max));
  }
  for (const GroupId group : ranking.unwatched) {
    text += fmt::format(
        "Nothing is known of {}: its nodes are down, have just started, or are of release 0.8.0.\n",
        describe_group(group));
  }
  if (ranking.rows.empty()) return text;
  Table table({"HELD BY", "KIND", "GROUP", "SHARE", "MEAN LAG", "WORST", "WHY"});
  const std::size_t shown = all ? ranking.rows.size() : std::min(ranking.rows.size(), rows_max);
  for (const LagRanking::Row& row : std::span(ranking.rows).first(shown)) {
    table.add({printable(row.name), std::string(row.kind), std::to_string(raw(row.group)),
               fmt::format("{:.1f}%", 100 * row.share), describe_duration(row.mean_lag),
               describe_duration(row.greatest_lag), row.why});
  }
  text += "\n" + table.take();
  if (shown < ranking.rows.size())
    text += fmt::format("and {} more; --all lists them.\n", ranking.rows.size() - shown);
  return text;
}

Result<> explain_lag(const Options& options) {
  const Duration span = TRY(parse_lag_span(*options.why));
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::reader, true));
  const CatalogPtr catalog = TRY(fetch_catalog(*admin));
  const LagRanking ranking = TRY(rank_holders(*admin, *catalog, options.dataset, span));
  options.common.print(to_json(ranking), describe(ranking, options.all));
  return {};
}

// A series whose backslashes release 0.10.0 read otherwise has gone on in a new sensor.
void note_former_readings(const Dataset& dataset, bool in_full, std::vector<std::string>& notes) {
  std::size_t count = 0;
  for (const Sensor& sensor : dataset.sensors) {
    if (sensor.retired || sensor.name.find_first_of("\\\"") == std::string::npos) continue;
    const Sensor* former = dataset.find(former_name_of(sensor.name));
    if (former == nullptr || former->retired || former->id >= sensor.id) continue;
    if (++count > rows_max && !in_full)
      return notes.push_back("more series have two sensors; --all lists them");
    notes.push_back(
        fmt::format("if a release before 0.11.0 stored the series of '{}', it did so in '{}'. "
                    "Retire that sensor if it gets no more values",
                    printable(sensor.name), printable(former->name)));
  }
}

Result<> run(const Options& options, bool names_a_dataset) {
  if (options.why) return explain_lag(options);
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::reader, true));
  // Among very many sensors, that search is too much for a command that monitoring repeats.
  if (options.all) admin->wish(options.dataset, directory::wish_for({.globs = {R"(*[\\"]*)"}}));
  const Survey survey = TRY(take_survey(*admin));
  // A cluster with no dataset at all may not be ready yet.
  const bool may_be_missing = !names_a_dataset && !survey.catalog->datasets.empty();
  Diagnosis diagnosis = TRY(diagnose(survey, options.dataset, may_be_missing));
  std::ranges::move(warnings_of_credentials(admin->cluster(), *survey.catalog),
                    std::back_inserter(diagnosis.warnings));
  if (auto note = note_on_unseen_credentials(admin->cluster(), *survey.catalog))
    diagnosis.notes.push_back(std::move(*note));
  if (const Dataset* dataset = survey.catalog->find(options.dataset))
    note_former_readings(*dataset, options.all, diagnosis.notes);
  options.common.print(to_json(diagnosis), describe(diagnosis, options.all));
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  add_dataset_option(app, options->dataset);
  app.add_flag("--all", options->all, "List every group and node, however many there are");
  app.add_option("--why", options->why,
                 "Instead, rank who held the frontier back in the last D, of up to 1h")
      ->type_name("D");
  return [options, &app] { return run(*options, app.count("--dataset") > 0); };
}

const Command command(Section::operate, "status",
                      "Health, and who is holding the frontier back and why",
                      "freezeframe status --json\n  freezeframe status --why 5m", define);

}  // namespace
}  // namespace freezeframe::status_command
