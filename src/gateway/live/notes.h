// What passes from one writer of a sensor to the next, by way of the group: its last keys and
// stamps, its clock's correction, and where it has moved.
#pragma once

#include "gateway/door/sensors.h"
#include "wire/query.h"

namespace freezeframe::gateway {

// The note to leave in the stream.
SensorNote note_of(const Context& context, Sensors& sensors, std::uint32_t index,
                   std::optional<SensorNote::Move> move);

// A sensor that has moved has its arrival in each of its notes. See `ShortCut`.
bool has_arrival_to_note(const Context& context, const SensorState& sensor);

// The latest move, into this group or out of it, of which its tail has all that a writer needs. It
// is given as the tail of the group that the sensor left.
std::optional<SensorTail> last_move_in(const Context& context, GroupId group,
                                       const SensorTail& tail);

// Starts the stampers of the sensors that are loading afresh, with the saved records that a new one
// may have to fit between: those above `after`, here or in the group that a sensor came from. False
// if the records are malformed.
bool inherit_recent(Sensors& sensors, std::span<const std::uint32_t> indexes, const Tails& tails,
                    Instant after);

// Then takes over from the sensor's earlier writers. `tail` is null if this group has had none.
void inherit(Sensors& sensors, std::uint32_t index, const SensorTail* tail);

// The same from a tail that says that the sensor has moved on.
void inherit_move(Sensors& sensors, std::uint32_t index, const SensorTail& tail);

// The greatest stamp that the sensor had when it made the note's move.
Instant last_stamp_before(const SensorNote::Move& move, const std::optional<Bytes>& clock);

// The move by which a sensor came to the group that has this note of it.
std::optional<MovedSensor> arrival_in(GroupId group, const SensorTail& tail);

// For a restore, which gives groups new ids. `clock` is that of a SensorNote.
void renumber_groups(std::optional<Bytes>& clock, const std::function<GroupId(GroupId)>& renumber);

// For a restore, which leaves out the records past `at`. If the note tells of any, it tells of
// `saved` instead: what the sensor has left in all its groups.
void cut_back(std::optional<Bytes>& clock, Instant at, const Counts& saved);

}  // namespace freezeframe::gateway
