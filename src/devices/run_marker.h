// States up to when all that the gateway has heard is safe, and in which files, as the spool's
// marker does for what has been offered. It is there before the first frame is read, and also
// covers the frames that wait for a configuration, a sensor or the cluster.
// docs/stored-formats.md has the format.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "devices/run_file.h"
#include "gateway/spool/marker.h"

namespace freezeframe::devices {

class RunMarker {
 public:
  // Reads what ended runs left in `folders`. Its own goes in the last of them.
  RunMarker(const std::vector<std::filesystem::path>& folders, Now now);

  // The same, for runs that have ended since.
  void take_up_ended(const std::vector<std::filesystem::path>& folders);

  // Those runs may have lost what they heard from this on. Its statements keep that span.
  std::optional<Instant> lost_from(Now now) const;
  void add_to_lost_span(Instant from);

  // Their span is now in the spool's marker, or has been told.
  void on_span_handed_over() { lost_from_ = end_of_time; }

  // The first must list every file that has been taken up.
  Result<> state(gateway::Statement statement, Now now);

  // For a clean end.
  void close();

 private:
  void take_up(const std::filesystem::path& path,
               const std::vector<std::filesystem::path>& folders);

  std::filesystem::path folder_;
  std::set<std::filesystem::path> seen_;  // One that cannot be opened is not removed.
  Now opened_;
  Instant began_;
  Instant lost_from_ = end_of_time;
  std::vector<RunFile> inherited_;
  RunFile own_;
  bool synced_ = false;
  bool written_ = false;  // Its last statement.
  bool lists_files_ = false;
};

}  // namespace freezeframe::devices
