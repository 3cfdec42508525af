// A replica's own snapshot of its Replay, from which it starts. It only saves time: one that is
// missing, damaged, of another release or of other batches is passed over, and the log is replayed.
#pragma once

#include "directory/replay.h"
#include "log/folder.h"
#include "log/jobs.h"

namespace freezeframe::directory {

class SnapshotFile {
 public:
  struct Contents {
    ReplayPtr replay;
    EntryLog::Place place;
  };

  // It starts to load the file. Opening that blocks.
  SnapshotFile(storage::Folder folder, Workers& workers, std::size_t piece_bytes);

  bool is_loading() const { return is_loading_; }
  std::optional<Contents>& loaded() { return loaded_; }

  bool is_saving() const { return is_saving_; }
  void save(Contents contents);

 private:
  class Load;
  class Save;

  void go_on(const std::shared_ptr<Load>& load);
  void go_on(const std::shared_ptr<Save>& save);

  const storage::Folder folder_;
  storage::Jobs jobs_;
  const std::size_t piece_bytes_;
  std::optional<Contents> loaded_;
  bool is_loading_ = false;
  bool is_saving_ = false;
};

}  // namespace freezeframe::directory
