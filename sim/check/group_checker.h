// One group as an outsider sees it: every batch, row and config that was sent, and every claim
// that something is delivered or stable. It fails as soon as two of these contradict each other.
#pragma once

#include <algorithm>
#include <set>

#include "check/proxy_checker.h"
#include "check/truth.h"
#include "group/standing.h"
#include "log/store.h"
#include "wire/message.h"

namespace freezeframe::sim {

class GroupChecker {
 public:
  GroupChecker(GroupId group, Config first, Truth& truth)
      : group_(group), truth_(truth), latest_(std::move(first)) {}

  // `sender` is empty for a client.
  void on_sent(std::optional<NodeId> sender, const Message& message);
  void on_answered(Instant at) { stable_ = std::max(stable_, at); }
  void on_acked(StreamId stream, std::uint64_t number);
  void on_time(Instant now);  // The true one.
  void on_short_of_room() { short_of_room_ = true; }
  // Otherwise a forced recovery must keep every delivered batch. The cluster has only this group,
  // and no gateway.
  void on_stale_survivor() { can_lose_records_ = true; }
  bool can_lose_records() const { return can_lose_records_; }
  void on_turn_of(NodeId node, const Standing& replica);

  // A replica whose disk was left alone must come back with all that it ever said it held.
  void on_restart_of(NodeId node, const Store& store) const;
  void on_disk_harmed(NodeId node) { pledges_.erase(node); }

  // The highest frontier that any replica has had, and the highest committed config.
  Instant stable() const { return stable_; }
  Instant late_stable() const { return late_stable_; }
  const Config& latest() const { return latest_; }
  // The least delivered seal of the writers' open streams, or the end of time if there is none.
  Instant sealed() const;
  Instant seal_of(const Stream& stream) const;  // Delivered.
  Instant reach() const;  // The greatest seal or stamp that is delivered or stable.
  std::uint64_t acks() const { return acks_; }
  const Epoch& epoch() const { return epoch_; }  // The highest that has been in force.

  // Whether the operator's settings, while they lasted, let some of this span go.
  bool may_have_expired(Instant from, Instant to) const;

  // Whether a forced recovery has marked some instant in (from, to], or `to` itself, as lost.
  bool has_given_up(Instant from, Instant to) const;

 private:
  struct Account {
    std::vector<Batch> sent;
    std::uint64_t delivered = 0;
    Instant reach = beginning_of_time;  // The greatest seal or stamp that it has delivered.
    std::uint64_t on_members = 0;       // Less than `delivered` only by D8 or V7.
    std::uint64_t assured = 0;          // A majority has reported a cause in this batch.
    std::optional<std::uint64_t> end;
    bool is_clock = false;
  };

  // What a replica has told others, and so may never go back on.
  struct Pledge {
    Term promised;
    std::map<StreamId, std::uint64_t> held;
  };

  void on_group_message(std::optional<NodeId> sender, const GroupMessage& message);
  void on_batch(const Batch& batch);
  Row made_whole(const Row& part);
  void on_synced(NodeId node, const CauseNews::Synced& cause);
  void on_row(const Row& row);
  void deliver_by_members(const Row& row);
  void deliver_by_majority(const Row& row);
  void allow_acks(StreamId stream, std::uint64_t count);
  void on_report(NodeId node, const Report& report);
  void on_config(const Config& config);
  void on_committed(const Config& config);
  void on_new_branch(const Config& config);
  void require_marked(const Batch& batch, Instant logged, bool was_delivered,
                      const Config& config) const;
  void deliver(StreamId stream, std::uint64_t count);

  GroupId group_;
  Truth& truth_;
  std::map<StreamId, Account> accounts_;
  std::map<Term, Config> configs_;
  std::set<Term> committed_;
  std::map<Epoch, std::map<NodeId, Row>> rows_;
  std::map<std::pair<Term, StreamId>, std::map<NodeId, std::uint64_t>> shown_;  // For D8.
  std::map<std::pair<Term, Key>, std::set<NodeId>> reporters_;
  ProxyChecker proxies_;
  std::map<NodeId, Pledge> pledges_;
  Config latest_;
  Epoch epoch_;
  Instant stable_ = beginning_of_time;
  Instant late_stable_ = beginning_of_time;  // Every revision before this has been called final.
  // By version, with the least bound of a config that had them.
  std::map<std::uint64_t, std::pair<Settings, Instant>> settings_;
  std::map<Bytes, Settings> asked_for_;  // Committed or not.
  bool short_of_room_ = false;
  bool can_lose_records_ = false;
  Instant now_ = beginning_of_time;
  std::map<Instant, Instant> stable_since_;  // By each value of `stable_`, when it was reached.
  std::uint64_t acks_ = 0;
};

}  // namespace freezeframe::sim
