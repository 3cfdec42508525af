#include "world/fabric.h"

#include <algorithm>

#include "base/check.h"
#include "world/describe.h"

namespace freezeframe::sim {
namespace {

// A sender's queue holds this many batches for an overloaded process, and drops what comes then.
constexpr int queued_batches_max = 100;

// Likewise for a narrow link.
constexpr Duration uplink_queue_max = 2s;

using Seconds = std::chrono::duration<double>;

}  // namespace

Peer Fabric::dial(Process& client, Peer server) {
  for (const auto& [peer, connection] : connections_) {
    if (connection.client == &client && connection.server_as == server) return peer;
  }
  const Peer peer = client_peer(++dials_);
  connections_[peer] = {&client, servers_.at(node_of(server)), server};
  return peer;
}

void Fabric::send(Process& from, Peer to, const Message& message) {
  Bytes bytes;
  bytes.reserve(512);
  encode_message(message, bytes);
  REQUIRE(bytes.size() <= message_size_max, "{} sent {} bytes at once", from.name(), bytes.size());
  world_.absorb(bytes);
  for (const Tap& tap : taps_) tap(from, message);

  Packet packet{.from = &from, .bytes = SharedBytes(std::move(bytes))};
  if (const auto connection = connections_.find(to); connection != connections_.end()) {
    packet.to = connection->second.client;
    packet.sender = connection->second.server_as;
  } else if (is_node(to) && servers_.contains(node_of(to))) {
    packet.to = servers_.at(node_of(to));
    packet.sender = from.node() ? peer_of(*from.node()) : dial(from, to);
  } else {
    return;
  }
  packet.sender_start = from.starts();
  packet.receiver_start = packet.to->starts();
  packet.is_batch = std::get_if<Append>(std::get_if<GroupMessage>(&message.body)) != nullptr;

  ActiveBlock* blocked = block_on(packet, message);
  const bool lost = blocked == nullptr && world_.random().one_in(weather.loss_odds);
  if (world_.traces_messages()) {
    world_.note("    {} > {} {}{}", from.name(), packet.to->name(), describe(message),
                blocked != nullptr || lost ? "  [stopped]" : "");
  }
  if (blocked != nullptr && blocked->block.holds) blocked->held.push_back(packet);
  if (blocked != nullptr || lost) return;
  launch(packet);
  if (world_.random().one_in(weather.repeat_odds)) launch(packet);
}

Fabric::ActiveBlock* Fabric::block_on(const Packet& packet, const Message& message) {
  if (packet.from == packet.to) return nullptr;
  for (auto& [id, active] : blocks_) {
    const Block& block = active.block;
    if ((block.from == nullptr || block.from == packet.from) &&
        (block.to == nullptr || block.to == packet.to) &&
        (block.kind.empty() || block.kind == kind_of(message))) {
      return &active;
    }
  }
  return nullptr;
}

void Fabric::narrow(const Process& process, double width) {
  const auto found = uplinks_.find(&process);
  if (found == uplinks_.end()) return;
  Uplink& link = found->second;
  const Seconds used_for = world_.now() - link.used_since + 1ms;
  link.bytes_per_second = width * link.sent_bytes / used_for.count();
  link.free_at = std::min(link.free_at, width > 0 ? end_of_time : world_.now());
}

// Nothing if the link's queue is full.
std::optional<Instant> Fabric::departure_of(const Packet& packet) {
  const Instant now = world_.now();
  if (packet.from == packet.to) return now;
  Uplink& link = uplinks_.try_emplace(packet.from, Uplink{now}).first->second;
  const auto bytes = static_cast<double>(packet.bytes.size());
  link.sent_bytes += bytes;
  if (link.bytes_per_second == 0) return now;
  if (link.free_at > now + uplink_queue_max) return std::nullopt;
  const auto takes = std::chrono::round<Duration>(Seconds(bytes / link.bytes_per_second));
  return link.free_at = std::max(link.free_at, now) + std::min(takes, uplink_queue_max);
}

void Fabric::launch(const Packet& packet) {
  Random& random = world_.random();
  const std::optional<Instant> departure = departure_of(packet);
  if (!departure) return;
  Instant arrival = *departure + random.between(10us, weather.delay_max);
  if (packet.from->node() && packet.to->node()) arrival += weather.between_nodes;
  for (const Process* end : {packet.from, packet.to}) {
    if (const auto far = weather.far.find(end); far != weather.far.end()) arrival += far->second;
  }
  if (weather.in_order) {
    Instant& last = last_arrival_[{packet.from, packet.to}];
    const Duration cost = packet.to->time_per_batch;
    if (cost > 0ns && last - arrival > queued_batches_max * cost) {
      RARE_PATH("sim: a sender's queue is full");
      return;
    }
    arrival = last = std::max(arrival, last) + (packet.is_batch ? cost : 0ns);
    if (packet.is_batch && cost > 0ns) {
      Instant& until = behind_until_.try_emplace(packet.to, arrival).first->second;
      until = std::max(until, arrival);
    }
  }
  if (random.one_in(weather.stray_odds)) arrival += random.any_scale(1ms, 500ms);
  world_.after(arrival - world_.now(), [this, packet] { deliver(packet); });
}

bool Fabric::is_behind(const Process& process) const {
  const auto until = behind_until_.find(&process);
  return until != behind_until_.end() && world_.now() < until->second;
}

// A node may get what was sent to its earlier self, since a sender redials. A client never does.
void Fabric::deliver(const Packet& packet) {
  Process& to = *packet.to;
  if (!to.node() && to.starts() != packet.receiver_start) return;
  to.post([&to, packet] {
    Result<Message> message = decode_message(packet.bytes.span());
    REQUIRE(message, "{} sent a message that does not decode", packet.from->name());
    to.machine()->on_message(packet.sender, std::move(*message), to.now());
  });
}

void Fabric::disconnect(Process& process) {
  std::erase_if(connections_, [&](const auto& entry) {
    const auto& [peer, connection] = entry;
    if (connection.client != &process && connection.server != &process) return false;
    tell_of_disconnect(*connection.server, peer);
    tell_of_disconnect(*connection.client, connection.server_as);
    return true;
  });
  if (!process.node()) return;
  for (const auto& [id, node] : servers_) {
    if (node != &process && node->node()) tell_of_disconnect(*node, peer_of(*process.node()));
  }
}

void Fabric::tell_of_disconnect(Process& process, Peer peer) {
  if (world_.random().one_in(4)) return;  // It is only a hint.
  world_.after(world_.random().between(10us, weather.delay_max), [&process, peer] {
    process.post([&process, peer] { process.machine()->on_disconnect(peer, process.now()); });
  });
}

Fabric::BlockId Fabric::block(Block block) {
  const auto name = [](const Process* process) { return process ? process->name() : "*"; };
  world_.note("block {}: {} {} > {} {}", blocks_made_ + 1, block.holds ? "hold" : "drop",
              name(block.from), name(block.to), block.kind);
  blocks_[++blocks_made_] = {std::move(block)};
  return blocks_made_;
}

void Fabric::lift(BlockId id) {
  const auto lifted = blocks_.extract(id);
  if (lifted.empty()) return;
  world_.note("block {} is lifted", id);
  for (const Packet& packet : lifted.mapped().held) {
    if (packet.from->starts() != packet.sender_start) spoke_when_dead_.insert(packet.from);
    launch(packet);
  }
}

std::vector<Fabric::BlockId> Fabric::blocks_of(const Process& process) const {
  std::vector<BlockId> ids;
  for (const auto& [id, active] : blocks_) {
    if (active.block.from == &process || active.block.to == &process) ids.push_back(id);
  }
  return ids;
}

bool Fabric::blocks_what_it_sends(const Process& process) const {
  return std::ranges::any_of(blocks_,
                             [&](const auto& each) { return each.second.block.from == &process; });
}

void Fabric::lift_all() {
  while (!blocks_.empty()) lift(blocks_.begin()->first);
}

}  // namespace freezeframe::sim
