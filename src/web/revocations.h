// The credentials that the cluster file revokes, kept up to date for the server's threads.
#pragma once

#include <mutex>

#include "base/host.h"
#include "runtime/security/certificates.h"

namespace freezeframe::web {

class Revocations {
 public:
  explicit Revocations(ClusterFile cluster) : cluster_(std::move(cluster)) {}

  // May read the file again. As on a node, one that cannot be read leaves the last list in force.
  Result<> check(const Identity& identity);

 private:
  std::mutex mutex_;
  ClusterFile cluster_;
  Uptime read_at_ = long_ago;
};

}  // namespace freezeframe::web
