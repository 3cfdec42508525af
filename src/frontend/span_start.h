// A span leaves out its start, so that spans can follow each other. These deal with a record that
// is stamped exactly there, as when the span is a dataset's first and last instants.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// The start to export from. It is a nanosecond earlier if a selected sensor of an archive has its
// first record at `from`. In a live dataset, that instant could expire before a held span did.
Result<Instant> start_to_export(Reader& reader, Instant from, Instant to, ReadOptions options);

// The sensors with a record at `from`, if one of those begins a sensor's history, or may begin a
// file's. It never fails: the answer matters more.
std::vector<SensorId> find_sensors_cut_at_start(Reader& reader, Instant from, ReadOptions options);

// A sentence for people about those, if there are any.
std::string find_start_notice(Reader& reader, Instant from, const ReadOptions& options);

// The same, for the sensors that were found to be cut.
std::string start_notice(Reader& reader, Instant from, std::vector<SensorId> cut,
                         const ReadOptions& options);

}  // namespace freezeframe
