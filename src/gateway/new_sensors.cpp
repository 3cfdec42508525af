// Keeping room for the first records of sensors that the directory has yet to register.
#include "gateway/gateway_core.h"

namespace freezeframe::gateway {

void Core::begin_registration(Now now) {
  read_clock(now);
  context_.registrations.begin(context_.clock, now.steady);
}

void Core::end_registration(Uptime began_at, Now now) {
  context_.registrations.end(began_at, now.steady);
}

// Only a stream holds a frontier, so a script that has none in their class opens one.
Uptime Core::keep_room_for_new_sensors() {
  const Uptime now = context_.now.steady;
  const Uptime slow_at = context_.registrations.slow_at(now);
  if (now < slow_at || context_.dataset->archive) {
    if (const std::optional<GroupId> kept = std::exchange(group_for_new_sensors_, {}))
      writer_of(*kept).set(StreamReason::room, false);
    return now < slow_at ? slow_at : never;
  }
  if (group_for_new_sensors_) return never;
  const std::string& named = context_.setup.options.sensor_class;
  for (const GroupId id : context_.dataset->groups_in(named.empty() ? default_class : named)) {
    const Group* group = context_.catalog->find(id);
    if (group == nullptr || group->removed || group->state != Group::State::ready) continue;
    const auto own = writers_.find(id);
    if (!group_for_new_sensors_ || (own != writers_.end() && own->second.stream().is_open()))
      group_for_new_sensors_ = id;
  }
  if (group_for_new_sensors_) writer_of(*group_for_new_sensors_).set(StreamReason::room, true);
  return never;
}

}  // namespace freezeframe::gateway
