#include "admin/clock_report.h"

#include <fmt/format.h>

#include <algorithm>

#include "admin/timing.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

// Statuses are not all taken at one moment.
constexpr Duration difference_shown = 4 * timing::answer_wait;
constexpr Duration jump_shown = 100ms;

struct Offenders {
  std::set<NodeId> nodes;
  Duration most{};

  void add(NodeId node, Duration error) {
    nodes.insert(node);
    most = std::max(most, error);
  }
  std::string describe(std::string_view how) const {
    return fmt::format("the clock of {} is {}{} {}", describe_nodes({nodes.begin(), nodes.end()}),
                       nodes.size() > 1 ? "up to " : "", describe_duration(most), how);
  }
};

std::string what_they_say(const GroupStatus& status) {
  std::vector<std::string> readings;
  for (const auto& [node, replica] : status) {
    readings.push_back(fmt::format("node {} says {}", raw(node),
                                   format_instant(replica.clock + replica.clock_jump)));
  }
  for (const auto& [node, replica] : status) {
    if (replica.slow_client_by == 0ns) continue;
    readings.push_back(
        fmt::format("{} says {} less",
                    replica.slow_client.empty() ? "a reader or command" : replica.slow_client,
                    describe_duration(replica.slow_client_by)));
    break;
  }
  return fmt::format("{}", fmt::join(readings, ", "));
}

constexpr std::string_view if_the_jump_is_right =
    "stop all the nodes, delete each `group-*/ceiling` in their data folders, and start them";

std::string why_in_doubt(const GroupStatus& status) {
  for (const auto& [node, replica] : status) {
    if (!replica.time_kept) continue;
    return fmt::format(
        "it has just started, and its nodes' clocks have jumped: by the time that has passed since "
        "it last ran it is {}, but {}. Set them right; or, if they are right, {}",
        format_instant(*replica.time_kept), what_they_say(status), if_the_jump_is_right);
  }
  return fmt::format(
      "it has just started, and its nodes' and clients' clocks disagree: {}. Set them right",
      what_they_say(status));
}

}  // namespace

std::optional<Holdup> held_by_clocks(const Group& group, const GroupStatus& status) {
  Nodes nodes;
  std::size_t doubting = 0;
  std::size_t behind = 0;
  for (const auto& [node, replica] : status) {
    if (!is_verified(replica)) continue;
    nodes.push_back(node);
    doubting += replica.clocks_in_doubt ? 1 : 0;
    behind += replica.clock + replica.config->settings.max_skew < replica.frontier ? 1 : 0;
  }
  if (std::max(doubting, behind) < nodes.size()) return std::nullopt;
  const std::string why =
      behind == nodes.size()
          ? fmt::format(
                "its nodes' clocks are behind its frontier, {}: {}. Set them right. If they "
                "are, it was started with a wrong date; see 'Wrong clocks' in "
                "docs/recovery.md",
                format_instant(frontier_of(status)), what_they_say(status))
          : why_in_doubt(status);
  return Holdup{
      .group = group.id,
      .kind = Holdup::Kind::clock,
      .nodes = nodes,
      .why = fmt::format("{} takes no records, because {}", describe_group(group.id), why)};
}

std::vector<std::string> clock_warnings(const Survey& survey) {
  Offenders jumped;
  Offenders fallen;
  Offenders behind;
  for (const auto& [id, status] : survey.status) {
    const ReplicaStatus* best = best_informed(status);
    if (best == nullptr || best->config->settings.kind != DatasetKind::live) continue;
    Instant latest = beginning_of_time;
    for (const auto& [node, replica] : status) {
      if (is_verified(replica) && !replica.clocks_in_doubt)
        latest = std::max(latest, replica.clock);
    }
    for (const auto& [node, replica] : status) {
      if (!is_verified(replica)) continue;
      if (replica.clock_jump > jump_shown) jumped.add(node, replica.clock_jump);
      if (-replica.clock_jump > jump_shown) fallen.add(node, -replica.clock_jump);
      if (replica.clock + difference_shown < latest) behind.add(node, latest - replica.clock);
    }
  }
  std::vector<std::string> warnings;
  if (!jumped.nodes.empty()) {
    warnings.push_back(jumped.describe(fmt::format(
        "ahead of the time that its groups have kept, and they do not follow a jump. Set it right; "
        "or, if it is right, {}",
        if_the_jump_is_right)));
  }
  if (!fallen.nodes.empty()) {
    warnings.push_back(fallen.describe(
        "behind the time that its groups have kept, which their writers bear out. Set it right"));
  }
  if (!behind.nodes.empty()) warnings.push_back(behind.describe("behind a peer's"));
  return warnings;
}

}  // namespace freezeframe
