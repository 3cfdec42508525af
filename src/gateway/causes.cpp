#include "gateway/causes.h"

#include "base/check.h"
#include "gateway/stamper.h"

namespace freezeframe::gateway {
namespace {

// A replica answers unasked once the cause is delivered, so this only covers lost messages.
constexpr Duration ask_every = 20ms;

// A cause may be `lateness` on its way to its gateway. An effect that waits holds its group's
// frontier, so the bound cannot be generous.
constexpr Duration patience = 250ms;

// Until the cause's gateway has sealed past the effect's arrival, the cause may be in its backlog
// or parked there. But a seal that stands still may be held by an effect that waits in vain.
constexpr Duration stuck_patience = 1s;

constexpr Duration outcome_kept = 1s;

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
  inquiry = {.not_before = token.instant, .started = context_.now.steady, .ask_at = long_ago};
  inquiry.groups[token.group];
  for (const GroupId group : context_.groups_of(token.key->sensor)) inquiry.groups[group];
  if (context_.roster_of(token.group).empty()) context_.log({Event::Kind::catalog_needed});
  to_ask_.emplace_front(inquiry.ask_at, *token.key);
}

void Causes::settle(const Key& key, Outcome outcome) {
  if (waiting_.erase(key) == 0) return;
  settled_[key] = outcome;
  settled_order_.emplace_back(context_.now.steady, key);
  news_ = true;
}

void Causes::forget_before(Uptime oldest_pending) {
  const Uptime before = std::min(oldest_pending, context_.now.steady) - outcome_kept;
  for (; has_outcomes() && settled_order_.front().first < before; settled_order_.pop_front()) {
    settled_.erase(settled_order_.front().second);
  }
}

bool Causes::has_run_out(const Key& key, Inquiry& inquiry) const {
  const auto everywhere = [&](auto holds) {
    return std::ranges::all_of(inquiry.groups,
                               [&](const auto& each) { return holds(each.second); });
  };
  const Duration bound = patience + context_.limits.lateness;
  if (!everywhere([&](const Absence& absence) { return absence.delivering >= bound; }))
    return false;
  if (!std::exchange(inquiry.searched_here, true) && is_absent_(key)) return true;
  const Instant started = context_.clock - (context_.now.steady - inquiry.started);
  return everywhere([&](const Absence& absence) {
    return absence.seal >= started || absence.stuck >= stuck_patience;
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
    const auto inquiry = waiting_.find(cause.key);
    if (inquiry == waiting_.end() || !inquiry->second.groups.contains(group)) continue;
    Absence& absence = inquiry->second.groups[group];
    Witness& witness = absence.witnesses.try_emplace(from, Witness{cause, now}).first->second;
    if (witness.said.progress != cause.progress) {
      // The three replicas tell of the same stretch of time, and an outage is not part of it.
      const Duration span = std::min(now - std::max(witness.at, absence.counted_to), 2 * ask_every);
      absence.delivering += span;
      absence.stuck += span;
      absence.counted_to = now;
    }
    if (cause.seal > absence.seal || absence.seal == end_of_time) {
      absence.seal = cause.seal;
      absence.stuck = {};
    }
    witness = {cause, now};
  }
}

Uptime Causes::on_turn() {
  const Uptime now = context_.now.steady;
  std::map<GroupId, AwaitCauses> requests;
  for (; !to_ask_.empty(); to_ask_.pop_front()) {
    const auto [due, key] = to_ask_.front();
    const auto entry = waiting_.find(key);
    if (entry == waiting_.end() || entry->second.ask_at != due) continue;
    if (due > now) break;
    Inquiry& inquiry = entry->second;
    if (has_run_out(key, inquiry)) {
      RARE_PATH("gateway: a cause never came");
      settle(key, {Outcome::State::failed});
      continue;
    }
    for (auto& [group, absence] : inquiry.groups) {
      if (context_.roster_of(group).empty()) {
        absence.delivering += ask_every;
        absence.seal = end_of_time;
      }
      requests[group].causes.push_back({key, inquiry.not_before});
    }
    inquiry.ask_at = now + ask_every;
    to_ask_.emplace_back(inquiry.ask_at, key);
  }
  for (auto& [group, request] : requests) {
    const Message message{group, KeyMessage{std::move(request)}};
    for (const NodeId node : context_.roster_of(group)) {
      context_.network.send(peer_of(node), message);
    }
  }
  if (news_) return now;
  return to_ask_.empty() ? never : to_ask_.front().first;
}

}  // namespace freezeframe::gateway
