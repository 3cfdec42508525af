#include "web/revocations.h"

#include "runtime/clock.h"
#include "runtime/timing.h"

namespace freezeframe::web {

Result<> Revocations::check(const Identity& identity) {
  const std::scoped_lock lock(mutex_);
  if (steady_now() >= read_at_) {
    Result<ClusterFile> fresh = read_cluster_file(cluster_.path);
    if (fresh && fresh->id == cluster_.id) cluster_ = std::move(*fresh);
    read_at_ = steady_now() + freezeframe::timing::refresh_under_tls_every;
  }
  return check_not_revoked(cluster_, identity);
}

}  // namespace freezeframe::web
