// An earlier run of a site's gateway that has not died. Once its successor starts it hears nothing
// more of its groups, so it cannot know, and it learns of moves only late.
#pragma once

#include "cluster.h"
#include "gateway/gateway_core.h"

namespace freezeframe::sim {

class FormerRun {
 public:
  // Calls `start_successor` once it writes, or has had its time.
  FormerRun(Cluster& cluster, GatewayOptions options, std::vector<SensorId> sensors,
            std::function<CatalogPtr()> catalog, Action start_successor);

  void on_successor_started();

 private:
  class Station;

  World& world_;
  GatewayOptions options_;
  std::vector<SensorId> sensors_;
  std::function<CatalogPtr()> catalog_;
  Action start_successor_;
  Process& process_;
  bool writes_ = false;
  bool succeeded_ = false;
};

}  // namespace freezeframe::sim
