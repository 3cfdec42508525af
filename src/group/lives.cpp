#include "group/lives.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/overloaded.h"

namespace freezeframe::protocol {
namespace {

// A resting replica greets its peers only now and then.
constexpr Duration refusal_shown_for = 3s;

// These come only from the directory's writer, or from a group that is at work. A replica that
// started on a stray folder is never verified, so it sends none.
bool vouches(const GroupMessage& message) {
  const auto* hello = std::get_if<Hello>(&message);
  return hello != nullptr ? hello->verified
                          : is_one_of<Create, Amend, AskStatus, Install, Committed>(message);
}

}  // namespace

bool Lives::admits(Peer from, const Message& message, Now now) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  const bool foreign = is_foreign(from, message.life);
  if (const auto* disown = std::get_if<Disown>(body)) {
    if (is_node(from) && disown->incarnation == state_.incarnation && !state_.verified &&
        !contains(disowned_by_, node_of(from))) {
      disowned_by_.push_back(node_of(from));
    }
    return false;
  }
  if (const auto* hello = std::get_if<Hello>(body); hello != nullptr && is_node(from)) {
    refused_at_.erase(node_of(from));
    if (foreign) refuse(node_of(from), message.life, *hello, now);
  }
  return !foreign;
}

bool Lives::is_foreign(Peer from, Life life) const {
  const Origin& own = state_.vote.origin;
  if (life != from_before_lives) return differ(life, own.life);
  return is_node(from) && contains(own.marked, node_of(from));
}

// Two that are not verified may themselves be the strays. But a disk that has lost its life is old
// in any case.
void Lives::refuse(NodeId node, Life life, const Hello& hello, Now now) {
  if (!state_.in_roster() || !contains(state_.latest()->replicas(), node)) return;
  RARE_PATH("replica: a peer is of another life");
  refused_at_[node] = now.steady;
  if (state_.verified || (life == from_before_lives && state_.intact())) {
    state_.send(peer_of(node), Disown{hello.incarnation});
  }
}

void Lives::learn(Peer from, const Message& message) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  if (body == nullptr || !is_node(from)) return;
  Origin& own = state_.vote.origin;
  if (!is_known(message.life)) return;
  if (!is_known(own.life)) {
    if (!vouches(*body) || !(state_.verified || state_.shown_life == no_config_yet)) return;
    own.life = message.life;
    terms_.save_origin();
  }
  if (!is_one_of<Hello>(*body) || contains(own.marked, node_of(from))) return;
  own.marked.push_back(node_of(from));
  terms_.save_origin();
}

std::string Lives::trouble(Now now) const {
  if (!disowned_by_.empty()) {
    return fmt::format("node {} refuses its data, as that of another life of the group",
                       raw(disowned_by_.front()));
  }
  for (const auto& [node, at] : refused_at_) {
    if (now.steady >= at + refusal_shown_for) continue;
    return fmt::format("it refuses node {}, whose data is of another life of the group", raw(node));
  }
  return {};
}

}  // namespace freezeframe::protocol
