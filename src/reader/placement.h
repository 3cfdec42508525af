// Which groups a read must ask. It may be out of date, so every set of answers is checked against
// it: an anchor lists any group that was added, and a group lists any sensor that left.
#pragma once

#include <map>
#include <set>

#include "base/id_table.h"
#include "freezeframe/catalog.h"
#include "reader/departures.h"
#include "reader/lost_labels.h"
#include "reader/membership.h"
#include "reader/resting_groups.h"

namespace freezeframe::reads {

// It only ever grows: asking one group too many changes no answer.
class Placement {
 public:
  // For a known group, this replaces the roster.
  void add_group(GroupId group, const Nodes& roster, std::string_view sensor_class = default_class);

  // The sensor has, or may have, records in the group. One that was never placed may be anywhere.
  void place(SensorId sensor, GroupId group);

  void absorb(const Catalog& catalog, const Dataset& dataset);

  Nodes roster_of(GroupId group) const;  // Empty if it is not known.

  // Rises whenever a roster changes.
  std::uint64_t version() const { return version_; }

  // The newest change of labels that any answer has told of, and of those that omit a sensor.
  std::uint64_t labels_version() const { return labels_version_; }
  std::uint64_t omissions_version() const { return omissions_version_; }
  // The newest of each group that has told of any.
  const LabelsShown& labels_shown() const { return labels_shown_; }

  // The query's selection is sorted. Fails with `unavailable` if a group's roster is not known, and
  // with `not_found` if a class is not. A group has two parts if only some of its sensors have
  // thresholds.
  Result<Parts> plan(Query query, const Classes& classes = {}, const Reach& reach = {}) const;

  // Those of the selection that may have records in more than one group. Rising.
  std::vector<SensorId> moved_among(const Selection& sensors) const;

  // Learns from the answers, and returns whether every group that matters was asked.
  bool confirm(const Parts& parts, const Classes& classes = {}, const Reach& reach = {});

  // Comes after `confirm`, for a read of no class. See `RestingGroups::confirm`.
  bool confirm_resting(const Parts& parts, std::span<const std::size_t> recalled);

  Membership& membership() { return membership_; }
  RestingGroups& resting() { return resting_; }

 private:
  using Groups = boost::container::small_vector<GroupId, 2>;

  struct Shares {
    std::map<GroupId, std::vector<SensorId>> sensors;
    bool everywhere = false;  // So the groups that the anchors list matter.
  };

  const Groups* groups_of(SensorId sensor) const;
  bool is_outside(GroupId group, const Classes& classes) const;
  Shares shares_of(const Selection& wanted, const Classes& classes, const Reach& reach) const;
  Result<> check_known(const Classes& classes) const;
  bool all_were_asked(SensorId sensor, const Parts& parts, const Classes& classes) const;

  std::map<GroupId, Nodes> rosters_;  // Empty for a group that is known only by hearsay.
  Life life_{};
  std::uint64_t version_ = 0;
  std::uint64_t labels_version_ = 0;
  std::uint64_t omissions_version_ = 0;
  LabelsShown labels_shown_;                 // By group.
  std::map<GroupId, std::string> classes_;   // Of those that have a roster.
  std::map<GroupId, std::uint32_t> listed_;  // How many groups each anchor has listed.
  std::map<std::vector<std::string>, Departures> departures_;  // By the classes that are read.
  Membership membership_;
  RestingGroups resting_;
  IdTable<Groups> groups_by_sensor_;
  std::set<SensorId> moved_;
  SharedVector<Sensor> absorbed_;
};

}  // namespace freezeframe::reads
