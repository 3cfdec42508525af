// A replica's Replay, and a recent copy of it that has only delivered entries. A writer's own may
// be ahead of those. Clients' snapshots and the file are made from the copy, and a writer that is
// deposed goes back to it.
#pragma once

#include "directory/snapshot_file.h"

namespace freezeframe::directory {

class SettledReplay {
 public:
  // A snapshot is saved once the entries since weigh `save_after`, and half as much as it would.
  SettledReplay(EntryLog& log, storage::Folder folder, Workers& workers, std::size_t piece_bytes,
                std::uint64_t save_after)
      : log_(log),
        file_(std::move(folder), workers, piece_bytes),
        jobs_(workers),
        save_after_(save_after) {}

  // Until this is true, the log must not follow. The file is judged by the replica's config.
  bool start(bool has_config);

  Replay& latest() { return latest_; }
  const Replay& latest() const { return latest_; }
  const ReplayPtr& settled() const { return settled_; }

  void drop_unsettled();
  void drop_all();

  // Returns when to call again at the latest.
  Uptime on_turn(bool is_awaited, bool has_room, Uptime now);

 private:
  void settle(ReplayPtr replay);
  void settle_if_delivered();

  EntryLog& log_;
  SnapshotFile file_;
  storage::Jobs jobs_;
  const std::uint64_t save_after_;
  Replay latest_;
  ReplayPtr settled_ = std::make_shared<Replay>();
  ReplayPtr next_;  // It waits for its last entries to be delivered.
  Uptime look_at_ = long_ago;
  std::uint64_t version_seen_ = 0;
  std::uint64_t saved_weight_ = 0;
};

}  // namespace freezeframe::directory
