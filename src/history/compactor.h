// Raising the base: dropping what has expired, rewriting the rest of the old log into blocks, and
// taking over a peer's base. One change is under way at a time.
#pragma once

#include "history/base_change.h"
#include "history/holdings.h"

namespace freezeframe::storage {

class Compactor {
 public:
  // `on_installed` follows each change, and `on_damaged` names a file that needs repair.
  Compactor(Holdings& holdings, std::function<void()> on_installed,
            std::function<void(const FileRef&)> on_damaged);

  void configure(const Config& config);
  void set_clock(Instant clock) { clock_ = clock; }

  // Starts the change that is due, if any. With `thorough` it also looks for segments to free.
  // Returns whether there is nothing to do for now.
  bool start_next(bool thorough);

  // A peer can adopt only a base that is not beneath its own. A quiet group's may never get there
  // by itself, so this raises it to the present frontier.
  void raise_for_a_peer() { wanted_by_peer_ = holdings_.below_frontier(); }

  // The peer's files are all here, and its base is not beneath ours. Call it only when idle.
  void adopt(Base offered);

  bool busy() const { return busy_; }
  Instant revision_wanted() const { return revision_wanted_; }  // As in a Store.
  const std::string& trouble() const { return trouble_; }

  // How many bytes a second the latest blocks have added. Zero until there is one.
  double growth() const;

 private:
  struct Rewrite {
    Duration span{};
    std::uint64_t bytes = 0;
    Instant frontier;  // When it was made.
  };

  void note_rewrite(const Base& next, Instant first_stamp);
  std::optional<BaseStep> plan(Instant limit) const;
  std::optional<BaseStep> plan_expiry(Instant limit) const;
  std::optional<BaseStep> plan_rewrite(Instant limit) const;
  void build(const BaseStep& step);
  void commit(BaseChange change, bool adopted);
  void tidy(std::vector<FileRef> expired);
  void stop(const Error& error);
  void rest(std::string trouble);  // Until the next thorough look.

  Holdings& holdings_;
  const std::function<void()> on_installed_;
  const std::function<void(const FileRef&)> on_damaged_;
  bool configured_ = false;
  bool has_revisions_ = false;
  Instant revision_wanted_ = end_of_time;
  std::optional<Duration> retention_;
  Duration lateness_{};
  Instant clock_ = beginning_of_time;
  Instant wanted_by_peer_ = beginning_of_time;
  Spans holds_;
  std::deque<Rewrite> rewrites_;  // As many as make an index.
  Duration stamps_ahead_max_{};   // Of the seal of their batch.
  bool busy_ = false;
  bool swept_ = false;  // Whether files that a crash or a copy left behind have been removed.
  std::string trouble_;
};

}  // namespace freezeframe::storage
