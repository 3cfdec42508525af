#include "admin/backup/lost_span.h"

#include <algorithm>

#include "base/fail.h"
#include "text/time_text.h"

namespace freezeframe::backup {
namespace {

constexpr Duration error_max = std::chrono::seconds(10);

Instant middle_of(const std::map<NodeId, Instant>& by_node) {
  std::vector<Instant> clocks;
  clocks.reserve(by_node.size());
  for (const auto& [node, clock] : by_node) clocks.push_back(clock);
  std::ranges::sort(clocks);
  return clocks[clocks.size() / 2];
}

}  // namespace

Result<Instant> latest_present(const ClusterStatus& status, Instant own, Instant uploaded_through) {
  // A live replica whose clock has stepped keeps its former time, and either may be the right one.
  std::map<NodeId, Instant> kept;
  std::map<NodeId, Instant> later;
  for (const auto& [group, replicas] : status) {
    for (const auto& [node, replica] : replicas) {
      if (!replica.config) continue;
      if (replica.config->settings.kind == DatasetKind::live)
        kept[node] = std::max(kept[node], replica.clock);
      later[node] = std::max({later[node], replica.clock, replica.clock + replica.clock_jump});
    }
  }
  if (later.size() < 2)
    return fail(ErrorCode::unavailable, "too few nodes tell the time; see `freezeframe status`");
  const Instant theirs = middle_of(later);
  if (!kept.empty() && theirs > middle_of(kept) + error_max) {
    return fail(
        ErrorCode::unsafe,
        "most nodes' clocks have stepped ahead, to {}. A restore must know the time, so set "
        "them right, or restart the nodes if they are; see `freezeframe status`",
        format_instant(theirs));
  }
  if (own > theirs + error_max) {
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

Result<Instant> checked_against(const TiersTime& tier, Instant present, Uptime told_at) {
  // S3 gives whole seconds, and a snapshot is uploaded a little after its instant.
  constexpr Duration precision = std::chrono::seconds(1);
  const Instant own = tier.own + (told_at - tier.told_at);
  const Instant old_clusters = tier.old_clusters + (told_at - tier.told_at);
  if (present + error_max < std::min(own, old_clusters) ||
      present - error_max > std::max(own, old_clusters)) {
    return fail(
        ErrorCode::unsafe,
        "the clocks here say {}, but the tier's says {}, and the old cluster's would say {}. "
        "A restore must know how far the old cluster may have answered, so set them right. "
        "`--salvage` gives the history meanwhile",
        format_instant(present), format_instant(own), format_instant(old_clusters));
  }
  return old_clusters > present ? std::min(old_clusters, present + error_max) + precision : present;
}

}  // namespace freezeframe::backup
