#include "gateway/causes.h"

#include "base/check.h"
#include "gateway/stamper.h"

namespace freezeframe::gateway {
namespace {

// A replica answers unasked once the cause is delivered, so this only covers lost messages.
constexpr Duration ask_every = 20ms;

// One replica is asked alone for this long, in case it is paused. A cause that is itself an effect
// takes about half of it under full load.
constexpr Duration hedge_after = 4ms;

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
  inquiry = {.not_before = token.instant, .group = token.group, .started = context_.now.steady};
  // A token with a stamp comes from an ack, after which the writer forgets the record.
  inquiry.in_log = token.instant != beginning_of_time;
  inquiry.catalog_sure_at = context_.catalog_fetches + 2;  // One may be under way already.
  inquiry.groups[token.group];
  for (const GroupId group : context_.groups_of(token.key->sensor)) inquiry.groups[group];
  schedule(*token.key, inquiry, long_ago);
}

void Causes::schedule(const Key& key, Inquiry& inquiry, Uptime at) {
  to_ask_.erase({std::exchange(inquiry.ask_at, at), key});
  to_ask_.emplace(at, key);
}

void Causes::settle(const Key& key, Outcome outcome) {
  to_ask_.erase({waiting_.at(key).ask_at, key});
  waiting_.erase(key);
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

void Causes::on_delivered(NodeId from, GroupId group,
                          std::span<const CauseNews::Delivered> causes) {
  using State = Outcome::State;
  for (const CauseNews::Delivered& cause : causes) {
    const auto inquiry = waiting_.find(cause.key);
    if (inquiry == waiting_.end() || !inquiry->second.groups.contains(group)) continue;
    const bool saved = cause.verdict == Verdict::saved;
    if (!saved) RARE_PATH("gateway: a cause was rejected");
    settle(cause.key, {saved ? State::delivered : State::failed, successor_of(cause.stamp)});
    quickest_[group] = from;
  }
}

void Causes::on_news(NodeId from, GroupId group, const WriterNews& news) {
  on_delivered(from, group, news.acked);
  for (const Key& key : news.lost) {
    const auto inquiry = waiting_.find(key);
    if (inquiry != waiting_.end() && inquiry->second.group == group)
      settle(key, {Outcome::State::failed});
  }
  for (const Key& key : news.unknown) {
    const auto inquiry = waiting_.find(key);
    if (inquiry == waiting_.end() || inquiry->second.group != group ||
        std::exchange(inquiry->second.in_log, true)) {
      continue;
    }
    RARE_PATH("gateway: a cause's writer no longer has it");
    schedule(key, inquiry->second, long_ago);
  }
}

void Causes::on_news(NodeId from, GroupId group, const CauseNews& news) {
  on_delivered(from, group, news.delivered);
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

Nodes Causes::replicas_to_ask(GroupId group, bool all) const {
  Nodes roster = context_.roster_of(group);
  if (all || roster.empty()) return roster;
  const auto quickest = quickest_.find(group);
  if (quickest != quickest_.end() && contains(roster, quickest->second)) return {quickest->second};
  return {roster[raw(context_.slot) / 2 % roster.size()]};  // Gateways spread over the three.
}

void Causes::ask(const Key& key, Inquiry& inquiry, Post& post) {
  const Uptime now = context_.now.steady;
  const Duration age = now - inquiry.started;
  const bool overdue = age >= writer_patience;
  inquiry.in_log = inquiry.in_log || overdue;
  const bool all = age >= hedge_after;
  Duration next = hedge_after;
  if (all) next = inquiry.in_log ? age + ask_every : writer_patience;
  schedule(key, inquiry, inquiry.started + next);
  for (auto& [group, absence] : inquiry.groups) {
    const Nodes replicas = replicas_to_ask(group, all);
    if (replicas.empty() && context_.catalog_fetches < inquiry.catalog_sure_at) {
      context_.log({Event::Kind::catalog_needed});  // The group may be new.
    } else if (replicas.empty()) {
      absence.delivering += next - age;
      absence.seal = end_of_time;
    }
    for (const NodeId node : replicas) {
      if (inquiry.in_log) post[{group, node}].of_log.causes.push_back({key, inquiry.not_before});
      // A writer that was away may know by now that the cause is lost. Replicas take turns to ask.
      const bool its_turn = overdue && node == replicas[age / ask_every % replicas.size()];
      if (group == inquiry.group && (!inquiry.in_log || its_turn)) {
        post[{group, node}].of_writer.keys.push_back(key);
      }
    }
  }
}

Uptime Causes::on_turn() {
  const Uptime now = context_.now.steady;
  Post post;
  while (!to_ask_.empty() && to_ask_.begin()->first <= now) {
    const Key key = to_ask_.begin()->second;
    Inquiry& inquiry = waiting_.at(key);
    if (has_run_out(key, inquiry)) {
      RARE_PATH("gateway: a cause never came");
      settle(key, {Outcome::State::failed});
    } else {
      ask(key, inquiry, post);
    }
  }
  for (auto& [place, requests] : post) {
    const auto send = [this, &to = place](KeyMessage message) {
      context_.network.send(peer_of(to.second), {to.first, std::move(message)});
    };
    if (!requests.of_writer.keys.empty()) send(std::move(requests.of_writer));
    if (!requests.of_log.causes.empty()) send(std::move(requests.of_log));
  }
  if (news_) return now;
  return to_ask_.empty() ? never : to_ask_.begin()->first;
}

}  // namespace freezeframe::gateway
