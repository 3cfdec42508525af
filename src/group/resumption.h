// D11. A writer may begin a sensor while that sensor's group is out, and so have no stream there.
// Its floor will be the least seal that the replicas hold (T4). So they must not store what the
// other writers have sealed meanwhile before they have had the chance to hear of it, nor from then
// until its stream is open (P10).
#pragma once

#include <map>

#include "base/host.h"
#include "wire/group_messages.h"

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

  // The replica's group has been out since then: `long_ago` if it has yet to work, and `never` if
  // it is not out.
  void on_out(Uptime since, Uptime now);

  // This process runs, and should have run by `due`.
  void on_awake(Uptime due, Uptime now);

  // Call it on each turn. A replica is alone while it hears no majority.
  void on_turn(bool alone, const Config* committed, Uptime now);

  // A writer polls until it hears a replica, and only then asks to open.
  void on_poll(Peer writer, const Poll& poll, Uptime now);
  void on_open(Peer writer, const Open& open, const Config* config, Uptime now);
  void forget(Peer writer) { entrants_.erase(writer); }

  bool awaits_a_writer(Uptime now) const { return now < awaited_until(); }
  Gate gate(Uptime now) const;

  // When the gate next changes by itself.
  Uptime opens_at(Uptime now) const;

 private:
  // A writer that is about to get a stream, and for which no other holds the frontier.
  struct Entrant {
    Nonce nonce{};  // Once it has asked.
    Uptime awaited_until;
  };

  void on_committed(const Config& config, Uptime now);
  Uptime awaited_until() const;

  bool starts_blank_;
  Uptime alone_since_ = never;
  Uptime shut_until_ = long_ago;
  std::map<Peer, Entrant> entrants_;
  Term committed_;
  int terms_awaited_ = 0;  // Since there last was no entrant.
};

}  // namespace freezeframe::protocol
