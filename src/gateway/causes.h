// Finds out when the causes of parked records are delivered.
//
// A fresh cause is asked of its writer, through one replica. If that brings no answer, all three
// are tried; and then, or for a cause that the writer no longer has, they look in their logs.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "gateway/context.h"

namespace freezeframe::gateway {

class Causes {
 public:
  struct Outcome {
    enum class State { waiting, delivered, failed };
    State state = State::waiting;
    Stamp least{beginning_of_time};  // That an effect may have.
  };

  // Whether the key's sensor is this gateway's, and yet the record is not parked here.
  using IsAbsent = std::function<bool(const Key&)>;

  // For how long a cause is left to its writer.
  static constexpr Duration writer_patience = 20ms;

  Causes(Context& context, IsAbsent is_absent)
      : context_(context), is_absent_(std::move(is_absent)) {}

  // The first call about a record starts the inquiry.
  Outcome outcome_of(const Token& token);

  // Whether any outcome has changed since the last call.
  bool take_news() { return std::exchange(news_, false); }

  void on_news(NodeId from, GroupId group, const CauseNews& news);
  void on_news(NodeId from, GroupId group, const WriterNews& news);
  Uptime on_turn();

  // An outcome is kept for every record that was offered before it, or soon after.
  bool has_outcomes() const { return !settled_.empty(); }
  void forget_before(Uptime oldest_pending);

 private:
  struct Witness {
    CauseNews::Missing said;
    Uptime at;
  };

  // For how long one group has gone on without the cause.
  struct Absence {
    Duration delivering{};
    Instant seal = beginning_of_time;  // Of the cause's writer there.
    Duration stuck{};                  // The part of `delivering` since that last moved.
    Uptime counted_to;
    std::map<NodeId, Witness> witnesses;
  };

  struct Inquiry {
    Instant not_before;
    GroupId group{};                    // That its token names.
    bool in_log = false;                // Whether it is sought there yet.
    std::uint64_t catalog_sure_at = 0;  // After this many fetches, a group that it lacks is none.
    std::map<GroupId, Absence> groups;
    Uptime started;  // Not by the gateway's clock, which may yet be set right.
    Uptime ask_at;
    bool searched_here = false;
  };

  // What goes to one replica in this turn.
  struct Requests {
    AskWriter of_writer;
    AwaitCauses of_log;
  };
  using Post = std::map<std::pair<GroupId, NodeId>, Requests>;

  void start(const Token& token);
  void schedule(const Key& key, Inquiry& inquiry, Uptime at);
  void ask(const Key& key, Inquiry& inquiry, Post& post);
  Nodes replicas_to_ask(GroupId group, bool all) const;
  void on_delivered(NodeId from, GroupId group, std::span<const CauseNews::Delivered> causes);
  void settle(const Key& key, Outcome outcome);
  bool has_run_out(const Key& key, Inquiry& inquiry) const;

  Context& context_;
  IsAbsent is_absent_;
  std::map<Key, Inquiry> waiting_;
  std::set<std::pair<Uptime, Key>> to_ask_;
  std::map<GroupId, NodeId> quickest_;  // The replica that last brought news first.
  std::map<Key, Outcome> settled_;
  std::deque<std::pair<Uptime, Key>> settled_order_;
  bool news_ = false;
};

}  // namespace freezeframe::gateway
