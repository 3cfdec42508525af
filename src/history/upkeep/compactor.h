// Raising the base: dropping what has expired, rewriting the rest of the old log into blocks, and
// taking over a peer's base. One change is under way at a time.
#pragma once

#include "history/replica_store.h"
#include "history/upkeep/base_change.h"
#include "history/upkeep/elbow_room.h"
#include "history/upkeep/retention.h"

namespace freezeframe::storage {

class Compactor {
 public:
  // `on_installed` follows each change, and `on_damaged` names a file that needs repair.
  Compactor(ReplicaStore& store, Retention& retention, NodeId self,
            std::function<void()> on_installed, std::function<void(const FileRef&)> on_damaged);

  void configure(const Config& config);

  // Starts the change that is due, if any. With `thorough` it also looks for segments to free.
  // Returns whether there is nothing to do for now.
  bool start_next(bool thorough, std::uint64_t free_bytes);

  // E7. The base lists files that have yet to be fetched.
  void set_awaits_files(bool awaits) { awaits_files_ = awaits; }

  // Files of which no peer has a sound copy either. The retention no longer waits for them.
  void set_beyond_repair(std::vector<FileRef> files) { beyond_repair_ = std::move(files); }

  // Whether a backup must know of the marks that a forced recovery leaves.
  bool has_given_up() const { return has_given_up_; }

  // A peer can adopt only a base that is not beneath its own. A quiet group's may never get there
  // by itself, so this raises it to the present frontier.
  void raise_for_a_peer() { wanted_by_peer_ = store_.below_frontier(); }

  // The same up to that peer's base, however much log there is. Whole blocks usually get there.
  void raise_to(Instant base) {
    if (base <= store_.below_frontier()) peers_base_ = std::max(peers_base_, base);
  }

  // The peer's files are all here, and its base is not beneath ours. Call it only when idle.
  // Whatever that base lacks is deleted, so only `Copier::adopt` may call this.
  // If an index of this replica's is damaged, only a listing can find the files beneath it.
  void adopt(Base offered, bool lacks_an_index);

  Lapses lapses() const { return {store_.sensor_tails, stamps_ahead_max_}; }

  BlockFormat format() const { return format_; }  // Of new blocks.

  bool busy() const { return busy_; }

  // No change that began under settings older than these is still under way.
  std::uint64_t settings_in_force() const { return busy_ ? began_under_ : retention_.version(); }

  Instant revision_wanted() const { return revision_wanted_; }  // As in a Store.
  const std::string& trouble() const { return trouble_; }

  std::uint64_t bytes_set_aside() const { return elbow_room_.bytes(); }

  // How many bytes a second the latest blocks have added. Zero until there is one.
  double growth() const;

  // How many whole blocks the log has beyond the size at which it is rewritten.
  std::uint32_t blocks_overdue() const;

  // Whether rewriting has lately taken so long that it will soon fall behind, if it has not.
  bool is_short_of_time() const { return store_.frontier < short_of_time_until_; }

 private:
  struct Rewrite {
    Duration span{};
    std::uint64_t bytes = 0;
    Instant frontier;  // When it was made.
  };

  void note_rewrite(const Base& next, Instant first_stamp);
  std::optional<BaseStep> plan(Instant limit) const;
  std::optional<BaseStep> plan_expiry(Instant limit) const;
  Spans spans_to_keep() const;
  FormerRollup next_rollups() const;
  std::optional<BaseStep> plan_rollup(Instant limit) const;
  Duration wait_for_turn() const;
  void watch_pace();
  std::optional<BaseStep> plan_rewrite(Instant limit) const;
  bool is_cramped() const { return free_bytes_ < 4 * shape_.block_bytes; }
  std::optional<Instant> end_of_a_block_that_fits() const;
  std::size_t log_budget() const;
  bool is_tier_down() const { return store_.remote && store_.remote->outage(); }
  void fit_shape();
  std::optional<Instant> past_closed_streams() const;
  bool keeps_too_much() const;
  bool needs_saving_again() const;
  void build(const BaseStep& step);
  // The files that may be garbage, from before this change. Empty if they are not known.
  std::optional<std::vector<FileRef>> still_loose() const;
  void commit(BaseChange change, bool adopted);
  void tidy(std::vector<FileRef> expired);
  void stop(const Error& error, const BaseStep& step);
  void rest(std::string trouble);  // Until the next thorough look.

  ReplicaStore& store_;
  Retention& retention_;
  const NodeId self_;
  const std::function<void()> on_installed_;
  const std::function<void(const FileRef&)> on_damaged_;
  HistoryShape shape_ = store_.shape;
  BlockFormat format_ = BlockFormat::first;
  Instant fitted_at_ = beginning_of_time;
  std::vector<FormerRollup> rollup_steps_;  // The present one is the last.
  std::vector<Instant> closed_seals_;       // Of the config's closed streams, in order.
  bool configured_ = false;
  bool has_revisions_ = false;
  bool rolls_up_late_ = false;
  bool awaits_files_ = false;
  bool indexes_late_log_ = false;
  Instant revision_wanted_ = end_of_time;
  std::uint64_t began_under_ = 0;
  std::uint64_t free_bytes_ = UINT64_MAX;
  ElbowRoom elbow_room_{store_};
  // Once a step of the rollups has found no room, the next covers only so long a span.
  std::optional<Duration> rollup_reach_;
  std::shared_ptr<const BegunLeaf> begun_leaf_;
  std::vector<FileRef> beyond_repair_;
  bool has_given_up_ = false;
  bool is_live_ = false;
  std::ptrdiff_t turns_before_ = 0;       // The replicas that rewrite each block ahead of this one.
  Instant over_budget_at_ = end_of_time;  // The frontier, when the log outgrew its budget.
  Instant short_of_time_until_ = beginning_of_time;
  Instant wanted_by_peer_ = beginning_of_time;
  Instant peers_base_ = beginning_of_time;
  std::deque<Rewrite> rewrites_;     // As many as make an index.
  Duration stamps_ahead_max_{};      // Of the seal of their batch.
  bool expiry_awaits_tier_ = false;  // The log is still rewritten meanwhile.
  bool rolled_last_ = false;         // The last step that was tried was one of the rollups.
  bool busy_ = false;
  bool swept_ = false;  // Whether files that a crash or a copy left behind have been removed.
  std::string trouble_;
};

}  // namespace freezeframe::storage
