#include "gateway/live/cause_post.h"

#include "wire/message.h"

namespace freezeframe::gateway {
namespace {

// Repeats are this many round trips apart, so a queue on the way slows those who fill it.
constexpr int round_trips_apart = 4;

}  // namespace

void CausePost::add(GroupId group, NodeId node, const Key& key, Question question, bool is_repeat) {
  Letter& letter = letters_[{group, node}];
  letter.questions.insert_or_assign(key, question);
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

void CausePost::on_outage_ended() {
  if (context_.now.steady < outage_ended_at_ + deaf_after) return;
  outage_ended_at_ = context_.now.steady;
  for (auto& [place, replica] : replicas_) {
    replica = {};
  }
}

Uptime CausePost::send(const std::function<bool(const Key&)>& still_wanted) {
  const Uptime now = context_.now.steady;
  Uptime next = never;
  for (auto entry = letters_.begin(); entry != letters_.end();) {
    auto& [place, letter] = *entry;
    Replica& replica = replicas_[place];
    if (letter.only_repeats && now < replica.free_at) {
      next = std::min(next, replica.free_at);
      ++entry;
      continue;
    }
    std::erase_if(letter.questions, [&](const auto& each) { return !still_wanted(each.first); });
    if (!letter.questions.empty()) {
      send(place, letter);
      const Duration longer = letter.only_repeats ? 2 * replica.wait : replica.wait;
      replica.wait = std::clamp(longer, wait_min_, wait_max_);
      replica.asked_at = now;
      replica.repeated = std::ranges::any_of(
          letter.questions, [](const auto& each) { return each.second.of_writer.repeated; });
      replica.free_at = now + replica.wait;
    }
    entry = letters_.erase(entry);
  }
  return next;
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
