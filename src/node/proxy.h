// V7: which asker may leave a member out of this replica's view without waiting for its consent.
#pragma once

#include "node/timing.h"
#include "wire/read_messages.h"

namespace freezeframe {

class Proxy {
 public:
  // The least token stands, so that a group's replicas choose the same asker.
  void on_wanted(Peer peer, ProxyToken token, Uptime now) {
    if (token > applicant_.token && now < applies_until_) return;
    applicant_ = {peer, token};
    applies_until_ = now + timing::proxy_wanted_for;
  }

  // For a row of that epoch which goes to that peer: its token, if it is the one asker.
  ProxyToken give(Peer to, const Epoch& epoch) {
    if (epoch_ < epoch && to == applicant_.peer && applicant_.token != ProxyToken{}) {
      epoch_ = epoch;
      holder_ = applicant_;
    }
    return to == holder_.peer && epoch == epoch_ ? holder_.token : ProxyToken{};
  }

 private:
  struct Asker {
    Peer peer{};
    ProxyToken token{};
  };

  Asker applicant_;
  Uptime applies_until_ = long_ago;
  Asker holder_;
  Epoch epoch_;
};

}  // namespace freezeframe
