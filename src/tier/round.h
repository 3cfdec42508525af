// One round of a replica's work on its tier: what it is told, and what it finds.
#pragma once

#include "tier/group_objects.h"
#include "tier/timing.h"
#include "wire/tier_facts.h"

namespace freezeframe::tier {

struct Capture;

struct RoundInputs {
  Timing timing;
  NodeId node{};
  std::string host;
  Nodes replicas;  // In order of position. Empty while it has no current config.
  Term term;
  std::optional<Term> recovery;
  storage::Folder files;  // The disk's alone.
  std::shared_ptr<const storage::Base> base;
  std::uint64_t adoptions = 0;  // When it changes, any part of the base may have.
  bool evicts = false;          // There is a local retention.
  // Files that end by this have outlived the local retention.
  Instant evict_through = beginning_of_time;
  std::uint64_t reserve_bytes = 0;
  std::vector<FileRef> suspects;  // Each was absent when a read of it failed.
  std::vector<std::shared_ptr<const Capture>> captures;
  std::vector<Voucher> vouchers;
  Uptime now;
  // E7. A file that has yet to come would pass for one that was evicted or lost. So the round only
  // makes its claim, without which the other replicas would evict nothing.
  bool is_fetching = false;
};

struct RoundOutcome {
  TierStatus status;
  std::optional<Error> failure;  // It ended early.
  std::string obstacle;          // It is trouble if it lasts.
  std::string remark;            // It is shown if nothing worse is.
  bool has_more = false;         // The next round should follow at once.
  // O2. Files that are in the tier with all that the base keeps beneath them; and those that are
  // nowhere else, as far as this replica goes.
  std::vector<FileRef> stored;
  std::vector<FileRef> evicted;
  storage::Spans let_go;                 // O8. The tier no longer keeps the evicted files of these.
  std::vector<FileRef> damaged;          // Only a peer can mend these.
  std::vector<FileRef> damaged_in_tier;  // Likewise, and they have been evicted.
  std::vector<FileName> cleared;         // Suspects that are sound.
  Instant captured_through = beginning_of_time;  // Captures up to here have been dealt with.
};

// A node's groups take turns, so each task of a round moves only so much.
class Budget {
 public:
  explicit Budget(RoundOutcome& outcome) : outcome_(outcome) {}

  // Whether there is any left. If not, the next round follows at once.
  bool allows_more() {
    outcome_.has_more |= spent_ >= bytes_max;
    return spent_ < bytes_max;
  }
  void spend(std::uint64_t bytes) { spent_ += bytes; }
  void spend_a_request() { spend(1 << 20); }

 private:
  // Ten seconds of a busy group.
  static constexpr std::uint64_t bytes_max = 64 << 20;

  RoundOutcome& outcome_;
  std::uint64_t spent_ = 0;
};

// Every call that gives a Result blocks.
class Round {
 public:
  Round(const RoundInputs& inputs, GroupObjects& objects) : in(inputs), objects(objects) {}

  const RoundInputs& in;
  GroupObjects& objects;
  RoundOutcome out;
  Instant evictable_through = beginning_of_time;  // As the replica's note has it.
  bool is_keeper = false;  // O9. Otherwise it changes nothing in the tier but its own pin.
  Need offered;            // O8. A snapshot of this replica may name no more than this.

  bool is_the_deleter() const { return !in.replicas.empty() && in.replicas.front() == in.node; }

  // The best that the group's replicas can do.
  Witness witness() const;
  // How long this replica leaves a task to the others.
  Duration wait_for_others() const;

  // The first is shown.
  void note_trouble(std::string trouble);

  // Does the work for one file. If the tier fails for that file alone, or lately has, this gives
  // false, and the round goes on with the others.
  Result<bool> attempt(const FileRef& file, const std::function<Result<bool>()>& work);

  bool is_absent(const FileRef& file) const;
  // Whether a file that is absent, and has no receipt, is taken to have had one. Then it is the
  // tier that has lost it, and no copy of this replica should wait for it.
  bool was_evicted(const FileRef& file) const;
  // Has such a file repaired.
  void note_missing(const FileRef& file);
  // These give nothing, and have the file repaired, unless it is sound.
  std::optional<Bytes> read_local(const FileRef& file);
  std::optional<std::vector<FileRef>> children_of(const FileRef& file);

 private:
  Result<std::shared_ptr<File>> open(const FileRef& file) const;

  int failed_files_ = 0;
};

}  // namespace freezeframe::tier
