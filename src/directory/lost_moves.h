// A directory that has lost changes may have lost a sensor's move. Reads of a class would then
// leave that sensor out, so each of its writers asks the groups which moves they have made.
#pragma once

#include <deque>

#include "directory/edit.h"
#include "wire/group_messages.h"

namespace freezeframe::directory {

class LostMoves {
 public:
  bool has_heard(GroupId group) const { return shown_.contains(group); }
  void on_shown(GroupId group, std::vector<ReplicaStatus::Move> moves);

  // The next of the dataset's moves that the catalogue lacks, once all its groups have been heard.
  Edits take_back(const Catalog& catalog, const Dataset& dataset, Instant now);

 private:
  using Paths = std::map<SensorId, std::deque<GroupId>>;

  Paths find_lost(const Dataset& dataset);

  std::map<GroupId, std::vector<ReplicaStatus::Move>> shown_;  // Empty once they are judged.
  std::map<GroupId, Paths> lost_;                              // By the dataset's anchor.
};

}  // namespace freezeframe::directory
