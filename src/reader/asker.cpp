#include "reader/asker.h"

#include "base/fail.h"
#include "wire/message.h"

namespace freezeframe::reads {
namespace {

// Five questions a millisecond are 30,000 messages a second on the fast path, which take about half
// a core here and as much again at the nodes. Beyond that, messages matter more than a little lag.
constexpr Duration window = 20ms;
constexpr std::size_t busy_starts_in_window = 100;

// A busy reader holds questions whose instant is yet to come, so that several share a system call.
constexpr Duration hold_max = 4ms;

// And it lets a gateway put several of its instants in one batch, whose replies share one too.
constexpr Duration busy_slack = 2ms;

}  // namespace

void Asker::abandon(const Error& error) {
  while (!reads_.empty() || !waiting_.empty()) {
    for (auto& [id, running] : std::exchange(reads_, {})) running.done(fail(error));
    for (Task& task : std::exchange(waiting_, {})) task.done(fail(error));
  }
}

void Asker::on_message(Peer from, Message&& message, Now now) {
  auto* reply = std::get_if<ReadReply>(std::get_if<ReadMessage>(&message.body));
  const auto link = links_.find(message.group);
  if (reply == nullptr || link == links_.end() || !is_node(from)) return;
  link->second.learn(*reply);
  const auto running = reads_.find(reply->id);
  if (running == reads_.end()) return;
  running->second.read.on_reply(node_of(from), std::move(*reply), now);
  advance(running, now);
}

void Asker::on_disconnect(Peer peer, Now now) {
  if (!is_node(peer)) return;
  for (auto running = reads_.begin(); running != reads_.end();) {
    const bool concerned = running->second.read.on_disconnect(node_of(peer));
    running = concerned ? advance(running, now) : std::next(running);
  }
}

Uptime Asker::on_turn(Now now) {
  const Uptime held_until = start_waiting(now);
  const std::size_t held = waiting_.size();
  while (!alarms_.empty()) {
    const auto [when, id] = alarms_.top();
    const auto running = reads_.find(id);
    const bool current = running != reads_.end() && running->second.alarm == when;
    if (current && when > now.steady) break;
    alarms_.pop();
    if (!current) continue;
    running->second.alarm = never;
    advance(running, now);
  }
  if (waiting_.size() > held) return now.steady;
  return std::min(held_until, alarms_.empty() ? never : alarms_.top().first);
}

// Returns when to start those that are still waiting.
Uptime Asker::start_waiting(Now now) {
  if (waiting_.empty()) return never;
  Uptime when = busy(now) ? last_start_ + hold_max : now.steady;
  for (const Task& task : waiting_) {
    const Duration ahead = std::min(instant_needed(task.question.query) - now.wall, hold_max);
    when = std::min({when, now.steady + ahead, task.terms.deadline - hold_max});
  }
  if (when > now.steady) return when;

  if (now.steady >= window_start_ + window) {
    window_start_ = now.steady;
    started_in_window_ = 0;
  }
  last_start_ = now.steady;
  for (Task& task : std::exchange(waiting_, {})) start(std::move(task), now);
  return waiting_.empty() ? never : now.steady;
}

void Asker::start(Task task, Now now) {
  const GroupId group = task.question.group;
  const ReadId id{next_id_++};
  GroupLink& link = links_.try_emplace(group, next_id_).first->second;
  link.hint(task.question.roster);
  Running running{GroupRead(id, std::move(task.question), task.terms, link, network_,
                            busy(now) ? busy_slack : 0ms, now),
                  std::move(task.done)};
  if (running.read.is_fast() && ++started_in_window_ > busy_starts_in_window) {
    busy_until_ = window_start_ + 3 * window;
  }
  advance(reads_.emplace_hint(reads_.end(), id, std::move(running)), now);
}

// Gives the next read, since this one may be gone.
Asker::Reads::iterator Asker::advance(Reads::iterator running, Now now) {
  auto& [read, done, alarm] = running->second;
  if (auto outcome = read.advance(now)) {
    done(std::move(*outcome));
    return reads_.erase(running);
  }
  if (read.due() != alarm) {
    alarm = read.due();
    alarms_.emplace(alarm, running->first);
  }
  return std::next(running);
}

}  // namespace freezeframe::reads
