#include "runtime/network/transport.h"

#include <random>

#include "runtime/monitoring/log.h"
#include "runtime/network/socket.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

// Nodes that do not answer must not slow the dials that something waits for.
constexpr int dialling_max = 3;

// The process keeps most of its descriptors for its files and its other loops.
std::size_t unused_links_max() { return std::min<std::size_t>(descriptors_allowed() / 16, 1024); }

}  // namespace

Transport::Links* Transport::links_to(NodeId node) {
  if (const auto found = links_.find(node); found != links_.end()) return &found->second;
  if (endpoint_.self && is_collector(node)) return nullptr;  // Only clients ask collectors.
  if (endpoint_.cluster().find(node) == nullptr) endpoint_.refresh_cluster();
  if (endpoint_.cluster().find(node) != nullptr) return &links_[node];
  ++endpoint_.counts.messages_dropped;
  log_event(Level::warning, "node_not_in_cluster_file", {{"peer", std::to_string(raw(node))}});
  return nullptr;
}

void Transport::send(Peer to, const Message& message) {
  if (!is_node(to)) return listener_.queue(to, message);
  if (node_of(to) == endpoint_.self) return to_self_.push_back(message);
  Links* links = links_to(node_of(to));
  if (links == nullptr) return;
  std::unique_ptr<Link>& link = endpoint_.self && !is_collector(*endpoint_.self) && is_bulk(message)
                                    ? links->bulk
                                    : links->prompt;
  if (!link) link = take_link_to(node_of(to));
  if (link->queue(message)) to_flush_.push_back(link.get());
}

std::unique_ptr<Link> Transport::take_link_to(NodeId node) {
  auto unused = unused_links_.extract(node);
  return unused ? std::move(unused.mapped()) : std::make_unique<Link>(endpoint_, node);
}

// In an order of its own, so that no node gets every client's handshake at once.
void Transport::dial_ahead(const std::set<NodeId>& nodes) {
  if (!to_dial_ahead_.empty()) return;
  to_dial_ahead_.assign(nodes.begin(), nodes.end());
  std::ranges::shuffle(to_dial_ahead_, std::minstd_rand(std::random_device()()));
  dial_next_ahead();
}

Link* Transport::link_to_dial_ahead(NodeId node) {
  if (const auto used = links_.find(node); used != links_.end()) return used->second.prompt.get();
  if (const auto unused = unused_links_.find(node); unused != unused_links_.end())
    return unused->second.get();
  if (endpoint_.cluster().find(node) == nullptr || unused_links_.size() >= unused_links_max())
    return nullptr;
  return (unused_links_[node] = std::make_unique<Link>(endpoint_, node)).get();
}

void Transport::dial_next_ahead() {
  for (bool has_dialled = false;
       !has_dialled && !to_dial_ahead_.empty() && endpoint_.dialling < dialling_max;
       to_dial_ahead_.pop_back()) {
    Link* link = link_to_dial_ahead(to_dial_ahead_.back());
    has_dialled = link != nullptr && link->dial_ahead();
  }
  if (!to_dial_ahead_.empty())
    endpoint_.poller.at(endpoint_.now + timing::between_dials_ahead, [this] { dial_next_ahead(); });
}

// A node answers a client on the client's connection, and another node on one of its own.
Inflow Transport::inflow(Peer from) const {
  if (!is_node(from) || (endpoint_.self && !is_collector(*endpoint_.self)))
    return listener_.inflow(from);
  const auto meter_of = [](const Links& links) {
    return links.prompt ? links.prompt->meter() : nullptr;
  };
  const auto own = links_.find(node_of(from));
  const InflowMeter* meter = own != links_.end() ? meter_of(own->second) : nullptr;
  Inflow inflow = meter != nullptr ? meter->inflow() : Inflow();
  for (const auto& [node, links] : links_) {
    if (const InflowMeter* other = meter_of(links); other != nullptr && other != meter)
      other->add_as_other(inflow, endpoint_.now);
  }
  return inflow;
}

// A peer that only listens must be cut off too, so this does not wait for it to send anything.
void Transport::close_revoked() {
  listener_.close_revoked();
  for (auto& [node, links] : links_) {
    if (links.prompt) links.prompt->drop_if_revoked();
    if (links.bulk) links.bulk->drop_if_revoked();
  }
  for (auto& [node, link] : unused_links_) link->drop_if_revoked();
}

void Transport::flush() {
  if (std::exchange(endpoint_.has_new_revocations, false)) close_revoked();
  listener_.flush();
  for (Link* link : to_flush_) link->flush();
  to_flush_.clear();
}

void Transport::deliver_messages_to_self() {
  if (to_self_.empty()) return;
  for (Message& message : std::exchange(to_self_, {})) {
    endpoint_.deliver(peer_of(endpoint_.self.value_or(NodeId{})), std::move(message));
  }
}

const Descriptor* Transport::sole_socket_to_watch(NodeId node, const Descriptor& otherwise) const {
  const Descriptor* socket = &otherwise;
  for (const auto& [id, links] : links_) {
    if (links.bulk || !links.prompt || links.prompt->has_unsent()) return nullptr;
    if (id == node) socket = links.prompt->socket();
  }
  return socket;
}

std::optional<int> Transport::process_of(NodeId node) const {
  const auto found = links_.find(node);
  if (found == links_.end() || !found->second.prompt) return std::nullopt;
  return found->second.prompt->process();
}

}  // namespace freezeframe::runtime
