// What clients' clocks say to a group that has no ceiling (C2). Its nodes may share one wrong time,
// so only these can show that an outage was as long as it seems.
#pragma once

#include <map>
#include <optional>

#include "base/host.h"

namespace freezeframe::protocol {

// An offset is an instant less the monotonic clock. A delay can only lower one.
inline Duration offset_of(Instant instant, Now now) {
  return instant.time_since_epoch() - now.steady.time_since_epoch();
}

class Witnesses {
 public:
  struct Word {
    Peer client{};
    Duration offset{};
  };

  void hear(Peer client, Instant clock);
  void forget(Peer client);

  // Its `now` must have been read after the messages were.
  void advance(Now now);

  // Of all that have been heard.
  std::optional<Word> latest() const { return latest_; }

  // Of those that are still there, and whose offsets are at least this.
  std::optional<Word> earliest_from(Duration offset) const;

 private:
  struct Client {
    std::optional<Instant> just_heard;
    Duration offset = Duration::min();
    Uptime at = long_ago;
    bool left = false;
  };

  std::map<Peer, Client> clients_;
  std::optional<Word> latest_;
};

}  // namespace freezeframe::protocol
