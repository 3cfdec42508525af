// Waking a thread costs more than a small message does. So while a crowd of readers or gateways
// keeps a loop busy, it lets their messages gather for a moment. See journal/many-readers.md.
#pragma once

#include "base/host.h"

namespace freezeframe::runtime {

class InputPace {
 public:
  void on_message(Peer from, const Message& message, Uptime now);

  // Call it before each wait. Input should be left alone until then, unless a turn is due.
  Uptime gather_until();

 private:
  Uptime counted_from_ = long_ago;
  int senders_ = 0;  // Since then. A run of messages from one counts once.
  Peer last_sender_{};
  Uptime crowded_until_ = long_ago;
  Uptime hurried_until_ = long_ago;
  Uptime heard_at_ = long_ago;  // One of a crowd, since the last wait.
};

}  // namespace freezeframe::runtime
