// A directory that has lost changes may have lost some that stable pictures were given by: names,
// tags, classes, or whole sensors. Those labels cannot be got back, so their span is given up.
//
// A group that was told of such a change has a later version of the labels than the catalogue gives
// it, and readers refuse that catalogue. So neither version may change until the span is listed.
#pragma once

#include <set>

#include "directory/edit.h"
#include "directory/health.h"

namespace freezeframe::directory {

class LabelLosses {
 public:
  void on_config(GroupId group, const Config& config);

  bool is_ahead(const Dataset& dataset, GroupId group) const;

  // The version of the labels that the group must go on showing.
  std::uint64_t labels_version(const Dataset& dataset, GroupId group) const;

  // Fails if readers would take a catalogue with these edits to have changes that it may lack.
  Result<> check_hide_none(const Catalog& catalog, const Edits& edits) const;

  // The edit that lists what the groups which are ahead have lost, and the sensors up to
  // `sensors_shown` that the catalogue lacks. Nothing, if all of that is listed.
  Edits give_up(const Dataset& dataset, std::uint64_t sensors_shown) const;

 private:
  struct Shown {
    std::uint64_t version = 0;
    std::vector<LabelsStep> steps;
    bool finished = false;
  };

  Instant lost_after(const Dataset& dataset, GroupId group) const;

  std::map<GroupId, Shown> shown_;  // By the config with the latest version.
};

// Whether the dataset has had more sensors than the catalogue has, or lists as lost.
bool has_unlisted_sensors(const Dataset& dataset, std::uint64_t sensors_shown);

// The edit that ends the group's lost spans, once this committed config has been told of them.
// No reader can go by the lost labels past its bound.
Edits end_lost_labels(const Dataset& dataset, GroupId group, const Config& config);

// The groups whose version of the labels these edits raise. Until such a group has answered, the
// new version may be one that was lost.
std::set<GroupId> groups_relabelled_by(const Catalog& catalog, const Edits& edits);

}  // namespace freezeframe::directory
