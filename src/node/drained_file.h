// I6. The cluster's unused nodes, as the directory last told this one. After a power loss they
// must be known before the directory is back.
#pragma once

#include "log/folder.h"
#include "wire/group_messages.h"

namespace freezeframe {

class DrainedFile {
 public:
  // Reads the file, which blocks. There is none until some node has been drained, or has gone.
  DrainedFile(Disk& disk, Workers& workers);

  const std::optional<UnusedNodes>& nodes() const { return nodes_; }
  void keep(UnusedNodes nodes);

 private:
  storage::Folder folder_;
  Workers& workers_;
  std::optional<UnusedNodes> nodes_;
  std::shared_ptr<bool> is_stale_ = std::make_shared<bool>();  // The last write has failed.
};

}  // namespace freezeframe
