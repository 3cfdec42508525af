#include "admin/draining.h"
#include "admin/holdup.h"
#include "operator.h"
#include "runtime/files/turns.h"

namespace freezeframe::strike_command {
namespace {

struct Options {
  OperatorOptions common;
  std::vector<std::uint32_t> nodes;
  bool undo = false;
};

// The catalogue may be old or missing, so the replicas' own rosters count too.
std::optional<GroupId> group_on(NodeId node, const Survey& survey) {
  if (survey.directory_is_unheard) return std::nullopt;
  for (const auto& [id, group] : survey.catalog->groups) {
    const auto lists_it = [node](const auto& each) {
      return each.second.intact && each.second.config &&
             contains(each.second.config->replicas(), node);
    };
    if (contains(replicas_of(group), node) || std::ranges::any_of(survey.status.at(id), lists_it))
      return id;
  }
  return std::nullopt;
}

Result<> check_can_strike(NodeId node, const Survey& survey) {
  if (survey.nodes.contains(node) && survey.nodes.at(node).running) {
    return fail(ErrorCode::unsafe, "node {} is running. Drain it, and switch it off first",
                raw(node));
  }
  if (const std::optional<GroupId> group = group_on(node, survey)) {
    return fail(ErrorCode::unsafe, "{} still has a replica on node {}. Replace that first",
                describe_group(*group), raw(node));
  }
  return {};
}

// Release 0.8.0 refuses a cluster file that has a struck node, and could not start again.
Result<> check_all_can_read_it(const Survey& survey) {
  for (const auto& [group, status] : survey.status) {
    for (const auto& [node, replica] : status) {
      if (!replica.config || replica.final_through) continue;
      return fail(ErrorCode::unsafe, "node {} could not read the changed file. Upgrade it first",
                  raw(node));
    }
  }
  return {};
}

Result<> run(const Options& options) {
  const std::filesystem::path path = TRY(read_cluster_file(options.common.cluster)).path;
  const Descriptor turn = TRY(wait_for_turn_to_replace(path));
  ClusterFile cluster = TRY(read_cluster_file(path));
  std::set<NodeId> nodes;
  for (const std::uint32_t id : options.nodes) {
    const auto entry = std::ranges::find(cluster.nodes, NodeId{id}, &NodeEntry::id);
    if (entry == cluster.nodes.end())
      return fail(ErrorCode::not_found, "{} lists no node {}", path.native(), id);
    entry->struck = !options.undo;
    nodes.insert(entry->id);
  }
  if (!options.undo) {
    const std::unique_ptr<Admin> admin = TRY(options.common.connect(Role::admin));
    const Survey survey = TRY(take_survey(*admin));
    for (const NodeId node : nodes) TRY(check_can_strike(node, survey));
    TRY(check_all_can_read_it(survey));
    // One may yet start from an old copy of the file, and must then be given no replica.
    std::set<NodeId> known = nodes;
    std::erase_if(known, [&](NodeId node) { return !survey.catalog->racks.contains(node); });
    if (survey.has_writer && !known.empty()) TRY(begin_drain(*admin, known));
  }
  TRY(write_cluster_file(cluster));
  const std::string names = describe_nodes({nodes.begin(), nodes.end()});
  options.common.print(
      {{"nodes", nodes}, {"struck", !options.undo}},
      options.undo
          ? fmt::format(
                "The cluster file lets {} start again. A drain stays until `drain --undo`.\n",
                names)
          : fmt::format("Struck {} from the cluster file.\n", names));
  fmt::print(stderr, "Now copy {} to every machine.\n", path.native());
  return {};
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  options->common.add_to(app);
  app.add_option("NODE", options->nodes,
                 "Nodes that are gone for good, and that no group has been recovered onto")
      ->type_name("")
      ->required();
  app.add_flag("--undo", options->undo, "Let them start again");
  return [options] { return run(*options); };
}

const Command command(Section::operate, "strike",
                      "Mark dead nodes in the cluster file, so that no group waits for them",
                      "freezeframe strike 7 8", define);

}  // namespace
}  // namespace freezeframe::strike_command
