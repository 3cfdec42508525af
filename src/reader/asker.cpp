#include "reader/asker.h"

#include "base/check.h"
#include "base/fail.h"
#include "reader/timing.h"
#include "wire/message.h"

namespace freezeframe::reads {
namespace {

constexpr std::size_t few_groups = 1024;

}  // namespace

void Asker::abandon(const Error& error) {
  for (auto& [id, group] : groups_) {
    group.sent_fast.clear();
    for (auto& [read, running] : std::exchange(group.reads, {})) {
      group.window.remove({running.read.at(), read});
      running.done(fail(error));
    }
  }
  while (!waiting_.empty()) {
    for (Task& task : std::exchange(waiting_, {})) task.done(fail(error));
  }
}

void Asker::on_message(Peer from, Message&& message, Now now) {
  auto* reply = std::get_if<ReadReply>(std::get_if<ReadMessage>(&message.body));
  const auto known = groups_.find(message.group);
  if (reply == nullptr || known == groups_.end() || !is_node(from)) return;
  Group& group = known->second;
  const auto choice = [&] {
    return group.link.is_crowded(now) ? group.link.crowds_choice(now) : group.link.favourite();
  };
  const NodeId chosen = choice();
  group.link.learn(node_of(from), *reply, now);
  // Reads that were sent ahead would otherwise each find out only when their instant had come.
  if (!group.link.is_member(chosen) && choice() != chosen) {
    for (const ReadId id : group.sent_fast) set_alarm(group.reads.find(id), now.steady);
  }
  if (reply->frontier != beginning_of_time) group.heard_at = now.steady;
  if (reply->outcome == ReadReply::Outcome::news) {
    if (reply->row) on_news(group, node_of(from), reply->row->sealed, now);
    return;
  }
  const auto running = group.reads.find(reply->id);
  if (running == group.reads.end() || running->second.held_since != never) return;
  running->second.read.on_reply(node_of(from), std::move(*reply), now);
  advance(running, now);
}

void Asker::on_news(Group& group, NodeId from, Instant sealed, Now now) {
  // A copy, since those that finish leave the list.
  const boost::container::small_vector<ReadId, 32> sent(group.sent_fast.begin(),
                                                        group.sent_fast.end());
  for (const ReadId id : sent) {
    const auto running = group.reads.find(id);
    CHECK(running != group.reads.end(), "a read that has finished is not among those sent");
    if (running->second.read.on_news(from, sealed, now)) advance(running, now);
  }
  if (group.window.holds_any()) stirred_.push_back(&group);
}

void Asker::on_disconnect(Peer peer, Now now) {
  if (!is_node(peer)) return;
  for (auto& [id, group] : groups_) {
    for (auto running = group.reads.begin(); running != group.reads.end();) {
      const bool concerned = running->second.read.on_disconnect(node_of(peer));
      running = concerned ? advance(running, now) : std::next(running);
    }
  }
}

Uptime Asker::on_turn(Now now) {
  const Uptime held_until = start_waiting(now);
  const std::size_t held = waiting_.size();
  while (!alarms_.empty()) {
    const auto [when, id, group] = alarms_.top();
    const auto running = group->reads.find(id);
    const bool current = running != group->reads.end() && running->second.alarm == when;
    if (current && when > now.steady) break;
    alarms_.pop();
    if (!current) continue;
    running->second.alarm = never;
    if (running->second.held_since == never) {
      advance(running, now);
    } else {
      review_held(running, now);
    }
  }
  release_held(now);
  if (waiting_.size() > held) return now.steady;
  const Uptime forget_at = forget_groups(now);
  return std::min({held_until, forget_at, alarms_.empty() ? never : alarms_.top().when});
}

// A collector asks about whatever groups its readers name. Returns when to call it again.
Uptime Asker::forget_groups(Now now) {
  if (groups_.size() <= few_groups) return forget_at_ = never;
  if (forget_at_ == never) forget_at_ = now.steady + timing::forget_groups_every;
  if (now.steady < forget_at_) return forget_at_;
  std::erase_if(groups_, [](const auto& each) {
    return each.second.reads.empty() && each.second.heard_at == long_ago;
  });
  alarms_ = {};  // Old ones may point to those.
  for (auto& [id, group] : groups_) {
    for (const auto& [read, running] : group.reads) {
      if (running.alarm != never) alarms_.push({running.alarm, read, &group});
    }
  }
  return forget_at_ = now.steady + timing::forget_groups_every;
}

// Returns when to start those that are still waiting.
Uptime Asker::start_waiting(Now now) {
  if (waiting_.empty()) return never;
  Uptime when = busy(now) ? last_start_ + timing::hold_max : now.steady;
  for (const Task& task : waiting_) {
    if (task.terms.live) when = now.steady;
    const Duration ahead =
        std::min(instant_needed(task.question.query) - now.wall, timing::hold_max);
    when = std::min({when, now.steady + ahead, task.terms.deadline - timing::hold_max});
  }
  if (when > now.steady) return when;

  if (now.steady >= window_start_ + timing::busy_window) {
    window_start_ = now.steady;
    started_in_window_ = 0;
  }
  last_start_ = now.steady;
  for (Task& task : std::exchange(waiting_, {})) start(std::move(task), now);
  return waiting_.empty() ? never : now.steady;
}

void Asker::start(Task task, Now now) {
  const ReadId id{next_id_++};
  if (const Query& query = task.question.query; std::holds_alternative<PictureQuery>(query)) {
    pictures_until_ = now.steady + timing::live_lasts;
  } else if (!std::holds_alternative<DigestQuery>(query)) {
    bulk_until_ = now.steady + timing::live_lasts;
  }
  auto known = groups_.find(task.question.group);
  if (known == groups_.end())
    known =
        groups_.emplace(task.question.group, Group{GroupLink(task.question.group, next_id_)}).first;
  Group& group = known->second;
  group.link.hint(task.question.roster);
  const MessageSaving saving{busy(now) ? timing::busy_slack : least_saving_.slack,
                             least_saving_.subscribes || now.steady < subscribing_until_,
                             task.spare, least_saving_.far};
  const auto running =
      group.reads.emplace_hint(group.reads.end(), id,
                               Running{GroupRead(id, std::move(task.question), task.terms,
                                                 group.link, network_, saving, straggle_, now),
                                       std::move(task.done), group});
  const GroupRead& read = running->second.read;
  if (read.is_fast()) {
    count_live_read(now);
    join_picture(running->second, task.spare);
  }
  const ReadWindow::Entry entry{read.at(), id};
  if (read.terms().frontier_only || read.terms().replica ||
      (read.is_fast() ? group.window.admit_live(entry, now) : group.window.admit_past(entry))) {
    advance(running, now);
  } else {
    running->second.held_since = now.steady;
    set_alarm(running, read.terms().deadline);
    stirred_.push_back(&group);
  }
}

void Asker::count_live_read(Now now) {
  live_until_ = now.steady + timing::live_lasts;
  if (++started_in_window_ <= timing::busy_starts_in_window) return;
  busy_until_ = window_start_ + 3 * timing::busy_window;
  // News comes with every batch, so it saves messages only if reads come more often than batches.
  if (started_in_window_ > groups_.size() * (timing::busy_window / timing::busy_slack))
    subscribing_until_ = busy_until_;
}

void Asker::join_picture(Running& running, bool spare) {
  const std::tuple key(running.read.at(), running.read.terms().deadline, spare);
  if (!last_picture_ || last_picture_->key != key)
    last_picture_ = std::make_shared<Picture>(Picture{key});
  ++last_picture_->unready;
  running.unready_in = last_picture_;
}

void Asker::note_ready(Reads::iterator running, Now now) {
  const std::shared_ptr<Picture> picture = std::exchange(running->second.unready_in, nullptr);
  if (!picture) return;
  picture->ready.emplace_back(&running->second.group, running->first);
  if (--picture->unready > 0) return;
  for (const auto& [group, id] : std::exchange(picture->ready, {})) {
    const auto waiting = group->reads.find(id);
    if (waiting == group->reads.end()) continue;
    const Uptime due = waiting->second.read.on_picture_ready(now);
    set_alarm(waiting, std::min(waiting->second.alarm, due));
  }
}

void Asker::note_sole_source(Running& running, std::optional<NodeId> source) {
  if (std::exchange(running.sole_source, source).has_value() == source.has_value()) return;
  const std::pair picture(running.read.at(), running.read.terms().deadline);
  if (source) {
    ++parts_asked_alone_[picture];
  } else if (--parts_asked_alone_[picture] == 0) {
    parts_asked_alone_.erase(picture);
  }
}

// Of the groups that every picture lacks, the one that came last before is likely to do so again.
std::optional<NodeId> Asker::last_awaited() const {
  if (parts_asked_alone_.empty()) return std::nullopt;
  std::size_t others = 0;
  const Group* last = nullptr;
  for (const auto& [id, group] : groups_) {
    others += group.reads.size();
    if (group.reads.size() == parts_asked_alone_.size() &&
        (last == nullptr || group.last_finished > last->last_finished)) {
      last = &group;
    }
  }
  if (last == nullptr || others == last->reads.size()) return std::nullopt;
  for (const auto& [picture, parts] : parts_asked_alone_) others -= parts;
  const std::optional<NodeId> source = last->reads.begin()->second.sole_source;
  const auto waits_for_it = [&](const auto& each) { return each.second.sole_source == source; };
  return others == 0 && std::ranges::all_of(last->reads, waits_for_it) ? source : std::nullopt;
}

// Gives the next read, since this one may be gone.
Asker::Reads::iterator Asker::advance(Reads::iterator running, Now now) {
  GroupRead& read = running->second.read;
  running->second.held_since = never;
  if (auto outcome = read.advance(now)) return finish(running, std::move(*outcome), now);
  if (running->second.group.window.holds_any()) stirred_.push_back(&running->second.group);
  if (read.is_live() && !std::exchange(running->second.sent_fast, true)) {
    running->second.group.sent_fast.push_back(running->first);
  }
  set_alarm(running, read.due());
  note_sole_source(running->second, read.sole_source());
  if (!read.is_fast() || read.lacks_only_a_member()) note_ready(running, now);
  return std::next(running);
}

Asker::Reads::iterator Asker::finish(Reads::iterator running, Result<Answer> outcome, Now now) {
  Group& group = running->second.group;
  const ReadWindow::Entry entry{running->second.read.at(), running->first};
  if (outcome) group.window.move_past(entry.at, now);
  if (outcome && running->second.sent_fast) note_straggle(group, running->second.read);
  note_ready(running, now);
  note_sole_source(running->second, std::nullopt);
  group.last_finished = ++finished_;
  group.window.remove(entry);
  std::erase(group.sent_fast, entry.id);
  if (group.window.holds_any()) stirred_.push_back(&group);
  running->second.done(std::move(outcome));
  return group.reads.erase(running);
}

// Reads that wait together ask for the same eviction, which counts once.
void Asker::note_straggle(Group& group, const GroupRead& read) {
  const std::optional<Epoch> eviction = read.eviction();
  const bool evicted = eviction && std::exchange(group.last_eviction, *eviction) != *eviction;
  constexpr int steps = 8;
  evictions_ += evicted ? 1 : 0;
  if (read.evicted_by_proxy()) return;
  const bool pressed = evicted || read.asked_only_for_data();
  straggle_ += pressed ? straggle_ / steps : -straggle_ / (steps * evicts_one_in_);
  straggle_ = std::clamp(straggle_, timing::straggle_min, timing::straggle_max);
}

void Asker::set_alarm(Reads::iterator running, Uptime when) {
  if (std::exchange(running->second.alarm, when) == when) return;
  alarms_.push({when, running->first, &running->second.group});
}

// Its wait is over. Only the replicas can tell that the instant is still unstable (P6), but asking
// them for each read would be the very load that holding it spared them.
void Asker::review_held(Reads::iterator running, Now now) {
  const Running& held = running->second;
  if (held.read.at() > held.group.link.frontier()) {
    held.group.window.remove({held.read.at(), running->first});
    const bool known =
        held.read.is_fast() &&
        held.group.heard_at > std::max(held.held_since, now.steady - timing::frontier_lasts);
    known ? finish(running, fail(held.read.unstable()), now) : advance(running, now);
  } else if (const Uptime until =
                 std::max(held.held_since + timing::shed_after, held.group.window.shrinks_until());
             now.steady < until) {
    set_alarm(running, until);
  } else {
    RARE_PATH("read: shed");
    finish(running,
           fail(ErrorCode::overloaded,
                "group {} cannot keep up with the reads, and newer ones went first",
                raw(held.read.group())),
           now);
  }
}

void Asker::release_held(Now now) {
  while (!stirred_.empty()) {
    Group& group = *stirred_.back();
    if (const std::optional<ReadId> id = group.window.release(group.link.frontier(), now)) {
      const auto running = group.reads.find(*id);
      CHECK(running != group.reads.end(), "a read that has finished is not held");
      advance(running, now);
    } else {
      stirred_.pop_back();
    }
  }
}

}  // namespace freezeframe::reads
