// Threads that take over a busy gateway's sockets.
//
// Copying each batch into three sockets is half of a gateway's work, and the half that needs no
// order. So the core keeps its one thread, and its groups' messages are shared out over these.
#pragma once

#include <map>

#include "runtime/event_loop.h"
#include "wire/epoch.h"

namespace freezeframe::gateway {

// Stands between the core and its loop, on that thread. With no carriers it passes everything on.
class Carriers final : public Interposer {
 public:
  explicit Carriers(EventLoop& home);
  ~Carriers() override;

  // How many a gateway should have, for sensors with these nominal records a second in all.
  static std::size_t wanted_for(double rate, std::size_t groups, unsigned cores);

  // Some groups then change connections, which may reorder their messages as any network may.
  void add(std::unique_ptr<EventLoop> loop);
  bool empty() const { return carriers_.empty(); }

  // Each group's nodes, from the loop that would send to it.
  void dial_ahead(const std::map<GroupId, Nodes>& rosters);

  void send(Peer to, const Message& message) override;
  void on_message(Peer from, Message&& message, Now now) override {
    machine->on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer peer, Now now) override { machine->on_disconnect(peer, now); }
  Uptime on_turn(Now now) override;

  // As EventLoop::explain.
  Error explain(Error error) const;

  Life life{};  // Of the gateway's dataset. Each message says it, so that no other life takes one.

 private:
  class Carrier;

  EventLoop& home_;
  std::vector<std::unique_ptr<Carrier>> carriers_;
};

}  // namespace freezeframe::gateway
