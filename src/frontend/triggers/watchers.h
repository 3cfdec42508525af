// Each node that has a replica of the directory watches every trigger, as a client of the cluster.
// So there is no leader to choose or to wait for, and the directory drops what it hears twice. A
// cluster with no trigger gets no such client.
#pragma once

#include <condition_variable>

#include "frontend/triggers/watcher.h"
#include "runtime/hooks.h"

namespace freezeframe::triggers {

class Watchers {
 public:
  // `folder` is the node's.
  Watchers(std::string cluster_file, std::filesystem::path folder);
  ~Watchers();

  // For the node, which must stop before this is destroyed.
  Hooks hooks();

 private:
  struct State {
    std::string dataset;
    std::string trigger;
    std::vector<std::string> faults;  // That the catalogue shows.
    std::shared_ptr<Watcher> watcher;
  };

  void take_catalog(CatalogPtr catalog);
  void run(const std::stop_token& stop);
  void match_watchers(const Catalog& catalog);
  std::vector<std::string> alarms();

  const std::string cluster_file_;
  const std::filesystem::path folder_;
  std::map<Life, std::weak_ptr<Connection>> connections_;  // The thread's.

  std::mutex mutex_;
  std::condition_variable_any changed_;
  CatalogPtr latest_;                                       // Null if the replica has gone.
  std::map<std::pair<Life, std::uint32_t>, State> states_;  // Only the thread changes them.
  std::vector<std::shared_ptr<Watcher>> ending_;  // Of alarms that have clearings to post.
  std::jthread thread_;
};

}  // namespace freezeframe::triggers
