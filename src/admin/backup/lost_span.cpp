#include "admin/backup/lost_span.h"

#include <algorithm>

#include "base/fail.h"
#include "text/time_text.h"

namespace freezeframe::backup {

Result<Instant> latest_present(const ClusterStatus& status, Instant own, Instant uploaded_through) {
  constexpr Duration lead_max = std::chrono::seconds(10);
  std::map<NodeId, Instant> by_node;
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas) {
      // A node whose wall clock has stepped keeps its former time, and either may be the right one.
      if (replica.config)
        by_node[node] =
            std::max({by_node[node], replica.clock, replica.clock + replica.clock_jump});
    }
  }
  std::vector<Instant> clocks;
  clocks.reserve(by_node.size());
  for (const auto& [node, clock] : by_node) clocks.push_back(clock);
  if (clocks.size() < 2)
    return fail(ErrorCode::unavailable, "too few nodes tell the time; see `freezeframe status`");
  std::ranges::sort(clocks);
  const Instant theirs = clocks[clocks.size() / 2];
  if (own > theirs + lead_max) {
    return fail(ErrorCode::unsafe,
                "this machine's clock says {}, and the nodes' say {}. A restore must know how far "
                "the old cluster may have answered, so set them right",
                format_instant(own), format_instant(theirs));
  }
  if (std::max(own, theirs) >= uploaded_through) return std::max(own, theirs);
  return fail(
      ErrorCode::unsafe,
      "the clocks here say {}, but the old cluster's had passed {}. Set them right, or wait. "
      "`--salvage` gives the history meanwhile",
      format_instant(theirs), format_instant(uploaded_through));
}

}  // namespace freezeframe::backup
