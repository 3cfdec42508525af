#include "group/canvass.h"

#include <algorithm>

#include "base/check.h"
#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

// A branch that is at work has at least two intact disks.
constexpr std::size_t silent_max = 1;

}  // namespace

void Canvass::overhear(NodeId from, const Message& message, Now now) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  if (const auto* wedge = std::get_if<Wedge>(body)) on_wedge(*wedge, message.life, now);
  if (const auto* status = std::get_if<ReplicaStatus>(body); status != nullptr && is_needed(now))
    on_answer(from, *status);
}

// Most terms have a verified majority, so nobody is asked until one has failed.
void Canvass::on_wedge(const Wedge& wedge, Life life, Now now) {
  if (state_.intact() || !has_name(wedge.names, state_.self, state_.incarnation)) return;
  wedge_ = wedge;
  life_ = life;
  if (state_.vote.promised > state_.committed_term() && proposers_term() != Term{})
    needed_until_ = now.steady + timing::canvass_lasts;
}

void Canvass::on_answer(NodeId from, const ReplicaStatus& status) {
  const CanvassAnswer answer = status.canvassed.value_or(CanvassAnswer{round_});
  if (answer.canvass != round_ || status.role == ReplicaStatus::Role::failed) return;
  this_round_[from] = answer;
  if (differ(status.life, life_)) return;
  Term& branch = branches_[from];
  branch = std::max(branch, status.branch.value_or(Term{}));
  if (status.config && status.config->recovery)
    branch = std::max(branch, status.config->recovery->term);
}

bool Canvass::is_needed(Now now) const {
  return now.steady < needed_until_ && state_.vote.promised > state_.committed_term() &&
         !state_.intact();
}

Uptime Canvass::on_turn(Now now) {
  if (!is_needed(now)) return never;
  if (now.steady < ask_at_) return ask_at_;
  // They answer with their config, which this replica then passes on to its peers (T6).
  for (const auto& [node, branch] : branches_) {
    if (branch > proposers_term()) peers_.greet(node);
  }
  if (unconfirmed().size() > silent_max) {
    RARE_PATH("replica: canvasses the other nodes");
    if (silent_in(this_round_).size() <= silent_max) {
      last_round_ = std::exchange(this_round_, {});
      round_ = Nonce{raw(round_) + 1};
    }
    for (const NodeId node : silent_in(this_round_))
      state_.send(peer_of(node), AskStatus{.canvass = round_});
  }
  return ask_at_ = now.steady + timing::heartbeat;
}

// A drained node is given no replica.
Nodes Canvass::silent_in(const Answers& answers) const {
  const auto is_drained = [&](NodeId node) {
    return !answers.empty() && std::ranges::all_of(answers, [node](const auto& each) {
      return contains(each.second.drained, node);
    });
  };
  Nodes silent;
  std::ranges::copy_if(cluster_, std::back_inserter(silent), [&](NodeId node) {
    return node != state_.self && !answers.contains(node) && !is_drained(node);
  });
  return silent;
}

// One round could miss a branch that moves from node to node meanwhile. But a process that knows of
// none in two rounds also knew of none at the moment between them.
Nodes Canvass::unconfirmed() const {
  Answers twice = this_round_;
  std::erase_if(twice, [this](const auto& each) {
    const auto earlier = last_round_.find(each.first);
    return earlier == last_round_.end() || earlier->second.process != each.second.process;
  });
  Nodes silent = silent_in(twice);
  // These speak for themselves, in their reports.
  const auto is_peer = [this](NodeId node) {
    return std::ranges::count(wedge_.names, node, &Name::node) > 0;
  };
  silent.erase(std::remove_if(silent.begin(), silent.end(), is_peer), silent.end());
  return silent;
}

Term Canvass::latest_branch() const {
  Term latest = state_.vote.origin.branch;
  for (const auto& [node, branch] : branches_) latest = std::max(latest, branch);
  return latest;
}

Term Canvass::proposers_term() const {
  const Hello* hello = peers_.last_hello(wedge_.term.proposer);
  return hello != nullptr ? hello->accepted : Term{};
}

void Canvass::tell(Report& report) const {
  if (report.intact) return;
  report.canvassing = unconfirmed().size() > silent_max;
  report.branch_elsewhere = latest_branch();
}

void Canvass::describe(ReplicaStatus& status, Now now) const {
  if (!is_needed(now)) return;
  if (latest_branch() > proposers_term()) {
    status.uncanvassed.emplace();
  } else if (unconfirmed().size() > silent_max) {
    status.uncanvassed = silent_in(this_round_);
    if (status.uncanvassed->size() <= silent_max) status.uncanvassed.reset();
  }
}

}  // namespace freezeframe::protocol
