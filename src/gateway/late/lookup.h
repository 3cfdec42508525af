// Asks the replicas whether some keys have verdicts: one round at a time. A round covers every
// verdict that this gateway had given when it began.
#pragma once

#include <map>

#include "gateway/group_state.h"

namespace freezeframe::gateway {

// Adds every key under which the group may have this record.
void add_keys_of(const Offer& offer, std::vector<Key>& keys);

class Lookup {
 public:
  struct Scope {
    Instant since = beginning_of_time;  // None of the keys was stamped or rejected outside these.
    Instant until = end_of_time;
    Instant frontier = beginning_of_time;    // It covers every batch up to a delivered seal here.
    bool paced = false;                      // No seal waits for it.
    Instant revision = beginning_of_time;    // And every entry that was logged by this.
    Instant sides_past = beginning_of_time;  // Or only every side stream's.
  };

  explicit Lookup(GroupState& group)
      : context_(group.context), group_(group), repeats_(group.context) {}

  // For their verdicts, in every group that their sensors have been in.
  void ask(std::vector<Key> keys, const Scope& scope);

  // Only for which have one, in this group. That is far cheaper.
  void ask(KeyRuns keys, const Scope& scope);

  void end() { round_.reset(); }
  bool idle() const { return !round_; }
  bool answered() const { return round_ && round_->unanswered.empty(); }

  void on_message(GroupId from, const KeyMessage& message);
  Uptime on_turn();

  // ---- Once it is answered ----

  Uptime asked_at() const { return round_->asked_at; }
  NodeId replica() const { return round_->replica; }  // Of this group, that was asked last.
  const Scope& scope() const { return round_->scope; }
  bool found(const Key& key) const { return contains(round_->known, key); }  // Among runs.
  bool found_all() const { return not_found() != nullptr && not_found()->empty(); }
  const KeyRuns* not_found() const {  // Null unless it asked about runs.
    return round_->runs.empty() ? nullptr : &round_->unknown;
  }

  // For a device's frames, among runs. Give it each that was asked about. Then `may_differ` tells
  // whether the group may have another frame under a key, which only a whole verdict can settle.
  void compare(const Offer& frame);
  bool may_differ(const Key& key) const;
  bool may_any_differ() const;

  // The record that the key stands for. Only among verdicts.
  std::optional<Judged> first_of(const Key& key) const;

  // If a device's frame finds another under its key, this gives it a new one. Likewise.
  bool gives_way(Offer& frame, Instant base, const Arrival& arrival) const;

  // False if the key has no verdict. Otherwise the offer is answered, by the next `report`.
  bool settle(const Offer& offer, Instant base, std::uint32_t layout, const Arrival& arrival);
  void report();

 private:
  struct Found {
    Verdict verdict = Verdict::saved;
    std::size_t row = 0;
    std::pair<Instant, GroupId> logged{beginning_of_time, {}};  // If it is rejected.
  };

  struct Round {
    std::uint64_t request = 0;
    Scope scope;
    Uptime asked_at;
    std::map<GroupId, KeyMessage> unanswered;
    std::size_t attempts = 0;
    Uptime ask_at = long_ago;
    NodeId replica{};

    KeyRuns runs;
    KeyRuns known;
    KeyRuns unknown;
    std::vector<std::uint64_t> fingerprints;  // Of those runs, less each frame's that is compared.
    KeyRuns expired;
    std::vector<Retained> retained;  // From each group that has named any of those.
    Records saved;
    Records rejected;
    std::vector<Key> expired_keys;
    std::map<Key, Found> verdicts;  // With a row of one of those tables.
  };

  template <class Ask>
  Ask& start(Ask ask, const Scope& scope);
  std::optional<Judged> entry_of(const Offer& offer) const;
  std::optional<std::size_t> compared_run_of(const Key& key) const;
  bool take(GroupId from, const FoundVerdicts& found);
  Instant latest_stamp_of(const Key& key, Instant to) const;
  bool is_retained(const Key& key, Instant from, Instant to) const;
  bool has_expired(const Offer& offer, Instant base, const Arrival& arrival) const;
  bool is_old_key_with_new_time(const Offer& offer, Instant base, const Arrival& arrival) const;

  Context& context_;
  GroupState& group_;
  std::optional<Round> round_;
  std::size_t replica_ = 0;  // Whom to ask first: the one that answered last.
  Draft repeats_;
};

}  // namespace freezeframe::gateway
