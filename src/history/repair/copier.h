// Brings files from peers: one file to repair ours, or those that a merge of histories needs.
#pragma once

#include "history/repair/backfill.h"
#include "history/repair/merge_plan.h"
#include "history/timing.h"

namespace freezeframe::storage {

class Copier {
 public:
  // `on_stopped` is called, from the `done` of a job, when the copy of a base ends with no change.
  Copier(ReplicaStore& store, Retention& retention, Compactor& compactor, const Network& network,
         CopySource::Send send, std::optional<BackfillNote> note, std::function<void()> on_stopped);

  void set_peers(Nodes peers);
  Backfill& backfill() { return backfill_; }
  const Backfill& backfill() const { return backfill_; }

  // Raises the base to the peer's. The log is final up to `whole_through`.
  void catch_up(NodeId from, Instant whole_through, bool files_may_follow);

  // As `Store::copy_spans`.
  void fill(NodeId from, Spans wanted, Instant peer_through, bool files_may_follow);
  bool copying() const { return copy_.has_value(); }

  // The copy waits for the disk to have room, so the compactor should go on.
  bool awaits_room(Now now) const { return now.steady < room_at_; }

  // The compactor has installed a base, or given up.
  void on_installed();

  // Asks each peer in turn for the same file. Replicas nearly always write the same ones; if no
  // peer has it, a peer's history is merged into ours.
  // If it is the tier's object that is damaged, no copy for another purpose waits for the repair.
  void repair(const FileRef& file, bool in_tier = false);
  std::string trouble() const;

  // Takes the peer's rollups if they are whole where this replica's are coarse.
  void on_peers_rollups(NodeId peer, Instant whole_from, Now now);

  void on_chunk(Peer from, const FileChunk& chunk, Now now);
  Uptime on_turn(Now now);

  // Whether a missing rollup may be missing only because it has yet to be fetched.
  bool awaits_rollups() const;

 private:
  enum class Purpose { catch_up, fill, repair, graft };

  struct Copy {
    NodeId peer{};
    Purpose purpose{};
    Instant peer_through = end_of_time;
    Instant whole_through = beginning_of_time;
    Spans wanted;
    bool files_may_follow = false;
    bool leaves_files = false;  // To the backfill: all that the merge itself does not read.
    std::shared_ptr<Base> offer;
    std::vector<FileRef> to_graft;
    std::vector<FileRef> in_tier;  // Of the offer. They stay there.
    MergeGoal goal;
    std::shared_ptr<const MergePlan> plan;
    std::set<FileName> unsound;          // Files that are here, but must be fetched all the same.
    std::set<FileName> mended;           // Of those. A later plan must not have them fetched again.
    std::optional<Result<Base>> parsed;  // An offer that has just come.
    Uptime offered;
    bool offer_outdated = false;  // Files were fetched since, which may have taken long.
    std::vector<FileRef> lacking;
    std::vector<FileRef> added;                    // For a repair.
    std::shared_ptr<std::set<FileName>> complete;  // Files that are here with all beneath them.
    Spans complete_without;  // Beneath those, the files of these spans were not looked for.
    unsigned round = 0;      // Each is less polite than the last.
    unsigned setbacks = 0;
    // Set once a repair is only for the blocks that hold up the retention. The peer has no sound
    // copy of these spans either.
    std::optional<Spans> unsound_there;
    bool adopting = false;
  };

  void begin(Copy copy);
  void note_damaged(const FileRef& file);
  Uptime take_steps(Now now);
  bool may_leave_files(const MergePlan& plan) const;
  Instant least_useful_base() const;
  void start_copy_step(Now now);
  void start_repair_step(Now now);
  void download(NodeId peer, const FileRef& file, Duration pause);
  void finish_download(Now now);
  void parse_offer(Bytes bytes);
  void take_offer(Result<Base> offer, Now now);
  std::vector<FileRef> overdue_blocks() const;
  bool holds_up_retention(const FileRef& file) const;
  bool is_beyond_repair(const FileRef& file) const;
  void note_peer_cannot_help();
  void note_peer_is_fetching_too();
  void forget_what_is_mended();
  bool do_without(const FileRef& file);
  Spans own_spans() const;
  bool would_lose(const Base& next) const;
  bool may_find_a_better_peer(const MergePlan& plan);
  void on_records_offered(NodeId from, const FileChunk& answer);
  void graft_offer();
  void plan_a_merge();
  void find_lacking();
  std::vector<BatchRef> rejections_beneath_offer() const;
  void merge_offer();
  void adopt(Base next);
  void save(const FileRef& file, Bytes bytes);
  void on_file(const Result<>& saved);
  void wait_for_room(Now now);
  void stop_copy();
  bool repairs() const { return copy_ && copy_->purpose == Purpose::repair; }

  ReplicaStore& store_;
  Retention& retention_;
  Compactor& compactor_;
  const Network& network_;
  const CopySource::Send send_;
  const std::function<void()> on_stopped_;
  Nodes peers_;
  Backfill backfill_;

  std::optional<Copy> copy_;
  std::map<NodeId, Spans> missing_with_;  // What a repair from each peer would leave missing.
  // A catch-up that soon follows another is a further round of it, and is less polite still.
  unsigned catch_up_round_ = 0;
  Uptime last_copying_at_ = long_ago;
  bool out_of_room_ = false;
  Uptime room_at_ = long_ago;
  std::deque<FileRef> damaged_;
  std::set<FileName> damaged_in_tier_;  // Of those.
  // The peers that have answered for one of those, and that have since failed in a merge too.
  struct Tried {
    std::set<NodeId> asked;
    std::set<NodeId> merged;
  };
  std::map<FileName, Tried> tried_;
  std::size_t peers_asked_ = 0;  // For the first of `damaged_`.
  std::size_t repair_merges_ = 0;
  Duration repair_pause_ = timing::repair_pause;
  Uptime next_repair_ = long_ago;
  Uptime next_copy_ = long_ago;  // For a repair.
  Uptime next_hopeless_copy_ = long_ago;
  std::map<NodeId, Instant> rollups_whole_from_;
  std::set<NodeId> lack_some_rollups_;  // Theirs cannot take the place of this replica's.
  Uptime next_rollups_ = long_ago;

  std::optional<Download> download_;
  Duration patience_ = timing::retry_download_after;
  std::uint64_t serial_ = 0;
  std::uint64_t task_ =
      0;  // Changes when a copy starts, so that an earlier job's result is dropped.
  bool job_ = false;
};

}  // namespace freezeframe::storage
