// W1 to W3: how much of each stream the replicas are known to hold alike.
#pragma once

#include "base/few.h"
#include "group/state.h"

namespace freezeframe::protocol {

class Agreement {
 public:
  explicit Agreement(ReplicaState& state) : state_(state) {}

  // This replica's own rows too.
  void on_row(const Row& row);

  // Compares what the rows of the current term say with the log, as far as that reaches.
  void advance();

  // How many batches of an open stream of the current config a majority has, just as they are here.
  std::uint64_t agreed(const Stream& stream) const;

 private:
  // What one replica has said of one stream.
  struct Claims {
    StreamId stream{};
    std::uint64_t matched = 0;
    // These are past the log. The first is kept until it is reached, or a replica that trails would
    // never compare any.
    BatchSum first;
    BatchSum last;
  };
  struct Source {
    NodeId node{};
    Term term;
    Few<Claims, 2> streams;  // By id.
    bool waits = false;
  };

  void compare(Claims& claims, BatchSum& claim);

  ReplicaState& state_;
  Few<Source, 3> sources_;
  std::uint64_t rewinds_ = 0;
};

}  // namespace freezeframe::protocol
