#include "frontend/triggers/bursts.h"

#include "directory/triggers.h"

namespace freezeframe::triggers {

void add_firing(const Event& event, const Trigger& trigger, Bursts& bursts) {
  if (event.begins && event.stamp > trigger.noted_through) add_to_bursts(event, trigger, bursts);
}

void add_to_bursts(const Event& event, const Trigger& trigger, Bursts& bursts) {
  if (bursts.empty() || event.stamp - bursts.back().last > trigger.before + trigger.after) {
    if (bursts.size() > 2 * directory::trigger_holds_max) return;  // The trigger is full by then.
    bursts.emplace_back();
  }
  auto& [firings, last] = bursts.back();
  last = event.stamp;
  if (firings.size() < directory::hold_firings_max)
    firings.push_back({event.sensor->id, event.channel->name, event.stamp, event.value});
}

}  // namespace freezeframe::triggers
