#include "admin/draining.h"
#include "admin/holdup.h"
#include "admin/spread_report.h"
#include "directory/survival.h"
#include "operator.h"

namespace freezeframe::drain_command {
namespace {

struct DrainOptions {
  OperatorOptions common;
  std::vector<std::uint32_t> nodes;
  std::vector<std::string> racks;
  bool undo = false;
  bool no_wait = false;
};

// A rack may be given without its site, unless several sites have one of that name.
Result<std::set<NodeId>> nodes_in_rack(const ClusterFile& cluster, const std::string& rack) {
  std::map<std::string, std::set<NodeId>> matches;
  for (const NodeEntry& node : cluster.nodes) {
    if (node.rack == rack || node.rack.ends_with("/" + rack)) matches[node.rack].insert(node.id);
  }
  if (matches.empty() || rack.empty())
    return fail(ErrorCode::not_found, "no node is in a rack '{}'", rack);
  if (matches.contains(rack)) return matches.at(rack);
  if (matches.size() == 1) return matches.begin()->second;
  return fail(ErrorCode::usage, "several sites have a rack '{}'; name one, such as '{}'", rack,
              matches.begin()->first);
}

Result<> drain(const DrainOptions& options) {
  if (options.nodes.empty() && options.racks.empty())
    return fail(ErrorCode::usage, "give the nodes, or --rack");
  const std::unique_ptr<Admin> admin = TRY(options.common.connect_lightly(Role::admin));
  std::set<NodeId> nodes;
  for (const std::uint32_t id : options.nodes) nodes.insert(NodeId{id});
  for (const std::string& rack : options.racks)
    nodes.merge(TRY(nodes_in_rack(admin->cluster(), rack)));
  const std::string names = describe_nodes({nodes.begin(), nodes.end()});
  if (options.undo) {
    TRY(undo_drain(*admin, nodes));
    options.common.print({{"nodes", nodes}, {"drained", false}, {"done", true}},
                         fmt::format("Replicas may go to {} again.\n", names));
    return {};
  }
  TRY(begin_drain(*admin, nodes));
  std::string text =
      fmt::format("Draining {}. `freezeframe status` shows when that is done.\n", names);
  if (!options.no_wait) {
    TRY(await_drain(*admin, nodes,
                    [](const std::string& line) { fmt::print(stderr, "{}\n", line); }));
    text = fmt::format("No replica is left on {}.\n", names);
    if (const Result<Survey> survey = take_survey(*admin))
      text += describe_survival(survival_in(*survey)) + ".\n";
  }
  options.common.print({{"nodes", nodes}, {"drained", true}, {"done", !options.no_wait}}, text);
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<DrainOptions>();
  options->common.add_to(app);
  app.add_option("NODE", options->nodes, "The nodes to empty")->type_name("");
  app.add_option("--rack", options->racks, "All the nodes of this rack")
      ->type_name("RACK")
      ->allow_extra_args(false);
  CLI::Option* undo = app.add_flag("--undo", options->undo, "Let them take replicas again");
  app.add_flag("--no-wait", options->no_wait, "Return at once; the moves go on")->excludes(undo);
  return [options] { return drain(*options); };
}

const Command command(Section::operate, "drain",
                      "Move all replicas off nodes, under load, and place no more there",
                      "freezeframe drain --rack hall-b", define);

}  // namespace
}  // namespace freezeframe::drain_command
