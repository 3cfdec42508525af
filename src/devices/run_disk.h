// The folders in which the runs of a gateway keep what they have yet to offer, as one disk. Runs
// may overlap, so each locks its own files. A file's name begins with the time at which it was
// made.
#pragma once

#include <filesystem>

#include "base/host.h"

namespace freezeframe::devices {

class RunDisk : public Disk {
 public:
  // True if the file's run has ended, and no other has taken it. Then it is this run's.
  virtual bool take(const std::string& name) = 0;
};

// New files go in the last folder.
std::unique_ptr<RunDisk> open_run_disk(const std::vector<std::filesystem::path>& folders);

// How the name of a new file begins, up to and including its dot.
std::string new_stem();
Instant made_at(const std::string& name);

bool is_in_use(const std::filesystem::path& file);

}  // namespace freezeframe::devices
