#include "node/schedule.h"

#include "base/check.h"
#include "node/hosted_group.h"
#include "node/timing.h"

namespace freezeframe {
namespace {

// After a restart each archive takes a term, with its syncs.
constexpr std::size_t recovering_max = 4;

// Of a sorted container, going round.
template <class Sorted>
auto next_after(const Sorted& sorted, GroupId id) {
  CHECK(!sorted.empty(), "there is a group to go round to");
  const auto next = sorted.upper_bound(id);
  return next != sorted.end() ? next : sorted.begin();
}

}  // namespace

void Schedule::notify(GroupId group) {
  quiet_until_.erase(group);
  if (active_.contains(group)) return;
  active_.emplace(group, groups_.at(group).get());
  woken_.insert(group);
}

Uptime Schedule::on_turn(Now now) {
  for (; !alarms_.empty() && alarms_.begin()->first <= now.steady; alarms_.erase(alarms_.begin())) {
    notify(alarms_.begin()->second);
  }
  if (!alarm_of_.empty() && now.steady >= visit_at_) visit_next(now);
  wake_unwell(now);

  Uptime next = never;
  for (auto each = active_.begin(); each != active_.end();) {
    const auto [id, group] = *each;
    if (const auto quiet = quiet_until_.find(id);
        quiet != quiet_until_.end() && now.steady < quiet->second) {
      next = std::min(next, quiet->second);
      ++each;
      continue;
    }
    const Uptime due = group->on_turn(now);
    const bool was_woken = woken_.erase(id) != 0;
    if (group->may_rest()) {
      set_aside(id, *group, due, now);
      quiet_until_.erase(id);
      each = active_.erase(each);
      continue;
    }
    if (was_woken && alarm_of_.erase(id) != 0) {
      unwell_.erase(id);
      recovering_.erase(id);
    }
    quiet_until_[id] = due;
    next = std::min(next, due);
    ++each;
  }
  if (!alarms_.empty()) next = std::min(next, alarms_.begin()->first);
  return alarm_of_.empty() ? next : std::min(next, visit_at_);
}

void Schedule::set_aside(GroupId id, const HostedGroup& group, Uptime due, Now now) {
  alarms_.erase({std::exchange(alarm_of_[id], due), id});
  if (due != never) alarms_.emplace(due, id);
  unwell_.erase(id);
  recovering_.erase(id);
  if (group.is_well()) {
    tried_at_.erase(id);
    return;
  }
  unwell_.insert(id);
  if (!group.resting(now)) recovering_.insert(id);
}

void Schedule::visit_next(Now now) {
  visited_ = next_after(alarm_of_, visited_)->first;
  groups_.at(visited_)->greet_peers();
  notify(visited_);
  if (quick_visits_ > 0) --quick_visits_;
  visit_at_ =
      now.steady + (quick_visits_ > 0 ? timing::between_quick_visits : timing::between_visits);
}

void Schedule::wake_unwell(Now now) {
  for (std::size_t left = unwell_.size(); left > 0 && recovering_.size() < recovering_max; --left) {
    const GroupId id = *next_after(unwell_, tried_last_);
    const auto [tried, first] = tried_at_.try_emplace(id, now.steady);
    if (!first && now.steady < tried->second + timing::between_recoveries) return;
    tried->second = now.steady;
    tried_last_ = id;
    groups_.at(id)->wake(now);
    recovering_.insert(id);
    notify(id);
  }
}

}  // namespace freezeframe
