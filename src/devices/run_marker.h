// The spool's marker, for the frames that wait for a configuration, a sensor or the cluster. It is
// there before the first frame is read. It takes on the files and the lost spans of ended runs.
#pragma once

#include <optional>
#include <vector>

#include "devices/entry_file.h"

namespace freezeframe::devices {

class RunMarker {
 public:
  RunMarker(RunDisk& disk, Now now) : disk_(disk), opened_(now) { take_up_markers(); }

  // Of the runs that have ended since the last call. Call it before their files are taken up.
  void take_up_markers();

  // Reads each of their files of this kind, oldest first, and calls `on_end` after each.
  std::vector<EntryFile> take_up_files(std::string_view kind, Now now, const EntryFile::Take& take,
                                       const std::function<void()>& on_end);

  // Those runs may have lost what they heard from this on. Its statements keep that span.
  std::optional<Instant> lost_from(Now now) const;
  void add_to_lost_span(Instant from) { lost_from_ = std::min(lost_from_, from); }

  // Their span is now in the gateway's marker, or has been told.
  void on_span_handed_over() { lost_from_ = end_of_time; }

  // It must list every file that has been taken up.
  Result<> state(gateway::Statement statement, Now now);

  // For a clean end.
  void close();

 private:
  void take_up_marker(const std::string& stem);

  RunDisk& disk_;
  const gateway::MarkerFiles own_{disk_, new_stem()};
  std::vector<gateway::MarkerFiles> inherited_;
  Now opened_;
  Instant lost_from_ = end_of_time;
  std::optional<Instant> began_;              // As in the marker, once that is synced.
  std::optional<gateway::Statement> stated_;  // Nothing if the last write failed.
};

}  // namespace freezeframe::devices
