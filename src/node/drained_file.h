// I6. The cluster's drained nodes, as the directory last told this one. After a power loss they
// must be known before the directory is back.
#pragma once

#include "log/folder.h"
#include "wire/epoch.h"

namespace freezeframe {

class DrainedFile {
 public:
  // Reads the file, which blocks. With none, or a damaged one, no node counts as drained.
  DrainedFile(Disk& disk, Workers& workers);

  const Nodes& nodes() const { return nodes_; }
  void keep(Nodes nodes);

 private:
  storage::Folder folder_;
  Workers& workers_;
  Nodes nodes_;
  std::shared_ptr<bool> is_stale_ = std::make_shared<bool>();  // The last write has failed.
};

}  // namespace freezeframe
