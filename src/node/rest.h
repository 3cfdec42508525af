// When the replica of a finished archive rests. It then gets no turns, as if it were paused, which
// is always safe (P9). Reads, copies and the scrubber go on without it.
#pragma once

#include <map>

#include "base/host.h"
#include "wire/group_messages.h"

namespace freezeframe {

class Rest {
 public:
  // Whether the message may call for something, unlike a peer's heartbeat. Give it every message.
  bool is_news(Peer from, const GroupMessage& message, Now now);

  void wake(Now now);
  bool resting(Now now) const { return now.steady >= awake_until_; }
  Uptime awake_until() const { return awake_until_; }

 private:
  struct Greeting {
    Hello hello;
    Uptime at = long_ago;
  };

  std::map<Peer, Greeting> greetings_;  // The last from each peer.
  Uptime awake_until_ = long_ago;
};

}  // namespace freezeframe
