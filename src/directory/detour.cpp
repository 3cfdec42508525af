#include "directory/detour.h"

#include "base/overloaded.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

// Clients repeat any more.
constexpr std::size_t requests_max = 4096;

Message wrapped(bool to_writer, NodeId peer, const Message& message) {
  Bytes bytes;
  encode_message(message, bytes);
  return {directory_group,
          DirectoryMessage{{}, Detoured{to_writer, peer, SharedBytes(std::move(bytes))}}};
}

bool wants_a_status(const Message& message) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  if (const auto* ask = std::get_if<AskStatus>(body)) return !ask->placed && ask->moved_to.empty();
  return body != nullptr && is_one_of<Create, Amend, Drop>(*body);
}

}  // namespace

void DetouringNetwork::send(Peer to, const Message& message) {
  network_.send(to, message);
  if (!is_node(to)) return;
  const bool is_request = wants_a_status(message);
  if (is_request) unanswered_since_.try_emplace(node_of(to), now_);
  if (!is_request && std::get_if<AskStatus>(std::get_if<GroupMessage>(&message.body)) == nullptr)
    return;
  const auto since = unanswered_since_.find(node_of(to));
  if (since == unanswered_since_.end() || now_ < since->second + timing::detour_after) return;
  for (const auto& [replica, heard_at] : followers_) {
    if (replica != node_of(to) && now_ < heard_at + timing::writer_lost_after)
      network_.send(peer_of(replica), wrapped(false, node_of(to), message));
  }
}

void Detour::pass_to_node(NodeId writer, const Detoured& request, Uptime now) {
  const Result<Message> message = decode_message(request.message.span());
  if (!message) return;
  of_nodes_[request.peer] = {peer_of(writer), now + timing::detour_lasts};
  network_.send(peer_of(request.peer), *message);
}

void Detour::on_node_message(NodeId from, GroupId group, const GroupMessage& message, Uptime now) {
  const auto asker = of_nodes_.find(from);
  if (asker != of_nodes_.end() && now < asker->second.until &&
      is_one_of<ReplicaStatus, AskListing>(message)) {
    network_.send(asker->second.peer, wrapped(true, from, {group, message}));
  }
}

void Detour::pass_to_writer(NodeId writer, Peer client, DirectoryMessage request, Uptime now) {
  if (now >= sweep_at_) {
    sweep_at_ = now + timing::repeat_every;
    std::erase_if(of_requests_, [now](const auto& each) { return each.second.until <= now; });
  }
  if (of_requests_.size() >= requests_max && !of_requests_.contains(request.id)) return;
  of_requests_[request.id] = {client, now + timing::detour_lasts};
  network_.send(peer_of(writer), wrapped(true, {}, {directory_group, std::move(request)}));
}

void Detour::on_writers_answer(DirectoryMessage answer) {
  const auto asker = of_requests_.find(answer.id);
  if (asker == of_requests_.end()) return;
  if (auto* entries = std::get_if<Entries>(&answer.body)) entries->passed_on = true;
  network_.send(asker->second.peer, {directory_group, std::move(answer)});
}

}  // namespace freezeframe::directory
