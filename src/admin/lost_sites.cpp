#include "admin/lost_sites.h"

#include "directory/draining.h"
#include "directory/topology.h"

namespace freezeframe {

std::vector<ReplaceReplica> moves_out_of_lost_sites(const Survey& survey) {
  Catalog catalog = *survey.catalog;
  std::set<std::string_view> sites_left{""};
  directory::FactsByNode facts;
  for (const auto& [node, machine] : survey.nodes) {
    if (!machine.running || !catalog.racks.contains(node)) continue;
    sites_left.insert(directory::site_of(catalog.racks.at(node)));
    if (machine.facts) facts[node] = *machine.facts;
  }
  for (const auto& [node, rack] : catalog.racks) {
    if (!sites_left.contains(directory::site_of(rack))) catalog.drained.insert(node);
  }
  std::vector<ReplaceReplica> moves;
  for (auto& [id, group] : catalog.groups) {
    if (group.replacement || !directory::is_on_a_drained_node(catalog, group)) continue;
    const GroupStatus& status = survey.status.at(id);
    const Result<Group::Replacement> move = directory::plan_drain(catalog, group, status, facts);
    if (!move || survey.catalog->drained.contains(move->leaving)) continue;
    facts.at(move->joining).free_bytes -= size_of_a_copy(status);
    moves.push_back({id, move->leaving, move->joining, std::make_optional(group.replacement)});
    group.replacement = *move;
  }
  return moves;
}

}  // namespace freezeframe
