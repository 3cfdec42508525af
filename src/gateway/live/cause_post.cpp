#include "gateway/live/cause_post.h"

#include "wire/message.h"

namespace freezeframe::gateway {
namespace {

// Repeats are this many round trips apart, so a queue on the way slows those who fill it.
constexpr int round_trips_apart = 4;

// A stall that reaches every group must not be answered with a letter to every replica at each
// step. This much is enough for three groups at full pace.
constexpr Duration per_repeat = 400us;
constexpr int repeats_at_once = 64;

// If more letters wait, no one fault is the reason, and it may be that the cores or links are full.
constexpr std::size_t letters_many = 24;
constexpr Duration per_repeat_of_many = 1ms;
constexpr Duration per_reminder = 2500us;  // Each of 300 replicas gets one while a question lasts.

constexpr Duration round_trip_step = 100us;

}  // namespace

void CausePost::add(GroupId group, NodeId node, const Key& key, Question question, bool is_repeat) {
  Letter& letter = letters_[{group, node}];
  letter.questions.insert_or_assign(key, question);
  letter.presses = letter.presses || question.presses;
  letter.only_repeats = letter.only_repeats && is_repeat;
}

void CausePost::on_answer(GroupId group, NodeId node) {
  const auto found = replicas_.find({group, node});
  if (found == replicas_.end() || std::exchange(found->second.wait, {}) == 0ns) return;
  Replica& replica = found->second;
  // A first question is answered only at the cause's ack, so that time says nothing of the way.
  const Duration round_trip = replica.repeated ? context_.now.steady - replica.asked_at : 0ns;
  replica.free_at = replica.asked_at + std::min(round_trips_apart * round_trip, wait_max_);
}

void CausePost::on_writers_answer(GroupId group, NodeId via) {
  on_answer(group, via);
  const Uptime asked = std::exchange(replicas_[{group, via}].unanswered_from, never);
  if (asked == never) return;
  // It settles at the median, on which a replica that was paused has no bearing.
  const Duration step = round_trip_ / 8 + round_trip_step;
  round_trip_ += context_.now.steady > asked + round_trip_ ? step : -step;
  round_trip_ = std::clamp<Duration>(round_trip_, 0ns, wait_max_);
}

void CausePost::on_outage_ended() {
  if (context_.now.steady < outage_ended_at_ + deaf_after) return;
  outage_ended_at_ = context_.now.steady;
  for (auto& [place, replica] : replicas_) {
    replica = {};
  }
}

Uptime CausePost::send(const Goes& goes) {
  has_many_ = letters_.size() > letters_many;
  const Uptime next = send(usual_, has_many_ ? per_repeat_of_many : per_repeat, goes);
  return has_many_ ? std::min(next, send(reminders_, per_reminder, goes)) : next;
}

CausePost::Budget& CausePost::budget_for(const Letter& letter) {
  return has_many_ && !letter.presses ? reminders_ : usual_;
}

Uptime CausePost::send(Budget& budget, Duration price, const Goes& goes) {
  const Uptime now = context_.now.steady;
  budget.paid_until = std::max(budget.paid_until, now - repeats_at_once * per_repeat);
  Uptime next = never;
  bool kept_waiting = false;
  auto entry = letters_.lower_bound(budget.first);
  for (std::size_t left = letters_.size(); left > 0; --left) {
    if (entry == letters_.end()) entry = letters_.begin();
    auto& [place, letter] = *entry;
    if (&budget_for(letter) != &budget) {
      ++entry;
      continue;
    }
    Replica& replica = replicas_[place];
    if (const Uptime due = std::max(replica.free_at, budget.paid_until + price);
        letter.only_repeats && now < due) {
      if (now >= replica.free_at && !std::exchange(kept_waiting, true)) budget.first = place;
      next = std::min(next, due);
      ++entry;
      continue;
    }
    std::erase_if(letter.questions,
                  [&, group = place.first](const auto& each) { return !goes(group, each.first); });
    if (!letter.questions.empty()) {
      send(place, letter);
      note_sent(letter, replica);
      if (letter.only_repeats) budget.paid_until += price;
    }
    entry = letters_.erase(entry);
  }
  return next;
}

void CausePost::note_sent(const Letter& letter, Replica& replica) {
  const Duration longer = letter.only_repeats ? 2 * replica.wait : replica.wait;
  replica.wait = std::clamp(longer, wait_min_, wait_max_);
  replica.asked_at = context_.now.steady;
  replica.repeated = std::ranges::any_of(
      letter.questions, [](const auto& each) { return each.second.of_writer.repeated; });
  replica.free_at = replica.asked_at + replica.wait;
  if (replica.repeated)
    replica.unanswered_from = std::min(replica.unanswered_from, replica.asked_at);
}

void CausePost::send(const Place& to, const Letter& letter) {
  AskWriter of_writer;
  AwaitCauses of_log;
  for (const auto& [key, question] : letter.questions) {
    of_writer.keys.push_back(key);
    of_writer.details.push_back(question.of_writer);
    if (question.of_log) of_log.causes.push_back({key, *question.of_log});
  }
  const auto post = [&](KeyMessage message) {
    context_.network.send(peer_of(to.second), {to.first, std::move(message)});
  };
  post(std::move(of_writer));
  if (!of_log.causes.empty()) post(std::move(of_log));
}

}  // namespace freezeframe::gateway
