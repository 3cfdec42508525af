#include "gateway/live/notes.h"

#include <map>

#include "base/codec.h"
#include "wire/records_encoding.h"

namespace freezeframe::gateway {

// What the note of a move says, as the group that the sensor came to has it.
struct Arrived {
  Life life{};  // A restore may undo the move, and numbers the groups afresh.
  Instant after;
  SensorTail tail;
  std::vector<Stay> stays;
  Unsealed unsealed;
};

// The `clock` of a SensorNote.
struct Inheritance {
  std::optional<ClockTracker::Memory> correction;
  std::optional<SensorTail> tail;      // With a move: the next writer may not visit every group.
  std::vector<GroupId> former_groups;  // Those of `stays`, as the last release reads them.
  std::vector<Stay> stays;
  std::optional<Arrived> arrived;
  Unsealed unsealed;  // With a move.
};

namespace {

// Notes are kept, and one message must hold those of 16,384 sensors. So a writer's sensors share
// this many gaps, of 64 bytes, and as many lifts, of 28. Each has at least the second number.
constexpr std::size_t unsealed_shared = 4096;
constexpr std::size_t unsealed_each = 8;

// The latest, since those decide which value the sensor is left with.
Unsealed share_of(Unsealed unsealed, const Sensors& sensors) {
  const auto share = static_cast<std::ptrdiff_t>(
      std::max<std::size_t>(unsealed_each, unsealed_shared / sensors.size()));
  const auto trim = [&](auto& list) {
    list.erase(list.begin(), list.end() - std::min(share, std::ssize(list)));
  };
  trim(unsealed.gaps);
  trim(unsealed.lifts);
  return unsealed;
}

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
    const Legacy legacy = sensors.stamper(index).legacy(id, move->after);
    left.tail = legacy.tail;
    left.unsealed = share_of(legacy.unsealed, sensors);
    left.stays = sensors[index].stays;
    for (const Stay& stay : left.stays) left.former_groups.push_back(stay.group);
  } else if (const SensorState& sensor = sensors[index]; has_arrival_to_note(context, sensor)) {
    left.arrived = {context.dataset->life, sensor.arrived_after, *sensor.carried, sensor.stays};
    const std::optional<SensorTail::Saved>& latest = sensor.legacy->tail.latest;
    if (latest && latest->stamp.instant > sensor.stayed_until)
      left.arrived->unsealed = share_of(sensor.legacy->unsealed, sensors);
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
    const Inheritance left{.correction = noted.correction,
                           .tail = arrived->tail,
                           .stays = arrived->stays,
                           .unsealed = arrived->unsealed};
    return SensorTail{.sensor = tail.sensor,
                      .move = SensorNote::Move{group, arrived->after},
                      .clock = serialize(left),
                      .last_of_session_0 = 0};
  }
  return tail.move && noted.tail && !noted.stays.empty() ? std::optional(tail) : std::nullopt;
}

bool inherit_recent(Sensors& sensors, std::span<const std::uint32_t> indexes, const Tails& tails,
                    Instant after) {
  std::map<SensorId, std::vector<SensorTail::Saved>> recent;
  Records page;
  for (const SharedBytes& bytes : tails.recent) {
    if (!decode_records(bytes.span(), page)) return false;
    for (std::size_t row = 0; row < page.size(); ++row) {
      const Record record = page[row];
      recent[record.key.sensor].push_back({record.key, record.stamp, record.time, record.flags});
    }
  }
  for (const std::uint32_t index : indexes) {
    const SensorState& sensor = sensors[index];
    if (sensor.claim != SensorState::Claim::loading) continue;
    Stamper& stamper = sensors.stamper(index);
    stamper = {};
    if (sensor.legacy) {
      sensors.inherit(index, sensor.legacy->tail);
      stamper.inherit(sensor.legacy->unsealed);
    }
    const auto tail = std::ranges::lower_bound(tails.tails, sensor.id, {}, &SensorTail::sensor);
    if (tail != tails.tails.end() && tail->sensor == sensor.id && tail->latest)
      stamper.inherit(recent[sensor.id], after, *tail->latest);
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
  // The other two tails may tell of a later stay, if the sensor has come back to a group.
  if (left.tail)
    sensors[index].legacy =
        std::make_shared<Legacy>(Legacy{tail.move->after, *left.tail, left.unsealed});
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
  left->unsealed = {};
  if (!saved.kept.empty()) {
    const Count last = std::ranges::max(saved.kept, {}, &Count::last);
    tail.latest = {{tail.sensor, last.greatest.session, last.greatest.seq}, last.last};
  }
  clock = serialize(*left);
}

}  // namespace freezeframe::gateway
