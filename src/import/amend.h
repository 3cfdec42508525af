// Adds recordings to the late log of a live dataset. No final answer changes.
#pragma once

#include "import/import.h"

namespace freezeframe {

// Blocks. Every input is read and checked before the cluster is changed. A row is left out if the
// dataset has a record of its sensor at its time, saved or late, so after any failure the same call
// again completes the job. Fails with `unsafe` if the dataset is an archive.
Result<ImportReport> amend_dataset(const std::string& cluster_file,
                                   const std::vector<ImportSource>& sources,
                                   const ImportOptions& options);

}  // namespace freezeframe
