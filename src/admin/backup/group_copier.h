// Brings the backup of one group up to date, much as a learner catches up: a replica's base, the
// files beneath it that the backup lacks, and the delivered batches above it.
#pragma once

#include "admin/backup/backup_folder.h"
#include "admin/backup/node_calls.h"
#include "freezeframe/catalog.h"

namespace freezeframe::backup {

class GroupCopier {
 public:
  GroupCopier(NodeCalls& calls, BackupFolder& folder, const Group& group, const GroupCopy* last);

  // Goes on to what is delivered now. With `new_base` it starts from the replica's present base,
  // and otherwise only if the log has moved on. It turns to another replica if one fails.
  Result<> catch_up(bool new_base);

  Result<> take_digest(Instant at);

  // Once it is as far as it will go: counts its bytes, and gives the names of all its files.
  Result<std::set<std::string>> take_stock();

  const GroupCopy& copy() const { return copy_; }

 private:
  Result<> catch_up_with(NodeId node, bool new_base);
  Result<ReplicaStatus> status_of(NodeId node);
  Result<> copy_base(NodeId node);
  Result<Bytes> download(NodeId node, FileName file);
  Result<> copy_log(NodeId node, const ReplicaStatus& status);
  Result<> fetch(NodeId node, StreamId stream, std::uint64_t goal);
  Prefix held(StreamId stream) const;

  NodeCalls& calls_;
  BackupFolder& folder_;
  Nodes roster_;
  GroupCopy copy_;
  std::optional<storage::Base> base_;  // Once all its files are here.
  std::set<FileName> complete_;  // With all that is beneath them, so that a later pass is short.
};

}  // namespace freezeframe::backup
