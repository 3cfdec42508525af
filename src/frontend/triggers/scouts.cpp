#include "frontend/triggers/scouts.h"

#include <algorithm>

#include "base/fail.h"
#include "client/event_walk.h"
#include "frontend/triggers/timing.h"
#include "frontend/triggers/watcher.h"
#include "runtime/clock.h"

namespace freezeframe::triggers {

Scouts::Scouts(Connection& connection) : connection_(connection) {}
Scouts::~Scouts() = default;

void Scouts::take_turn(const Dataset& dataset, const Trigger& trigger, Instant position,
                       const std::stop_token& stop) {
  if (std::exchange(position_, position) != position) {
    scouts_.clear();
    due_ = steady_now() + timing::scout_after;
  }
  if (steady_now() < due_) return;
  // Even a trigger of one class may need another, for a sensor that has moved between the two.
  const auto all = dataset.all_classes();
  if (all.size() < 2) return;
  std::vector<std::string> classes = trigger.classes;
  if (classes.empty())
    std::ranges::transform(all, std::back_inserter(classes), &LatenessClass::name);
  for (const std::string& name : classes) {
    if (stop.stop_requested()) return;
    Trigger of_class = trigger;
    of_class.classes = {name};
    Scout& scout = scouts_[name];
    if (!scout.walk)
      scout.walk = walk_for(of_class, *connection_.reader, position, timing::patience);
    scout.walk->keep_to_own_groups();
    // After any error it tries again. The watcher shows the one that holds it up.
    std::ignore = go_on(scout, of_class, stop);
  }
  due_ = steady_now() + timing::tell_every;
}

void Scouts::check_named(const Trigger& trigger, Instant position, const std::stop_token& stop) {
  if (steady_now() < named_due_) return;
  if (!of_named_.walk || of_named_.walk->position() < position) {
    of_named_ = {walk_for(trigger, *connection_.reader, position, timing::patience)};
    of_named_.walk->await_no_new_kin();
  }
  if (of_named_.walk->stable().value_or(position) > position + timing::scout_lead_min)
    std::ignore = go_on(of_named_, trigger, stop);
  named_due_ = steady_now() + timing::tell_every;
}

Result<> Scouts::go_on(Scout& scout, const Trigger& trigger, const std::stop_token& stop) {
  TRY(tell(scout, trigger));
  const Instant stable = TRY(scout.walk->stable());
  const auto take = [&](std::span<const Event> events) -> Result<> {
    std::vector<const Event*> sure;  // After a failure, all are given again.
    for (const Event& event : events) {
      if (event.begins && !stop.stop_requested() && TRY(scout.walk->holds_in_all_classes(event)))
        sure.push_back(&event);
    }
    for (const Event* event : sure) add_firing(*event, trigger, scout.bursts);
    return {};
  };
  const Uptime deadline = steady_now() + timing::scout_turn_max;
  while (scout.walk->position() < stable && steady_now() < deadline && !stop.stop_requested()) {
    const Instant from = scout.walk->position();
    const Instant to = std::min(stable, from + timing::stretch_min);
    if (const Result<> read = scout.walk->read_to(to, take); reads::is_gone(read)) {
      scout = {walk_for(trigger, *connection_.reader, to, timing::patience)};
      &scout == &of_named_ ? scout.walk->await_no_new_kin() : scout.walk->keep_to_own_groups();
    } else {
      TRY(read);
    }
    TRY(tell(scout, trigger));
  }
  return {};
}

Result<> Scouts::tell(Scout& scout, const Trigger& trigger) {
  for (Bursts& bursts = scout.bursts;
       !bursts.empty() && bursts.front().last <= scout.walk->position();
       bursts.erase(bursts.begin())) {
    TRY(connection_.admin->change(NoteFirings{.dataset = connection_.dataset,
                                              .life = connection_.life,
                                              .burst = bursts.front(),
                                              .ahead_of = trigger.id,
                                              .looks_back = scout.walk->looks_back()}));
  }
  return {};
}

}  // namespace freezeframe::triggers
