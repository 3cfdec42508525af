// A directory that has lost changes may have lost a sensor's move. Reads of a class would then
// leave that sensor out, so each of its writers asks the groups which moves they have made.
#pragma once

#include <deque>
#include <set>
#include <tuple>

#include "directory/label_losses.h"
#include "wire/group_messages.h"

namespace freezeframe::directory {

class LostMoves {
 public:
  // One of any majority has the note of a move that was made, whether or not it is stable yet.
  bool has_heard(GroupId group) const;
  void on_shown(NodeId from, GroupId group, const Config& config,
                std::span<const ReplicaStatus::Move> moves);

  // The next of the dataset's moves that the catalogue lacks, once all its groups have been heard.
  Edits take_back(const Catalog& catalog, const Dataset& dataset, const LabelLosses& labels,
                  Instant now);

  bool are_all_back(const Dataset& dataset) const;

 private:
  struct Step {
    GroupId to{};
    Instant after;
  };
  using Paths = std::map<SensorId, std::deque<Step>>;

  struct Shown {
    Nodes by;
    bool by_majority = false;
    std::set<std::tuple<Instant, SensorId, GroupId>> moves;  // Empty once they are judged.
  };

  Paths find_lost(const Dataset& dataset, const LabelLosses& labels);

  std::map<GroupId, Shown> shown_;
  std::map<GroupId, Paths> lost_;  // By the dataset's anchor.
};

}  // namespace freezeframe::directory
