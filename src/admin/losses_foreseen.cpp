#include "admin/losses_foreseen.h"

#include <algorithm>

#include "base/fail.h"
#include "group/timing.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// The span ends by the latest of the clocks. One that is far ahead would make records late until
// then, and if they are far apart, even the latest may be slow.
constexpr Duration clock_error_max = 10s;

bool is_of_kind(DatasetKind kind, const GroupStatus& status) {
  return std::ranges::any_of(status, [kind](const auto& each) {
    return each.second.config && each.second.config->settings.kind == kind;
  });
}

// A replica that has just started lists nobody as unheard, and nor does a finished archive's.
bool hears(const ReplicaStatus& replica, NodeId node) {
  return is_verified(replica) && !replica.config->finished() &&
         replica.uptime > protocol::timing::unheard_after &&
         contains(replica.config->roster, node) && !contains(replica.unheard, node);
}

}  // namespace

Instant known_final(const GroupStatus& status) {
  Instant known = beginning_of_time;
  for (const auto& [node, replica] : status) {
    if (replica.intact) known = std::max(known, replica.final_through.value_or(replica.frontier));
  }
  return known;
}

bool is_open_archive(const Group& group, const GroupStatus& status) {
  const auto has_finished = [](const auto& each) {
    return each.second.intact && each.second.config && each.second.config->finished();
  };
  return group.id != directory_group && group.state != Group::State::forming &&
         is_of_kind(DatasetKind::archive, status) && known_final(status) != end_of_time &&
         std::ranges::count_if(status, has_finished) < 2;
}

Result<> check_can_mark_loss(const Survey& survey, const Group& group) {
  const GroupStatus& status = survey.status.at(group.id);
  if (!is_of_kind(DatasetKind::live, status)) return {};
  for (const auto& [node, replica] : status) {
    if (!replica.config) continue;
    if (!replica.final_through) {
      return fail(ErrorCode::unsafe,
                  "node {} runs a release that would not mark what a forced recovery loses. "
                  "Upgrade the nodes that are running first",
                  raw(node));
    }
    if (std::chrono::abs(replica.clock - survey.taken_at) > clock_error_max) {
      return fail(ErrorCode::unsafe,
                  "this machine's clock says {}, and that of node {} says {}. A forced recovery "
                  "must know how far the missing replicas may have answered, so set them right",
                  format_instant(survey.taken_at), raw(node), format_instant(replica.clock));
    }
  }
  return {};
}

Result<> check_missing_are_unheard(const Survey& survey, const Group& group) {
  for (const NodeId missing : group.roster) {
    const auto machine = survey.nodes.find(missing);
    if (machine != survey.nodes.end() && machine->second.running) continue;
    for (const auto& [id, status] : survey.status) {
      for (const auto& [node, replica] : status) {
        if (node == missing || !hears(replica, missing)) continue;
        return fail(ErrorCode::unsafe,
                    "node {} of {} does not answer this command, but node {} still hears it. Mend "
                    "the network, or switch it off",
                    raw(missing), describe_group(group.id), raw(node));
      }
    }
  }
  return {};
}

Duration lead_of_other_groups(const Survey& survey, const Group& group) {
  Instant latest = survey.taken_at;
  const Dataset* dataset = survey.catalog->find(group.dataset);
  if (dataset == nullptr || dataset->archive) return 0ns;
  for (const GroupId id : dataset->groups) {
    if (id == group.id) continue;
    for (const auto& [node, replica] : survey.status.at(id)) {
      if (!is_verified(replica)) continue;
      latest = std::max(latest, replica.frontier);
      if (!replica.awaits_time) latest = std::max(latest, replica.clock);
    }
  }
  return latest - survey.taken_at;
}

}  // namespace freezeframe
