// A replica's tier, on the machine's thread: it takes captures, starts rounds, and keeps what they
// report. docs/tier.md explains the whole.
#pragma once

#include "history/replica_store.h"
#include "history/upkeep/retention.h"
#include "tier/host.h"
#include "tier/worker.h"

namespace freezeframe::tier {

class GroupTier {
 public:
  using OnDamaged = std::function<void(const FileRef&, bool in_tier)>;  // As `Copier::repair`.

  // It blocks, to read the replica's note.
  GroupTier(Seat seat, GroupId group, storage::ReplicaStore& holdings,
            const storage::Retention& retention, OnDamaged on_damaged);

  // As in a Store.
  void learn(const Settings& settings);
  void configure(const Config& current);
  Instant revision_wanted() const;

  // A read has failed on this file.
  void on_read_failed(const FileRef& file);
  std::optional<TierStatus> status() const;

  // O9.
  std::optional<std::uint64_t> keeper_run() const { return status_.keeper_run; }
  bool wants_a_voucher() const { return worker_ && !keeper_run(); }
  void on_peers_run(NodeId peer, std::uint64_t run);
  void on_vouchers(std::span<const Voucher> from_the_directory);

  // Call it before the base can rise in this turn. E7: it `is_fetching` its history.
  Uptime on_turn(Now now, bool copying, bool is_fetching) {
    is_fetching_ = is_fetching;
    return worker_ || !settings_.url.empty() ? tend(now, copying) : never;
  }

 private:
  Uptime tend(Now now, bool copying);
  void attach(Note note);
  bool is_leaving() const {
    return note_.url != settings_.url || note_.sources != settings_.sources;
  }
  void suspect(const FileRef& file);
  Instant mark_at_or_before(Instant at) const;
  void capture_if_due(Now now);
  void start_round(Now now);
  void take_findings(const RoundOutcome& outcome, const RoundInputs& inputs);
  void take_offer(const RoundOutcome& outcome, const RoundInputs& inputs);
  void take_status(RoundOutcome outcome, const RoundInputs& inputs);

  const Seat seat_;
  const GroupId group_;
  storage::ReplicaStore& store_;
  const storage::Retention& retention_;
  const OnDamaged on_damaged_;

  bool is_fetching_ = false;
  TierSettings settings_;
  std::optional<std::uint64_t> settings_version_;
  std::optional<Config> config_;

  Note note_;
  std::shared_ptr<TierFiles> files_;
  std::shared_ptr<Worker> worker_;
  std::optional<Uptime> round_began_;
  Uptime next_round_ = long_ago;

  std::map<NodeId, Voucher> peers_vouchers_;
  std::vector<Voucher> directorys_vouchers_;  // Since the last round began.
  TierStatus status_;
  std::string slowness_;
  std::uint64_t surveyed_adoptions_ = 0;
  Uptime unobstructed_at_ = never;
  // It had caught up then with the base as it was at the time before.
  Uptime caught_up_at_ = never;
  Instant catch_up_to_ = beginning_of_time;
  Uptime cut_moved_at_ = never;
  std::vector<FileRef> suspects_;
  std::vector<FileRef> stored_;  // As in a RoundOutcome, by name.
  std::map<FileName, FileRef> evicted_;

  Instant next_mark_ = beginning_of_time;
  std::vector<std::shared_ptr<const Capture>> captures_;
};

}  // namespace freezeframe::tier
