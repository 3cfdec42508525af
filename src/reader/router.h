// Sends a live picture's questions to the collectors, a share at a time, and all other questions
// to the replicas.
//
// Both of a share's collectors gather it. The first sends it, and the second says that it could,
// and does if the first is late. If both fall silent the replicas are asked. So a collector is
// never needed for an answer, and every refusal comes from the replicas. A share is seldom fetched
// twice, since a reader whose link has filled would then never catch up.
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
  void abandon(const Error& error);

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;

 private:
  struct Share {
    Nodes collectors;  // The first sends its answer. The second may only say that it is ready.
    Duration twin_wait = timing::twin_wait_min;  // From then until it is asked for its copy.
    Duration usual_lag{};                        // From when an answer could first have come.
    ReadId last_answered{};
    Uptime heard_at = long_ago;  // Of any read of this share, even one that was given up.
    bool failing = false;  // Nothing is heard since a read gave up. They are only asked if ready.
  };

  // One picture's questions to one share. A task's `done` is null once it has run.
  struct ShareRead {
    Share* share = nullptr;
    Instant at;
    std::vector<Asker::Task> tasks;
    Nodes awaited;
    Uptime answerable_at;
    Uptime give_up_at;
    Uptime alarm;
    std::optional<NodeId> ready;  // The twin that has said so.
    bool twin_asked = false;
    bool replicas_asked = false;
  };
  using ShareReadPtr = std::shared_ptr<ShareRead>;

  bool suits_collectors(const Asker::Task& task, Now now) const;
  void route_waiting(Now now);
  void send(const ShareReadPtr& read, Now now);
  void ask_collector(ReadId id, const ShareRead& read, NodeId collector, bool spare);
  void set_alarm(ReadId id, ShareRead& read, Uptime when);
  void on_alarm(ReadId id);
  void note_winner(const ShareRead& read, NodeId winner);
  void on_share(NodeId from, ShareReply&& reply);
  ShareReadPtr take(ReadId id);
  void give_up(ReadId id);
  void ask_replicas(const ShareReadPtr& read);
  void note_lag(const ShareRead& read) const;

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
