// Operators who change the catalogue through the product's own directory client, while the
// directory makes groups and replaces dead replicas by itself. Each change must be kept, once.
#pragma once

#include "actors/catalog_watchers.h"
#include "actors/workload.h"
#include "cluster.h"

namespace freezeframe::sim {

class CatalogChanges final : public Workload {
 public:
  explicit CatalogChanges(Cluster& cluster);

  std::function<std::string()> expect_progress() override;

 private:
  class Client;

  // `name` is that of the hold or sensor that the change adds, if it adds one.
  struct Request {
    Change change;
    std::string name;
  };

  Request next_request(const Catalog& catalog);
  Nodes draw_roster();
  void check(const Catalog& catalog, std::size_t confirmed_before);
  bool may_be_spread(const Group& group) const;
  std::string unsettled() const;

  Cluster& cluster_;
  Random& random_;
  std::vector<std::string> confirmed_;
  std::uint64_t requests_ = 0;
  bool growing_ = true;  // Until the faults end.
  Catalog latest_;
  CatalogWatchers watchers_{cluster_};
};

}  // namespace freezeframe::sim
