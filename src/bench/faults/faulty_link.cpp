#include "bench/faults/faulty_link.h"

#include <set>

#include "bench/faults/link_queue.h"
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
  FaultyLink(Switches& switches, std::optional<NodeId> self, bool may_narrow)
      : switches_(switches), self_(self), may_narrow_(may_narrow), tracer_(switches.trace) {}

  void send(Peer to, const Message& message) override {
    tracer_.on_sent(message);
    if (is_self(to)) return network->send(to, message);
    ++switches_.messages;
    if (switches_.mute_to.at(raw(party_of(to))) > 0) return;
    if (may_narrow_ && width() == 0) outgoing_.count(message, steady_now());
    if (is_sound() && outgoing_.empty()) return network->send(to, message);
    outgoing_.push(to, message, steady_now() + delay());
  }

  void on_message(Peer from, Message&& message, Now now) override {
    if (is_self(from)) return machine->on_message(from, std::move(message), now);
    ++switches_.messages;
    if (!is_node(from) && is_from_a_writer(message)) gateways_.insert(from);
    if (switches_.deaf_to.at(raw(party_of(from))) > 0) return;
    if (may_narrow_ && width() == 0) incoming_.count(message, now.steady);
    if (is_sound() && incoming_.empty()) return deliver(from, std::move(message), now);
    incoming_.push(from, std::move(message), now.steady + delay());
  }

  void on_disconnect(Peer peer, Now now) override {
    const bool heard = switches_.deaf_to.at(raw(party_of(peer))) == 0;
    gateways_.erase(peer);
    if (heard || !is_node(peer)) machine->on_disconnect(peer, now);
  }

  Uptime on_turn(Now now) override {
    while (incoming_.next_at() <= now.steady) {
      auto [from, message] = incoming_.pop(bytes_per_second());
      deliver(from, std::move(message), now);
    }
    const Uptime next_turn = machine->on_turn(now);
    while (outgoing_.next_at() <= now.steady) {
      const auto [to, message] = outgoing_.pop(bytes_per_second());
      network->send(to, message);
    }
    return std::min({next_turn, incoming_.next_at(), outgoing_.next_at()});
  }

 private:
  void deliver(Peer from, Message&& message, Now now) {
    tracer_.on_received(message);
    machine->on_message(from, std::move(message), now);
  }

  bool is_self(Peer peer) const { return self_ && peer == peer_of(*self_); }
  Duration delay() const { return Duration{switches_.link_delay_ns}; }
  double width() const { return switches_.narrowings > 0 ? switches_.link_width.load() : 0; }
  double bytes_per_second() const {
    return width() * std::max(incoming_.normal_traffic(), outgoing_.normal_traffic());
  }
  bool is_sound() const { return delay() == 0ns && width() == 0; }

  Party party_of(Peer peer) const {
    if (is_node(peer) && !is_collector(node_of(peer))) return Party::replica;
    return gateways_.contains(peer) ? Party::gateway : Party::other;
  }

  Switches& switches_;
  std::optional<NodeId> self_;
  bool may_narrow_;
  Tracer tracer_;
  std::set<Peer> gateways_;
  LinkQueue incoming_;
  LinkQueue outgoing_;
};

}  // namespace

std::unique_ptr<Interposer> make_faulty_link(Switches& switches, std::optional<NodeId> self,
                                             bool may_narrow) {
  return std::make_unique<FaultyLink>(switches, self, may_narrow);
}

}  // namespace freezeframe::bench
