// Finds where a silence's gap begins: after every record that the sensor has in it. And where it
// ends, if a script took the sensor on: at its first record.
#pragma once

#include "client/dataset_reads.h"

namespace freezeframe::reads {

// `silences` are those that meet (from, to]. One that goes on past `to` may have records there, so
// this waits for those to be stable. A gap is then the same whatever span is asked for.
Result<> start_after_records(DatasetReads& reads, const Dataset& dataset, Instant from, Instant to,
                             ReadOptions options, Uptime deadline, std::vector<Silence>& silences);

// `silences` are those `until_record` that meet (from, to]. Each is cut at its sensor's first
// record.
Result<> end_at_records(DatasetReads& reads, Instant from, Instant to, ReadOptions options,
                        Uptime deadline, std::vector<Silence>& silences);

// A sensor that is retired at `to` has no gap after its last record up to then.
Result<> drop_last_of_retired(DatasetReads& reads, const Dataset& dataset, Instant to,
                              ReadOptions options, std::vector<Silence>& silences);

}  // namespace freezeframe::reads
