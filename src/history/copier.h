// Brings files from peers: a whole base with the files that we lack, or one file to repair ours.
#pragma once

#include "history/copy_source.h"
#include "history/download.h"
#include "history/timing.h"

namespace freezeframe::storage {

class Copier {
 public:
  // `on_stopped` is called, from the `done` of a job, when the copy of a base ends with no change.
  Copier(Holdings& holdings, Retention& retention, Compactor& compactor, CopySource::Send send,
         std::function<void()> on_stopped);

  void set_peers(Nodes peers) { peers_ = std::move(peers); }

  // Unless it is `needed` to catch up, no base is taken that lacks a held span which is here.
  void copy_base(NodeId from, bool needed);
  bool copying() const { return copy_.has_value(); }

  // The copy waits for the disk to have room, so the compactor should go on.
  bool awaits_room(Now now) const { return now.steady < room_at_; }

  // The compactor has installed a base, or given up.
  void on_installed();

  // Asks each peer in turn for the same file. Replicas nearly always write the same ones; if no
  // peer has it, it is written again from a peer's records. Failing that, a peer's whole base takes
  // the place of ours.
  void repair(const FileRef& file);
  std::string trouble() const;

  void on_chunk(Peer from, const FileChunk& chunk, Now now);
  Uptime on_turn(Now now);

 private:
  struct Copy {
    NodeId peer{};
    bool needed = false;
    bool repairs = false;
    std::vector<FileRef> mends;  // If there are any, the offer is only the part that they need.
    std::shared_ptr<Base> offer;
    // Set once the peer is seen to have other files for what is here. Then only `part` is copied.
    bool joins = false;
    std::shared_ptr<Base> part;
    Uptime offered;
    bool offer_outdated = false;  // Files were fetched since, which may have taken long.
    std::vector<FileRef> lacking;
    std::vector<FileRef> added;                    // For a repair.
    std::shared_ptr<std::set<FileName>> complete;  // Files that are here with all beneath them.
    Duration pause = timing::chunk_pause;
    unsigned setbacks = 0;
    std::set<FileName> outdated;  // Damaged files of ours that the offer does without.
    bool adopting = false;
  };

  void start_copy_step(Now now);
  void start_repair_step(Now now);
  void download(NodeId peer, FileName file, std::uint64_t size_max, Duration pause);
  void finish_download(Now now);
  void take_offer(const Bytes& bytes, Now now);
  bool would_lose_a_hold(const Base& offer);
  bool may_find_a_longer_history(const Base& offer);
  void find_lacking();
  bool take_part(const Base& offer);
  void take_only_own_files_for_complete();
  void choose_part();
  void join_part();
  void adopt();
  void mend_files();
  void on_mending_failed(const Error& error, bool counts);
  void save(const FileRef& file, Bytes bytes);
  void on_file(const Result<>& saved);
  void wait_for_room(Now now);
  void stop_copy();

  Holdings& holdings_;
  Retention& retention_;
  Compactor& compactor_;
  const CopySource::Send send_;
  const std::function<void()> on_stopped_;
  Nodes peers_;

  std::optional<Copy> copy_;
  Nodes lack_a_hold_;                   // Peers whose bases were refused for that.
  std::map<NodeId, Instant> horizons_;  // Of the bases that were offered for a repair.
  bool out_of_room_ = false;
  Uptime room_at_ = long_ago;
  std::deque<FileRef> damaged_;
  std::size_t peers_asked_ = 0;  // For the first of `damaged_`.
  std::size_t whole_copies_ = 0;
  std::size_t failed_mendings_ = 0;  // Or joins.
  Duration repair_pause_ = timing::repair_pause;
  Uptime next_repair_ = long_ago;
  Uptime next_copy_ = long_ago;  // For a repair.

  std::optional<Download> download_;
  std::uint64_t serial_ = 0;
  std::uint64_t task_ =
      0;  // Changes when a copy starts, so that an earlier job's result is dropped.
  bool job_ = false;
};

}  // namespace freezeframe::storage
