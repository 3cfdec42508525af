// Clients that only read the catalogue. One takes every entry of the log, and the others hold what
// they select, by way of snapshots. They must all agree.
#pragma once

#include "cluster.h"
#include "freezeframe/catalog.h"

namespace freezeframe::sim {

class CatalogWatchers {
 public:
  explicit CatalogWatchers(Cluster& cluster);

  std::uint64_t comparisons() const { return comparisons_; }

 private:
  class Client;

  struct Seen {
    CatalogPtr catalog;
    std::vector<SensorFilter> filters;
  };

  void take_log(const std::vector<SharedBytes>& entries);
  void compare();

  Cluster& cluster_;
  Random& random_;
  std::vector<Catalog> by_version_{1};
  std::vector<Seen> uncompared_;
  std::uint64_t comparisons_ = 0;
};

}  // namespace freezeframe::sim
