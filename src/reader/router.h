// Sends a live picture's questions to the collectors, a share at a time, and all other questions
// to the replicas.
//
// Both of a share's collectors gather it. The first sends it, and the second says that it could.
// If the first falls silent the second is asked, and if both do, the replicas. So a collector is
// never needed for an answer, and only the replicas say that an instant is unstable.
//
// A full link looks like silence too, and a reader that fetched each late share again would never
// catch up. So one read tries the other way, and the rest follow only if that one shows it better.
//
// If the queue on that link outlasts a read's wait, the read is refused as `overloaded`. So are new
// ones until the queue has drained, since asking anyone for them would feed it.
#pragma once

#include <set>

#include "reader/asker.h"

namespace freezeframe::reads {

// With `count` collectors there are as many shares. Share s has collector s and the next.
constexpr std::size_t share_of(GroupId group, std::size_t count) { return raw(group) % count; }

class Router final : public Machine {
 public:
  // `seed` and `least` are as for an Asker.
  Router(Network& network, Nodes collectors, std::uint64_t seed, MessageSaving least = {});

  // As in an Asker.
  void ask(Asker::Task task) { waiting_.push_back(std::move(task)); }
  bool is_urgent(Now now) const { return now.steady < live_until_ || asker_.is_urgent(now); }
  std::optional<NodeId> last_awaited() const {
    return sent_.empty() ? asker_.last_awaited() : std::nullopt;
  }
  void abandon(const Error& error);

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

 private:
  struct Share {
    Nodes collectors;  // The first sends its answer. The second only says that it is ready.
    Duration twin_wait = timing::twin_wait_min;  // For the first, once the second is ready.
    Duration usual_lag{};                        // From when an answer could first have come.

    // These count reads that are already over.
    ReadId last_answered{};
    Uptime answered_at = long_ago;
    Uptime heard_at = long_ago;
    bool behind = false;  // The last answer came after its deadline, or its read's end.
    bool late = false;    // The same, unless another answer had ended that read.
    ReadId last_sent{};
    Instant last_at = beginning_of_time;  // Of that read.
    ReadId draining_through{};            // What had been sent when a read was last refused.

    bool is_draining(Uptime now) const {
      return last_answered < draining_through && now < answered_at + timing::shed_after;
    }

    std::optional<ReadId> trial;  // The overdue read that the replicas have been asked.
    // The replicas have ended it, with nothing from the collectors. New reads go to the replicas,
    // and from this time so do those that wait. Any reply undoes this.
    Uptime failing_from = never;
  };

  // One picture's questions to one share. A task's `done` is null once it has run.
  struct ShareRead {
    ReadId id{};
    Share* share = nullptr;
    Instant at;
    std::vector<Asker::Task> tasks;
    Nodes connected;
    Uptime answerable_at;
    Uptime alarm;
    Uptime twin_ready_at = never;
    Uptime twin_asked_at = never;
    Duration twin_wait{};  // Its share's, just before then.
    Uptime replicas_asked_at = never;

    Uptime deadline() const { return tasks.front().terms.deadline; }

    // Whether it may be in a queue behind the answers that have been coming.
    bool may_be_queued() const { return share->last_answered < id; }
    bool is_stuck_in_queue() const;
    Uptime twin_due() const;
    Uptime replicas_due() const;
  };
  using ShareReadPtr = std::shared_ptr<ShareRead>;

  bool suits_collectors(const Asker::Task& task, Now now) const;
  void route_waiting(Now now);
  void send(const ShareReadPtr& read, Now now);
  void ask_collector(const ShareRead& read, NodeId collector, bool spare);
  void set_alarm(ShareRead& read);
  void on_alarm(const ShareReadPtr& read);
  void on_share(NodeId from, ShareReply&& reply);
  void shed(ShareReadPtr read);
  void swap_collectors(Share& share);
  void ask_replicas(const ShareReadPtr& read);
  void end(const ShareRead& read);

  Network& network_;
  Asker asker_;
  std::vector<Share> shares_;
  std::uint64_t next_id_;
  std::vector<Asker::Task> waiting_;
  std::map<ReadId, ShareReadPtr> sent_;
  std::set<std::pair<Uptime, ReadId>> alarms_;  // One for each in `sent_`.
  Uptime now_;
  Uptime live_until_ = long_ago;
};

}  // namespace freezeframe::reads
