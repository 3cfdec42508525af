// E8. The giver's side of a search for records. Its own files may be cut elsewhere than the
// asker's, or the records may still be in its log.
#pragma once

#include "history/repair/copy_source.h"

namespace freezeframe::storage {

class RecordOffers {
 public:
  RecordOffers(ReplicaStore& store, CopySource::Send send)
      : store_(store), send_(std::move(send)) {}

  // As `History::offer_records`. One that comes while another is being made is dropped.
  void offer(Peer to, CopyNumber copy, Spans spans);

 private:
  ReplicaStore& store_;
  const CopySource::Send send_;
  bool job_ = false;
};

}  // namespace freezeframe::storage
