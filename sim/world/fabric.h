// The network between processes. Messages cross it as bytes, so the codec is tested too.
#pragma once

#include <set>

#include "wire/message.h"
#include "world/process.h"

namespace freezeframe::sim {

class Fabric {
 public:
  // What happens to every message. Odds of zero mean never.
  struct Weather {
    Duration delay_max = 200us;
    bool in_order = true;
    std::uint64_t loss_odds = 0;
    std::uint64_t repeat_odds = 0;
    std::uint64_t stray_odds = 0;            // Of arriving up to half a second late.
    Duration between_nodes{};                // On top of any other delay.
    std::map<const Process*, Duration> far;  // Added to each message to or from these.
  };

  // Drops the messages that match, or holds them until it is lifted. An empty field matches all.
  struct Block {
    const Process* from = nullptr;
    const Process* to = nullptr;
    std::string kind;  // See `kind_of`.
    bool holds = false;
  };
  using BlockId = std::uint64_t;

  // Sees each message as it is sent, whatever becomes of it.
  using Tap = std::function<void(Process& from, const Message&)>;

  explicit Fabric(World& world) : world_(world) {}

  void listen(Process& server, NodeId id) { servers_[id] = &server; }  // A node or a collector.
  void send(Process& from, Peer to, const Message& message);
  void add_tap(Tap tap) { taps_.push_back(std::move(tap)); }

  // Breaks the process's connections. Each client dials again, and is then a new peer.
  void disconnect(Process& process);

  // All that the process sends then shares a link of `width` times its traffic so far. Zero ends
  // that.
  void narrow(const Process& process, double width);
  void widen_all() { uplinks_.clear(); }

  BlockId block(Block block);
  void lift(BlockId id);
  void lift_all();
  std::vector<BlockId> blocks_of(const Process& process) const;  // Those that name it.
  bool blocks_what_it_sends(const Process& process) const;

  // Whether it has yet to read what queued up while it was overloaded.
  bool is_behind(const Process& process) const;

  // Whether something that an earlier run of the process sent has been let go since the last call.
  bool take_word_of_the_dead(const Process& process) {
    return spoke_when_dead_.erase(&process) > 0;
  }

  Weather weather;

 private:
  struct Connection {
    Process* client = nullptr;
    Process* server = nullptr;
    Peer server_as{};
  };

  struct Packet {
    Process* from = nullptr;
    Process* to = nullptr;
    Peer sender{};  // As the receiver knows it.
    std::uint64_t sender_start = 0;
    std::uint64_t receiver_start = 0;
    SharedBytes bytes;
    bool is_batch = false;
  };

  struct ActiveBlock {
    Block block;
    std::vector<Packet> held;
  };

  struct Uplink {
    Instant used_since;
    double sent_bytes = 0;
    double bytes_per_second = 0;  // Zero is unlimited.
    Instant free_at = beginning_of_time;
  };

  std::optional<Instant> departure_of(const Packet& packet);
  Peer dial(Process& client, Peer server);
  ActiveBlock* block_on(const Packet& packet, const Message& message);
  void launch(const Packet& packet);
  void deliver(const Packet& packet);
  void tell_of_disconnect(Process& process, Peer peer);

  World& world_;
  std::map<NodeId, Process*> servers_;
  std::map<Peer, Connection> connections_;
  std::uint64_t dials_ = 0;
  std::map<BlockId, ActiveBlock> blocks_;
  BlockId blocks_made_ = 0;
  std::map<std::pair<Process*, Process*>, Instant> last_arrival_;  // Looked up, never walked.
  std::set<const Process*> spoke_when_dead_;                       // Likewise.
  std::map<const Process*, Instant> behind_until_;                 // Likewise.
  std::map<const Process*, Uplink> uplinks_;                       // Likewise.
  std::vector<Tap> taps_;
};

}  // namespace freezeframe::sim
