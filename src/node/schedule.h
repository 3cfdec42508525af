// Which of a node's groups get a turn. Each gets one only when something has happened to it or is
// due. Finished archives are not even looked at, so their number costs the others nothing.
#pragma once

#include <map>
#include <set>

#include "base/few.h"
#include "base/host.h"

namespace freezeframe {

class HostedGroup;

class Schedule {
 public:
  using Groups = std::map<GroupId, std::unique_ptr<HostedGroup>>;

  explicit Schedule(const Groups& groups) : groups_(groups) {}

  // The group is new, or has had a message or finished a job.
  void notify(GroupId group);

  // Something has happened that may concern any active group.
  void notify_active() { quiet_until_.clear(); }

  void on_node_lost() { quick_visits_ = alarm_of_.size() + 1; }
  Uptime on_turn(Now now);

  // Those that are not resting.
  const std::map<GroupId, HostedGroup*>& active() const { return active_; }

  // Finished archives that are catching up, or have trouble.
  const std::set<GroupId>& unwell() const { return unwell_; }

 private:
  void visit_next(Now now);
  void wake_unwell(Now now);
  void set_aside(GroupId id, const HostedGroup& group, Uptime due, Now now);

  const Groups& groups_;
  std::map<GroupId, HostedGroup*> active_;
  FewByKey<GroupId, Uptime, 4> quiet_until_;  // Of active ones to which nothing has happened.
  std::set<GroupId> woken_;  // Since the last turn. No other active one has an alarm to look for.
  std::map<GroupId, Uptime> alarm_of_;
  std::set<std::pair<Uptime, GroupId>> alarms_;

  GroupId visited_{};
  Uptime visit_at_ = long_ago;
  std::size_t quick_visits_ = 0;  // Still to come.

  std::set<GroupId> unwell_;
  std::set<GroupId> recovering_;  // Those of them that are awake.
  std::map<GroupId, Uptime> tried_at_;
  GroupId tried_last_{};
};

}  // namespace freezeframe
