// Keeps on disk the records that wait on a route, as they do while the cluster cannot register
// their sensor, and the frames that wait for a configuration or a rate. The next run takes them up,
// and reports the span that a kill may have lost.
// docs/stored-formats.md has the format.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>

#include "devices/entry_file.h"
#include "devices/feed.h"
#include "devices/held_entries.h"
#include "devices/held_files.h"
#include "devices/loss_log.h"
#include "devices/run_marker.h"
#include "devices/run_trace.h"
#include "gateway/spool/safety.h"

namespace freezeframe::devices {

class WaitingFiles {
 public:
  // Puts on `feed` what runs that have ended left in `folders`. It writes in the last of them.
  WaitingFiles(const std::vector<std::filesystem::path>& folders, Feed& feed,
               RunTrace* trace = nullptr)
      : WaitingFiles(open_run_disk(folders), folders, feed, trace) {}

  // The same on any disk. Only the devices' last configurations are then in `folders`.
  WaitingFiles(std::shared_ptr<RunDisk> disk, const std::vector<std::filesystem::path>& folders,
               Feed& feed, RunTrace* trace);

  // The folders within `spool` that have such a file which no gateway has taken up.
  static std::vector<std::filesystem::path> unused_folders(const std::filesystem::path& spool);

  // Earlier runs may have lost what they heard from this on. Any thread may ask.
  std::optional<Instant> lost_from();

  // For `Hooks::newly_lost_from`.
  Instant take_newly_lost();

  // From any thread. The gateway's spool has that span, and all that had left its route by then and
  // has no verdict.
  void on_spool_safe(Uptime through, bool clock_confirmed);

  // Writes and syncs the records of each route whose first has waited this long. Then says what is
  // safe, and removes the files once the spool answers for all their records.
  Result<> store(Duration waited);

  // Of runs that have ended since the start. They await a configuration.
  std::size_t count_left_frames() const;

  // Call it once nothing more is heard, and whatever `store` could not keep is counted.
  void close();

 private:
  // Holds once all that the gateway had been offered by then is safe.
  struct Moment {
    gateway::Statement statement;
    std::optional<std::uint64_t> spent_after;  // This many entries, all their records had left.
    HeldFiles::Counts released;
  };

  void take_up_files();
  void inherit(std::vector<EntryFile> files);
  std::vector<EntryFile> take_up_held(HeldRemains& read);
  void read_left_frames();
  void take_up_ended_runs();
  Result<> store_samples(Duration waited);
  Result<> store_due(Duration waited);
  void note_moment(bool stored, HeldFiles::Counts released);
  Result<> use_moments();
  Result<> state();

  std::shared_ptr<RunDisk> disk_;
  Feed& feed_;
  RunTrace* trace_;
  gateway::Statement stated_;  // Less its files.
  std::mutex marker_mutex_;
  RunMarker marker_;
  // The gateway was given the marker's span by then. While it has yet to be, `never`.
  Uptime span_given_at_ = long_ago;
  LossLog losses_;
  HeldFiles held_;
  Uptime look_at_ = long_ago;
  std::atomic<Uptime> clock_confirmed_at_ = never;
  std::atomic<Uptime> spool_safe_through_ = long_ago;
  gateway::Moments<Moment> moments_;
  std::vector<EntryFile> inherited_;
  // By device, the frames in those that await a configuration. Their run outlived this one's start.
  std::multimap<std::string, HeldRemains::OfDevice> left_frames_;
  EntryFile own_;
  EntryFile samples_;
  bool needs_samples_ = false;  // Some on disk still waited, before the routes were last stored.
  std::map<RoutePtr, std::uint32_t> numbers_;  // Of the routes that `own_` describes.
  std::uint64_t entries_ = 0;
};

}  // namespace freezeframe::devices
