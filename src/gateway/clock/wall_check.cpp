#include "gateway/clock/wall_check.h"

#include <algorithm>

#include "base/check.h"
#include "gateway/context.h"

namespace freezeframe::gateway {
namespace {

constexpr Duration agreement_max = 50ms;
constexpr Duration ask_every = 20ms;
constexpr Duration third_answer_awaited = 200ms;

// A wall clock that is simply wrong costs a round trip no more often than this.
constexpr Duration refusal_lasts = 1s;

}  // namespace

void WallCheck::on_early(const Held& record) {
  const Duration lead = clock_.slewed_lead();
  if (polls_ || !context_.policy.times_by_own_clock || lead <= 0ns || is_untimed(record.flags) ||
      context_.is_ahead(record.flags, record.base, context_.clock + lead))
    return;
  if (context_.now.steady >= refused_at_ + refusal_lasts ||
      std::chrono::abs(lead - refused_lead_) > agreement_max)
    polls_.emplace();
}

bool WallCheck::is_open() {
  if (clock_.slewed_lead() <= 0ns) polls_.reset();
  return polls_.has_value();
}

// The answers to such a question raise no frontier.
void WallCheck::ask(GroupId group) {
  Uptime& asked_at = polls_.value()[group].asked_at;
  if (context_.now.steady < asked_at + ask_every) return;
  asked_at = context_.now.steady;
  const Message question{group, KeyMessage{AskFrontier{end_of_time, asked_at, context_.slot}}};
  for (const NodeId node : context_.roster_of(group))
    context_.network.send(peer_of(node), question);
}

// One machine may have several nodes, but never two of one group.
void WallCheck::on_reading(GroupId group, NodeId node, const Frontier::Reading& reading) {
  const Now now = context_.now;
  const bool shows_wall = reading.wall > beginning_of_time && reading.wall < end_of_time;
  clock_.hear_fall(node, shows_wall && reading.wall + context_.dataset->max_skew < reading.clock);
  if (!context_.policy.times_by_own_clock || reading.asked_at > now.steady) return;
  // A script that starts just then is not set back to the nodes' former time.
  if (shows_wall && reading.clock > beginning_of_time &&
      reading.wall - OwnClock::slew_max <= reading.clock)
    clock_.hear_wall(group, node, reading.wall, reading.asked_at, now.steady);
  if (!polls_ || reading.asked_at == long_ago) return;

  std::map<NodeId, Answer>& answers = (*polls_)[group].answers;
  Answer& answer = answers.try_emplace(node, Answer{now.steady}).first->second;
  const Duration took = now.steady - reading.asked_at;
  if (took > agreement_max && reading.asked_at < answer.first_at) return;
  answer.agrees = shows_wall && reading.wall >= now.wall - took / 2 - agreement_max;

  const auto count = [&](bool agrees) {
    return std::ranges::count(answers, agrees, [](const auto& each) { return each.second.agrees; });
  };
  const auto majority = std::ssize(context_.roster_of(group)) / 2 + 1;
  const bool has_waited = std::ranges::all_of(answers, [&](const auto& each) {
    return now.steady >= each.second.first_at + 2 * took + third_answer_awaited;
  });
  if (count(true) >= majority) {
    RARE_PATH("gateway: the nodes' wall clocks have gone forward with its own");
    clock_.follow_wall();
  } else if (count(false) >= majority || (count(true) + count(false) >= majority && has_waited)) {
    refuse();
  }
}

void WallCheck::refuse() {
  polls_.reset();
  refused_at_ = context_.now.steady;
  refused_lead_ = clock_.slewed_lead();
}

}  // namespace freezeframe::gateway
