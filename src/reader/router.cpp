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

tl::unexpected<Error> link_is_full() {
  return fail(ErrorCode::overloaded, "the answers to earlier reads fill this reader's link");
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
  for (const auto& [id, read] : sent_) {
    Nodes& connected = read->connected;
    connected.erase(std::remove(connected.begin(), connected.end(), node_of(peer)),
                    connected.end());
    set_alarm(*read);
  }
}

Uptime Router::on_turn(Now now) {
  now_ = now.steady;
  while (!alarms_.empty() && alarms_.begin()->first <= now.steady)
    on_alarm(sent_.at(alarms_.begin()->second));
  route_waiting(now);
  const Uptime due = asker_.on_turn(now);
  if (!waiting_.empty()) return now.steady;
  return std::min(due, alarms_.empty() ? never : alarms_.begin()->first);
}

bool Router::suits_collectors(const Asker::Task& task, Now now) const {
  if (shares_.empty() || !task.terms.wide) return false;
  const auto* picture = std::get_if<PictureQuery>(&task.question.query);
  if (picture == nullptr || task.terms.replica || task.terms.frontier_only) return false;
  // The replicas would send a subscriber that has fallen behind ten times the messages, and
  // uncompressed, so that on a busy link it might never catch up.
  const Instant last = shares_[share_of(task.question.group, shares_.size())].last_at;
  const bool follows =
      task.terms.live || (picture->at > last && picture->at < last + timing::live_age_max);
  return task.terms.deadline > now.steady &&
         picture->at > now.wall - (follows ? timing::live_lasts : timing::live_age_max) &&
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
    if (shares_[share].is_draining(now.steady)) {
      finish(task, link_is_full());
      continue;
    }
    const Instant at = instant_needed(task.question.query);
    ShareRead*& read = latest[share];
    if (read == nullptr || read->at != at || read->deadline() != task.terms.deadline ||
        read->tasks.back().question.group >= task.question.group) {
      // The id tells the share, so that a reply which comes too late is still a sign of life.
      const ReadId id{next_id_++ * shares_.size() + share};
      read = reads.emplace_back(new ShareRead{id, &shares_[share], at}).get();
    }
    // Where there are collectors, the picture's bytes take longer than compressing them does.
    std::get<PictureQuery>(task.question.query).may_compress = true;
    read->tasks.push_back(std::move(task));
  }
  for (const ShareReadPtr& read : reads) send(read, now);
}

void Router::send(const ShareReadPtr& read, Now now) {
  CHECK(!read->tasks.empty(), "a share has at least one group");
  live_until_ = now.steady + timing::live_lasts;
  read->connected = read->share->collectors;
  read->answerable_at = now.steady + std::max(read->at - now.wall, Duration{});
  sent_.emplace(read->id, read);
  read->share->last_sent = read->id;
  read->share->last_at = read->at;
  const bool failing = read->share->failing_from != never;
  for (const NodeId collector : read->connected) {
    ask_collector(*read, collector, failing || collector != read->connected.front());
  }
  if (failing) ask_replicas(read);
  set_alarm(*read);
}

void Router::ask_collector(const ShareRead& read, NodeId collector, bool spare) {
  AskShare ask{.id = read.id, .wait = read.deadline() - now_, .spare = spare};
  for (const Asker::Task& task : read.tasks) ask.questions.push_back(task.question);
  network_.send(peer_of(collector), {GroupId{}, ReadMessage(std::move(ask))});
}

Uptime Router::ShareRead::twin_due() const {
  if (twin_ready_at == never || twin_asked_at != never || replicas_asked_at != never) return never;
  if (!contains(connected, share->collectors.front())) return long_ago;
  return std::max(twin_ready_at, may_be_queued() ? share->answered_at : long_ago) +
         share->twin_wait;
}

// Only the replicas can say `unstable`, so they are asked at the deadline; or a little later, if
// answers are so far behind that this one's may be about to come.
Uptime Router::ShareRead::replicas_due() const {
  if (replicas_asked_at != never) return never;
  if (connected.empty()) return long_ago;
  const Uptime overdue = std::max(answerable_at, may_be_queued() ? share->heard_at : long_ago) +
                         patience_after(share->usual_lag);
  const Uptime latest =
      share->behind ? std::clamp(overdue, deadline(), deadline() + timing::shed_after) : deadline();
  const bool on_trial = share->trial || share->failing_from != never;
  return std::min(latest, on_trial ? share->failing_from : overdue);
}

// Well past its deadline, the answers that come are still for earlier reads, and late for those.
bool Router::ShareRead::is_stuck_in_queue() const {
  return share->late && may_be_queued() && !connected.empty() &&
         share->answered_at > deadline() + timing::shed_after / 2;
}

// What puts a read's time off does not move its alarm, which then rings early.
void Router::set_alarm(ShareRead& read) {
  alarms_.erase({read.alarm, read.id});
  read.alarm = std::min(read.twin_due(), read.replicas_due());
  alarms_.emplace(read.alarm, read.id);
}

void Router::on_alarm(const ShareReadPtr& read) {
  Share& share = *read->share;
  if (now_ >= read->replicas_due()) {
    if (read->is_stuck_in_queue()) return shed(read);
    RARE_PATH("read: no collector answered in time");
    if (!share.trial && share.failing_from == never) share.trial = read->id;
    ask_replicas(read);
  } else if (now_ >= read->twin_due()) {
    RARE_PATH("read: asked a collector's twin for its copy");
    read->twin_asked_at = now_;
    read->twin_wait = share.twin_wait;
    // Doubling against a thirty-second settles where one read in 23 is fetched twice in vain.
    share.twin_wait = std::min(2 * share.twin_wait, timing::twin_wait_max);
    ask_collector(*read, share.collectors.back(), false);
  }
  set_alarm(*read);
}

// By value, since ending it drops the pointer in `sent_`.
void Router::shed(ShareReadPtr read) {
  read->share->draining_through = read->share->last_sent;
  end(*read);
  for (Asker::Task& task : read->tasks) finish(task, link_is_full());
}

void Router::on_share(NodeId from, ShareReply&& reply) {
  if (shares_.empty()) return;
  Share& share = shares_[raw(reply.id) % shares_.size()];
  const auto found = sent_.find(reply.id);
  const ShareReadPtr read = found != sent_.end() ? found->second : nullptr;
  const bool from_twin = from != share.collectors.front();
  share.heard_at = now_;
  share.failing_from = never;
  if (reply.answers.empty()) {
    if (!read || !from_twin) return;
    read->twin_ready_at = std::min(read->twin_ready_at, now_);
    return set_alarm(*read);
  }

  const Uptime answered_before = std::exchange(share.answered_at, now_);
  share.last_answered = reply.id;
  share.late = read ? now_ > read->deadline() : reply.id <= share.draining_through;
  share.behind = !read || now_ > read->deadline();
  if (!read || read->tasks.size() != reply.answers.size()) return;
  RARE_PATH("read: a share from a collector");
  share.twin_wait = std::max(share.twin_wait - share.twin_wait / 32, timing::twin_wait_min);
  end(*read);
  if (from_twin && read->twin_asked_at != never && answered_before <= read->twin_asked_at) {
    // The first had stalled, so the wait was not too short. It still grows a little, so that at
    // most one read in five comes twice, whatever the link does.
    share.twin_wait = std::min(share.twin_wait, read->twin_wait + read->twin_wait / 8);
    swap_collectors(share);
  }
  for (std::size_t i = 0; i < reply.answers.size(); ++i) {
    finish(read->tasks[i], std::move(reply.answers[i]));
  }
}

// The twin's copy has come, and nothing from the first meanwhile.
void Router::swap_collectors(Share& share) {
  std::ranges::reverse(share.collectors);
  for (const auto& [id, read] : sent_) {
    if (read->share != &share || read->replicas_asked_at != never) continue;
    if (read->twin_asked_at == never) ask_collector(*read, share.collectors.front(), false);
    ask_collector(*read, share.collectors.back(), true);
    read->twin_ready_at = read->twin_asked_at = never;
  }
}

void Router::ask_replicas(const ShareReadPtr& read) {
  read->replicas_asked_at = now_;
  for (std::size_t i = 0; i < read->tasks.size(); ++i) {
    read->tasks[i].terms.collected = read->share->answered_at != long_ago;
    read->tasks[i].terms.live = true;  // So that it waits its turn, and a stall asks for little.
    asker_.ask({read->tasks[i].question, read->tasks[i].terms, [this, read, i](auto answer) {
                  finish(read->tasks[i], std::move(answer));
                  const auto is_over = [](const Asker::Task& task) { return !task.done; };
                  if (sent_.contains(read->id) && std::ranges::all_of(read->tasks, is_over))
                    end(*read);
                }});
  }
}

void Router::end(const ShareRead& read) {
  Share& share = *read.share;
  alarms_.erase({read.alarm, read.id});
  const bool was_sent = sent_.erase(read.id) == 1;
  CHECK(was_sent, "a share's read ends once");

  // The lag includes the dataset's `lateness`, which may be long. A stall must not teach much.
  const Duration patience = patience_after(share.usual_lag);
  share.usual_lag += (std::clamp(now_ - read.answerable_at, 0ns, patience) - share.usual_lag) / 8;

  if (share.trial != read.id) return;
  share.trial.reset();
  // If the frontier had stalled, the collectors' answers are only a hop behind the replicas'.
  if (share.heard_at < read.replicas_asked_at) share.failing_from = now_ + patience;
  for (const auto& [id, other] : sent_) {
    if (other->share == &share) set_alarm(*other);
  }
}

}  // namespace freezeframe::reads
