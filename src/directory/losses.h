// A directory that was forced to go on, or was put back from old disks, may have lost changes. It
// cannot tell by itself, so each of its writers goes by what the groups show.
#pragma once

#include "directory/edit.h"
#include "directory/health.h"
#include "directory/number_map.h"

namespace freezeframe::directory {

class Losses {
 public:
  // Give it each entry of the log, and each status that is of the group's life.
  void on_entry(const Entry& entry);
  void on_status(NodeId from, GroupId group, GroupId anchor, const ReplicaStatus& status);
  // The same for a group that the catalogue lacks.
  void on_stray(GroupId group, const ReplicaStatus& status);
  // In place of the entries that `earlier` was given.
  void recall(const Losses& earlier) { issued_ = earlier.issued_; }
  // All that it has of the entries.
  const NumberMap& issued() const { return issued_; }
  NumberMap& issued() { return issued_; }

  // Whatever a group has agreed on, one of any majority shows.
  bool has_heard(GroupId group) const;
  // Or one whose removal the catalogue lacks, since no sensor may begin there.
  std::optional<GroupId> unheard_of(const Dataset& dataset) const;
  bool lacks_removal(const Dataset& dataset, GroupId group) const;

  // How many sensors the dataset has had, as far as its groups have been heard.
  std::uint64_t sensors_shown(const Dataset& dataset) const;

  // The first group that the dataset's anchor lists, and the catalogue does not give it.
  std::optional<GroupId> lost_group(const Dataset& dataset) const;
  // Above the ids of all groups that may have been lost, so that those can come back.
  std::uint32_t free_group_id(const Catalog& catalog) const;
  // Nothing, until a replica of that group has been found.
  Edits take_back_group(const Catalog& catalog, const Dataset& dataset) const;

  // The dataset with all that these replicas keep by lost settings, if it does not keep that yet.
  std::optional<DatasetHead> take_back_settings(const DatasetHead& dataset,
                                                const GroupStatus& status) const;

 private:
  struct Shown {
    Nodes by;
    bool by_majority = false;
    bool removed = false;       // Only a group of the default class shows that.
    std::uint64_t sensors = 0;  // In an anchor's: the most that any group of its dataset shows.
    std::vector<GroupId> groups;
  };
  struct Stray {
    Life life{};
    Term term;
    Nodes roster;
    LatenessClass its_class;  // With no name, if it is the default one.
  };

  const Shown& shown_by(GroupId group) const;
  bool was_issued(const std::string& dataset, const Settings& settings) const;

  std::map<GroupId, Shown> shown_;
  std::map<GroupId, Stray> strays_;
  // By a checksum of a dataset's name, retention and holds: the last version that had them.
  NumberMap issued_;
};

// I8. The dataset with the spans that these replicas have given up, if it lacks any. Clients go by
// that list to read around them. Each hold that begins in a lost span then keeps that span's start.
std::optional<DatasetHead> with_given_up(const DatasetHead& dataset, const GroupStatus& status);

}  // namespace freezeframe::directory
