// Reads a gateway's spool for an import. Its records are stranded if their dataset has been dropped
// or their cluster has started again, or if no gateway has that slot any more.
#pragma once

#include <filesystem>

#include "import/import.h"

namespace freezeframe {

struct SpooledRow {
  Key key;
  Instant entry_began;
};

// A spool may have a record more than once, and a frame that gave way has another key the second
// time. A device may give one time, and so one key, to several frames: the first of those stands,
// so it is put last, where a picture shows it.
formats::Recording in_order_without_repeats(const formats::Recording& all,
                                            const std::vector<SpooledRow>& heard);

// A folder, or a file of records.
bool is_spool(const std::filesystem::path& path);

// `path` is a whole spool, one slot's folder in it, or one file. Sensors are named as they are in
// `dataset` if it has their devices, and otherwise as they were. Files that a running gateway is
// sending are left out, and nothing is changed.
Result<std::vector<ImportSource>> sources_in_spool(const std::filesystem::path& path,
                                                   const std::string& cluster_file,
                                                   const std::string& dataset);

}  // namespace freezeframe
