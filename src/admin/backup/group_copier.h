// Brings the backup of one group up to date, much as a learner catches up: a replica's base, the
// files beneath it that the backup lacks, and the delivered batches above it.
#pragma once

#include "admin/backup/backup_folder.h"
#include "admin/backup/node_calls.h"
#include "admin/backup/yardstick.h"
#include "freezeframe/catalog.h"

namespace freezeframe::backup {

class GroupCopier {
 public:
  GroupCopier(NodeCalls& calls, BackupFolder& folder, const Group& group, Life life,
              const GroupCopy* last);

  // Asks the whole roster, and from then on takes no copy that has less than a majority shows.
  GroupStatus survey();
  const GroupStatus& last_survey() const { return last_survey_; }

  // From then on it copies that replica, whatever that lacks.
  void use_only(NodeId node);

  // The same, and turns to the replica with the highest frontier, if that is over `slack` ahead of
  // the present one's: one that is full or cut off stays verified.
  GroupStatus choose_source(Duration slack);

  // Goes on to what is delivered now. With `new_base` it starts from the replica's present base,
  // and otherwise only if the log has moved on. It turns to another replica if one fails.
  Result<> catch_up(bool new_base);

  // The same, after asking for that revision if only a side stream keeps the copy from having it.
  Result<> catch_up_to(Instant revision);

  // For a stalled group: a survey, and then the same from the replica that has delivered most.
  Result<> catch_up_with_acks();

  // Whether that has shown the copy to have all that was acked before it; and the least stamp that
  // it may have added.
  bool has_all_acked() const { return has_all_acked_; }
  Instant added_from() const { return added_from_; }

  Result<Instant> last_stamp() const;  // No saved record of the copy has a later one.

  Result<> take_digest(Instant at);
  Result<> rewind_to(Instant at);  // As `rewind_picture`.

  // Fails with `unsafe` unless the group still has all that the last backup had at its instant.
  Result<> check_keeps_last(Instant at);

  // Once it is as far as it will go: counts its bytes, and fails if a file is missing.
  Result<> take_stock();

  // For a file that an earlier copy has lost. These return whether any replica could still give it.
  bool copy_again(const LogPiece& piece);
  bool copy_again(const storage::FileRef& file);

  const Nodes& roster() const { return roster_; }
  const GroupCopy& copy() const { return copy_; }

  // The copy has every record up to here, and every entry of the late log that was logged by then.
  Instant revised_to() const { return revised_to_; }

  // The copy lacks the rollups up to here, since the last of them were only on nodes that are gone.
  std::optional<Instant> lacks_rollups_through() const { return lacks_rollups_through_; }

 private:
  Result<> catch_up_with(NodeId node, bool new_base);
  Result<ReplicaStatus> status_of(NodeId node);
  Result<std::optional<DigestSum>> digest_at(Instant at);
  Result<> copy_base(NodeId node);
  Result<> copy_from_any(NodeId first, const storage::FileRef& file);
  Result<> leave_out_unfetched_rollups(NodeId node, storage::Base& base);
  tl::unexpected<Error> lacks(NodeId node, const storage::FileRef& file);
  Result<Bytes> download(NodeId node, const storage::FileRef& ref);
  Result<> copy_log(NodeId node, const ReplicaStatus& status);
  Result<> copy_file(NodeId node, const storage::FileRef& file);
  Result<> fetch(NodeId node, StreamId stream, std::uint64_t goal);
  Result<std::vector<Batch>> fetch_batches(NodeId node, Fetch from, std::uint64_t goal,
                                           std::size_t bytes_max);
  Prefix held(StreamId stream) const;

  NodeCalls& calls_;
  BackupFolder& folder_;
  Nodes roster_;
  Life life_;
  const GroupCopy* last_;
  GroupCopy copy_;
  Yardstick yardstick_{{}, roster_.size()};
  GroupStatus last_survey_;
  Instant revised_to_ = beginning_of_time;
  std::optional<Instant> lacks_rollups_through_;
  bool has_all_acked_ = false;
  Instant added_from_ = end_of_time;
  std::optional<storage::Base> base_;  // Once all its files are here.
  std::set<FileName> complete_;  // With all that is beneath them, so that a later pass is short.
};

}  // namespace freezeframe::backup
