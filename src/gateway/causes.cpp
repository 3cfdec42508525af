#include "gateway/causes.h"

#include "base/check.h"
#include "gateway/stamper.h"

namespace freezeframe::gateway {
namespace {

// A replica answers unasked once the cause is delivered, so this only covers lost messages.
constexpr Duration ask_every = 20ms;

// A cause may be `lateness` on its way to its gateway, and then be parked behind causes of its
// own. An effect that waits holds its group's frontier, so the bound cannot be generous.
constexpr Duration patience = 250ms;

// An outcome is kept until the effects that waited for it, and their near kin, have seen it.
constexpr Duration outcome_kept = 2s;

}  // namespace

Causes::Outcome Causes::outcome_of(const Token& token) {
  using State = Outcome::State;
  if (!token.key) {
    // No instant beyond this can have been read yet. An archive has no clock to judge by.
    const Instant latest =
        context_.dataset->archive ? end_of_time - 2ns : context_.clock + context_.dataset->max_skew;
    if (token.instant > latest) return {State::failed};
    return {State::delivered, {token.instant + 1ns}};
  }
  if (const auto found = settled_.find(*token.key); found != settled_.end()) return found->second;
  if (!waiting_.contains(*token.key)) start(token);
  return {State::waiting};
}

void Causes::start(const Token& token) {
  Inquiry& inquiry = waiting_[*token.key];
  inquiry.token = token;
  inquiry.missed_for[token.group] = Duration::zero();
  for (const GroupId group : context_.groups_of(token.key->sensor)) {
    inquiry.missed_for[group] = Duration::zero();
  }
  if (context_.roster_of(token.group).empty()) context_.log({Event::Kind::catalog_needed});
  ask_at_ = long_ago;
}

void Causes::settle(const Key& key, Outcome outcome) {
  if (waiting_.erase(key) == 0) return;
  settled_[key] = outcome;
  settled_order_.emplace_back(context_.now.steady + outcome_kept, key);
  news_ = true;
}

bool Causes::has_run_out(const Inquiry& inquiry) const {
  return std::ranges::all_of(inquiry.missed_for, [&](const auto& entry) {
    return entry.second >= patience + context_.limits.lateness;
  });
}

void Causes::on_news(NodeId from, GroupId group, const CauseNews& news) {
  using State = Outcome::State;
  for (const CauseNews::Delivered& cause : news.delivered) {
    const bool saved = cause.verdict == Verdict::saved;
    if (!saved) RARE_PATH("gateway: a cause was rejected");
    settle(cause.key, {saved ? State::delivered : State::failed, successor_of(cause.stamp)});
  }
  const Uptime now = context_.now.steady;
  for (const CauseNews::Missing& cause : news.missing) {
    const auto found = waiting_.find(cause.key);
    if (found == waiting_.end()) continue;
    Inquiry& inquiry = found->second;
    Witness& witness =
        inquiry.witnesses.try_emplace({group, from}, Witness{cause.progress, now}).first->second;
    if (witness.progress != cause.progress) {
      // The three replicas tell of the same stretch of time, and an outage is not part of it.
      Uptime& counted_to = inquiry.counted_to[group];
      inquiry.missed_for[group] += std::min(now - std::max(witness.at, counted_to), 2 * ask_every);
      counted_to = now;
    }
    witness = {cause.progress, now};
  }
}

Uptime Causes::on_turn() {
  const Uptime now = context_.now.steady;
  for (; !settled_order_.empty() && settled_order_.front().first <= now;
       settled_order_.pop_front()) {
    settled_.erase(settled_order_.front().second);
  }
  if (now < ask_at_) return ask_at_;
  ask_at_ = never;
  std::map<GroupId, AwaitCauses> requests;
  std::vector<Key> lost;
  for (auto& [key, inquiry] : waiting_) {
    if (now >= inquiry.ask_at) {
      inquiry.ask_at = now + ask_every;
      if (has_run_out(inquiry)) lost.push_back(key);
      for (auto& [group, missed_for] : inquiry.missed_for) {
        if (context_.roster_of(group).empty()) missed_for += ask_every;
        requests[group].causes.push_back({key, inquiry.token.instant});
      }
    }
    ask_at_ = std::min(ask_at_, inquiry.ask_at);
  }
  for (auto& [group, request] : requests) {
    const Message message{group, KeyMessage{std::move(request)}};
    for (const NodeId node : context_.roster_of(group)) {
      context_.network.send(peer_of(node), message);
    }
  }
  for (const Key& key : lost) {
    RARE_PATH("gateway: a cause never came");
    settle(key, {Outcome::State::failed});
  }
  return lost.empty() ? ask_at_ : now;
}

}  // namespace freezeframe::gateway
