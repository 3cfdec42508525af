#include "admin/stand_ins.h"

#include "admin/losses_foreseen.h"
#include "admin/spread_report.h"
#include "directory/placement.h"
#include "directory/spreading.h"

namespace freezeframe {

std::map<GroupId, StandIns> choose_stand_ins(const Survey& survey) {
  Catalog catalog = with_places(survey);
  std::map<GroupId, StandIns> chosen;
  for (auto& [id, group] : catalog.groups) {
    const GroupStatus& status = survey.status.at(id);
    const auto survivor = std::ranges::find_if(status, [](const auto& each) {
      return each.second.intact && each.second.config &&
             contains(each.second.config->roster, each.first);
    });
    if (survivor == status.end() || is_open_archive(group, status)) continue;
    const auto is_running = [&](NodeId node) {
      return survey.nodes.contains(node) && survey.nodes.at(node).running;
    };
    // The catalogue's may be older.
    const Nodes& roster = survivor->second.config->roster;
    if (std::ranges::count_if(roster, is_running) > 1) continue;

    std::set<NodeId> candidates = directory::nodes_of(catalog);
    std::erase_if(candidates, [&](NodeId node) {
      return !is_running(node) || survey.nodes.at(node).struck || !survey.nodes.at(node).facts ||
             !directory::has_room_for(survivor->second.stored_bytes, *survey.nodes.at(node).facts);
    });
    Nodes others{survivor->first};
    for (const NodeId gone : roster) {
      if (gone == survivor->first) continue;
      const auto node =
          directory::choose_node(catalog, candidates, others, directory::spares_of(catalog));
      if (!node) break;
      chosen[id].push_back({gone, *node});
      others.push_back(*node);
    }
    group.roster.assign(others.begin(), others.end());  // So that the next group takes other nodes.
  }
  return chosen;
}

}  // namespace freezeframe
