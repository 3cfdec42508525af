// Keeps on disk the records that wait on a route, as they do while the cluster cannot register
// their sensor, and the frames that wait for a configuration. The next run takes them up, and
// reports the span that a kill may have lost.
// docs/stored-formats.md has the format.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>

#include "devices/entry_file.h"
#include "devices/feed.h"
#include "devices/held_files.h"
#include "devices/run_marker.h"
#include "gateway/spool/safety.h"

namespace freezeframe::devices {

class WaitingFiles {
 public:
  // Puts on `feed` what runs that have ended left in `folders`. It writes in the last of them.
  WaitingFiles(const std::vector<std::filesystem::path>& folders, Feed& feed);

  // The folders within `spool` that have such a file which no gateway has taken up.
  static std::vector<std::filesystem::path> unused_folders(const std::filesystem::path& spool);

  // Earlier runs may have lost what they heard from this on. Any thread may ask.
  std::optional<Instant> lost_from();

  // From any thread. The gateway's spool has that span, and all that had left its route by then and
  // has no verdict.
  void on_spool_safe(Uptime through, bool clock_confirmed);

  // Writes and syncs the records of each route whose first has waited this long. Then says what is
  // safe, and removes the files once the spool answers for all their records.
  Result<> store(Duration waited);

  // Call it once nothing more is heard, and whatever `store` could not keep is counted.
  void close();

 private:
  // Holds once all that the gateway had been offered by then is safe.
  struct Moment {
    gateway::Statement statement;
    std::optional<std::uint64_t> spent_after;  // This many entries, all their records had left.
    HeldFiles::Counts released;
  };

  void take_up(const std::filesystem::path& path);
  Result<> store_due(Duration waited);
  void note_moment(bool stored, HeldFiles::Counts released);
  Result<> use_moments();
  Result<> state();

  std::filesystem::path folder_;
  Feed& feed_;
  gateway::Statement stated_;  // Less its files.
  std::mutex marker_mutex_;
  RunMarker marker_;
  HeldFiles held_;
  std::atomic<Uptime> clock_confirmed_at_ = never;
  std::atomic<Uptime> spool_safe_through_ = long_ago;
  gateway::Moments<Moment> moments_;
  std::vector<EntryFile> inherited_;
  EntryFile own_;
  std::map<RoutePtr, std::uint32_t> numbers_;  // Of the routes that `own_` describes.
  std::uint64_t entries_ = 0;
};

}  // namespace freezeframe::devices
