// What a replica holds, as the machine's thread sees it. The parts of a History share this.
#pragma once

#include <set>

#include "history/reading/remote_files.h"
#include "history/reading/sources.h"
#include "history/shape.h"
#include "log/log.h"
#include "log/store.h"
#include "wire/copy_messages.h"
#include "wire/query.h"

namespace freezeframe::storage {

// The value, to change in place: copied first if anyone else shares it.
template <class T>
T& unshared(std::shared_ptr<T>& value) {
  if (value.use_count() > 1) value = std::make_shared<T>(*value);
  return *value;
}

class ReplicaStore {
 public:
  // Both callbacks are called from the `done` of a job.
  ReplicaStore(const HistoryShape& shape, const Folder& folder, Workers& workers, Base base,
               Checkpoint checkpoint, RecoveredLog& recovered,
               std::function<void(Result<>)> on_flushed, std::function<void(Error)> on_failed);

  // By how much the shape's bounds on the log in memory are raised, for a group of many sensors.
  std::size_t scale() const;

  const HistoryShape shape;
  const Folder folder;
  const Folder tree_folder;
  const std::function<void(Error)> on_failed;
  Jobs jobs;
  Log log;
  BatchIndex index;
  BatchReader reader;  // For this thread, so it stays in memory.

  std::shared_ptr<const Base> base;
  std::uint64_t adoptions = 0;          // Of a peer's base.
  std::shared_ptr<RemoteFiles> remote;  // Null unless there is a tier.
  TieredFiles in_tier;                  // A peer that copies the base can do without these.
  TieredFiles left_in_tier;  // So did this replica, and no round of the tier has surveyed it since.
  // O8. The files of these spans were evicted, and the tier has let them go. That is as of the last
  // adoption; and ever.
  Spans let_go;
  Spans ever_let_go;
  Instant peers_rollups_whole_from = end_of_time;  // The earliest that a peer has told of.
  Instant settled;
  // As the protocol last gave it. A peer's base raises `settled` but proves nothing about our own
  // batches, which may lie past an end that we have not heard of.
  Instant frontier = beginning_of_time;
  Instant late_frontier = beginning_of_time;  // Likewise.
  // Of the batches that are held, or beneath the base. That of a discarded batch never happened.
  std::set<MovedSensor> moves;

  // The newest checkpoint, which follows `settled`, and the sensor tails, which follow delivery.
  // They change in place unless a job shares them.
  std::shared_ptr<Checkpoint> edge;
  std::shared_ptr<SensorTails> sensor_tails;
  // Whether the edge keeps its digest. It need not if the log will be rewritten, which hashes every
  // record anyway. Until that is known, the edge stays as it is.
  std::optional<bool> edge_hashes;

  // Every batch that reaches no further is delivered. One whose seal equals the frontier may not
  // be.
  Instant below_frontier() const { return frontier == end_of_time ? frontier : frontier - 1ns; }

  // The same for side streams too.
  Instant below_late_frontier() const {
    return late_frontier == end_of_time ? late_frontier : late_frontier - 1ns;
  }

  // Every record up to here is held and final. After a restart that is more than `settled`, as the
  // log's checkpoints and notes show, and the cuts of a committed config if one is given.
  Instant whole_through(const Config* committed) const;

  // The batch is the next of its stream. Fails, and stores nothing, if it does not decode.
  Result<> append(const Batch& batch, std::shared_ptr<const BatchView> view = nullptr);
  void discard(const EndEntry& entry);
  void forget(StreamId stream);

  // P3. A peer would answer a summary of these differently.
  Spans outdated_rollups() const {
    return common(base->rollups.coarse(), {{peers_rollups_whole_from, end_of_time}});
  }

  // Batches have moved in the log.
  void forget_places() { sections_ = {}; }

  // Whether a job that started at that count of adoptions may just have had the file deleted.
  bool may_have_dropped(const FileRef& file, std::uint64_t adoptions_then) const {
    return adoptions != adoptions_then || !base->keeps(file);
  }

  // For one job. Unlike `tree_folder`, it also has the files that are only in the tier.
  Folder all_files() const;
  Tree tree() const { return {all_files(), base}; }
  Sources sources_at(Instant at);
  Sources sources_of(std::vector<BatchRef> batches) const;

  // For `checkpoint_at` of an instant that is not beneath the base, and for `digest_in_log`.
  Sources sources_for_checkpoint(Instant at) const;
  Sources sources_for_digest(Instant at) const;
  void note_digest(Instant at, const DigestSum& digest);  // It is final. Later ones build on it.

  // The sections of the log with saved records in this span, if they have been made.
  SectionList sections_in(TimeSpan span) const;

  // For the keys of records in this span, and for the late log.
  Sources sources_for_keys(TimeSpan span);
  SectionList rejections();

  // With those that are not known here to be delivered, which may have been acked all the same.
  SectionList held_rejections();

  // At least the logging stamp of every entry, held or expired, with a base time up to `through`.
  // If that is at or past the horizon, it leaves out those that were logged by then.
  Instant last_logged(Instant through);

  // The latest checkpoint that is at or before `at`, which must not be beneath the base. It has its
  // digest, unless only its picture is wanted.
  CheckpointRef checkpoint_before(Instant at, bool only_picture = false) const;

  // Delivered batches that the sensor tails lack: about `bytes_max` of each stream at most.
  std::vector<BatchRef> not_in_tails(std::size_t bytes_max = SIZE_MAX) const;

  // Brings the edge and the sensor tails a step forward. Returns whether another step can follow at
  // once. While a read is `awaited`, a step that is due may wait for a later batch.
  bool advance(bool awaited);

  // Whether the edge will move though the frontier does not.
  bool edge_is_due(bool awaited) const;

  // Delivers what the frontier proves, and brings the sensor tails forward even if it could wait.
  void infer_delivery();

  // Appends the edge to the log, if the last checkpoint there is far enough back.
  void save_checkpoint();

  // Notes the frontier in the log, if records are final with no checkpoint to say so. After a
  // restart nobody else may be able to, and a merge would have to drop them.
  void note_what_is_final() { note_final_if_new(below_frontier()); }
  // The same, but only if they were at the last call too, since this note needs a sync of its own.
  void note_what_has_long_been_final();

  // Fills in which part of this replica's log a base with these streams would still need.
  void describe_log(Base& next) const;

  // Adds the moves of the batches that are beneath it, and any that this replica's base has.
  void add_moves(Base& next) const;

  void confirm_moves(const std::vector<MovedSensor>& real, Instant before);  // As in a History.
  bool base_has_false_moves() const;

  // Whether a base or a checkpoint could hold the picture.
  bool picture_fits() const;

  // Whether saving the base again, as it is, would free a segment.
  bool could_release_log() const;

  // `next` is durable, and `checkpoint` is its own, decoded.
  void install(std::shared_ptr<const Base> next, Checkpoint checkpoint);

 private:
  struct MoveInLog {
    StreamId stream{};
    std::uint64_t number = 0;
    MovedSensor move;
  };

  void note_moves(const BatchEntry& entry);
  void follow_moves();
  void follow_delivery();
  void note_final_if_new(Instant through);
  std::size_t stride(bool awaited) const;
  bool advance_tails();
  bool advance_edge();
  void advance_edge_in_job();
  void follow_edge_hashes();
  void recover_checkpoint(CheckpointRef found);

  std::vector<MoveInLog> moves_in_log_;
  std::set<MovedSensor> false_moves_;
  Sections sections_;
  const std::shared_ptr<Caches> caches_;
  std::uint64_t weight_in_tails_ = 0;  // What had been delivered when they last caught up.
  // Of the index's added weight, at least this much is beneath the edge, and the last checkpoint.
  // So most turns see that neither is due, with no search through memory that has gone cold.
  std::uint64_t weight_in_edge_ = 0;
  std::uint64_t weight_in_checkpoint_ = 0;
  std::uint64_t synced_at_last_turn_ = 0;
  CheckpointRef base_checkpoint_;
  std::deque<CheckpointRef> checkpoints_;  // In the log, and above the base.
  std::map<Instant, DigestSum> digests_;   // Some that were worked out on demand.
  std::size_t checkpoint_size_ = 0;
  std::size_t pictures_past_edge_ = 0;
  Instant noted_final_ = beginning_of_time;
  Instant final_at_last_call_ = beginning_of_time;
  bool edge_job_ = false;
  bool digest_job_ = false;
  bool tails_job_ = false;
};

}  // namespace freezeframe::storage
