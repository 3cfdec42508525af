// A directory that has lost changes may have lost a sensor's move. Reads of a class would then
// leave that sensor out, so each of its writers asks the groups which moves they have made.
//
// A group that a sensor came to has a later version of the labels than such a catalogue gives it,
// and readers refuse that catalogue. So neither version may change until the moves are back.
#pragma once

#include <deque>
#include <set>
#include <tuple>

#include "directory/edit.h"
#include "wire/group_messages.h"

namespace freezeframe::directory {

class LostMoves {
 public:
  // One of any majority has the note of a move that was made, whether or not it is stable yet.
  bool has_heard(GroupId group) const;
  void on_shown(NodeId from, GroupId group, const Config& config,
                std::span<const ReplicaStatus::Move> moves);

  void on_labels(GroupId group, std::uint64_t version);

  // The version of the labels that the group must go on showing.
  std::uint64_t labels_version(const Dataset& dataset, GroupId group) const;

  // Fails if readers would take a catalogue with these edits to have moves that it may lack.
  Result<> check_hide_none(const Catalog& catalog, const Edits& edits) const;

  // The next of the dataset's moves that the catalogue lacks, once all its groups have been heard.
  // Then their versions of the labels, if that of `group` is ahead.
  Edits take_back(const Catalog& catalog, const Dataset& dataset, GroupId group, Instant now);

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

  Paths find_lost(const Dataset& dataset);
  bool is_ahead(const Dataset& dataset, GroupId group) const;
  Edits take_back_labels(const Dataset& dataset) const;

  std::map<GroupId, Shown> shown_;
  std::map<GroupId, std::uint64_t> labels_;  // The latest that each has shown.
  std::map<GroupId, Paths> lost_;            // By the dataset's anchor.
};

// The groups whose version of the labels these edits raise, in a dataset with classes. Until such a
// group has answered, the new version may be one that was lost.
std::set<GroupId> groups_relabelled_by(const Catalog& catalog, const Edits& edits);

}  // namespace freezeframe::directory
