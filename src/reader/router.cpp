#include "reader/router.h"

#include "base/check.h"
#include "base/fail.h"
#include "reader/timing.h"
#include "wire/message.h"

namespace freezeframe::reads {
namespace {

Duration patience_after(Duration usual_lag) { return timing::collectors_overdue + 2 * usual_lag; }

void finish(Asker::Task& task, Result<Answer> answer) {
  if (task.done) std::exchange(task.done, nullptr)(std::move(answer));
}

}  // namespace

Router::Router(Network& network, Nodes collectors, std::uint64_t seed, MessageSaving least)
    : network_(network),
      asker_(network, seed, least),
      shares_(collectors.size()),
      next_id_(seed >> 16) {
  for (std::size_t share = 0; share < shares_.size(); ++share) {
    shares_[share].collectors.push_back(collectors[share]);
    if (collectors.size() > 1) {
      shares_[share].collectors.push_back(collectors[(share + 1) % collectors.size()]);
    }
  }
}

void Router::abandon(const Error& error) {
  alarms_.clear();
  for (const auto& [id, read] : std::exchange(sent_, {})) {
    for (Asker::Task& task : read->tasks) finish(task, fail(error));
  }
  do {
    for (Asker::Task& task : std::exchange(waiting_, {})) finish(task, fail(error));
    asker_.abandon(error);
  } while (!waiting_.empty());
}

void Router::on_message(Peer from, Message&& message, Now now) {
  now_ = now.steady;
  auto* reply = std::get_if<ShareReply>(std::get_if<ReadMessage>(&message.body));
  if (reply == nullptr) return asker_.on_message(from, std::move(message), now);
  if (is_node(from)) on_share(node_of(from), std::move(*reply));
}

void Router::on_disconnect(Peer peer, Now now) {
  now_ = now.steady;
  if (!is_node(peer) || !is_collector(node_of(peer))) return asker_.on_disconnect(peer, now);
  std::vector<ReadId> hopeless;
  for (const auto& [id, read] : sent_) {
    Nodes& awaited = read->awaited;
    awaited.erase(std::remove(awaited.begin(), awaited.end(), node_of(peer)), awaited.end());
    if (read->ready && !read->twin_asked) set_alarm(id, *read, now.steady);
    if (read->awaited.empty()) hopeless.push_back(id);
  }
  for (const ReadId id : hopeless) give_up(id);
}

Uptime Router::on_turn(Now now) {
  now_ = now.steady;
  while (!alarms_.empty() && alarms_.begin()->first <= now.steady)
    on_alarm(alarms_.begin()->second);
  route_waiting(now);
  const Uptime due = asker_.on_turn(now);
  if (!waiting_.empty()) return now.steady;
  return std::min(due, alarms_.empty() ? never : alarms_.begin()->first);
}

bool Router::suits_collectors(const Asker::Task& task, Now now) const {
  if (shares_.empty() || !task.terms.wide) return false;
  const auto* picture = std::get_if<PictureQuery>(&task.question.query);
  return picture != nullptr && !task.terms.replica && !task.terms.frontier_only &&
         task.terms.deadline > now.steady && picture->at > now.wall - timing::live_age_max &&
         picture->at < now.wall + share_wait_max / 2;
}

void Router::route_waiting(Now now) {
  // One picture's tasks are consecutive, and in the order of their groups.
  std::vector<ShareReadPtr> reads;
  std::vector<ShareRead*> latest(waiting_.empty() ? 0 : shares_.size());
  for (Asker::Task& task : std::exchange(waiting_, {})) {
    if (!suits_collectors(task, now)) {
      asker_.ask(std::move(task));
      continue;
    }
    const std::size_t share = share_of(task.question.group, shares_.size());
    const Instant at = instant_needed(task.question.query);
    ShareRead*& read = latest[share];
    if (read == nullptr || read->at != at ||
        read->tasks.back().terms.deadline != task.terms.deadline ||
        read->tasks.back().question.group >= task.question.group) {
      read = reads.emplace_back(std::make_shared<ShareRead>(ShareRead{&shares_[share], at})).get();
    }
    read->tasks.push_back(std::move(task));
  }
  for (const ShareReadPtr& read : reads) send(read, now);
}

void Router::send(const ShareReadPtr& read, Now now) {
  CHECK(!read->tasks.empty(), "a share has at least one group");
  live_until_ = now.steady + timing::live_lasts;
  read->awaited = read->share->collectors;
  read->answerable_at = now.steady + std::max(read->at - now.wall, Duration{});
  read->give_up_at = std::min(read->answerable_at + patience_after(read->share->usual_lag),
                              read->tasks.front().terms.deadline);
  // The id tells the share, so that a reply which comes too late is still a sign of life.
  const ReadId id{next_id_++ * shares_.size() + (read->share - shares_.data())};
  sent_.emplace(id, read);
  set_alarm(id, *read, read->give_up_at);
  for (const NodeId collector : read->awaited) {
    ask_collector(id, *read, collector, read->share->failing || collector != read->awaited.front());
  }
  if (read->share->failing) ask_replicas(read);
}

void Router::ask_collector(ReadId id, const ShareRead& read, NodeId collector, bool spare) {
  AskShare ask{.id = id, .wait = read.give_up_at - now_, .spare = spare};
  for (const Asker::Task& task : read.tasks) ask.questions.push_back(task.question);
  network_.send(peer_of(collector), {GroupId{}, ReadMessage(std::move(ask))});
}

void Router::set_alarm(ReadId id, ShareRead& read, Uptime when) {
  alarms_.erase({read.alarm, id});
  read.alarm = std::min(when, read.give_up_at);
  alarms_.emplace(read.alarm, id);
}

void Router::on_alarm(ReadId id) {
  ShareRead& read = *sent_.at(id);
  // While earlier answers are still coming this one is in a queue, which asking again would
  // lengthen.
  if (const Share& share = *read.share; now_ >= read.give_up_at && share.last_answered < id) {
    read.give_up_at = std::min(share.heard_at + patience_after(share.usual_lag),
                               read.tasks.front().terms.deadline);
    if (now_ < read.give_up_at) return set_alarm(id, read, read.give_up_at);
  }
  if (!read.ready || now_ >= read.give_up_at) return give_up(id);
  RARE_PATH("read: asked a collector's twin for its copy");
  read.twin_asked = true;
  read.share->twin_wait = std::min(2 * read.share->twin_wait, timing::twin_wait_max);
  ask_collector(id, read, *read.ready, false);
  set_alarm(id, read, read.give_up_at);
}

// If what is slow is this reader's own link, a second copy only lengthens the queue. Doubling
// against a thirty-second settles where one read in 23 asks for one.
void Router::note_winner(const ShareRead& read, NodeId winner) {
  Share& share = *read.share;
  share.twin_wait = std::max(share.twin_wait - share.twin_wait / 32, timing::twin_wait_min);
  if (read.twin_asked && winner == read.ready && winner != share.collectors.front()) {
    std::ranges::reverse(share.collectors);
  }
}

void Router::on_share(NodeId from, ShareReply&& reply) {
  if (shares_.empty()) return;
  Share& share = shares_[raw(reply.id) % shares_.size()];
  share.heard_at = now_;
  share.failing = false;
  const auto found = sent_.find(reply.id);
  if (found == sent_.end() || !contains(found->second->awaited, from)) return;
  if (ShareRead& read = *found->second; read.tasks.size() != reply.answers.size()) {
    if (read.replicas_asked) return static_cast<void>(take(reply.id));
    if (read.ready) return;
    read.ready = from;
    return set_alarm(reply.id, read,
                     now_ + (read.awaited.size() > 1 ? read.share->twin_wait : 0ns));
  }
  const ShareReadPtr read = take(reply.id);
  RARE_PATH("read: a share from a collector");
  read->share->last_answered = reply.id;
  note_winner(*read, from);
  note_lag(*read);
  for (std::size_t i = 0; i < reply.answers.size(); ++i) {
    finish(read->tasks[i], std::move(reply.answers[i]));
  }
}

Router::ShareReadPtr Router::take(ReadId id) {
  auto sent = sent_.extract(id);
  CHECK(!sent.empty(), "a share is answered or given up once");
  ShareReadPtr read = std::move(sent.mapped());
  alarms_.erase({read->alarm, id});
  return read;
}

void Router::give_up(ReadId id) {
  RARE_PATH("read: no collector answered in time");
  const ShareReadPtr read = take(id);
  read->share->failing = true;
  ask_replicas(read);
}

void Router::ask_replicas(const ShareReadPtr& read) {
  if (std::exchange(read->replicas_asked, true)) return;
  for (std::size_t i = 0; i < read->tasks.size(); ++i) {
    asker_.ask({read->tasks[i].question, read->tasks[i].terms, [this, read, i](auto answer) {
                  if (answer && i == 0) note_lag(*read);
                  finish(read->tasks[i], std::move(answer));
                }});
  }
}

// The lag includes the dataset's `lateness`, which may be long. A stall must not teach much.
void Router::note_lag(const ShareRead& read) const {
  Duration& usual = read.share->usual_lag;
  usual += (std::clamp(now_ - read.answerable_at, Duration{}, patience_after(usual)) - usual) / 8;
}

}  // namespace freezeframe::reads
