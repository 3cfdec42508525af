// Serves a peer that copies the base, or files of the tree.
#pragma once

#include "history/upkeep/compactor.h"

namespace freezeframe::storage {

class CopySource {
 public:
  using Send = std::function<void(Peer, CopyMessage)>;

  CopySource(ReplicaStore& store, Compactor& compactor, Send send)
      : store_(store), compactor_(compactor), send_(std::move(send)) {}

  void on_ask(Peer from, const AskChunk& ask, Now now);
  void on_turn(Now now);

  // While this lasts the base should stay put, so that the peer can fetch the batches just above
  // it.
  bool pins_base(Now now) const { return now.steady < pinned_until_; }

 private:
  // The base, encoded once for all who ask.
  struct Offer {
    std::weak_ptr<const Base> base;
    Bytes in_tier;  // Encoded.
    SharedBytes bytes;
    FileName name{};
  };

  void serve(Peer to, const AskChunk& ask, const Folder& folder, Lane lane, std::size_t& reads);
  bool is_offer_current() const;
  void make_offer();
  void answer_waiting();
  void extend_pin(std::size_t base_bytes, Now now);
  void send_base(Peer to, const AskChunk& ask);

  ReplicaStore& store_;
  Compactor& compactor_;
  const Send send_;
  Uptime pinned_until_ = long_ago;
  std::map<Peer, AskChunk> waiting_;  // For the base, while it is changing.
  std::uint64_t pinned_offset_ = 0;   // The furthest chunk of the offer that this pin has served.
  Offer offer_;
  Uptime offer_wanted_at_ = long_ago;
  bool making_offer_ = false;
  std::size_t reads_ = 0;
  std::size_t tier_reads_ = 0;  // Apart, so that a slow tier holds up no other copy.
  std::set<FileName> lacked_;   // Asked for in vain.
};

}  // namespace freezeframe::storage
