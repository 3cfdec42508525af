// The log as it is written: entries and votes reach the disk in order, a group of them at a time.
#pragma once

#include <deque>

#include "log/jobs.h"
#include "log/recovery.h"

namespace freezeframe::storage {

class Log {
 public:
  // `on_flushed` follows each flush. After an error the log must not be used again.
  Log(Folder folder, Jobs& jobs, std::size_t segment_bytes, RecoveredLog& recovered,
      std::function<void(Result<>)> on_flushed);

  EntryPlace append(LogEntry entry);

  // As last synced.
  const Bytes& vote() const { return synced_vote_; }
  void save_vote(Bytes vote);

  bool damaged() const { return vote_.damaged; }
  void set_damaged(bool damaged);

  // Starts to write and sync all that is waiting, unless a flush is under way.
  void flush(Lane lane);

  // The last batch is synced, but no later entry says so. Damage to it would pass for a torn write.
  bool lacks_witness() const { return synced() && witnessed_ < batches_end_; }

  bool waiting() const { return !waiting_.empty(); }
  bool synced() const { return waiting_.empty() && !flushing_; }
  std::uint64_t synced_ordinal() const { return synced_ordinal_; }  // All before it are.
  std::size_t unsynced_bytes() const { return written_bytes_ - synced_bytes_; }
  std::uint64_t written_bytes() const { return written_bytes_; }
  std::uint64_t stored_bytes() const;
  std::uint64_t bytes_in_ended_segments() const;

  // Whether `release` would free a segment.
  bool could_release(std::uint64_t first_needed) const;

  // A synced base says that no earlier entry is needed. Their segments are written over, which
  // spares the kernel from allocating pages and the disk from syncing a file's size.
  void release(std::uint64_t first_needed);

  // Spare segments are worth their room only while the log grows and the disk has plenty.
  void keep_spares(bool keep);

 private:
  // Bytes for one segment, or else a vote.
  struct Write {
    std::shared_ptr<Segment> segment;
    std::uint64_t offset = 0;
    Bytes bytes;
    std::optional<VoteFile> vote;
    SharedBytes tail;  // Follows `bytes`.
  };

  static Result<> perform(const Folder& folder, const std::vector<Write>& writes);

  void queue_vote();
  void resume_segment();
  bool may_end_segment() const;
  void start_segment();
  void prepare_spare();
  std::size_t segment_size() const;
  std::shared_ptr<Segment> name_segment();

  const std::shared_ptr<const Folder> folder_;
  Jobs& jobs_;
  const std::size_t segment_bytes_;
  const std::function<void(Result<>)> on_flushed_;

  VoteFile vote_;
  Bytes synced_vote_;
  bool vote_is_stale_;  // It is saved only ahead of a write, so that a full disk can be opened.

  std::deque<SegmentUse> segments_;
  std::vector<SegmentUse> spares_;
  std::uint64_t next_file_;
  std::uint64_t released_ = 0;
  std::uint64_t offset_ = 0;      // In the last segment.
  std::uint64_t capacity_ = 0;    // Of the last segment. Zero until the first entry.
  bool spare_requested_ = false;  // For the last segment.
  bool preparing_spare_ = false;
  bool keeps_spares_ = true;
  Lane spare_lane_ = Lane::upkeep;

  std::vector<Write> waiting_;
  Bytes idle_buffer_;
  bool flushing_ = false;
  std::uint64_t next_ordinal_;
  std::uint64_t synced_ordinal_;
  std::uint64_t witnessed_ = 0;  // As `synced_ordinal_` was at the last entry.
  std::uint64_t batches_end_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t synced_bytes_ = 0;
};

}  // namespace freezeframe::storage
