// One site: the product's gateway, perhaps with a standby, and the records that await verdicts.
#pragma once

#include "check/samples.h"
#include "cluster.h"
#include "freezeframe/gateway.h"

namespace freezeframe::sim {

class Substation {
 public:
  // `catalog` gives the latest catalogue, in place of the directory.
  Substation(Cluster& cluster, const Samples& samples, std::vector<SensorId> sensors,
             GatewayOptions options, std::function<CatalogPtr()> catalog);

  // The record reaches every gateway of the site. One that restarts is offered it again, unless it
  // has had its verdict by then.
  void arrive(const Key& key);

  // Whether on-time records are protected: a gateway has had all its streams open.
  bool ready() const { return ready_; }

  // A record that was offered before `instant`, and is still owed a verdict.
  std::optional<Key> unanswered_before(Instant instant) const;
  std::uint64_t saved() const { return saved_; }

 private:
  class Station;

  CatalogPtr catalog_to_start_with();
  void on_verdicts(const Verdicts& verdicts);

  Cluster& cluster_;
  const Samples& samples_;
  std::vector<SensorId> sensors_;
  GatewayOptions options_;
  std::function<CatalogPtr()> catalog_;
  CatalogPtr first_catalog_ = catalog_();
  std::vector<Process*> gateways_;
  std::map<Key, Instant> unanswered_;  // With the time of arrival.
  std::uint64_t saved_ = 0;
  bool ready_ = false;
};

}  // namespace freezeframe::sim
