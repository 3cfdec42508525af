#include "gateway/legacy.h"

#include "base/codec.h"

namespace freezeframe::gateway {

// The `clock` of a SensorNote.
struct Legacy {
  std::optional<ClockTracker::Memory> correction;
  std::optional<SensorTail> tail;      // With a move: the next writer may not visit every group.
  std::vector<GroupId> former_groups;  // Likewise.
};

namespace {

Legacy legacy_in(const SensorTail& tail) {
  return tail.clock ? deserialize<Legacy>(*tail.clock).value_or(Legacy{}) : Legacy{};
}

void inherit_correction(Sensors& sensors, std::uint32_t index, const Legacy& legacy) {
  if (!legacy.correction) return;
  ClockTracker& clock = sensors.clock(index);
  clock.inherit(*legacy.correction);
  sensors.lane(index).trusted = false;
  for (Held& held : sensors[index].queue) correct(clock, held.time, held.flags, held.base);
}

}  // namespace

SensorNote note_of(Sensors& sensors, std::uint32_t index, std::optional<SensorNote::Move> move) {
  const SensorId id = sensors[index].id;
  Legacy legacy;
  if (sensors.clock(index).corrects()) legacy.correction = sensors.clock(index).memory();
  if (move) {
    legacy.tail = sensors.stamper(index).tail(id);
    legacy.former_groups = sensors[index].former_groups;
  }
  return {id, move, serialize(legacy)};
}

void inherit(Sensors& sensors, std::uint32_t index, const SensorTail* tail) {
  if (sensors[index].carried) sensors.stamper(index).inherit(*sensors[index].carried);
  if (tail == nullptr) return;
  sensors.stamper(index).inherit(*tail);
  inherit_correction(sensors, index, legacy_in(*tail));
}

void inherit_move(Sensors& sensors, std::uint32_t index, const SensorTail& tail) {
  const Legacy legacy = legacy_in(tail);
  Stamper& stamper = sensors.stamper(index) = {};
  for (const auto& each : {sensors[index].carried, legacy.tail, std::optional(tail)}) {
    if (each) stamper.inherit(*each);
  }
  include(sensors[index].former_groups, legacy.former_groups);
  inherit_correction(sensors, index, legacy);
}

void correct(const ClockTracker& clock, SensorTime time, std::uint32_t& flags, Instant& base) {
  if (!clock.corrects() || (flags & (flag::corrected | flag::untimed | flag::leap_second)) != 0) {
    return;
  }
  if (clock.timing().clock != ClockKind::tracked && (flags & flag::unlocked) == 0) return;
  base = std::clamp(clock.base_of(time), beginning_of_time, end_of_time);
  flags |= flag::corrected;
}

}  // namespace freezeframe::gateway
