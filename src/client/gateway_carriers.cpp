#include "client/gateway_carriers.h"

#include <mutex>

#include "wire/message.h"

namespace freezeframe::gateway {
namespace {

// Sending this many records a second takes a fifth of a core.
constexpr double rate_per_carrier = 3e6;

// Waking a carrier for each batch and ack costs about as much as sending one or two groups'
// batches.
constexpr std::size_t groups_per_carrier = 3;

// By then the core's own thread is full.
constexpr std::size_t carriers_max = 4;
constexpr unsigned cores_per_carrier = 4;

// Over a second of a carrier's messages. More are lost, as they are when a socket's queue is full.
constexpr std::size_t letters_max = 1 << 14;

struct Letter {
  Peer peer{};
  std::optional<Message> message;  // None if the connection was lost.
};

// Passes letters from one thread to another.
class Tray {
 public:
  void put(Letter letter) {
    const std::lock_guard lock(mutex_);
    if (filling_.size() < letters_max) filling_.push_back(std::move(letter));
  }

  // They last until the next call.
  std::vector<Letter>& take() {
    taken_.clear();
    const std::lock_guard lock(mutex_);
    std::swap(filling_, taken_);
    return taken_;
  }

 private:
  std::mutex mutex_;
  std::vector<Letter> filling_;
  std::vector<Letter> taken_;
};

}  // namespace

class Carriers::Carrier final : private Machine {
 public:
  Carrier(std::unique_ptr<EventLoop> loop, EventLoop& home) : loop_(std::move(loop)), home_(home) {
    loop_->start(*this);
  }
  ~Carrier() override { loop_->stop(); }

  EventLoop& loop() { return *loop_; }

  Tray outgoing;
  Tray incoming;

 private:
  void on_message(Peer from, Message&& message, Now /*now*/) override {
    incoming.put({from, std::move(message)});
    received_ = true;
  }
  void on_disconnect(Peer peer, Now /*now*/) override {
    incoming.put({peer});
    received_ = true;
  }
  Uptime on_turn(Now /*now*/) override {
    if (std::exchange(received_, false)) home_.wake();
    for (const Letter& letter : outgoing.take())
      loop_->network().send(letter.peer, *letter.message);
    return never;
  }

  std::unique_ptr<EventLoop> loop_;
  EventLoop& home_;
  bool received_ = false;
};

Carriers::Carriers(EventLoop& home) : home_(home) { network = &home.network(); }
Carriers::~Carriers() = default;

std::size_t Carriers::wanted_for(double rate, std::size_t groups, unsigned cores) {
  const std::size_t most =
      std::min<std::size_t>({carriers_max, cores / cores_per_carrier, groups / groups_per_carrier});
  return static_cast<std::size_t>(std::min(rate / rate_per_carrier, static_cast<double>(most)));
}

void Carriers::add(std::unique_ptr<EventLoop> loop) {
  carriers_.push_back(std::make_unique<Carrier>(std::move(loop), home_));
}

void Carriers::dial_ahead(const std::map<GroupId, Nodes>& rosters) {
  std::vector<std::set<NodeId>> nodes(std::max<std::size_t>(carriers_.size(), 1));
  for (const auto& [group, roster] : rosters)
    nodes[raw(group) % nodes.size()].insert(roster.begin(), roster.end());
  for (std::size_t nth = 0; nth < nodes.size(); ++nth) {
    EventLoop& loop = carriers_.empty() ? home_ : carriers_[nth]->loop();
    loop.post([&loop, own = std::move(nodes[nth])] { loop.dial_ahead(own); });
  }
}

void Carriers::send(Peer to, const Message& message) {
  Message marked{message.group, message.body, life};
  if (carriers_.empty()) return network->send(to, marked);
  Carrier& carrier = *carriers_[raw(message.group) % carriers_.size()];
  carrier.outgoing.put({to, std::move(marked)});
  carrier.loop().wake();
}

Uptime Carriers::on_turn(Now now) {
  for (const auto& carrier : carriers_) {
    std::vector<Letter>& letters = carrier->incoming.take();
    // Read only now, since a node's clock is judged by a time that is later than its row.
    now = home_.now();
    for (auto& [peer, message] : letters) {
      message ? on_message(peer, std::move(*message), now) : on_disconnect(peer, now);
    }
  }
  return machine->on_turn(now);
}

Error Carriers::explain(Error error) const {
  for (const auto& carrier : carriers_) {
    if (error.code == ErrorCode::unavailable) error = carrier->loop().explain(std::move(error));
  }
  return error.code == ErrorCode::unavailable ? home_.explain(std::move(error)) : error;
}

}  // namespace freezeframe::gateway
