// Keeps a config's list of the times when sensors had no gateway.
#pragma once

#include "wire/epoch.h"
#include "wire/group_messages.h"
#include "wire/query.h"

namespace freezeframe::protocol {

// Before the stream is closed.
void begin_absence(Config& config, const Stream& stream);

// The same for some of its sensors, in any order.
void begin_absence(Config& config, const Stream& stream, std::vector<SensorId> among);

// Once a script's stream has claimed more sensors. It may save nothing, and only a reader can tell.
// So their absences go on `until_record`, from past their last writers' records and their arrivals.
void note_found_absent(Config& config, Stream& stream, Instant past_arrivals = beginning_of_time);

// The same for a named gateway's stream. Its writer heard nothing before it `started`, which is
// past its floor if the frontier stood still meanwhile.
void end_absences(Config& config, const Stream& stream, Instant started = beginning_of_time);

// Before a later run of its gateway, which `started` then, takes an open stream's place.
void note_restart(Config& config, const Stream& stream, Instant started);

// A named gateway heard nothing before this. `clock` is the latest of the replicas' clocks, so that
// neither a fast gateway nor a slow replica can mislead.
Instant start_of_listening(const Open& open, Instant clock);

// For a config whose `absences` were filled in by other means.
void pack_absences(Config& config);

// Calls `each` with the sensors and the span of every one of that kind that is remembered.
template <class Each>
void for_each_absence(const Config& config, Each each, bool until_record = false) {
  for (const FormerAbsences& former : config.former_absences) {
    if (former.until_record != until_record) continue;
    for (const Hold& span : former.spans) each(former.sensors, span);
  }
  for (const Absence& absence : config.absences) {
    if (absence.until_record == until_record) each(absence.sensors, Hold{absence.from, absence.to});
  }
}

// Those that the query, which has a selection and steps, needs.
std::vector<Stretch> absences_for(const Config& config, const RangeQuery& query,
                                  bool until_record = false);

// Whether an earlier release may have forgotten one, in a group of at most so many sensors.
bool may_have_forgotten_absence(const Config& config, std::size_t sensors);

}  // namespace freezeframe::protocol
