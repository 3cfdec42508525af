// An excerpt as COMTRADE: a record for each sensor, and a report of all that they lack.
#pragma once

#include "export/excerpt.h"
#include "export/output.h"

namespace freezeframe {

struct ExportedSensor {
  const Excerpt::Part* part = nullptr;
  std::string file;                // The .cfg. Empty if it has no record, or none with numbers.
  std::vector<std::string> notes;  // Its gaps, and whatever the format could not hold.
  bool is_named_in_header = false;
};

// One for each part. `prefix` starts each file's name, and `line_frequency` serves for sensors that
// give none. A record that has notes gets them in a .hdr, so that they travel with it. So does the
// sensor's name, if the .cfg has another.
Result<std::vector<ExportedSensor>> write_comtrade(const Excerpt& excerpt, double line_frequency,
                                                   const std::string& prefix, Output& output,
                                                   bool names_sensors = true);

// The same into a folder, which is left as it was if that fails. It overwrites nothing.
Result<std::vector<ExportedSensor>> export_comtrade(const Excerpt& excerpt, double line_frequency,
                                                    const std::filesystem::path& folder);

}  // namespace freezeframe
