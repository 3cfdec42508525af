// What a run leaves in /dev/shm, so that the next one can report its loss even if its spool shows
// nothing: because it has been removed, or because it could never be written.
#pragma once

#include <filesystem>

#include "freezeframe/records.h"

namespace freezeframe::devices {

class RunTrace {
 public:
  // `folder` is where the run keeps its marker. The trace lasts as long as the cluster file.
  RunTrace(const std::filesystem::path& cluster_file, const std::filesystem::path& folder);

  // Whether an earlier run ended with frames that had no verdict, or was killed.
  bool expects_a_spool() const { return expects_a_spool_; }

  // An earlier run may have lost what it heard from this on, and no marker says so. If not,
  // `end_of_time`.
  Instant unmarked_from() const { return unmarked_from_; }

  // This run's marker is on disk, and has that span.
  void on_marked();

  // For a clean end, at which any such span has been reported.
  void close(bool keeps_frames);

 private:
  std::filesystem::path running_;  // These are empty if /dev/shm cannot be used.
  std::filesystem::path unmarked_;
  bool expects_a_spool_ = false;
  Instant unmarked_from_ = end_of_time;
};

}  // namespace freezeframe::devices
