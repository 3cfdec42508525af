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

  // Not once the term is seen to have a replica of an earlier release, which could not check a tag.
  bool uses_sums(const Term& term) const { return term != without_sums_in_; }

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
  Term without_sums_in_;
  std::uint64_t rewinds_ = 0;
};

// A writer of an earlier release relays rows without their sums. Beside each such row this puts one
// with the store's own sums. The tag then shows which of the two, if either, its sender made.
void guess_sums(std::vector<Row>& relayed, const Store& store);

}  // namespace freezeframe::protocol
