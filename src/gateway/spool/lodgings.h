// Which groups' writers have the records that earlier runs left in the spool. A file is named by
// one group, but its records go with their sensors. It must stay until all of those writers are
// done with it, and must not wait for any other, which may be stuck.
#pragma once

#include <map>
#include <set>

#include "freezeframe/ids.h"

namespace freezeframe::gateway {

class Lodgings {
 public:
  // What the files of group `named` have of the sensor has been given to the writer of `at`.
  void add(GroupId named, SensorId sensor, GroupId at) {
    if (named_[sensor].insert(named).second) ++sensors_at_[named][at];
  }

  // Unless it `takes_all`, some of its records may stay behind.
  void on_moved(SensorId sensor, GroupId from, GroupId to, bool takes_all) {
    const auto found = named_.find(sensor);
    if (found == named_.end()) return;
    for (const GroupId named : found->second) {
      std::map<GroupId, std::size_t>& counts = sensors_at_[named];
      ++counts[to];
      if (takes_all && --counts[from] == 0) counts.erase(from);
    }
  }

  // For each writer that may have records of those files: of how many sensors.
  const std::map<GroupId, std::size_t>& of(GroupId named) { return sensors_at_[named]; }

 private:
  std::map<SensorId, std::set<GroupId>> named_;
  std::map<GroupId, std::map<GroupId, std::size_t>> sensors_at_;
};

}  // namespace freezeframe::gateway
