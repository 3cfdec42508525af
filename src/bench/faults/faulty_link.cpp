#include "bench/faults/faulty_link.h"

#include <deque>
#include <set>

#include "runtime/clock.h"
#include "wire/collector_id.h"
#include "wire/message.h"

namespace freezeframe::bench {
namespace {

bool is_from_a_writer(const Message& message) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  return body != nullptr &&
         (std::holds_alternative<Append>(*body) || std::holds_alternative<Open>(*body) ||
          std::holds_alternative<Poll>(*body));
}

class FaultyLink : public Interposer {
 public:
  FaultyLink(Switches& switches, std::optional<NodeId> self)
      : switches_(switches), self_(self), tracer_(switches.trace) {}

  void send(Peer to, const Message& message) override {
    tracer_.on_sent(message);
    if (is_self(to)) return network->send(to, message);
    if (switches_.mute_to.at(raw(party_of(to))) > 0) return;
    if (delay() == 0ns && outgoing_.empty()) return network->send(to, message);
    outgoing_.push_back({steady_now() + delay(), to, message});
  }

  void on_message(Peer from, Message&& message, Now now) override {
    if (is_self(from)) return machine->on_message(from, std::move(message), now);
    if (!is_node(from) && is_from_a_writer(message)) gateways_.insert(from);
    if (switches_.deaf_to.at(raw(party_of(from))) > 0) return;
    if (delay() == 0ns && incoming_.empty()) return deliver(from, std::move(message), now);
    incoming_.push_back({now.steady + delay(), from, std::move(message)});
  }

  void on_disconnect(Peer peer, Now now) override {
    const bool heard = switches_.deaf_to.at(raw(party_of(peer))) == 0;
    gateways_.erase(peer);
    if (heard || !is_node(peer)) machine->on_disconnect(peer, now);
  }

  Uptime on_turn(Now now) override {
    for (; due_of(incoming_) <= now.steady; incoming_.pop_front()) {
      deliver(incoming_.front().peer, std::move(incoming_.front().message), now);
    }
    const Uptime next_turn = machine->on_turn(now);
    for (; due_of(outgoing_) <= now.steady; outgoing_.pop_front()) {
      network->send(outgoing_.front().peer, outgoing_.front().message);
    }
    return std::min({next_turn, due_of(incoming_), due_of(outgoing_)});
  }

 private:
  struct Delayed {
    Uptime due;
    Peer peer;
    Message message;
  };

  static Uptime due_of(const std::deque<Delayed>& queue) {
    return queue.empty() ? never : queue.front().due;
  }

  void deliver(Peer from, Message&& message, Now now) {
    tracer_.on_received(message);
    machine->on_message(from, std::move(message), now);
  }

  bool is_self(Peer peer) const { return self_ && peer == peer_of(*self_); }
  Duration delay() const { return Duration{switches_.link_delay_ns}; }

  Party party_of(Peer peer) const {
    if (is_node(peer) && !is_collector(node_of(peer))) return Party::replica;
    return gateways_.contains(peer) ? Party::gateway : Party::other;
  }

  const Switches& switches_;
  std::optional<NodeId> self_;
  Tracer tracer_;
  std::set<Peer> gateways_;
  std::deque<Delayed> incoming_;
  std::deque<Delayed> outgoing_;
};

}  // namespace

std::unique_ptr<Interposer> make_faulty_link(Switches& switches, std::optional<NodeId> self) {
  return std::make_unique<FaultyLink>(switches, self);
}

}  // namespace freezeframe::bench
