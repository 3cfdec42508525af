// Tells the replicas which sensors and groups their dataset has. They refuse any other.
#pragma once

#include "directory/health.h"
#include "wire/listed.h"

namespace freezeframe::directory {

// Whether a replica has yet to hear all of it. One of an earlier release never needs to.
bool lacks_listing(const GroupStatus& status, const Dataset& dataset);

class Listings {
 public:
  // For the replica of that node, by what it has last said.
  Listed next_for(NodeId node, const GroupStatus& status, const Dataset& dataset);

  void forget(const std::string& dataset) { layouts_.erase(dataset); }

 private:
  struct Layouts {
    std::vector<LayoutRun> runs;
    std::uint32_t sensors = 0;
  };

  const std::vector<LayoutRun>& runs_of(const Dataset& dataset);

  std::map<std::string, Layouts> layouts_;
};

}  // namespace freezeframe::directory
