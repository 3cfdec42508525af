// What a reader asks about the late log before, or beside, a read of records.
#pragma once

#include "reader/gatherer.h"

namespace freezeframe::reads {

// A revision that has every entry which the sensors' groups hold for instants up to `to`. It is
// never before `to`, so retention keeps it for as long as it keeps that instant.
void find_revision(Gatherer& gatherer, Instant to, Selection sensors, const ReadTerms& terms,
                   std::function<void(Result<Instant>)> done);

// The query that finds it, and what a list of the late log must then wait for in each group.
LateQuery revision_query(Instant to, Selection sensors);
std::vector<LateQuery::Logged> logged_in(const Parts& parts);

// From the answers to a LateQuery that wants sensors. By id.
std::vector<SensorId> late_sensors_in(const Parts& parts);

// Of those for a picture, the ones that have moved, each with its latest late record. A group has
// compared that only with its own saved ones.
std::map<SensorId, RangePosition> late_of_moved_sensors(const Parts& parts);

}  // namespace freezeframe::reads
