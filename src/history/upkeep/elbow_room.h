// A file that only takes up room. A long log has large segments, and one with held records is freed
// only once those are in blocks. Another program may by then have filled the disk.
#pragma once

#include "history/replica_store.h"

namespace freezeframe::storage {

class ElbowRoom {
 public:
  explicit ElbowRoom(ReplicaStore& store) : store_(store) {}

  // Makes the file while the log is long and the disk has plenty, and deletes it once the log is
  // short.
  void tend(const HistoryShape& shape, std::uint64_t free_bytes);
  void give_up();
  std::uint64_t bytes() const { return bytes_; }

 private:
  ReplicaStore& store_;
  std::uint64_t bytes_ = 0;
  bool may_exist_ = true;
};

}  // namespace freezeframe::storage
