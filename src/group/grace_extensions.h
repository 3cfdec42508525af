// P10. Closing the stream of a gateway that is catching up would make its whole backlog late. Its
// restart is slow just then, with a long spool on a full machine, and reads are far behind anyway.
// So it gets as much longer than its grace as its seal trails by more than a read waits.
//
// Any one replica can have a stream closed. So what was last heard outlasts an outage, and is
// passed on to a replica that was away.
#pragma once

#include "base/few.h"
#include "group/state.h"
#include "wire/group_messages.h"

namespace freezeframe::protocol {

class GraceExtensions {
 public:
  explicit GraceExtensions(const ReplicaState& state) : state_(state) {}

  // It has come from the writer itself. How old a fetched one is says nothing of any backlog.
  void on_batch(StreamId stream);

  // Call on each turn, for each open stream: with what it has appended, and how old that seal is.
  void count(const Stream& stream, const Prefix& appended, Duration seal_age);
  void forget_closed();

  void tell(Hello& hello) const;
  void on_hello(const Hello& hello);

  Duration of(StreamId stream) const;

 private:
  struct Entry {
    std::uint64_t batches = 0;
    bool heard = false;  // Since the last of those.
    GraceExtension latest;
  };

  const ReplicaState& state_;
  FewByKey<StreamId, Entry, 2> streams_;
};

}  // namespace freezeframe::protocol
