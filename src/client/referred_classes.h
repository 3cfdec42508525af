// A read of some classes does not see what a sensor recorded in others. So `of` would silently go
// without those records, or by an older one.
#pragma once

#include "client/dataset_reads.h"
#include "client/derive/derivation.h"

namespace freezeframe::reads {

tl::unexpected<Error> needs_class(const Dataset& dataset, SensorId sensor, GroupId group);

// Fails so if the catalogue has one of the sensors in another class at that instant.
Result<> check_references(const Dataset& dataset, const derive::Derivation& derivation, Instant at,
                          const ReadOptions& options);

// Fails so if such a record bears on (start, to]. It asks the other classes only if the read's own
// cannot show that each sensor was theirs throughout.
void check_referred_classes(DatasetReads& reads, const derive::DerivationPtr& derivation,
                            Instant start, Instant to, const ReadOptions& options,
                            Reader::Done<void> done);

}  // namespace freezeframe::reads
