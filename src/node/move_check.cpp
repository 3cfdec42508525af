#include "node/move_check.h"

#include "node/timing.h"
#include "query/history.h"
#include "wire/message.h"

namespace freezeframe {

void MoveCheck::on_frontier(NodeId from, const Frontier& answer) {
  const Config* config = context_.replica.current();
  // One of another term may be on a branch that was abandoned.
  if (config == nullptr || answer.term != config->term || !contains(config->roster, from) ||
      answer.since != beginning_of_time || answer.frontier <= context_.history.base()) {
    return;
  }
  context_.history.confirm_moves(answer.moves, answer.frontier);
  if (!contains(heard_, from)) heard_.push_back(from);
}

void MoveCheck::on_turn(Now now) {
  if (now.steady < ask_at_ || !context_.replica.verified()) return;
  ask_at_ = now.steady + timing::ask_for_moves_every;
  // A repair may have brought a peer's base since the last.
  if (now.steady >= next_round_) {
    next_round_ = now.steady + timing::check_moves_every;
    heard_.clear();
  }
  if (!context_.history.has_moves_in_base()) return;
  for (const NodeId node : context_.replica.current()->roster) {
    if (node == context_.node || contains(heard_, node)) continue;
    context_.network.send(peer_of(node),
                          {context_.group, KeyMessage{AskFrontier{.since = beginning_of_time}}});
  }
}

}  // namespace freezeframe
