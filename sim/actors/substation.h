// One site: the product's gateway, perhaps with a standby, and the records that await verdicts.
#pragma once

#include "check/samples.h"
#include "cluster.h"
#include "freezeframe/gateway.h"

namespace freezeframe::sim {

class Substation {
 public:
  using Hearers = unsigned;  // A bit for each of the site's gateways.
  static constexpr Hearers everyone = 3;

  // `catalog` gives the latest catalogue, in place of the directory.
  Substation(Cluster& cluster, const Samples& samples, std::vector<SensorId> sensors,
             GatewayOptions options, std::function<CatalogPtr()> catalog);

  // A gateway that restarts is offered the record again, unless it has had its verdict by then.
  void arrive(const Key& key, Hearers hearers);

  // Notes which gateways are out now. Gives the time up to which the site has had a reason to hold
  // the frontier.
  Instant watch();
  const Outages& outages() const { return outages_; }
  bool is_pair() const { return options_.standby; }

  // Whether on-time records are protected: a gateway has had all its streams open.
  bool ready() const { return ready_; }

  // P11: a record that was heard before `instant`, and has no verdict or, of a pair, is in no log.
  std::optional<Key> unanswered_before(Instant instant) const;
  std::uint64_t saved() const { return saved_; }

 private:
  class Station;

  struct Heard {
    Instant at;
    Hearers by = 0;
  };

  CatalogPtr catalog_to_start_with();
  void on_verdicts(const Verdicts& verdicts);

  Cluster& cluster_;
  const Samples& samples_;
  std::vector<SensorId> sensors_;
  GatewayOptions options_;
  std::function<CatalogPtr()> catalog_;
  CatalogPtr first_catalog_ = catalog_();
  std::vector<Process*> gateways_;
  std::map<Key, Heard> unanswered_;
  Outages outages_;
  Instant old_catalog_until_ = start_of_run;  // The directory is away until then.
  std::uint64_t saved_ = 0;
  bool ready_ = false;
};

}  // namespace freezeframe::sim
