#include "gateway/live/notes.h"

#include "base/codec.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {

// What the note of a move says, as the group that the sensor came to has it.
struct Arrived {
  Life life{};  // A restore may undo the move, and numbers the groups afresh.
  Instant after;
  SensorTail tail;
  std::vector<Stay> stays;
};

// The `clock` of a SensorNote.
struct Inheritance {
  std::optional<ClockTracker::Memory> correction;
  std::optional<SensorTail> tail;      // With a move: the next writer may not visit every group.
  std::vector<GroupId> former_groups;  // Those of `stays`, as the last release reads them.
  std::vector<Stay> stays;
  std::optional<Arrived> arrived;
};

namespace {

Inheritance inheritance_in(const std::optional<Bytes>& clock) {
  return clock ? deserialize<Inheritance>(*clock).value_or(Inheritance{}) : Inheritance{};
}

void inherit_correction(Sensors& sensors, std::uint32_t index, const Inheritance& left) {
  if (!left.correction) return;
  sensors.note_former_line(index, left.correction->line);
  sensors.clock(index).inherit(*left.correction);
  sensors.hot(index).trusted = false;
}

}  // namespace

SensorNote note_of(const Context& context, Sensors& sensors, std::uint32_t index,
                   std::optional<SensorNote::Move> move) {
  const SensorId id = sensors[index].id;
  Inheritance left;
  if (sensors.clock(index).corrects()) left.correction = sensors.clock(index).memory();
  if (move) {
    left.tail = sensors.stamper(index).tail(id);
    left.stays = sensors[index].stays;
    for (const Stay& stay : left.stays) left.former_groups.push_back(stay.group);
  } else if (const SensorState& sensor = sensors[index]; has_arrival_to_note(context, sensor)) {
    left.arrived = {context.dataset->life, sensor.arrived_after, *sensor.carried, sensor.stays};
  }
  return {id, move, serialize(left)};
}

bool has_arrival_to_note(const Context& context, const SensorState& sensor) {
  return sensor.carried && !context.dataset->archive;
}

std::optional<SensorTail> last_move_in(const Context& context, GroupId group,
                                       const SensorTail& tail) {
  const Inheritance noted = inheritance_in(tail.clock);
  const std::optional<Arrived>& arrived = noted.arrived;
  if (arrived && arrived->life == context.dataset->life &&
      (!tail.move || tail.move->after < arrived->after)) {
    const Inheritance left{
        .correction = noted.correction, .tail = arrived->tail, .stays = arrived->stays};
    return SensorTail{.sensor = tail.sensor,
                      .move = SensorNote::Move{group, arrived->after},
                      .clock = serialize(left),
                      .last_of_session_0 = 0};
  }
  return tail.move && noted.tail && !noted.stays.empty() ? std::optional(tail) : std::nullopt;
}

bool inherit_recent(Sensors& sensors, const Tails& tails) {
  Records page;
  for (const SharedBytes& bytes : tails.recent) {
    if (!decode_records(bytes.span(), page)) return false;
    for (std::size_t row = 0; row < page.size(); ++row) {
      const std::optional<std::uint32_t> index = sensors.find(page.sensor[row]);
      if (!index || sensors[*index].claim != SensorState::Claim::loading) continue;
      const Record record = page[row];
      sensors.stamper(*index).inherit(record.key, record.stamp);
      if ((record.flags & (flag::lifted | flag::untimed)) == flag::lifted)
        sensors.stamper(*index).note_lift(instant_of(record.time), record.stamp);
    }
  }
  return true;
}

void inherit(Sensors& sensors, std::uint32_t index, const SensorTail* tail) {
  if (sensors[index].carried) sensors.inherit(index, *sensors[index].carried);
  if (tail == nullptr) return;
  sensors.inherit(index, *tail);
  inherit_correction(sensors, index, inheritance_in(tail->clock));
}

void inherit_move(Sensors& sensors, std::uint32_t index, const SensorTail& tail) {
  const Inheritance left = inheritance_in(tail.clock);
  sensors.stamper(index) = {};
  for (const auto& each : {sensors[index].carried, left.tail, std::optional(tail)}) {
    if (each) sensors.inherit(index, *each);
  }
  std::vector<Stay>& stays = sensors[index].stays;
  for (Stay& stay : stays) stay.last.reset();  // It may have been back since.
  for (const GroupId group : left.former_groups) stay_in(stays, group);
  if (!left.stays.empty()) stays = left.stays;
  inherit_correction(sensors, index, left);
}

Instant last_stamp_before(const SensorNote::Move& move, const std::optional<Bytes>& clock) {
  const std::optional<SensorTail> tail = inheritance_in(clock).tail;
  return tail && tail->latest ? std::max(move.last, tail->latest->stamp.instant) : move.last;
}

std::optional<MovedSensor> arrival_in(GroupId group, const SensorTail& tail) {
  const std::optional<Arrived> arrived = inheritance_in(tail.clock).arrived;
  if (!arrived) return std::nullopt;
  const auto& latest = arrived->tail.latest;
  return MovedSensor{tail.sensor, group, arrived->after,
                     latest ? latest->stamp.instant : beginning_of_time};
}

void renumber_groups(std::optional<Bytes>& clock, const std::function<GroupId(GroupId)>& renumber) {
  if (!clock) return;
  Result<Inheritance> left = deserialize<Inheritance>(*clock);
  if (!left || (left->stays.empty() && left->former_groups.empty())) return;
  for (GroupId& group : left->former_groups) group = renumber(group);
  for (Stay& stay : left->stays) stay.group = renumber(stay.group);
  clock = serialize(*left);
}

void cut_back(std::optional<Bytes>& clock, Instant at, const Counts& saved) {
  if (!clock) return;
  Result<Inheritance> left = deserialize<Inheritance>(*clock);
  if (!left || !left->tail || !left->tail->latest || left->tail->latest->stamp.instant <= at)
    return;
  SensorTail& tail = *left->tail;
  tail.counts = saved;
  tail.latest.reset();
  if (!saved.kept.empty()) {
    const Count last = std::ranges::max(saved.kept, {}, &Count::last);
    tail.latest = {{tail.sensor, last.greatest.session, last.greatest.seq}, last.last};
  }
  clock = serialize(*left);
}

}  // namespace freezeframe::gateway
