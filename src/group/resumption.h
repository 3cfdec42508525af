// D11. A writer may begin a sensor while that sensor's group is out, and so have no stream there.
// Its floor will be the least seal that the replicas hold (T4). So they must not store what the
// other writers have sealed meanwhile before they have had the chance to hear of it (P10).
#pragma once

#include "base/host.h"

namespace freezeframe::protocol {

class Resumption {
 public:
  // Which batches of the streams that hold the frontier may be stored.
  enum class Gate {
    open,
    narrow,  // Only a little past what is delivered, which a writer's relay may still raise.
    shut,
  };

  // A replica that starts blank is of a new group, or has to copy first. It resumes nothing.
  explicit Resumption(bool starts_blank) : starts_blank_(starts_blank) {}

  // The replica's group, or this process, has been out since then: `long_ago` if it has yet to
  // work, and `never` if neither is out.
  void on_out(Uptime since, Uptime now);

  // Call it on each turn. A replica is alone while it hears no majority.
  void on_turn(bool alone, Uptime now);

  Gate gate(Uptime now) const;

  // When the gate next changes by itself.
  Uptime opens_at(Uptime now) const { return now < shut_until_ ? shut_until_ : never; }

 private:
  bool starts_blank_;
  Uptime alone_since_ = never;
  Uptime shut_until_ = long_ago;
};

}  // namespace freezeframe::protocol
