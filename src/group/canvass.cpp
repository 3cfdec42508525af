#include "group/canvass.h"

#include <algorithm>

#include "base/check.h"
#include "group/timing.h"

namespace freezeframe::protocol {
namespace {

// A branch that is at work has at least two intact disks.
constexpr std::size_t silent_max = 1;

// A writer and its side stream for each slot.
constexpr std::size_t sightings_max = 1024;

}  // namespace

void Canvass::on_sighting(const Sighting& sighting) {
  if (state_.trusted() || !state_.vote.accepted || !state_.vote.accepted->settings.trusts_disks)
    return sightings_.clear();
  if (sightings_.size() == sightings_max) sightings_.erase(std::next(sightings_.begin()));
  Sighting& kept = sightings_[sighting.stream];
  const auto extent = [](const Sighting& of) { return std::tie(of.term, of.frontier, of.acked); };
  if (extent(sighting) > extent(kept)) kept = sighting;
}

void Canvass::overhear(NodeId from, const Message& message, Now now) {
  const auto* body = std::get_if<GroupMessage>(&message.body);
  const auto* hello = std::get_if<Hello>(body);
  // Beside a verified majority, nobody need be asked.
  const auto lacks_a_majority = [this](const Hello& peer) {
    return !peer.verified ||
           std::ranges::any_of(peer.unheard, [this](NodeId node) { return node != state_.self; });
  };
  // In a new group, an empty disk is only waiting for its Create. A damaged one may have had it.
  const auto knows_of_the_group = [this](const Hello& peer) {
    return state_.intact() || (peer.intact && (peer.accepted != Term{} || state_.vote.accepted));
  };
  if (hello != nullptr && lacks_a_majority(*hello) && !hello->has_left && has_questions() &&
      knows_of_the_group(*hello)) {
    needed_until_ = now.steady + timing::presence;
    life_ = state_.intact() ? state_.shown_life : message.life;
  }
  if (const auto* status = std::get_if<ReplicaStatus>(body); status != nullptr && is_needed(now))
    on_answer(from, *status);
}

void Canvass::on_answer(NodeId from, const ReplicaStatus& status) {
  CanvassAnswer answer = status.canvassed.value_or(CanvassAnswer{round_});
  if (answer.canvass != round_ || status.role == ReplicaStatus::Role::failed) return;
  on_directorys_word(from, answer);
  if (answer.sighting && !differ(answer.sighted_life, life_)) on_sighting(*answer.sighting);
  this_round_[from] = std::move(answer);
  if (differ(status.life, life_)) return;
  Term& branch = branches_[from];
  branch = std::max(branch, status.branch.value_or(Term{}));
  if (status.config && status.config->recovery)
    branch = std::max(branch, status.config->recovery->term);
  // R2. This disk may also have forgotten that it was replaced.
  if (status.config && !contains(status.config->replicas(), state_.self))
    branch = std::max(branch, status.config->term);
}

// I9. The writer alone may have been deposed. But two replicas that were at work in its term, after
// this one started, show that no other writer had logged anything by then.
void Canvass::on_directorys_word(NodeId from, const CanvassAnswer& answer) {
  if (answer.directory_term == Term{}) return;
  of_the_directory_[from] = answer;
  for (const auto& [writer, word] : of_the_directory_) {
    const auto agrees = [&term = word.directory_term](const auto& each) {
      return each.second.directory_term == term;
    };
    if (word.listed_on.empty() || std::ranges::count_if(of_the_directory_, agrees) < 2) continue;
    RARE_PATH("replica: the directory says where its group is");
    listed_on_ = word.listed_on;
  }
}

// Every branch of a finished archive has the same records.
bool Canvass::may_have_forgotten() const {
  if (!state_.intact()) return true;
  const Config& accepted = *state_.vote.accepted;
  return !state_.trusted() && !is_disk_current_ && !accepted.finished() &&
         !accepted.settings.trusts_disks &&
         !has_name(accepted.names, state_.self, state_.incarnation);
}

// S6. A disk that has forgotten nothing may still have been given up while it was away.
bool Canvass::has_questions() const {
  return may_have_forgotten() || (!state_.trusted() && state_.vote.accepted->settings.trusts_disks);
}

bool Canvass::is_needed(Now now) const { return now.steady < needed_until_ && has_questions(); }

Uptime Canvass::on_turn(Now now) {
  if (!is_needed(now)) return never;
  if (now.steady < ask_at_) return ask_at_;
  // They answer with their config, which this replica then passes on to its peers (T6).
  const Term own = state_.intact() ? state_.accepted_term() : Term{UINT64_MAX};
  const Term least = std::min(own, least_term_of_peers(now));
  for (const auto& [node, branch] : branches_) {
    if (branch > least) peers_.greet(node);
  }
  if (!is_complete()) {
    RARE_PATH("replica: canvasses the other nodes");
    if (silent_in(this_round_).size() <= silent_max) {
      last_round_ = std::exchange(this_round_, {});
      round_ = Nonce{raw(round_) + 1};
    }
    // Those that have answered may have heard since which nodes are drained.
    state_.send_to_others(cluster_.all, AskStatus{.canvass = round_});
  }
  return ask_at_ = now.steady + timing::heartbeat;
}

// Only this disk can show that a node was out of use when the disk was last written: the peers'
// lists may be from before a forced recovery. So an empty or damaged disk excuses nobody.
Nodes Canvass::excused_by(const Answers& answers) const {
  if (!state_.intact() || !cluster_.unused) return {};
  std::vector<const UnusedNodes*> lists{&*cluster_.unused};
  for (const auto& [from, answer] : answers) {
    if (answer.unused) lists.push_back(&*answer.unused);
  }
  const auto age = [](const UnusedNodes* list) { return std::pair(list->branch, list->version); };
  const auto newest = age(std::ranges::max(lists, {}, age));
  std::erase_if(lists, [&](const UnusedNodes* list) {
    return list != &*cluster_.unused && age(list) < newest;
  });
  Nodes excused;
  std::ranges::copy_if(cluster_.all, std::back_inserter(excused), [&](NodeId node) {
    return std::ranges::all_of(lists, [node](const UnusedNodes* list) {
      return contains(list->drained, node) || contains(list->gone, node);
    });
  });
  return excused;
}

Nodes Canvass::silent_in(const Answers& answers) const {
  const Nodes excused = excused_by(answers);
  Nodes silent;
  std::ranges::copy_if(cluster_.all, std::back_inserter(silent), [&](NodeId node) {
    return node != state_.self && !answers.contains(node) && !contains(excused, node);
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
  // These have shown their branches in their Hellos, and speak for themselves in their reports.
  const auto is_peer = [this](NodeId node) {
    const Hello* hello = peers_.last_hello(node);
    return hello != nullptr && hello->intact;
  };
  silent.erase(std::remove_if(silent.begin(), silent.end(), is_peer), silent.end());
  return silent;
}

Term Canvass::latest_branch() const {
  Term latest = state_.vote.origin.branch;
  for (const auto& [node, branch] : branches_) latest = std::max(latest, branch);
  for (const NodeId node : cluster_.all) {
    if (const Hello* hello = peers_.last_hello(node))
      latest = std::max(latest, hello->branch.value_or(Term{}));
  }
  return latest;
}

Term Canvass::least_term_of_peers(Now now) const {
  Term least{UINT64_MAX};
  for (const Voter& voter : peers_.present(now)) {
    if (voter.intact && voter.node != state_.self)
      least = std::min(least, peers_.last_hello(voter.node)->accepted);
  }
  return least;
}

bool Canvass::is_complete() const { return unconfirmed().size() <= silent_max; }

bool Canvass::is_open() const {
  const bool listens = state_.vote.accepted && state_.vote.accepted->settings.trusts_disks &&
                       state_.running < timing::sightings_awaited;  // S7
  return has_questions() && (listens || (listed_on_.empty() && !is_complete()));
}

void Canvass::tell(Report& report) const {
  if (!has_questions()) return;
  report.canvassed = is_complete();
  report.canvassing = !report.canvassed && may_have_forgotten();
  report.listed_on = listed_on_;
  for (const auto& [stream, sighting] : sightings_) report.sightings.push_back(sighting);
  if (!report.intact || latest_branch() > state_.accepted_term())
    report.branch_elsewhere = latest_branch();
}

void Canvass::describe(ReplicaStatus& status, Now now) const {
  if (!is_needed(now)) return;
  if (latest_branch() > (state_.intact() ? state_.accepted_term() : least_term_of_peers(now))) {
    status.uncanvassed.emplace();
  } else if (!is_complete()) {
    status.uncanvassed = silent_in(this_round_);
    if (status.uncanvassed->size() <= silent_max) status.uncanvassed.reset();
  }
}

}  // namespace freezeframe::protocol
