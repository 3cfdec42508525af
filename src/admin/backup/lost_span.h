// Where the span ends that a restore from a tier marks as `lost`. The old cluster may have answered
// up to its last moment, and those answers must not be contradicted (P3).
#pragma once

#include "base/host.h"
#include "directory/health.h"

namespace freezeframe::backup {

// An instant that the present is not past, unless this machine's clock and most of the nodes' are
// all slow. Fails with `unsafe` if they are shown to be, by what the old cluster had uploaded; or
// if that instant is so far past the time which the nodes keep that they would long reject records.
Result<Instant> latest_present(const ClusterStatus& status, Instant own, Instant uploaded_through);

// What the tier's own clock says, which owes nothing to this cluster's.
struct TiersTime {
  Instant own;
  // The instant of the last snapshot, plus the age of its object. The old cluster's clocks would by
  // now be past this.
  Instant old_clusters;
  Uptime told_at;
};

// The same, or a little later if the tier shows it to be slow. Fails with `unsafe` if both of the
// tier's times are far from it, on the same side.
Result<Instant> checked_against(const TiersTime& tier, Instant present, Uptime told_at);

}  // namespace freezeframe::backup
