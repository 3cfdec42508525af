// Two replicas rewrite each span of the log, and the third fetches their block. It does so only if
// both have given it one name, having each made it from its own log (model/shared_block.pml).
// Otherwise, or if they are slow, it rewrites its own log.
#pragma once

#include <map>

#include "history/repair/download.h"
#include "history/upkeep/base_change.h"
#include "wire/epoch.h"

namespace freezeframe::storage {

class BlockSwap {
 public:
  using Send = std::function<void(Peer, CopyMessage)>;

  BlockSwap(NodeId self, Send send) : self_(self), send_(std::move(send)) {}

  void set_peers(const Nodes& peers);

  // Whether a peer wants to hear of the block that starts there.
  bool is_wanted(Instant from) const { return roster_.size() == 3 && fetcher_of(from) != self_; }
  void offer(const MadeBlock& made);

  // Whether the block of that span is worth waiting for. Once it has come, `take` gives it.
  bool awaits(Instant from, Instant to);
  std::shared_ptr<const FetchedBlock> take(Instant from, Instant to);

  void on_chunk(Peer from, const FileChunk& chunk, Now now);
  Uptime on_turn(Now now);

 private:
  struct Offer {
    FileRef block;
    std::uint64_t checksum = 0;  // Of the details.
    SharedBytes details;         // Only from the peer that is to send the block.
  };

  std::size_t turn_of(Instant from) const;
  NodeId fetcher_of(Instant from) const { return roster_[turn_of(from)]; }
  NodeId sender_of(Instant from) const { return roster_[(turn_of(from) + 1) % roster_.size()]; }
  void start_if_agreed(Instant from);

  const NodeId self_;
  const Send send_;
  std::vector<NodeId> roster_;
  std::map<NodeId, Offer> offers_;  // Each peer's last.
  std::optional<Offer> agreed_;
  std::optional<Download> download_;
  std::shared_ptr<const FetchedBlock> fetched_;
  std::uint64_t serial_ = std::uint64_t{1} << 61;  // Apart from those of other downloads.
};

}  // namespace freezeframe::storage
