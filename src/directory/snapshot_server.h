// Makes the snapshots that clients ask for. That is done by a worker, a step at a time, from a copy
// of the catalogue that stays the same until its client has every piece.
#pragma once

#include <deque>

#include "directory/snapshot_writer.h"
#include "log/jobs.h"

namespace freezeframe::directory {

class SnapshotServer {
 public:
  using Send = std::function<void(Peer, RequestId, SnapshotPiece)>;

  SnapshotServer(Workers& workers, std::size_t piece_bytes, Send send)
      : jobs_(workers), piece_bytes_(piece_bytes), send_(std::move(send)) {}

  // A new snapshot is of this `version` or a later one.
  void on_ask(Peer from, RequestId id, AskSnapshot ask, std::uint64_t version, Uptime now);

  // Whether a client waits for a later state than that of this version.
  bool awaits_more_than(std::uint64_t version) const { return version_awaited_ > version; }

  // Clients that wait are told that it is at work only for as long as it is.
  void note_progress() { ++progress_; }

  // `state` has only entries that are delivered. Returns when to call again at the latest.
  Uptime on_turn(const StatePtr& state, Uptime now);

  void clear();

 private:
  struct Work;
  struct Session {
    Peer peer{};
    RequestId id{};
    Uptime asked_at;
    std::uint64_t version = 0;
    std::size_t order_bytes = 0;
    std::shared_ptr<Work> work;      // Null once it has made every piece.
    std::uint32_t first = 0;         // The number of the piece that was last asked for,
    std::deque<SharedBytes> pieces;  // and those from it on.
    bool is_owed = false;
    bool is_queued = false;
    std::uint64_t progress_told = 0;
  };
  using Sessions = std::map<std::uint64_t, Session>;

  void run_next(const StatePtr& state);
  void go_on(Sessions::iterator session);
  Sessions::iterator end(Sessions::iterator session);

  storage::Jobs jobs_;
  const std::size_t piece_bytes_;
  const Send send_;
  Sessions sessions_;
  std::deque<std::uint64_t> queue_;  // Of those that have work to do.
  std::size_t order_bytes_ = 0;
  std::uint64_t version_awaited_ = 0;
  std::uint64_t progress_ = 0;
  bool is_running_ = false;
  Uptime sweep_at_ = long_ago;
};

}  // namespace freezeframe::directory
